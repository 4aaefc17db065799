package conformance

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// outputs has what a supervisor may give a service for its stdout. Linux cannot write to a FIFO without blocking.
var outputs = map[string]func(r *recording) (reader, writer *os.File){
	"pipe": func(r *recording) (reader, writer *os.File) {
		reader, writer, err := os.Pipe()
		must(r.t, err)
		return reader, writer
	},
	"socket": func(r *recording) (reader, writer *os.File) {
		fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		must(r.t, err)
		return os.NewFile(uintptr(fds[0]), "reader"), os.NewFile(uintptr(fds[1]), "writer")
	},
	"fifo": func(r *recording) (reader, writer *os.File) {
		must(r.t, syscall.Mkfifo(r.in("fifo"), 0o600))
		reader, err := os.OpenFile(r.in("fifo"), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		must(r.t, err)
		fd, err := syscall.Open(r.in("fifo"), syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
		must(r.t, err)
		return reader, os.NewFile(uintptr(fd), "writer")
	},
}

func TestWhatAReaderGotOfALongLineIsRecorded(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	const whole, part = 2_500_001, 100_000 // bytes
	for output, open := range outputs {
		for name, c := range map[string]struct {
			read   int
			signal syscall.Signal
		}{"kill after it": {whole, syscall.SIGKILL}, "kill during it": {part, syscall.SIGKILL}, "exit during it": {read: part}, "SIGTERM during it": {part, syscall.SIGTERM}} {
			t.Run(output+"/"+name, func(t *testing.T) {
				r := record(t, unhurried)
				reader, writer := open(r)
				defer reader.Close()
				service := r.startLongLine(writer)
				first := make([]byte, c.read)
				_, err := io.ReadFull(reader, first)
				must(t, err)
				if c.signal != 0 {
					must(t, service.Process.Signal(c.signal))
				} else {
					must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
				}
				r.wait(-int(c.signal))
				rest, err := io.ReadAll(reader)
				must(t, err)

				again := replay(t, r.finish().Dir())[0]
				unsaid, ok := strings.CutPrefix(string(first)+string(rest), again.stdout)
				doubted := again.Unconfirmed.Text
				marked := doubted != "" && (strings.HasPrefix(unsaid, doubted) || strings.HasPrefix(doubted, unsaid))
				if !ok || unsaid != "" && (c.signal != syscall.SIGKILL || !marked) || c.read == whole && unsaid != doubted {
					t.Errorf("the reader got %d bytes; the replay prints %d, and marks %d as unconfirmed", len(first)+len(rest), len(again.stdout), len(doubted))
				}
			})
		}
	}
}

// startLongLine takes over the pipe's writer.
func (r *recording) startLongLine(writer *os.File) *exec.Cmd {
	service := command(r.t, stalls.shimmed.path(r.t), "longline")
	service.Dir, service.Env, service.Stdout = r.in("work"), append(r.env, abi.EnvProcess+"=longline"), writer
	must(r.t, service.Start())
	must(r.t, writer.Close())
	r.processes["longline"] = service
	return service
}

func TestAnExitBeforeAnyOfALongLineHasLeftIsExact(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	for name, signal := range map[string]syscall.Signal{"exit": 0, "SIGTERM": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			r := record(t, unhurried)
			reader, writer := outputs["pipe"](r)
			defer reader.Close()
			size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			must(t, err)
			_, err = writer.Write(make([]byte, size))
			must(t, err)
			service := r.startLongLine(writer)
			r.waitUntil("the line waits", func() bool {
				ring := r.ringOf(service.Process.Pid)
				return ring != nil && ring.Printing > 0
			})
			if signal != 0 {
				must(t, service.Process.Signal(signal))
			} else {
				must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
			}
			r.wait(-int(signal))
			if again := replay(t, r.finish().Dir())[0]; again.stdout != "" || again.Unconfirmed.Text != "" {
				t.Errorf("the replay prints %d bytes, and marks %d as unconfirmed", len(again.stdout), len(again.Unconfirmed.Text))
			}
		})
	}
}

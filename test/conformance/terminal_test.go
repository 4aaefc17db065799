package conformance

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func openTerminal(t *testing.T) (screen, terminal *os.File) {
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	must(t, err)
	t.Cleanup(func() { _ = screen.Close() })
	must(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(screen.Fd()), unix.TIOCGPTN)
	must(t, err)
	fd, err := unix.Open(fmt.Sprint("/dev/pts/", number), unix.O_WRONLY|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	must(t, err)
	return screen, os.NewFile(uintptr(fd), "terminal")
}

// Two processes print to both their streams. Nobody reads until the terminal is full, and their other goroutines have run.
func TestLinesToALaggingTerminalStayWhole(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	for level, flags := range map[string][]string{"exact": nil, "messages": {"--messages"}} {
		t.Run(level, func(t *testing.T) {
			r := record(t, oneEpoch, flags...)
			screen, terminal := openTerminal(t)
			for _, name := range []string{"first", "second"} {
				service := command(t, stalls.shimmed.path(t), "streams")
				service.Dir, service.Env = r.in("work"), append(r.env, abi.EnvProcess+"="+name)
				// A signal ends a write to a terminal early. On all cores Go's own preemption sends those, as in any build.
				if flags != nil {
					service.Env = append(service.Env, "GODEBUG=asyncpreemptoff=1")
				}
				service.Stdout, service.Stderr = terminal, terminal
				must(t, service.Start())
				r.processes[name] = service
			}
			r.waitUntil("the terminal is full", func() bool {
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(terminal.Fd()), Events: unix.POLLOUT}}, 0)
				return err == nil && ready == 0
			})
			must(t, terminal.Close())
			must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
			r.waitUntil("another goroutine has run", func() bool {
				_, err := os.Stat(r.in("work/ran"))
				return err == nil
			})
			shown, _ := io.ReadAll(screen) // it ends with EIO
			r.wait(0)
			out, err := strings.Repeat("o", 3000), strings.Repeat("e", 3000)
			counts := map[string]int{}
			for line := range strings.FieldsSeq(string(shown)) {
				counts[line]++
			}
			if counts[out] != 400 || counts[err] != 400 {
				t.Errorf("of 400 lines to each stream, %d and %d are whole", counts[out], counts[err])
			}
			w := r.finish()
			if flags == nil {
				wantExact(t, w)
			}
			for _, p := range replayAtAnyLevel(t, w.Dir()) {
				if p.stdout != strings.Repeat(out+"\n", 200) || p.stderr != strings.Repeat(err+"\n", 200) {
					t.Errorf("the replay of %s prints %d and %d bytes", p.Name, len(p.stdout), len(p.stderr))
				}
			}
		})
	}
}

// A worker makes the write, and the record follows it, here only once the thread is free.
func TestALineThatWaitsForATerminalIsMarkedBackToItsStart(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch)
	lock, err := os.Create(r.in("work/lock"))
	must(t, err)
	must(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	screen, terminal := openTerminal(t)
	defer terminal.Close()
	service := command(t, stalls.shimmed.path(t), "heldprint")
	service.Dir, service.Env, service.Stdout = r.in("work"), append(r.env, abi.EnvProcess+"=heldprint"), terminal
	must(t, service.Start())
	r.processes["heldprint"] = service
	_, err = io.CopyN(io.Discard, screen, 1)
	must(t, err)
	must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
	waiter := fmt.Sprintf("-> FLOCK  ADVISORY  WRITE %d ", service.Process.Pid)
	r.waitUntil("its thread is held", func() bool { return strings.Contains(read(t, "/proc/locks"), waiter) })
	_, err = io.CopyN(io.Discard, screen, 200_000-1)
	must(t, err)
	shown := time.Now()
	time.Sleep(100 * time.Millisecond) // more than the fleet's time can differ from this clock
	must(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	r.wait(0)
	var line struct {
		Time       time.Time
		WaitedFrom time.Time `json:"waited_from"`
		Uncertain  bool      `json:"order_uncertain"`
	}
	reprise(t, "events", r.finish().Dir(), "--kind", "output", "--json").expect(t, 0).decode(t, &line)
	if !line.Uncertain || line.WaitedFrom.IsZero() || line.WaitedFrom.After(shown) || line.Time.Before(shown) {
		t.Errorf("all of the line was read at %v, and it is listed as %+v", shown, line)
	}
}

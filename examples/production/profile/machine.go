package profile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/test/harness"
)

var errPoweredOff = errors.New("the machine is powered off")

// A machine is a set of namespaces, held by one thread of this process. So nothing of it outlives this process.
type machine struct {
	thread int
	calls  chan func() // to make on that thread
	off    chan struct{}
	// powerOff kills every process of a booted machine at once. It may be repeated.
	powerOff func()
}

// newMachine returns a machine that has only a network stack of its own.
func newMachine() (*machine, error) {
	m := &machine{calls: make(chan func()), off: make(chan struct{})}
	m.powerOff = sync.OnceFunc(func() { close(m.off) })
	go m.serve()
	return m, m.do(func() error {
		m.thread = unix.Gettid()
		return unix.Unshare(unix.CLONE_NEWNET)
	})
}

func (m *machine) serve() {
	runtime.LockOSThread() // it is never unlocked, so the thread ends with this goroutine
	if unix.Gettid() == os.Getpid() {
		// The main thread cannot end, and /proc/self shows its namespaces. Hold it, so that another is chosen.
		defer runtime.UnlockOSThread()
		go m.serve()
		<-m.off
		return
	}
	for {
		select {
		case call := <-m.calls:
			call()
		case <-m.off:
			return
		}
	}
}

// do makes a call in the machine's namespaces. A process that it starts runs on the machine.
func (m *machine) do(call func() error) error {
	result := make(chan error)
	select {
	case m.calls <- func() { result <- call() }:
		return <-result
	case <-m.off:
		return errPoweredOff
	}
}

// initScript is process 1 of a booted machine. The shell reaps orphans while it waits for the end of
// its input, which comes when this process ends, however it does. The kernel then kills all the others.
const initScript = `set -e
mount --make-rprivate /
mount -t proc proc /proc
mount -t tmpfs tmpfs /dev/shm
cat /proc/sys/kernel/random/uuid > /dev/shm/boot_id
mount --bind /dev/shm/boot_id /proc/sys/kernel/random/boot_id
echo
cat
exit`

// boot gives the machine its own name, process table, /dev/shm, boot id and monotonic clock.
func (m *machine) boot(name string) error {
	var stderr bytes.Buffer
	first := exec.Command("sh", "-c", initScript)
	first.Stderr, first.SysProcAttr = &stderr, &unix.SysProcAttr{Setpgid: true}
	input, inputErr := first.StdinPipe()
	output, outputErr := first.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	err := m.do(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC | unix.CLONE_NEWTIME); err != nil {
			return err
		}
		offsets := fmt.Appendf(nil, "monotonic %d %d\nboottime %[1]d %[2]d", rand.N(1_000_000), rand.N(1_000_000_000))
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/timens_offsets", m.thread), offsets, 0); err != nil {
			return err
		}
		if err := unix.Sethostname([]byte(name)); err != nil {
			return err
		}
		return first.Start()
	})
	if err != nil {
		return fmt.Errorf("booting %s: %w", name, err)
	}
	release := m.powerOff
	m.powerOff = sync.OnceFunc(func() {
		release()
		_ = first.Process.Kill() // it fails only if the process has ended
		_, _ = input.Close(), first.Wait()
	})
	if _, err := io.ReadFull(output, make([]byte, 1)); err != nil {
		m.powerOff()
		return fmt.Errorf("booting %s: %s", name, &stderr)
	}
	return nil
}

// within is the start of a command that runs the rest in the machine's network.
func (m *machine) within() []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/task/%d/ns/net", os.Getpid(), m.thread)}
}

// configure runs a tool in the machine's network, with some lines as its input.
func (m *machine) configure(tool string, lines ...string) error {
	args := append(m.within(), strings.Fields(tool)...)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	_, err := harness.Execute(cmd)
	return err
}

func (m *machine) ip(commands ...string) error { return m.configure("ip -batch -", commands...) }

// listensOn reports whether a TCP port is open. It makes no connection, which a recording would show.
func (m *machine) listensOn(port uint16) bool {
	table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/tcp", m.thread)) // a machine that is off has none
	return bytes.Contains(table, fmt.Appendf(nil, ":%04X 00000000:0000 0A", port))
}

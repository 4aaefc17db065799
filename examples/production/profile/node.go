package profile

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Kind is what a node does.
type Kind string

// The kinds of node.
const (
	Service  Kind = "service"
	Agent    Kind = "agent"
	Recorder Kind = "recorder"
	Worker   Kind = "worker"
	Outside  Kind = "outside" // a proxy or a store
)

// restartAfter is how long a node stays down.
const restartAfter = time.Second

// A Node is a program that is kept running for as long as its machine is on.
type Node struct {
	Name string
	Kind Kind
	Host string
	// ClockOffset is how far a recorded service's wall clock is ahead.
	ClockOffset time.Duration
	// Stdout and Stderr are paths. All the lives of a name append to them, on whichever machine.
	Stdout, Stderr string

	machine *machine
	command []string
	env     []string

	mu        sync.Mutex
	process   *os.Process // nil while it is down
	lives     []Life
	cpu       time.Duration // of the lives that have ended
	afterExit func() error  // if set, it is called once, before the next start
}

// A Life is the time for which one process ran. To is zero while it runs.
type Life struct{ From, To time.Time }

// Lives lists the node's processes so far.
func (n *Node) Lives() []Life {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.lives)
}

// CPU is what all the node's lives have used, with the children that they waited for.
func (n *Node) CPU() time.Duration {
	const tick = 10 * time.Millisecond
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return n.cpu
	}
	proc, err := procfs.NewProc(n.process.Pid)
	if err != nil {
		return n.cpu // it has just ended
	}
	stat, _ := proc.Stat() // likewise
	return n.cpu + tick*time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime)
}

// Pid is that of the node's process, or 0 while it is down.
func (n *Node) Pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Signal signals the node's process, if it has one just now. If that ends, another starts after a second.
func (n *Node) Signal(signal syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		_ = n.process.Signal(signal) // it fails only if the process has ended
	}
}

func (n *Node) supervise() {
	for {
		if err := n.live(); err != nil && !errors.Is(err, errPoweredOff) {
			fmt.Fprintf(os.Stderr, "%s: %v\n", n.Name, err)
		}
		select {
		case <-time.After(restartAfter):
		case <-n.machine.off:
			return
		}
	}
}

// live runs one process of the node to its end.
func (n *Node) live() error {
	const flags = os.O_CREATE | os.O_WRONLY | os.O_APPEND
	stdout, stdoutErr := os.OpenFile(n.Stdout, flags, 0o644)
	stderr, stderrErr := os.OpenFile(n.Stderr, flags, 0o644)
	defer stdout.Close()
	defer stderr.Close()
	if err := errors.Join(stdoutErr, stderrErr); err != nil {
		return err
	}
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", stdout, stderr
	cmd.Env = append(slices.DeleteFunc(cmd.Environ(), func(v string) bool { return strings.HasPrefix(v, "REPRISE_") }), n.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := n.machine.do(cmd.Start); err != nil {
		return err
	}
	n.mu.Lock()
	n.process = cmd.Process
	n.lives = append(n.lives, Life{From: time.Now()})
	n.mu.Unlock()

	_ = cmd.Wait() // a node may end in any way
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process = nil
	n.lives[len(n.lives)-1].To = time.Now()
	n.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	if n.afterExit == nil {
		return nil
	}
	defer func() { n.afterExit = nil }()
	return n.afterExit()
}

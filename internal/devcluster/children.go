package devcluster

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/internal/host/inventory"
)

// restartAfter is how long a node stays dead.
const restartAfter = time.Second

// A child is a job and the state of its process.
type child struct {
	job
	wanted          bool            // whether it should be running
	due             time.Time       // when it may next start
	failures        int             // lives that ended badly or never began
	life            inventory.Entry // its latest, if it is a recorded service
	probed, isStock bool            // of that life
}

// A family is the supervisor's children. One goroutine starts, signals and reaps them all, so a
// pid that it signals is never one that has been given to someone else, and two thousand
// children cost no threads.
type family struct {
	children []*child
	byPid    map[int]*child
	stock    map[programID]bool
	changed  bool
	say      func(format string, args ...any)
}

// reconcile reaps the children that have exited, and starts those that are due.
func (f *family) reconcile() {
	f.reap()
	now := time.Now()
	for _, c := range f.children {
		f.probe(c)
		if !c.wanted || c.Running || now.Before(c.due) {
			continue
		}
		pid, err := f.spawnListed(c)
		if err != nil {
			f.say("%s cannot start: %v", c.Name, err)
			c.due = now.Add(restartAfter)
			c.failures++
			continue
		}
		c.Pid, c.Running, f.byPid[pid], f.changed = pid, true, c, true
		c.Starts++
	}
}

// reap reports whether any process is left, orphans that we adopted included.
func (f *family) reap() (left bool) {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if pid <= 0 {
			return !errors.Is(err, syscall.ECHILD)
		}
		c := f.byPid[pid]
		if c == nil {
			continue
		}
		delete(f.byPid, pid)
		c.Running, c.due, f.changed = false, time.Now().Add(restartAfter), true
		f.listEnd(c, status.Signaled())
		if status != 0 {
			c.failures++
		}
		if c.wanted && status.Signaled() {
			f.say("%s (pid %d) ended by signal: %v", c.Name, pid, status.Signal())
		} else if c.wanted {
			f.say("%s (pid %d) exited with code %d", c.Name, pid, status.ExitStatus())
		}
	}
}

func (j *job) spawn() (pid int, err error) {
	// A test may have wiped either folder while the node was dead.
	if err := os.MkdirAll(j.DataDir, 0o755); err != nil {
		return 0, err
	}
	if j.Kind == Agent {
		if err := makeHost(j.HostDir); err != nil {
			return 0, err
		}
	}
	stdout, err := appendTo(j.Stdout)
	if err != nil {
		return 0, err
	}
	defer stdout.Close()
	stderr, err := appendTo(j.Stderr)
	if err != nil {
		return 0, err
	}
	defer stderr.Close()

	cmd := exec.Command(j.Command[0], j.Command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.DataDir, stdout, stderr
	inherited := slices.DeleteFunc(cmd.Environ(), func(v string) bool { return strings.HasPrefix(v, "REPRISE_") })
	cmd.Env = append(inherited, j.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	pid = cmd.Process.Pid
	return pid, cmd.Process.Release()
}

func (f *family) ofKind(kind Kind) []*child {
	return slices.DeleteFunc(slices.Clone(f.children), func(c *child) bool { return c.Kind != kind })
}

func signalAll(children []*child, signal syscall.Signal) {
	for _, c := range children {
		if c.Running {
			_ = syscall.Kill(c.Pid, signal) // cannot fail on a child that has not been reaped
		}
	}
}

// killRest kills whatever the nodes left behind. Orphans become our children, so each round
// finds the next generation.
func (f *family) killRest() {
	for deadline := time.Now().Add(10 * time.Second); f.reap() && time.Now().Before(deadline); time.Sleep(poll) {
		all, _ := procfs.AllProcs() // failing that, the next round tries again
		for _, p := range all {
			if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
				_ = syscall.Kill(p.PID, syscall.SIGKILL)
			}
		}
	}
}

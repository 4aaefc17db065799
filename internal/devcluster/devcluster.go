// Package devcluster runs a fleet of several clusters on one machine, or one machine's part of it.
//
// Every service, agent and recorder is a process of its own, and a child of one supervisor.
// The commands that control a stand-in share nothing with the supervisor but its folder:
//
//	config.yaml, keys/   what every node, and the command line, reads
//	plan.json            what to run; written by Up
//	nodes.json           what is running; written by the supervisor
//	links.json           the delays and cuts between clusters
//	supervisor.lock      locked while the supervisor lives; holds its pid
//	supervisor.log       its progress, which Up and Down pass on
//	ready                exists once everything is recording
//	logs/NAME.out, .err  each node's output, over all its lives
//	data/NAME/           each node's disk
//	hosts/NAME/          host folders, if /dev/shm is unfit; and those that stopped undrained
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster/topology"
)

// A Dir is a stand-in's folder.
type Dir string

const (
	configFile = "config.yaml"
	planFile   = "plan.json"
	nodesFile  = "nodes.json"
	linksFile  = "links.json"
	lockFile   = "supervisor.lock"
	logFile    = "supervisor.log"
	readyFile  = "ready" // agents and recorders keep one in their data folders, too
)

// poll is how often a wait looks at what it is waiting for.
const poll = 20 * time.Millisecond

func (d Dir) path(parts ...string) string {
	return filepath.Join(append([]string{string(d)}, parts...)...)
}

// Config is the path of the file that other commands need.
func (d Dir) Config() string { return d.path(configFile) }

// Options are the choices of Up.
type Options struct {
	Topology string
	Machine  string // whose part to run, if the topology lists machines
	Keys     string // a prepared folder; by default, the stand-in makes its own
	Program  string // the reprise binary, which runs the supervisor, the agents and the recorders
}

// Up starts a stand-in, and returns once it is recording. If it fails, nothing is left running.
func (d Dir) Up(ctx context.Context, o Options, progress io.Writer) error {
	t, err := topology.Load(o.Topology, o.Machine)
	if err != nil {
		return err
	}
	if o.Machine != "" && o.Keys == "" {
		return errors.New("machines must share their keys: make them with 'reprise keys FOLDER', copy it to each, and pass --keys FOLDER")
	}
	abs, err := filepath.Abs(string(d))
	if err != nil {
		return err
	}
	d = Dir(abs)
	if err := os.MkdirAll(d.path("logs"), 0o755); err != nil {
		return err
	}
	lock, err := d.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := d.prepare(t, o); err != nil {
		return err
	}
	log, err := d.followLog()
	if err != nil {
		return err
	}
	defer log.Close()
	supervisor, err := d.detach(o.Program, lock)
	if err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		_ = supervisor.Wait() // its log says why
		close(exited)
	}()

	for interrupt := ctx.Done(); ; {
		select {
		case <-interrupt:
			interrupt = nil
			_ = supervisor.Process.Signal(syscall.SIGTERM) // fails only if it has just exited
		case <-exited:
			_, _ = io.Copy(progress, log)
			return fmt.Errorf("the stand-in did not start; each node's output is in %s", d.path("logs"))
		case <-time.After(poll):
		}
		ready := exists(d.path(readyFile))
		_, _ = io.Copy(progress, log)
		if ready && interrupt != nil {
			return nil
		}
	}
}

// detach starts the supervisor in a session of its own, and hands it the lock.
func (d Dir) detach(program string, lock *os.File) (*exec.Cmd, error) {
	log, err := appendTo(d.path(logFile))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(program, "supervise", "--dir", string(d))
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	cmd.ExtraFiles = []*os.File{lock}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd, cmd.Start()
}

// Down stops a stand-in, and keeps its data. It is safe to repeat.
func (d Dir) Down(ctx context.Context, progress io.Writer) error {
	p, err := d.plan()
	if err != nil {
		return err
	}
	log, err := d.followLog()
	if err != nil {
		return err
	}
	defer log.Close()
	for told := false; ; {
		pid, alive := d.supervisor()
		_, _ = io.Copy(progress, log)
		if !alive {
			break
		}
		if pid != 0 && !told {
			told = true
			if err := errors.Join(syscall.Kill(pid, syscall.SIGTERM), syscall.Kill(pid, syscall.SIGCONT)); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("stopping the supervisor, pid %d: %w", pid, err)
			}
		}
		select {
		case <-ctx.Done():
			return errors.New("interrupted; the stand-in goes on stopping by itself")
		case <-time.After(poll):
		}
	}
	// A supervisor that was killed took its children with it, but could not tidy up.
	lock, err := d.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	return d.parkHosts(p)
}

// Nodes lists a stand-in's nodes, whether or not it is up.
func (d Dir) Nodes() ([]Node, error) {
	var nodes []Node
	if err := d.read(nodesFile, &nodes); err != nil {
		return nil, err
	}
	if _, alive := d.supervisor(); !alive {
		for i := range nodes {
			nodes[i].Running = false
		}
	}
	return nodes, nil
}

// lock claims the folder, unless a supervisor has it.
func (d Dir) lock() (*os.File, error) {
	f, err := os.OpenFile(d.path(lockFile), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	for range 25 { // another command may be testing the lock just now
		if syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
			return f, f.Truncate(0)
		}
		time.Sleep(poll)
	}
	f.Close()
	return nil, fmt.Errorf("the stand-in is already up; stop it with 'reprise down --dir %s'", d)
}

// supervisor reports whether the fleet's supervisor is running. Its pid is 0 while it is starting.
func (d Dir) supervisor() (pid int, alive bool) {
	f, err := os.Open(d.path(lockFile))
	if err != nil {
		return 0, false
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		return 0, false
	}
	text, _ := io.ReadAll(f)
	pid, _ = strconv.Atoi(string(text))
	return pid, true
}

// followLog opens the supervisor's log at its present end.
func (d Dir) followLog() (*os.File, error) {
	f, err := os.OpenFile(d.path(logFile), os.O_CREATE|os.O_RDONLY, 0o644)
	if err == nil {
		_, err = f.Seek(0, io.SeekEnd)
	}
	return f, err
}

func (d Dir) plan() (*plan, error) {
	p := new(plan)
	return p, d.read(planFile, p)
}

func (d Dir) read(name string, v any) error {
	text, err := os.ReadFile(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds no stand-in; start one with 'reprise up TOPOLOGY --dir %[1]s': %w", d, err)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", d.path(name), err)
	}
	return nil
}

func (d Dir) write(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return config.WriteFile(d.path(name), append(text, '\n'))
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

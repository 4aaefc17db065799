package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/instrument"
)

const (
	startTimeout       = time.Minute      // with no further node becoming ready
	remoteStartTimeout = 5 * time.Minute  // the same, when other machines must start too
	sealTimeout        = 20 * time.Second // for the last cut
	maxFailures        = 5                // of a node that has never been ready
)

// stopGrace is how long each kind has between SIGTERM and SIGKILL.
var stopGrace = map[Kind]time.Duration{Service: 10 * time.Second, Agent: 25 * time.Second, Worker: 3 * time.Second, Recorder: 3 * time.Second}

// An AwaitSeal returns once nothing that has happened so far is still waiting for its seal.
type AwaitSeal func(context.Context, *config.Config) error

type supervisor struct {
	family
	dir       Dir
	plan      *plan
	awaitSeal AwaitSeal
}

// Supervise is the program that Up leaves behind. It starts the nodes, keeps them running until
// ctx ends or its folder is deleted, and then stops them in order.
func (d Dir) Supervise(ctx context.Context, awaitSeal AwaitSeal, log io.Writer) error {
	const lock = 3 // the descriptor that Up passed; it stays open until this process ends
	if err := syscall.Flock(lock, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.New("the supervisor is started by 'reprise up'")
	}
	syscall.CloseOnExec(lock)
	if _, err := syscall.Pwrite(lock, []byte(strconv.Itoa(os.Getpid())), 0); err != nil {
		return err
	}
	runtime.LockOSThread() // children die with the thread that started them
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	p, err := d.plan()
	if err != nil {
		return err
	}
	if ctx, err = untilOwnerEnds(ctx); err != nil {
		return err
	}
	s := &supervisor{dir: d, plan: p, awaitSeal: awaitSeal}
	s.byPid, s.changed = map[int]*child{}, true // even a machine with no nodes lists them
	s.stock = map[programID]bool{}
	s.say = func(format string, args ...any) {
		fmt.Fprintln(log, time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
	}
	for _, j := range p.Jobs {
		s.children = append(s.children, &child{job: j})
	}

	relays, closeRelays := context.WithCancel(context.Background()) // the last cut needs them
	defer closeRelays()
	if err := errors.Join(d.serveRelays(relays, p.Relays), d.unparkHosts(p), openInventories(p)); err != nil {
		return err
	}
	if err = s.start(ctx); err == nil {
		s.superviseUntil(ctx, func() bool { return !exists(d.path(lockFile)) })
	}
	return errors.Join(err, s.stop())
}

// superviseUntil keeps the nodes running until done is true, and reports whether it became so.
func (s *supervisor) superviseUntil(ctx context.Context, done func() bool) bool {
	for {
		s.reconcile()
		s.publish()
		if done() {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(poll):
		}
	}
}

// publish tells Nodes what has changed. The file is not synced: that could stall the restarts,
// and pids do not outlive the machine.
func (s *supervisor) publish() {
	if !s.changed {
		return
	}
	nodes := make([]Node, len(s.children))
	for i, c := range s.children {
		nodes[i] = c.Node
	}
	text, err := json.Marshal(nodes)
	draft := s.dir.path("." + nodesFile)
	if err == nil && os.WriteFile(draft, text, 0o644) == nil && os.Rename(draft, s.dir.path(nodesFile)) == nil {
		s.changed = false // otherwise, try again next time
	}
}

// start brings up each kind once the one before is ready, so no service runs unrecorded.
func (s *supervisor) start(ctx context.Context) error {
	for _, kind := range []Kind{Recorder, Worker, Agent, Service} {
		if err := s.startKind(ctx, kind); err != nil {
			return err
		}
	}
	s.say("recording")
	return os.WriteFile(s.dir.path(readyFile), nil, 0o644)
}

func (s *supervisor) startKind(ctx context.Context, kind Kind) error {
	waiting := s.ofKind(kind)
	if kind == Worker && len(waiting) == 0 {
		return nil
	}
	s.say("starting %s", kind.count(len(waiting)))
	for _, c := range waiting {
		c.wanted = true
		if kind != Service {
			if err := os.RemoveAll(filepath.Join(c.DataDir, readyFile)); err != nil {
				return err
			}
		}
	}
	timeout := startTimeout
	if s.plan.Spread {
		timeout = remoteStartTimeout
	}
	failing := func(c *child) bool { return c.failures >= maxFailures }
	progressed, said := time.Now(), time.Now()
	s.superviseUntil(ctx, func() bool {
		before := len(waiting)
		waiting = dropReady(waiting)
		if len(waiting) < before {
			progressed = time.Now()
		}
		if len(waiting) > 0 && time.Since(said) > 5*time.Second {
			said = time.Now()
			s.say("waiting for %s", names(waiting))
			if kind == Service && isStock(waiting[0].Pid) {
				return true
			}
		}
		return len(waiting) == 0 || time.Since(progressed) > timeout || slices.ContainsFunc(waiting, failing)
	})
	switch i := slices.IndexFunc(waiting, failing); {
	case len(waiting) == 0:
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted while starting")
	case i >= 0:
		return fmt.Errorf("%s keeps failing; %s ends:\n%s", waiting[i].Name, waiting[i].Stderr, tail(waiting[i].Stderr))
	case kind == Service:
		return fmt.Errorf("not recording: %s; build with 'reprise build', or set 'record: false'", names(waiting))
	default:
		return fmt.Errorf("not ready after %v: %s; %s ends:\n%s", timeout, names(waiting), waiting[0].Stderr, tail(waiting[0].Stderr))
	}
}

// isStock reports whether a process runs a Go program that was built without the shim.
// Anything else may yet start one that has.
func isStock(pid int) bool {
	program, _ := os.ReadFile(fmt.Sprintf("/proc/%d/exe", pid)) // nothing is no Go program
	return instrument.IsStock(program)
}

// dropReady returns the children that are not yet ready. Other nodes say that they are
// in a file; a recorded service is, once it has a ring and its first image.
func dropReady(children []*child) []*child {
	recording := map[string][]int{}
	return slices.DeleteFunc(children, func(c *child) bool {
		switch {
		case c.Starts == 0:
			return false
		case c.Kind != Service:
			return exists(filepath.Join(c.DataDir, readyFile))
		case c.HostDir == "":
			return true
		}
		if _, looked := recording[c.HostDir]; !looked {
			recording[c.HostDir] = recordedGroups(c.HostDir)
		}
		// A program that has already done its work may have had its ring drained and removed.
		finished := !c.Running && c.failures == 0
		return finished || slices.Contains(recording[c.HostDir], c.Pid)
	})
}

// stop ends the services first, so that their exits are recorded, shipped and sealed.
func (s *supervisor) stop() error {
	wasReady := os.Remove(s.dir.path(readyFile)) == nil
	signalAll(s.children, syscall.SIGCONT)
	if _, _, err := s.dir.editLinks(func(l *config.Link) bool { l.Cut = false; return true }); err != nil {
		s.say("cannot heal the links: %v", err)
	}
	s.stopKind(Service)
	s.closeInventories()
	if wasReady {
		s.say("waiting for the last cut to seal")
		if err := s.lastCut(); err != nil {
			s.say("the last cut is not sealed, but its data is kept: %v", err)
		}
	}
	s.stopKind(Agent)
	s.stopKind(Worker)
	s.stopKind(Recorder)
	s.killRest()
	s.publish()
	defer s.say("stopped")
	if !exists(s.dir.path(lockFile)) {
		return os.RemoveAll(s.plan.HostsIn) // the data has been thrown away
	}
	return s.dir.parkHosts(s.plan)
}

func (s *supervisor) stopKind(kind Kind) {
	children := s.ofKind(kind)
	if kind == Worker && len(children) == 0 {
		return
	}
	s.say("stopping %s", kind.count(len(children)))
	for _, c := range children {
		c.wanted = false
	}
	stopped := func() bool {
		children = slices.DeleteFunc(children, func(c *child) bool { return !c.Running })
		return len(children) == 0
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		signalAll(children, signal)
		grace, cancel := context.WithTimeout(context.Background(), stopGrace[kind])
		if !s.superviseUntil(grace, stopped) {
			s.say("still running after %v: %s", stopGrace[kind], names(children))
		}
		cancel()
	}
}

func (s *supervisor) lastCut() error {
	c, err := config.Load(s.dir.Config())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), sealTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- s.awaitSeal(ctx, c) }()
	s.superviseUntil(context.Background(), func() bool { return len(result) > 0 })
	return <-result
}

// names lists the first few of some children.
func names(children []*child) string {
	const few = 4
	var list []string
	for _, c := range children[:min(few, len(children))] {
		list = append(list, c.Name)
	}
	if more := len(children) - few; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(list, ", "), more)
	}
	return strings.Join(list, ", ")
}

// tail returns the last few lines of a file, indented.
func tail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return "\t" + strings.Join(lines[max(0, len(lines)-5):], "\n\t")
}

package agent_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/cli"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// The test binary stands in for reprise, so that nodes are real processes that can be killed.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "agent" || os.Args[1] == "recorder") {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// A node is an agent or a recorder, in a process of its own.
type node struct {
	t            *testing.T
	args         []string
	dir, hostDir string
	cmd          *exec.Cmd
}

func (n *node) start() *node {
	must.Do(n.t, os.RemoveAll(filepath.Join(n.dir, "ready")))
	n.cmd = exec.Command(os.Args[0], n.args...)
	n.cmd.Stderr, n.cmd.SysProcAttr = n.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Do(n.t, n.cmd.Start())
	return n
}

func (n *node) awaitReady() *node {
	must.Eventually(n.t, "starting", func() error { _, err := os.Stat(filepath.Join(n.dir, "ready")); return err })
	return n
}

func (n *node) signal(s syscall.Signal) { must.Do(n.t, n.cmd.Process.Signal(s)) }

func (n *node) kill() *node {
	if n.cmd != nil {
		n.signal(syscall.SIGKILL)
		if err := n.cmd.Wait(); !strings.Contains(fmt.Sprint(err), "killed") {
			n.t.Errorf("%v had stopped by itself: %v", n.args, err)
		}
		n.cmd = nil
	}
	return n
}

// A fleet is recorders that flush and cut often, and the agents that a test adds.
type fleet struct {
	*recordertest.Fleet
	t         *testing.T
	recorders []*node
	us        *client.Cluster
}

func start(t *testing.T, clusters ...string) *fleet {
	t.Parallel()
	f := &fleet{Fleet: recordertest.New(t, clusters...), t: t}
	f.Config.CutEvery, f.Config.CheckpointEvery = 100*time.Millisecond, time.Second
	must.Do(t, f.Config.Save(f.Path))
	for _, cluster := range f.Config.Clusters {
		for _, r := range cluster.Recorders {
			f.recorders = append(f.recorders, f.node(r.Name, "recorder", "--name", r.Name).start())
		}
	}
	f.us = f.DialPrivileged().Cluster("us")
	return f
}

func (f *fleet) node(name string, args ...string) *node {
	n := &node{t: f.t, dir: f.Dir(name), args: append(args, "--config", f.Path, "--data-dir", f.Dir(name))}
	f.t.Cleanup(func() { n.kill() })
	return n
}

func (f *fleet) agent(host, cluster string, flags ...string) *node {
	hostDir := f.Dir(host + ".host")
	n := f.node(host, append([]string{"agent", "--inventory", "self", "--host", host, "--cluster", cluster, "--host-dir", hostDir}, flags...)...)
	n.hostDir = hostDir
	return n.start().awaitReady()
}

// summaries returns those that are on a quorum, in order.
func (f *fleet) summaries() (all []*format.Summary, err error) {
	listing, err := f.us.List(f.t.Context(), client.TopicSummaries, 0, math.MaxInt64)
	for _, e := range listing.Entries {
		if len(e.Disks) >= f.us.Quorum() {
			all = append(all, must.Get(format.ParseSummary(e.Summary)))
		}
	}
	return all, err
}

// A service plays a recorded process, and remembers its images.
type service struct {
	*hostdirtest.Process
	images map[uint64][]byte
}

func newService(t *testing.T, agent *node) *service {
	s := &service{hostdirtest.Start(t, agent.hostDir, "service"), map[uint64][]byte{}}
	s.checkpoint()
	return s
}

func (s *service) checkpoint() {
	image := s.BeginCheckpoint()
	image.Finish()
	s.images[image.Seq] = image.Stream
}

func (s *service) work(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if s.Add(abi.Record{Kind: abi.Syscall, Result: rand.Int64(), Data: fmt.Append(nil, rand.Uint64())}); rand.IntN(50) == 0 {
			s.checkpoint()
		}
	}
}

// stored reports whether the recorders hold exactly what the service did, under promises with no gap.
func (f *fleet) stored(s *service) error {
	summaries, err := f.summaries()
	if err != nil {
		return err
	}
	slices.SortFunc(summaries, func(a, b *format.Summary) int { return cmp.Compare(a.Since, b.Since) })
	events, images, promised := map[uint64]bool{}, map[uint64]bool{}, s.Logged[0].Time-1
	for _, summary := range summaries {
		if summary.Since > promised {
			return fmt.Errorf("nothing is promised from %d to %d (%s)", promised, summary.Since, summary.Lost)
		}
		promised = max(promised, summary.Time)
		if err := f.compare(s, summary, events, images); err != nil {
			return err
		}
	}
	if len(events) != len(s.Logged) || len(images) != len(s.images) || promised < s.Logged[len(s.Logged)-1].Time {
		return fmt.Errorf("%d of %d events and %d of %d images are stored", len(events), len(s.Logged), len(images), len(s.images))
	}
	return nil
}

// compare checks the chunks that one summary names, and notes the events and images in them.
func (f *fleet) compare(s *service, summary *format.Summary, events, images map[uint64]bool) error {
	if !summary.Log.IsZero() {
		chunk, err := f.us.Get(f.t.Context(), summary.LogOf(s.ID))
		if err != nil {
			return err
		}
		records := must.Get(format.ParseLog(chunk)).Records(s.ID)
		for r := new(abi.Record); records.Next(r); events[r.Seq] = true {
			if live := s.Logged[r.Seq]; r.Time != live.Time || r.Result != live.Result || !bytes.Equal(r.Data, live.Data) {
				f.t.Fatalf("stored %+v for %+v", r, live)
			}
		}
	}
	for _, report := range summary.Reports {
		for _, image := range report.Images {
			if image.Lost != "" {
				continue
			}
			stream, err := io.ReadAll(format.JoinImage(image.Pieces, func(name format.Hash) ([]byte, error) { return f.us.Get(f.t.Context(), name) }))
			if err != nil {
				return err
			}
			if bytes.Equal(stream, s.images[image.Seq]) {
				images[image.Seq] = true
			}
		}
	}
	return nil
}

func TestNothingIsLostAsNodesAreKilledAndFrozen(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("host", "us", "--wall-skew=1h")
	s := newService(t, agent)
	rng := rand.New(rand.NewPCG(1, 1))
	moment := func() { s.work(time.Duration(rng.IntN(300)) * time.Millisecond) }
	for range 40 {
		victim := agent
		if rng.IntN(2) == 0 {
			victim = f.recorders[rng.IntN(3)]
		}
		if rng.IntN(4) == 0 {
			victim.signal(syscall.SIGSTOP)
			moment()
			victim.signal(syscall.SIGCONT)
		} else {
			victim.kill()
			moment()
			victim.start()
		}
		moment()
	}
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
	if ahead := time.Until(time.UnixMicro(s.Logged[len(s.Logged)-1].Time)); ahead > time.Minute {
		t.Errorf("the host's wall clock dragged its stamps %v ahead", ahead)
	}
	must.Eventually(t, "the roster, after all that", func() error { _, err := f.us.Join(t.Context(), "another"); return err })
}

func TestShippingGoesOnPastAFrozenRecorder(t *testing.T) {
	f := start(t, "us")
	s := newService(t, f.agent("host", "us"))
	f.recorders[0].signal(syscall.SIGSTOP)
	s.work(2 * time.Second)
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
}

func TestAKnownHostRecordsWithEveryRecorderDown(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("host", "us")
	s := newService(t, agent)
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
	for _, r := range f.recorders {
		r.kill()
	}
	agent.kill().start().awaitReady()
	s.work(time.Second)
	must.Eventually(t, "emptying the ring", func() error {
		if s.Header.Tail == 0 {
			return errors.New("nothing was freed")
		}
		return nil
	})

	// One comes back empty and one not at all, which leaves a quorum of disks and none for etcd.
	must.Do(t, os.RemoveAll(f.recorders[0].dir))
	f.recorders[0].start()
	f.recorders[1].start()
	agent.kill().start()
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
}

func TestAnAgentThatIsStoppedShipsWhatItHas(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("host", "us")
	s := newService(t, agent)
	s.work(200 * time.Millisecond)
	s.checkpoint()
	agent.signal(syscall.SIGTERM)
	must.Do(t, agent.cmd.Wait())
	agent.cmd = nil
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
}

func TestALossIsOwnedUpTo(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, agent *node){
		"the spool is lost": func(t *testing.T, agent *node) { must.Do(t, os.RemoveAll(agent.dir)) },
		"the host is lost": func(t *testing.T, agent *node) {
			must.Do(t, errors.Join(os.RemoveAll(agent.dir), os.RemoveAll(agent.hostDir)))
		},
		"the end of the spool is lost": func(t *testing.T, agent *node) {
			for _, path := range must.Get(filepath.Glob(agent.dir + "/spool/*")) {
				must.Do(t, os.Truncate(path, must.Get(os.Stat(path)).Size()/2))
			}
		},
		"the spool is damaged": func(t *testing.T, agent *node) {
			for _, path := range must.Get(filepath.Glob(agent.dir + "/spool/*")) {
				file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
				size := must.Get(file.Seek(0, io.SeekEnd))
				must.Get(file.WriteAt(make([]byte, size/4), size/2))
				must.Do(t, file.Close())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, "us")
			agent := f.agent("host", "us")
			s := newService(t, agent)
			for _, r := range f.recorders {
				r.kill()
			}
			// Only what is committed and not shipped can be lost. So the spool is to hold over four times what
			// may have been shipped, and no flush is to be half done.
			mayBeShipped := spoolSize(agent)
			for s.work(time.Second); spoolSize(agent) <= 4*mayBeShipped; {
				s.work(100 * time.Millisecond)
			}
			s.awaitFlushes(t)
			agent.kill()
			s.work(100 * time.Millisecond) // so that there are events to compare from after the loss
			harm(t, agent)
			for _, r := range f.recorders {
				r.start()
			}
			agent.start()
			must.Eventually(t, "a summary that tells of the loss", func() error {
				summaries, _ := f.summaries()
				if !slices.ContainsFunc(summaries, func(s *format.Summary) bool { return s.Lost != "" }) {
					return fmt.Errorf("none among %d", len(summaries))
				}
				for _, summary := range summaries {
					if err := f.compare(s, summary, map[uint64]bool{}, map[uint64]bool{}); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

// The host is outvoted, as it is after a pause of its recorders and of most other hosts.
func TestWhatAHostSpooledBeforeItWasSetBackCanBePulledFromSpareRecorders(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("host", "us")
	for _, r := range f.recorders {
		r.kill()
	}
	s := newService(t, agent)
	s.work(500 * time.Millisecond)
	s.awaitFlushes(t)
	agent.kill()
	s.AdvanceHost((40 * time.Second).Microseconds())
	for _, r := range f.recorders {
		r.start()
	}
	agent.start()
	must.Eventually(t, "a summary that tells of the loss", func() error {
		summaries, _ := f.summaries()
		if !slices.ContainsFunc(summaries, func(s *format.Summary) bool { return s.Lost == format.ClockAhead }) {
			return fmt.Errorf("none among %d", len(summaries))
		}
		return nil
	})
	agent.kill()
	folders := must.Get(filepath.Glob(agent.dir + "/set-aside/*"))
	if len(folders) != 1 {
		t.Fatalf("the host has set aside %v", folders)
	}

	first, last := s.Logged[0], s.Logged[len(s.Logged)-1]
	f.foundAnewBefore(first.Time)
	must.Eventually(t, "the end of that time", func() error {
		if now, err := f.us.Now(t.Context()); err != nil || now < last.Time {
			return cmp.Or(err, errors.New("it has yet to come"))
		}
		return nil
	})
	must.Do(t, os.Rename(folders[0], f.Dir("spare")))
	f.node("spare", "agent", "--inventory", "self", "--host", "host", "--cluster", "us", "--host-dir", f.Dir("spare.host")).start()
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
	at := func(r abi.Record) string { return time.UnixMicro(r.Time).Format(time.RFC3339Nano) }
	must.Eventually(t, "a window of that time", func() error {
		said, dir := new(strings.Builder), t.TempDir()
		if cli.Main([]string{"pull", "--config", f.Path, "--partial", "--from", at(first), "--to", at(last), "-o", dir}, said, said) != 0 {
			return errors.New(said.String())
		}
		if p := must.Get(window.Open(dir)).Process(s.ID); p == nil || p.Segment(first.Seq) == nil || p.Segment(last.Seq) == nil {
			return fmt.Errorf("it lacks the service's events: %s", said)
		}
		return nil
	})
}

// foundAnewBefore empties the recorders, and sets their wall clocks back so that their recording begins before a time.
func (f *fleet) foundAnewBefore(at int64) {
	for lead := 4 * time.Second; ; lead *= 2 {
		for _, r := range f.recorders {
			must.Do(f.t, os.RemoveAll(r.kill().dir))
		}
		for _, r := range f.recorders {
			r.args = append(r.args, fmt.Sprint("--wall-skew=", time.Until(time.UnixMicro(at))-lead))
			r.start()
		}
		founder := f.agent(fmt.Sprint("founder-", lead), "us")
		if now, err := f.us.Now(f.t.Context()); err == nil && now < at {
			return
		}
		founder.kill()
	}
}

// awaitFlushes returns once all that the service did is in the spool. The ring is released after each commit.
func (s *service) awaitFlushes(t *testing.T) {
	for range 2 { // the second flush reports any image that the first left pending
		s.Add(abi.Record{Kind: abi.Syscall})
		must.Eventually(t, "a flush", func() error {
			if head := atomic.LoadUint64(&s.Header.Commit) >> abi.TurnBits; atomic.LoadUint64(&s.Header.Tail) != head {
				return errors.New("the ring is not empty")
			}
			return nil
		})
	}
}

func spoolSize(agent *node) (size int64) {
	for _, path := range must.Get(filepath.Glob(agent.dir + "/spool/*")) {
		if info, err := os.Stat(path); err == nil { // or it has been shipped and deleted
			size += info.Size()
		}
	}
	return size
}

func TestACheckpointThatIsPutOffIsReported(t *testing.T) {
	f := start(t, "us")
	newService(t, f.agent("host", "us")).Header.Delayed = abi.Untracked
	must.Eventually(t, "hearing of it", func() error {
		health := f.us.Health(t.Context())[0].GetAgents()
		if len(health) == 0 || !strings.Contains(health[0].GetProblem(), "by service because "+abi.Untracked.String()) {
			return fmt.Errorf("the recorder has heard %v", health)
		}
		return nil
	})
}

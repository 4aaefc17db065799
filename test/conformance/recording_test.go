package conformance

import (
	"bufio"
	"bytes"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/keep"
)

// A pace is how long programs run, and how often they are checkpointed meanwhile.
type pace struct{ length, epoch time.Duration }

var usual = pace{length: 2500 * time.Millisecond, epoch: 500 * time.Millisecond}

// endless is an epoch in which no checkpoint follows the first. Epochs begin at multiples of their length,
// so one of an hour would end in the midst of some test every hour.
const endless = 365 * 24 * time.Hour

// A stage is a folder that programs run in, and the processes started there.
type stage struct {
	t         *testing.T
	pace      pace
	dir       string
	env       []string
	processes map[string]*exec.Cmd
}

func newStage(t *testing.T, p pace) *stage {
	s := &stage{t: t, pace: p, dir: t.ArtifactDir(), env: os.Environ(), processes: map[string]*exec.Cmd{}}
	must(t, os.Mkdir(s.in("work"), 0o700))
	keep.OnFailure(t, s.dir)
	t.Cleanup(func() {
		if !t.Failed() {
			_ = os.RemoveAll(s.dir)
		}
	})
	return s
}

func (s *stage) in(name string) string { return filepath.Join(s.dir, name) }

// start runs a program as the process of that name, with its output in NAME.out and NAME.err.
func (s *stage) start(name, path string, args ...string) {
	s.startCommand(name, command(s.t, path, append([]string{"-for", s.pace.length.String()}, args...)...))
}

func (s *stage) startCommand(name string, c *exec.Cmd) {
	c.Dir, c.Env = s.in("work"), append(slices.Clip(s.env), abi.EnvProcess+"="+name)
	c.Stdin = strings.NewReader("a line on standard input\n")
	stdout, err := os.Create(s.in(name + ".out"))
	must(s.t, err)
	defer stdout.Close()
	stderr, err := os.Create(s.in(name + ".err"))
	must(s.t, err)
	defer stderr.Close()
	c.Stdout, c.Stderr = stdout, stderr
	must(s.t, c.Start())
	s.processes[name] = c
}

// awaitLines waits for a process to print n more lines.
func (s *stage) awaitLines(name string, n int) {
	s.t.Helper()
	printed := func() int { return strings.Count(read(s.t, s.in(name+".out")), "\n") }
	for start, want := time.Now(), printed()+n; printed() < want; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			s.t.Fatalf("%s has stopped printing:\n%s", name, read(s.t, s.in(name+".err")))
		}
	}
}

// wait requires that every process ends with one status: an exit code, or a negated signal.
func (s *stage) wait(want int) {
	s.t.Helper()
	ended := make(chan string, len(s.processes))
	for name, c := range s.processes {
		go func() {
			_ = c.Wait() // the status says all
			ended <- name
		}()
	}
	for range s.processes {
		name := <-ended
		if got := status(s.processes[name]); got != want && !s.t.Failed() {
			s.t.Errorf("%s ended with %d, not %d:\n%.3000s", name, got, want, read(s.t, s.in(name+".err")))
			for _, c := range s.processes {
				_ = c.Process.Kill() // a peer would wait for ever
			}
		}
	}
	if s.t.Failed() {
		s.t.FailNow()
	}
}

func status(c *exec.Cmd) int {
	if s := c.ProcessState.Sys().(syscall.WaitStatus); s.Signaled() {
		return -int(s.Signal())
	}
	return c.ProcessState.ExitCode()
}

// A recording is a stage whose processes share a host folder, which `reprise record` drains.
type recording struct {
	*stage
	host     string
	window   string
	recorder *exec.Cmd
	release  io.Closer
	said     bytes.Buffer
}

// record starts a recording. The command that it records only tells where the host folder is,
// and then waits: the test starts the programs itself, so as to signal them and see how they end.
func record(t *testing.T, p pace, flags ...string) *recording {
	r := &recording{stage: newStage(t, p)}
	r.window = r.in("window")
	r.recorder = command(t, repriseTool.path(t), slices.Concat(
		[]string{"record", "-o", r.window, "--checkpoint-every", p.epoch.String(), "--outgrow-after=0s"}, strings.Fields(*recordFlags), flags,
		[]string{"--", "sh", "-c", "echo $" + abi.EnvHost + "; exec cat"})...)
	r.recorder.Stderr = &r.said
	told, err := r.recorder.StdoutPipe()
	must(t, err)
	r.release, err = r.recorder.StdinPipe()
	must(t, err)
	must(t, r.recorder.Start())
	host, err := bufio.NewReader(told).ReadString('\n')
	if err != nil {
		t.Fatalf("reprise record: %v\n%s", r.recorder.Wait(), &r.said)
	}
	r.host = strings.TrimSpace(host)
	must(t, os.Chmod(r.host, 0o770)) // as an agent's is: one program changes its user
	r.env = append(r.env, abi.EnvHost+"="+r.host)
	return r
}

// runUntilCheckpoints keeps the programs that launch starts from winding up until each, but that of stock Go,
// has taken two checkpoints since the last one began.
func (r *recording) runUntilCheckpoints(launch func(), stock string) {
	r.t.Helper()
	hold := r.in("hold")
	must(r.t, os.WriteFile(hold, nil, 0o600))
	r.env = append(r.env, "RUN_WHILE="+hold)
	launch()
	taken := func(name string) int64 {
		if ring := r.ringOf(r.processes[name].Process.Pid); ring != nil {
			return ring.Checkpoints
		}
		return 0
	}
	await := func(name string, n int64) {
		r.waitUntil(name+" has taken its checkpoints", func() bool { return name == stock || r.state(name) == 'Z' || taken(name) >= n })
	}
	for name := range r.processes {
		await(name, 1)
	}
	wanted := map[string]int64{}
	for name := range r.processes {
		wanted[name] = taken(name) + 2
	}
	for name, n := range wanted {
		await(name, n)
	}
	must(r.t, os.Remove(hold))
}

// finish ends the recording, and opens its window.
func (r *recording) finish() *window.Window {
	r.t.Helper()
	w := r.finishIfBegun()
	if w == nil {
		r.t.Fatalf("reprise record: %s", &r.said)
	}
	return w
}

// finishIfBegun is finish, but returns nil if no process lived to take its first checkpoint.
func (r *recording) finishIfBegun() *window.Window {
	r.t.Helper()
	must(r.t, r.release.Close())
	if err := r.recorder.Wait(); err != nil && strings.Contains(r.said.String(), "recorded nothing") {
		return nil
	} else if err != nil {
		r.t.Fatalf("reprise record: %v\n%s", err, &r.said)
	}
	return windowtest.Open(r.t, r.window)
}

// A replayed is what came of one process in a replay that matched its recording.
type replayed struct {
	Name           string `json:"name"`
	Verified       int    `json:"checkpoints_verified"`
	Unconfirmed    struct{ Text string }
	stdout, stderr string
}

// replay requires that a window replays, and has nothing at the messages level.
func replay(t *testing.T, dir string) []replayed {
	t.Helper()
	wantExact(t, windowtest.Open(t, dir))
	return replayAtAnyLevel(t, dir)
}

func wantExact(t *testing.T, w *window.Window) {
	t.Helper()
	if i := slices.IndexFunc(w.Missing, func(g window.Gap) bool { return g.Level == format.LevelMessages }); i >= 0 {
		t.Fatalf("the window lacks %v", w.Missing[i])
	}
}

func replayAtAnyLevel(t *testing.T, dir string) []replayed {
	t.Helper()
	logs := t.TempDir()
	var report struct{ Processes []replayed }
	reprise(t, "replay", dir, "--json", "--logs", logs).expect(t, 0).decode(t, &report)
	for i, p := range report.Processes {
		report.Processes[i].stdout = read(t, logs, p.Name+".out")
		report.Processes[i].stderr = read(t, logs, p.Name+".err")
	}
	return report.Processes
}

// replays requires that the named processes, and no others, replay: that each prints what it did
// live, and arrives at the memory of every one of its checkpoints after the first.
func (r *recording) replays(w *window.Window, names ...string) {
	r.t.Helper()
	r.compare(w, names, func(live, again string) bool { return live == again })
}

// replaysFromMidRun is replays, with all that came before the processes' second checkpoints gone.
func (r *recording) replaysFromMidRun(w *window.Window, names ...string) {
	r.t.Helper()
	r.compare(rewritten(r.t, w, dropFirstEpochs), names, strings.HasSuffix)
}

// rewritten returns a copy of a window with its manifest changed.
func rewritten(t *testing.T, w *window.Window, change func(*window.Manifest)) *window.Window {
	t.Helper()
	return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Manifest: change}))
}

func (r *recording) compare(w *window.Window, names []string, agree func(live, again string) bool) {
	r.t.Helper()
	var found []string
	for i, p := range replay(r.t, w.Dir()) {
		found = append(found, p.Name)
		if live := read(r.t, r.in(p.Name+".out")); p.stdout == "" || !agree(live, p.stdout) {
			r.t.Errorf("%s printed %d bytes live and %d in replay, and they do not agree", p.Name, len(live), len(p.stdout))
		}
		if live := read(r.t, r.in(p.Name+".err")); !agree(live, p.stderr) {
			r.t.Errorf("%s said this live:\n%.1000s\nand this in replay:\n%.1000s", p.Name, live, p.stderr)
		}
		if later := len(w.Processes[i].Segments) - 1; p.Verified == 0 || p.Verified != later {
			r.t.Errorf("%s had its memory verified at %d of %d later checkpoints", p.Name, p.Verified, later)
		}
	}
	if !slices.Equal(found, slices.Sorted(slices.Values(names))) {
		r.t.Errorf("replayed %v, want %v", found, names)
	}
}

// dropFirstEpochs leaves a window only the epochs in which no process began.
func dropFirstEpochs(m *window.Manifest) {
	var born int64
	for _, p := range m.Processes {
		born = max(born, p.Segments[0].Epoch)
	}
	for _, p := range m.Processes {
		p.Segments = slices.DeleteFunc(p.Segments, func(s *window.Segment) bool { return s.Epoch <= born })
	}
}

// events yields all that a window holds of a process.
func events(t *testing.T, w *window.Window, p *window.Process) iter.Seq[*abi.Record] {
	return func(yield func(*abi.Record) bool) {
		for _, s := range p.Segments {
			c := w.Records(s)
			for c.Next() {
				if !yield(&c.Record) {
					return
				}
			}
			must(t, c.Err())
		}
	}
}

func (s *stage) waitUntil(what string, done func() bool) {
	s.t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			s.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

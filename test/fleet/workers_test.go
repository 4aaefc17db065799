package fleet

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// dealt is what a replay on workers adds to its report.
type dealt struct {
	Tasks struct {
		Workers []struct {
			Worker string
			Tasks  int
		}
		Segments    int
		Recalled    int `json:"recalled_segments"`
		Regenerated int `json:"regenerated_segments"`
	}
}

// A question is a command, and the arguments that follow its window. OUT stands for a path to write to.
type question []string

var eventIDs = regexp.MustCompile(`[a-z0-9-]+\.[0-9a-f]{6}\.\d+`)

// ask returns all that a question gives: its JSON without what it cost, and the files that it wrote.
func (f *fleet) ask(q question, window string) (objects []map[string]any, files map[string]string, _ answer) {
	dir, args := f.TempDir(), slices.Concat([]string{q[0], window, "--json"}, q[1:])
	if i := slices.Index(args, "OUT"); i >= 0 {
		args[i] = filepath.Join(dir, "out")
	}
	a := f.run(args...)
	for in := json.NewDecoder(strings.NewReader(a.stdout)); in.More(); {
		var object map[string]any
		if in.Decode(&object) != nil {
			break
		}
		for _, cost := range []string{"seconds", "cpu_seconds", "service_seconds", "turns", "tasks", "file"} {
			delete(object, cost)
		}
		objects = append(objects, object)
	}
	files = map[string]string{}
	paths, _ := filepath.Glob(filepath.Join(dir, "out", "*")) // the pattern is sound
	for _, path := range paths {
		files[filepath.Base(path)] = f.read(path)
	}
	if q[0] == "export" { // its events are in no fixed order
		ids := eventIDs.FindAllString(f.read(filepath.Join(dir, "out")), -1)
		files["events"] = strings.Join(slices.Sorted(slices.Values(ids)), " ")
	}
	return objects, files, a
}

// disturb does one thing to a worker and one to another node or a link, and returns what undoes them.
func (f *fleet) disturb(random *rand.Rand, worker node) (what string, undo func()) {
	var paused []node
	harm := func(n node) string {
		if !n.Running {
			return n.Name + " is still dead"
		}
		if random.IntN(2) == 0 {
			_ = syscall.Kill(n.Pid, syscall.SIGKILL) // it may have been killed just before
			return n.Name + " killed"
		}
		paused = append(paused, n)
		_ = syscall.Kill(n.Pid, syscall.SIGSTOP) // likewise
		return n.Name + " paused"
	}
	what = harm(worker)
	link := []string{"us", []string{"eu", "ap"}[random.IntN(2)], "--dir", f.path("fleet")}
	if kind := []string{"recorder-", "agent-", ""}[random.IntN(3)]; kind != "" {
		nodes := f.nodes(kind)
		what += ", " + harm(nodes[random.IntN(len(nodes))])
	} else {
		f.run(append([]string{"link", "cut"}, link...)...) // it fails if some of the services' traffic is spared
		what += ", us cut off from " + link[1]
	}
	return what, func() {
		f.ok(append([]string{"link", "heal"}, link...)...)
		for _, n := range paused {
			_ = syscall.Kill(n.Pid, syscall.SIGCONT) // as above
		}
	}
}

func TestWorkersAnswerAsAPulledWindowWhileNodesFail(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.deploy("larkspur")
	topology, err := exec.Command(program("larkspur-topology"), "-processes", "12", "-workers", "2",
		"-bin", f.dir, "-base", loopback()+".1", "-checkpoint-every", epoch.String()).Output()
	f.must(err)
	f.start(string(topology) + "outgrow_after: 0s")
	if workers := f.nodes("worker-"); len(workers) != 6 || workers[0].Kind != "worker" {
		t.Fatalf("ps lists the workers %+v", workers)
	}
	f.pull(next(2 * blur))
	finish := f.load("-share", "0.3")
	s := f.newStory()
	finish(true)
	s = s.pulledAgain()
	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	last := s.mentions[len(s.mentions)-1]

	opened := f.open(s.whole.span, "opened")
	open := func() string { // as the next engineer would have it
		dir := filepath.Join(t.TempDir(), "opened")
		f.must(os.CopyFS(dir, os.DirFS(opened)))
		return dir
	}
	type result struct {
		objects []map[string]any
		files   map[string]string
	}
	pulled := map[string]result{}
	// answersAsPulled may be called from any one goroutine.
	answersAsPulled := func(q question, window, when string) answer {
		want, known := pulled[fmt.Sprint(q)]
		if !known {
			var a answer
			if want.objects, want.files, a = f.ask(q, s.whole.path); a.code != 0 || q[0] == "export" && want.files["events"] == "" {
				t.Errorf("on the pulled window: %v", a)
			}
			pulled[fmt.Sprint(q)] = want
		}
		objects, files, a := f.ask(q, window)
		if a.code != 0 || !reflect.DeepEqual(result{objects, files}, want) {
			t.Errorf("%s, the pulled window gives %.3000s and %d files, and workers %d files and %v", when, fmt.Sprint(want.objects), len(want.files), len(files), a)
		}
		return a
	}
	replay, withLogs := question{"replay"}, question{"replay", "--logs", "OUT"}

	// A stalled machine may make a command give up on its workers, and that stores nothing.
	f.eventually("workers have verified a segment, and do not verify it again", func() bool {
		return one[dealt](f, answersAsPulled(replay, open(), "with no fault")).Tasks.Recalled > 0
	})
	if local := one[dealt](f, answersAsPulled(question{"replay", "--local"}, open(), "with --local")); local.Tasks.Segments > 0 {
		t.Errorf("--local dealt tasks: %+v", local)
	}
	if audit := f.ok("audit").stdout; !strings.Contains(audit, `"action":"job"`) {
		t.Errorf("the audit log has no job:\n%.3000s", audit)
	}

	forgetResults := func() {
		for _, recorder := range f.nodes("recorder-") {
			f.remove(filepath.Join(recorder.DataDir, "results"))
		}
	}
	const seed = 63
	random := rand.New(rand.NewPCG(seed, 0))
	for _, q := range []question{
		withLogs, {"events", "--kind", "deliver,output"}, {"why", sent.ID, last.ID}, {"races", s.shipment}, {"check"},
		{"export", "--format", "otlp", "-o", "OUT"}, {"find", s.shipment}, withLogs,
	} {
		forgetResults()
		workers, window := f.nodes("worker-us"), open()
		victim := workers[random.IntN(len(workers))]
		jobs := func() int { return strings.Count(f.read(victim.Stderr), "a job begins") }
		before, answered := jobs(), make(chan struct{})
		go func() {
			defer close(answered)
			answersAsPulled(q, window, fmt.Sprint("with the faults of seed ", seed))
		}()
		isAnswered := func(within time.Duration) bool {
			select {
			case <-answered:
				return true
			case <-time.After(within):
				return false
			}
		}
		for jobs() == before && !isAnswered(5*time.Millisecond) {
		}
		what, undo := f.disturb(random, victim)
		t.Logf("%s: %s", q[0], what)
		isAnswered(3 * time.Second) // which is long enough for a worker to count as silent
		undo()
		<-answered
	}

	// One host loses its cache, and then all do.
	agents := f.nodes("agent-")
	for _, lost := range [][]node{agents[:1], agents[1:]} {
		for _, agent := range lost {
			f.damageCache(agent, func([]byte) []byte { return nil })
		}
		f.eventually("workers regenerate what a cache has lost", func() bool {
			forgetResults()
			return one[dealt](f, answersAsPulled(withLogs, open(), "without the cache of "+lost[0].Host)).Tasks.Regenerated > 0
		})
	}
}

package fleet

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/test/harness"
)

func (f *fleet) sizeOf(dir string) (size int64) {
	f.must(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}

// step returns what a session prints, given its input.
func (f *fleet) step(input string, args ...string) string {
	cmd := f.command(append([]string{program("reprise"), "step", "--json", "--config", f.path("fleet/config.yaml")}, args...)...)
	cmd.Stdin = strings.NewReader(input)
	result, err := harness.Execute(cmd)
	f.must(err)
	return string(result.Stdout)
}

func TestAHistoryOnWorkersIsTheLocalOneAndOutlivesThem(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.deploy("larkspur")
	topology, err := exec.Command(program("larkspur-topology"), "-processes", "12", "-workers", "1",
		"-bin", f.dir, "-base", loopback()+".1", "-checkpoint-every", epoch.String()).Output()
	f.must(err)
	f.start(string(topology) + "outgrow_after: 0s\nsearch_when_busy: true")
	f.pull(next(2 * blur))
	s := f.newStory()
	f.pull(span{From: s.whole.To, To: s.during.To.Add(3 * epoch)}) // so that both histories have the same time to plan
	within := (s.during.To.Sub(s.during.From) + 2*blur).String()

	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	const session = "stacks\nfollow\nnext 2\nback\nprint 1+1\nnonsense\n"
	answers := func(dir string, flags ...string) (all []string) {
		for _, args := range [][]string{{"state", dir, sent.ID}, {"state", dir, sent.DeliveredAt}, {"trace", dir, sent.ID}} {
			all = append(all, f.ok(append(args, flags...)...).stdout)
		}
		return append(all, f.step(session, append([]string{dir, sent.ID}, flags...)...))
	}

	// A stalled machine may make any command do without its worker, or a history without a host's scan.
	var remote, local history
	var want, onWorker []string
	f.eventually("a worker and this machine have answered from the hosts' scans, and the worker has left next to nothing here", func() bool {
		remote, local = s.isTold("stub", "--within", within), s.isTold("local", "--within", within, "--local")
		if !strings.Contains(f.read(f.path("stub/manifest.json")), `"affinity"`) || len(remote.Unscanned)+len(local.Unscanned) > 0 {
			return false
		}
		want, onWorker = answers(f.path("local")), answers(f.path("stub"))
		return f.sizeOf(f.path("stub")) <= f.sizeOf(f.path("local"))/100
	})
	if !reflect.DeepEqual(remote, local) {
		t.Errorf("a worker tells\n%+v\nand this machine\n%+v", remote, local)
	}
	isTheSame := func(when string, got []string) {
		if !slices.Equal(got, want) {
			t.Errorf("%s, the answers are\n%.3000q\nand not\n%.3000q", when, got, want)
		}
	}
	isTheSame("on the worker", onWorker)
	for _, args := range [][]string{{"replay"}, {"check"}, {"events"}, {"races", "text"}, {"find", "text"}, {"why", sent.ID, sent.DeliveredAt}, {"state", sent.ID}} {
		if a := f.run(slices.Concat(args[:1], []string{"--offline", f.path("stub")}, args[1:])...); a.code != 1 || !strings.Contains(a.stderr, "leave out --offline") {
			t.Errorf("a stub that holds nothing does not say so: %v", a)
		}
	}
	f.signal(syscall.SIGKILL, f.node("worker-us-1"))
	isTheSame("once its worker has died", answers(f.path("stub")))
	isTheSame("with --local", answers(f.path("stub"), "--local"))
	f.ok("state", "--offline", f.path("stub"), sent.ID)
	if replayed := one[struct{ Processes []struct{ Name string } }](f, f.ok("replay", f.path("stub"))); len(replayed.Processes) < local.Replayed {
		t.Errorf("a replay of the stub has %v, and the history %d processes", replayed, local.Replayed)
	}

	a := f.run("history", "never sent", "--around", s.during.From.Format(time.RFC3339Nano), "--within", "1s", "-o", f.path("never"), "--json")
	if h := one[history](f, a); len(h.Events) > 0 || a.code != 0 && (a.code != 3 || len(h.Missing) == 0) {
		t.Errorf("a text that is nowhere gives %v", a)
	}
	f.ok("check", f.path("never"))
}

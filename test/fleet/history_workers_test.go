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

	// A stalled machine may make a history do without its worker, or without a host's scan.
	var remote, local history
	f.eventually("a worker and this machine have told the story from the hosts' scans", func() bool {
		remote, local = s.isTold("stub", "--within", within), s.isTold("local", "--within", within, "--local")
		return strings.Contains(f.read(f.path("stub/manifest.json")), `"affinity"`) && len(remote.Unscanned)+len(local.Unscanned) == 0
	})
	if !reflect.DeepEqual(remote, local) {
		t.Errorf("a worker tells\n%+v\nand this machine\n%+v", remote, local)
	}

	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	const session = "stacks\nfollow\nnext 2\nback\nprint 1+1\nnonsense\n"
	answers := func(dir string, flags ...string) (all []string) {
		for _, args := range [][]string{{"state", dir, sent.ID}, {"state", dir, sent.DeliveredAt}, {"trace", dir, sent.ID}} {
			all = append(all, f.ok(append(args, flags...)...).stdout)
		}
		return append(all, f.step(session, append([]string{dir, sent.ID}, flags...)...))
	}
	want := answers(f.path("local"))
	isTheSame := func(when string, got []string) {
		if !slices.Equal(got, want) {
			t.Errorf("%s, the answers are\n%.3000q\nand not\n%.3000q", when, got, want)
		}
	}
	isTheSame("on the worker", answers(f.path("stub")))
	if stub, whole := f.sizeOf(f.path("stub")), f.sizeOf(f.path("local")); stub > whole/100 {
		t.Errorf("the worker left %d bytes here, and a local history %d", stub, whole)
	}
	f.signal(syscall.SIGKILL, f.node("worker-us-1"))
	isTheSame("once its worker has died", answers(f.path("stub")))
	isTheSame("with --local", answers(f.path("stub"), "--local"))
	if replayed := one[struct{ Processes []struct{ Name string } }](f, f.ok("replay", f.path("stub"))); len(replayed.Processes) < local.Replayed {
		t.Errorf("a replay of the stub has %v, and the history %d processes", replayed, local.Replayed)
	}

	a := f.run("history", "never sent", "--around", s.during.From.Format(time.RFC3339Nano), "--within", "1s", "-o", f.path("never"), "--json")
	if h := one[history](f, a); len(h.Events) > 0 || a.code != 0 && (a.code != 3 || len(h.Missing) == 0) {
		t.Errorf("a text that is nowhere gives %v", a)
	}
	f.ok("check", f.path("never"))
}

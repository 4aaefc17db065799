package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/test/harness"
	"reprise.dev/reprise/test/needs"
)

func TestAnARM64ServiceIsInOneHistoryWithExactOnes(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	f := &fleet{T: t, dir: t.ArtifactDir()}
	const source = "../conformance/testdata/portable"
	f.must(harness.Build(t.Context(),
		[]string{source, program("reprise"), "build", "-trimpath", "-level=exact", "-o", f.path("amd64"), "."},
		[]string{source, "env", "GOARCH=arm64", program("reprise"), "build", "-trimpath", "-o", f.path("arm64"), "."}))
	f.must(os.Mkdir(f.path("work"), 0o700))
	f.start(fmt.Sprintf(`checkpoint_every: 4s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}, {name: us-2, cluster: us}]
processes:
  - {name: first, host: us-1, workdir: %[1]s, command: [%[2]s, -forever, first, arm]}
  - {name: arm, host: us-2, workdir: %[1]s, command: [qemu-aarch64, %[3]s, arm, last]}
  - {name: last, host: us-1, workdir: %[1]s, command: [%[2]s, last]}
`, f.path("work"), f.path("amd64"), f.path("arm64")))

	// This order has yet to be made.
	output, from := f.node("first").Stdout, time.Now()
	order := fmt.Sprint("order-", strings.Count(f.read(output), "\n")+40)
	f.eventually(order+" is answered", func() bool { return strings.Contains(f.read(output), strings.ToUpper(order)) })
	// The search begins at the order's own time, however late this test has noticed it.
	w, _ := f.pullPartial(since(from))
	around := list[struct{ Time string }](f, f.ok("find", w.path, order))[0].Time
	story := one[struct {
		Events  []struct{ ID, Process, Kind string }
		Missing []gap
	}](f, f.ok("history", order, "--around", around, "-o", f.path("story")))

	var got []string
	for _, e := range story.Events {
		got = append(got, e.Process+" "+e.Kind)
	}
	want := []string{"first send", "arm deliver", "arm output", "arm send", "last deliver", "last output"}
	if !slices.Equal(got[:min(len(got), len(want))], want) {
		t.Fatalf("the history is %q", got)
	}
	if !slices.ContainsFunc(story.Missing, func(g gap) bool { return g.Process == "arm" && g.Level == "messages" }) {
		t.Errorf("the history says that it lacks %+v", story.Missing)
	}
	if a := f.ok("why", f.path("story"), story.Events[0].ID, story.Events[len(want)-1].ID); one[struct{ Relation string }](f, a).Relation != "before" {
		t.Errorf("why says %v", a)
	}
	// It must pass over the messages that it cannot delay.
	f.ok("explain", w.path, "--symptom", strings.ToUpper(order))
}

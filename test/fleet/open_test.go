package fleet

import (
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"
)

// open opens a span that is sealed, in a folder of some name.
func (f *fleet) open(s span, name string) string {
	f.Helper()
	args := s.pull(f.path(name), "--wait", patience.String())
	args[0] = "open"
	if got := one[span](f, f.ok(args...)); !got.From.Equal(s.From) || !got.To.Equal(s.To) {
		f.Fatalf("asked to open %v, and got %v", s, got)
	}
	return f.path(name)
}

// pulledAgain pulls the story's window once later time is sealed. A seal does not wait for the image of a checkpoint just
// before the cut, so the first pull may have fewer checkpoints to verify than any that follows.
func (s story) pulledAgain() story {
	s.Helper()
	s.pull(span{From: s.whole.To.Add(epoch), To: s.whole.To.Add(epoch + blur)})
	s.whole = s.pull(s.whole.span)
	return s
}

// answers runs a command on a window, and returns its JSON without what the command cost.
func (f *fleet) answers(command, dir string, args ...string) []map[string]any {
	f.Helper()
	all := list[map[string]any](f, f.ok(append([]string{command, dir}, args...)...))
	for _, object := range all {
		for _, cost := range []string{"seconds", "cpu_seconds", "service_seconds", "turns"} {
			delete(object, cost)
		}
	}
	return all
}

func TestAnOpenedWindowAnswersAsAPulledOne(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12, "outgrow_after: 0s")
	f.pull(next(2 * blur))
	s := f.newStory().pulledAgain()
	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	last := s.mentions[len(s.mentions)-1]

	opened := f.open(s.whole.span, "opened")
	if packs, err := os.ReadDir(opened + "/packs"); err != nil || len(packs) > 1 {
		t.Errorf("an opened window has the packs %v (%v)", packs, err)
	}
	f.exits(1, "events", opened, "--offline")
	// The first four fetch only what they need. The next fetches the rest.
	for _, question := range [][]string{
		{"state", last.ID}, {"why", sent.ID, sent.DeliveredAt}, {"why", last.ID, sent.ID}, {"trace", sent.ID},
		{"check"}, {"replay"}, {"find", s.shipment}, {"events", "--kind", "deliver"}, {"history", s.shipment},
	} {
		got, want := f.answers(question[0], opened, question[1:]...), f.answers(question[0], s.whole.path, question[1:]...)
		if len(want) == 0 || !reflect.DeepEqual(got, want) {
			gotText, _ := json.Marshal(got) // it was JSON
			wantText, _ := json.Marshal(want)
			t.Errorf("%v on the opened window gives\n%.3000s\nand on the pulled one\n%.3000s", question, gotText, wantText)
		}
	}
	f.ok("rerun", opened, "--delay", sent.ID+"=20ms", "--for", "200ms", "-o", f.path("rerun"))
	f.ok("diff", opened, f.path("rerun"))

	future := span{From: time.Now().Add(time.Hour), To: time.Now().Add(2 * time.Hour)}.pull(f.path("future"))
	future[0] = "open"
	f.exits(3, future...)
	if _, err := os.Stat(f.path("future")); err == nil {
		t.Error("a refused window was written")
	}
}

package fleet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/go-cmp/cmp"
)

// A span is a stretch of time, and if it came from `windows`, its state.
type span struct {
	From, To time.Time
	State    string
}

// since is the span from a time until now.
func since(from time.Time) span { return span{From: from, To: time.Now()} }

// next waits for a while, and returns that while.
func next(d time.Duration) span {
	from := time.Now()
	time.Sleep(d)
	return since(from)
}

func (s span) pull(to string, more ...string) []string {
	return append([]string{"pull", "--from", s.From.Format(time.RFC3339Nano), "--to", s.To.Format(time.RFC3339Nano), "-o", to}, more...)
}

// states lists those that `windows` gives to any part of s, as if the machine had overloaded no service.
func (f *fleet) states(s span) (states []string) {
	type listed struct {
		span
		refusal
	}
	for _, w := range list[listed](f, f.ok("windows")) {
		if !w.From.Before(s.To) || !w.To.After(s.From) {
			continue
		}
		if w.State == "partial" && len(w.Holes) > 0 && len(w.Absent) == 0 && areOfTheMachine(w.Holes) {
			w.State = "sealed"
		}
		states = append(states, w.State)
	}
	slices.Sort(states)
	return slices.Compact(states)
}

type status struct {
	SealedThrough time.Time         `json:"sealed_through"`
	WaitingFor    []json.RawMessage `json:"waiting_for"`
	Clusters      []struct {
		Archive struct {
			CopiedThrough time.Time `json:"copied_through"`
			InUse         bool      `json:"in_use"`
			Problem       string
			Gaps          []span
		}
	}
}

func (f *fleet) status() status { return one[status](f, f.ok("status")) }

// A window is one that has been pulled.
type window struct {
	span
	path string
}

// pull waits for a span to seal, and fetches it.
func (f *fleet) pull(s span) window {
	f.Helper()
	began := time.Now()
	path := f.path("window-" + began.Format("150405.000"))
	args := s.pull(path, "--wait", patience.String(), "--json")
	a := f.run(args...)
	if a.code == 3 {
		if holes := one[refusal](f, a).Holes; len(holes) > 0 && areOfTheMachine(holes) {
			f.Logf("the machine overloaded a service: %s", holes)
			a = f.run(append(args, "--partial")...)
		}
	}
	if a.code != 0 {
		f.Fatalf("want exit 0 from %v", a)
	}
	got := one[span](f, a)
	f.Logf("pulled in %v", time.Since(began).Round(time.Millisecond))
	if got.From.After(s.From) || got.To.Before(s.To.Truncate(time.Microsecond)) {
		f.Fatalf("asked for %v, and got only %v", s, got)
	}
	if states := f.states(s); !slices.Equal(states, []string{"sealed"}) {
		f.Fatalf("pulled %v, which windows calls %v", s, states)
	}
	return window{got, path}
}

type refusal struct {
	Holes, Absent []json.RawMessage
	WaitingFor    []json.RawMessage `json:"waiting_for"`
}

// refused insists that a span cannot be pulled, and that the attempt leaves nothing behind.
func (f *fleet) refused(s span, flags ...string) (refusal, answer) {
	f.Helper()
	a := f.exits(3, s.pull(f.path("refused"), flags...)...)
	if _, err := os.Stat(f.path("refused")); err == nil {
		f.Fatalf("a window was left by %v", a)
	}
	return one[refusal](f, a), a
}

type totals struct {
	Deliveries          int
	WallClockInversions int `json:"wall_clock_inversions"`
	TagBytes            int `json:"tag_bytes"`
}

type replayed struct {
	Deliveries int
	Processes  []struct {
		Name          string
		MessageDigest string `json:"message_digest"`
		StateDigest   string `json:"state_digest"`
	}
}

// replaysExactly checks a window and replays it twice. Replay itself
// compares each send and each checkpoint with the live run's; here the two replays are compared
// with each other, and their stdout with what the supervisor saw. It returns that stdout, by name.
func (f *fleet) replaysExactly(w window, services []node) map[string]string {
	f.Helper()
	checked := one[totals](f, f.ok("check", w.path))
	if checked.Deliveries == 0 || checked.TagBytes == 0 {
		f.Fatalf("the window holds no tagged traffic: %+v", checked)
	}
	logs := []string{w.path + ".first", w.path + ".second"}
	first := one[replayed](f, f.ok("replay", w.path, "--logs", logs[0]))
	second := one[replayed](f, f.ok("replay", w.path, "--logs", logs[1]))
	if diff := cmp.Diff(first, second); diff != "" {
		f.Errorf("two replays differ:\n%s", diff)
	}
	if first.Deliveries != checked.Deliveries {
		f.Errorf("replay made %d deliveries, and check counted %d", first.Deliveries, checked.Deliveries)
	}
	digested := map[string]bool{}
	for _, p := range first.Processes {
		digested[p.Name] = digested[p.Name] || p.MessageDigest != "" && p.StateDigest != ""
	}
	outputs := map[string]string{}
	for _, n := range services {
		live, again := f.read(n.Stdout), f.read(filepath.Join(logs[0], n.Name+".out"))
		outputs[n.Name] = again
		during := printedDuring(printedBy(n.Stdout, live, w.To.Add(-blur)), w.span)
		switch {
		case !digested[n.Name]:
			f.Errorf("%s has no digests", n.Name)
		case again != f.read(filepath.Join(logs[1], n.Name+".out")):
			f.Errorf("%s printed different things in two replays", n.Name)
		case !strings.Contains(live, again):
			f.Errorf("%s printed in replay what is no stretch of its live stdout:\n%.1000s", n.Name, again)
		case !strings.Contains(again, during):
			f.Errorf("%s printed less in replay than it did live during %v. Live:\n%s\nIn replay:\n%s", n.Name, w.span, ends(during), ends(again))
		}
	}
	f.Logf("%v replayed: %d lives, %+v", w.To.Sub(w.From), len(first.Processes), checked)
	return outputs
}

func ends(text string) string {
	return text[:min(len(text), 300)] + "\n...\n" + text[max(len(text)-300, 0):]
}

// printedDuring returns the stretch of a log whose lines were surely made within a span.
func printedDuring(log string, s span) string {
	var start, end, offset int
	for line := range strings.Lines(log) {
		stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
		at, err := time.Parse(time.RFC3339Nano, stamp)
		if err == nil && at.After(s.From.Add(blur)) && at.Before(s.To.Add(-blur)) {
			if end == 0 {
				start = offset
			}
			end = offset + len(line)
		}
		offset += len(line)
	}
	return log[start:end]
}

// proves pulls a span, stops the fleet, and replays the window.
func (f *fleet) proves(s span) map[string]string {
	f.Helper()
	w := f.pull(s)
	f.down()
	return f.replaysExactly(w, f.services())
}

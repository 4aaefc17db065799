package inspect

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func ids(messages []Message) (all []string) {
	for _, m := range messages {
		all = append(all, m.ID.String())
	}
	return all
}

func TestAHistoryHasItsReplies(t *testing.T) {
	in, _ := relay(t)
	h, err := in.History(t.Context(), Search{Text: "grpc-b"})
	if err != nil || len(h.Events) != 4 {
		t.Fatalf("got %+v, %v", h, err)
	}
	request, reply := h.Events[1], h.Events[3]
	if request.Linking || !reply.Linking || !is(h.Events[0].RepliedAt, reply) || reply.Body == nil || !strings.Contains(*reply.Body, "SERVING") {
		t.Errorf("the request is %+v, and the reply %+v", request, reply)
	}
	if h.From.UnixMicro() != in.From || h.To.UnixMicro() != in.To {
		t.Errorf("it claims to have searched %v to %v", h.From, h.To)
	}
}

func TestAHistorySaysThatItsWindowCutsItOff(t *testing.T) {
	in, _ := relay(t)
	q := Search{Text: "small"}
	q.To = found(t, in, q.Text)[3].Record.Time
	if h, err := in.History(t.Context(), q); err != nil || !slices.Contains(h.Unfinished, "later: the window has no more") {
		t.Errorf("got %+v, %v", h, err)
	}
	h, err := Trace(t.Context(), q, Hunt{Reach: in.Around(q.To), Around: q.To, Within: time.Hour, Gap: time.Minute})
	if err != nil || !slices.Contains(h.Unfinished, "later: the window has no more") {
		t.Errorf("from a time: got %+v, %v", h, err)
	}
}

func TestATraceWidensUntilItIsSure(t *testing.T) {
	in, line := relay(t)
	q := Search{Text: line[len(line)-16:]}
	want := found(t, in, q.Text)
	for _, around := range []int64{in.From, in.To} {
		h, err := Trace(t.Context(), q, Hunt{Reach: in.Around(around), Around: around, Within: time.Hour, Gap: 50 * time.Millisecond})
		if err != nil || !slices.Equal(ids(h.Events), ids(want)) {
			t.Errorf("from %d: got %+v, %v; want %q", around, h, err, ids(want))
		}
	}

	// Whatever stretch it stops at, it has all that is in it.
	q.Text = "small"
	want = found(t, in, q.Text)
	middle := (in.From + in.To) / 2
	h, err := Trace(t.Context(), q, Hunt{Around: middle, Within: time.Hour, Gap: time.Hour, Reach: func(earlier, later int) (Stretch, error) {
		if earlier+later > 1 {
			return Stretch{}, errors.New("there is a hole")
		}
		return in.Around(middle)(earlier, later)
	}})
	if err != nil || len(h.Unfinished) != 2 || h.To.Sub(h.From).Microseconds() >= in.To-in.From {
		t.Fatalf("got %+v, %v", h, err)
	}
	within := 0
	for _, m := range want {
		if !m.Time.Before(h.From) && !m.Time.After(h.To) {
			if within++; !slices.Contains(ids(h.Events), m.ID.String()) {
				t.Errorf("it searched %v to %v, and lacks %v at %v", h.From, h.To, m.ID, m.Time)
			}
		}
	}
	if within == 0 {
		t.Error("nothing is in the stretch")
	}
}

// Where a lost image had joined two epochs, a step that brought no new segment once passed for the recording's start.
func TestATraceGoesOnPastJoinedEpochs(t *testing.T) {
	in, _ := relay(t)
	want, from := found(t, in, "small"), in.From
	h, err := Trace(t.Context(), Search{Text: "small"}, Hunt{Around: in.To, Within: time.Hour, Gap: time.Hour, Reach: func(earlier, later int) (Stretch, error) {
		if in.From = from; earlier == 0 {
			in.From++
		}
		return in.Around(in.To)(max(earlier-1, 0), later)
	}})
	if err != nil || h.From.UnixMicro() != from || len(h.Events) < len(want) {
		t.Errorf("it searched from %v, and found %d of %d: %v", h.From, len(h.Events), len(want), err)
	}
}

func TestRoundsChangeNoAnswer(t *testing.T) {
	in, _ := relay(t)
	ask := func() (all []string) {
		err := in.Events(t.Context(), Query{Kinds: []Kind{Output}}, func(e Event) error { all = append(all, e.ID.String()+*e.Text); return nil })
		if err != nil {
			t.Fatal(err)
		}
		return append(all, ids(found(t, in, "small"))...)
	}
	want := ask()
	defer func(usual uint64) { roundEvents = usual }(roundEvents)
	roundEvents = 1
	if got := ask(); !slices.Equal(got, want) {
		t.Errorf("an epoch at a time gives %d answers, and all at once %d", len(got), len(want))
	}
}

func TestATraceGoesOnPastAnEpochWithNothingChosen(t *testing.T) {
	b := windowtest.New(t)
	chosen, other := b.Start("chosen", 1), b.Start("other", 1)
	chosen.Add(abi.Record{Kind: abi.Exit})
	for epoch := range int64(3) {
		b.Now += 1e6
		other.Checkpoint(2 + epoch)
	}
	in := New(b.Window())
	// This window cannot replay, so a search that comes to the chosen process fails.
	h, err := Trace(t.Context(), Search{Text: "x", Processes: []string{"chosen"}}, Hunt{Reach: in.Around(in.To), Around: in.To, Within: time.Hour, Gap: time.Hour})
	if err == nil {
		t.Errorf("it stopped at %v, and says %q", h.From, h.Unfinished)
	}
}

// Each wider window corrects its stamps anew, and has more of a segment that the last one cut.
func TestAWidenedHistoryHasEachEventOnceAtItsFinalTime(t *testing.T) {
	in, _ := relay(t)
	want := found(t, in, "small")
	middle := want[len(want)/2].Record.Time
	narrow := New(windowtest.Open(t, windowtest.Rewrite(t, in.Dir(), windowtest.Edit{
		Record:   func(_ *window.Segment, r *abi.Record) { r.Time-- },
		Manifest: func(m *window.Manifest) { m.To = middle },
	})))
	h, err := Trace(t.Context(), Search{Text: "small"}, Hunt{Around: middle, Within: time.Hour, Gap: time.Hour, Reach: func(earlier, later int) (Stretch, error) {
		if earlier+later == 0 {
			return Stretch{In: narrow}, nil
		}
		return Stretch{In: in}, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(h.Events, want, func(a, b Message) bool { return a.ID == b.ID && a.Time.Equal(b.Time) }) {
		t.Errorf("its %d events are not the %d that find has, at their times", len(h.Events), len(want))
	}
}

func TestAHistoryGoesOnPastASilenceOrSaysWhereItStopped(t *testing.T) {
	in, line := relay(t)
	q := Search{Text: line[len(line)-16:]}
	around := found(t, in, q.Text)[0].Record.Time
	hunt := Hunt{Reach: in.Around(around), Around: around, Within: time.Hour, Gap: time.Microsecond}
	h, err := Trace(t.Context(), q, hunt)
	if err != nil || !strings.Contains(strings.Join(h.Unfinished, "\n"), "was not searched beyond") {
		t.Errorf("with nothing to spare, it says %q: %v", h.Unfinished, err)
	}
	hunt.SpareEvents = threshold.Of.SpareEvents
	if h, err = Trace(t.Context(), q, hunt); err != nil || h.From.UnixMicro() != in.From || h.To.UnixMicro() != in.To {
		t.Errorf("it searched only %v to %v: %v", h.From, h.To, err)
	}
}

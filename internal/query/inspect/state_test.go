package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/replay/replaytest"
)

func TestMain(m *testing.M) { replaytest.Main(m) }

// relay opens the recording, and picks a line that b printed in the middle of it.
func relay(t *testing.T) (in *Inspector, line string) {
	w := replaytest.Relay(t)
	lines := slices.DeleteFunc(strings.Split(w.Live(t, "b.out"), "\n"), func(s string) bool { return !strings.HasPrefix(s, "small") })
	return New(w.Window), lines[len(lines)/2]
}

func found(t *testing.T, in *Inspector, text string) []Message {
	t.Helper()
	messages, err := findAll(t, in, Search{Text: text})
	if err != nil || len(messages) == 0 {
		t.Fatalf("finding %q: %d found, %v", text, len(messages), err)
	}
	return messages
}

func TestASearchGivesUpOnWhatIsTooCommon(t *testing.T) {
	in, _ := relay(t)
	if _, err := in.History(t.Context(), Search{Text: "small", Most: 3}); !errors.Is(err, ErrCrowded) {
		t.Errorf("got %v", err)
	}
}

func story(messages []Message) (lines []string) {
	for _, m := range messages {
		lines = append(lines, fmt.Sprint(m.Process, " ", m.Kind))
	}
	return lines
}

func is(link *format.EventID, m Message) bool { return link != nil && *link == m.ID }

func TestFindFollowsAMarkFromProcessToProcess(t *testing.T) {
	in, line := relay(t)
	m := found(t, in, line[len(line)-16:])
	if want := []string{"b output", "b send", "c deliver", "c output"}; !slices.Equal(story(m), want) {
		t.Fatalf("found %q, want %q", story(m), want)
	}
	if *m[0].Body != line+"\n" || *m[1].Body != *m[2].Body || !is(m[1].DeliveredAt, m[2]) || !is(m[2].SentAt, m[1]) {
		t.Errorf("wrong bodies or links: %+v", m)
	}
}

func TestFindDecodesAndLinksRPCs(t *testing.T) {
	in, _ := relay(t)
	for text, body := range map[string]string{"grpc-b": `{"service":"grpc-b"}`, "http-b": `{"id":"http-b"}`} {
		m := found(t, in, text)
		if want := []string{"b send", "b deliver"}; !slices.Equal(story(m), want) {
			t.Fatalf("%s: found %q, want %q", text, story(m), want)
		}
		if !strings.HasSuffix(*m[0].Body, body) || !strings.HasSuffix(*m[1].Body, body) {
			t.Errorf("the bodies are %q and %q, want %s", *m[0].Body, *m[1].Body, body)
		}
		if !is(m[0].DeliveredAt, m[1]) || !is(m[1].SentAt, m[0]) || m[0].RepliedAt == nil || m[1].RepliedAt == nil {
			t.Fatalf("wrong links: %+v and %+v", m[0].Links, m[1].Links)
		}
		reply := visit(t, stepper(t, in), *m[1].RepliedAt).Event
		links, err := in.Link([]Event{reply.Event})
		if err != nil || !is(links[0].RequestedAt, m[1]) || *links[0].DeliveredAt != *m[0].RepliedAt {
			t.Errorf("the reply has links %+v, %v", links, err)
		}
	}
	if m, err := findAll(t, in, Search{Text: `"SERVING"`, Decoded: true, Processes: []string{"c"}}); len(m) != 2 {
		t.Errorf("searching what is decoded found %q, %v", story(m), err)
	}
}

func stepper(t *testing.T, in *Inspector) *Stepper {
	st, err := in.NewStepper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(st.Close)
	return st
}

func visit(t *testing.T, st *Stepper, id format.EventID) *State {
	t.Helper()
	state, err := st.Go(t.Context(), id)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestStateShowsTheRealProcess(t *testing.T) {
	in, line := relay(t)
	st := stepper(t, in)
	id := found(t, in, line)[0].ID
	before := visit(t, st, id)
	process, err := st.Core()
	if err != nil {
		t.Fatal(err)
	}
	goroutines, err := process.Goroutines()
	if err != nil || len(goroutines) < 2 {
		t.Fatal(goroutines, err)
	}
	if g := goroutines[0]; g.State != "running" || !slices.ContainsFunc(g.Stack, func(f core.Frame) bool { return f.Function == "main.stamp" && f.Line > 0 }) {
		t.Errorf("the first goroutine is %+v", g)
	}
	words := strings.Fields(line)
	for expression, want := range map[string]string{`main.seen["small"]`: words[1], "mark": `"` + words[8] + `"`, "len(main.seen) * 2": "6"} {
		if v, err := process.Evaluate(expression, 0); err != nil || v.Value != want {
			t.Errorf("%s = %+v, %v; want %s", expression, v, err, want)
		}
	}
	if _, err := process.Evaluate("nonsense", 0); err == nil || !strings.Contains(err.Error(), "nonsense") {
		t.Errorf("an unknown name gave %v", err)
	}
	if after := visit(t, st, id); after.Digest != before.Digest {
		t.Error("looking changed the process")
	}
	if _, err := st.Go(t.Context(), format.EventID{Life: id.Life, Seq: 1 << 40}); err == nil {
		t.Error("went to an event that does not exist")
	}
}

func TestStateIsTheSameFromEveryDirection(t *testing.T) {
	in, _ := relay(t)
	for _, across := range []bool{false, true} {
		st, s := stepper(t, in), in.Processes[0].Segments[1]
		path := []*State{visit(t, st, s.Process.Event(s.Last-5))} // so that it crosses a checkpoint
		step := func(from *State, count int) *State {
			id, err := in.Neighbour(from.Event.Event, Step{Count: count, Across: across})
			if err != nil {
				t.Fatal(err)
			}
			return visit(t, st, id)
		}
		for range 12 {
			path = append(path, step(path[len(path)-1], 1))
		}
		for i := len(path) - 2; i >= 0; i-- {
			back, direct := step(path[i+1], -1), visit(t, stepper(t, in), path[i].Event.ID)
			if back.Event.ID != path[i].Event.ID || back.Digest != path[i].Digest || direct.Digest != path[i].Digest {
				t.Errorf("forwards %v has %v, and directly %v; backwards %v has %v", path[i].Event.ID, path[i].Digest, direct.Digest, back.Event.ID, back.Digest)
			}
		}
		if path[0].Digest == path[len(path)-1].Digest {
			t.Error("the state never changed")
		}
		for _, count := range []int{-1 << 30, 1 << 30} {
			if _, err := in.Neighbour(path[0].Event.Event, Step{Count: count, Across: across}); !errors.Is(err, ErrEdge) {
				t.Errorf("a step of %d gave %v", count, err)
			}
		}
	}
}

func findAll(t *testing.T, in *Inspector, q Search) (all []Message, err error) {
	_, err = in.Find(t.Context(), q, func(some []Message) error { all = append(all, some...); return nil })
	return all, err
}

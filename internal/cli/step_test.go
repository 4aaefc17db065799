package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestMain(m *testing.M) { replaytest.Main(m) }

// A reply is what scripts read of the answers of find, state and step.
type reply struct {
	ID, Kind, Body, Value, Error string
	Event                        struct {
		ID, Process, Kind, Body string
		Uncertain               bool `json:"order_uncertain"`
	}
	Digest     string `json:"state_digest"`
	Goroutines []struct{ State string }
}

func commandLoop(t *testing.T, input string, args ...string) (replies []reply) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	root := (&app{stdout: &stdout, stderr: &stderr, dealers: new(dealers)}).root()
	root.SetArgs(append(args, "--json"))
	root.SetIn(strings.NewReader(input))
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v: %v", args, err)
	}
	for lines := json.NewDecoder(&stdout); lines.More(); {
		var r reply
		if err := lines.Decode(&r); err != nil {
			t.Fatal(err)
		}
		replies = append(replies, r)
	}
	return replies
}

func TestFromTextToStateAndAlongAMessage(t *testing.T) {
	w := replaytest.Relay(t)
	_, line, _ := strings.Cut(w.Live(t, "b.out"), "tiny 2 ")
	line, _, _ = strings.Cut(line, "\n")
	found := commandLoop(t, "", "find", w.Dir(), line[len(line)-16:])
	if len(found) < 3 || found[0].Body != "tiny 2 "+line+"\n" || found[1].Kind != "send" {
		t.Fatalf("found %+v", found)
	}
	printed, sent, delivered := found[0].ID, found[1].ID, found[2].ID

	state := commandLoop(t, "", "state", w.Dir(), printed, "--print", `main.seen["tiny"]`)[0]
	if state.Value != "2" || len(state.Goroutines) == 0 || state.Digest == "" {
		t.Errorf("the state is %+v", state)
	}

	script := []string{"follow", "follow", "go " + printed, "next", "", "back 2", `print main.seen["tiny"]`, "follow", "go nowhere"}
	r := commandLoop(t, strings.Join(script, "\n"), "step", w.Dir(), sent)
	switch {
	case len(r) != 1+len(script):
		t.Fatalf("got %d replies: %+v", len(r), r)
	case r[1].Event.ID != delivered || r[2].Event.ID != sent || r[2].Digest != r[0].Digest:
		t.Errorf("following there and back gave %+v", r[:3])
	case r[4].Event.ID == r[5].Event.ID || r[6].Event.ID != printed || r[6].Digest != state.Digest || r[7].Value != "2":
		t.Errorf("two steps on and two back gave %+v", r[3:8])
	case !strings.Contains(r[8].Error, "not a message") || !strings.Contains(r[9].Error, "not an event id"):
		t.Errorf("mistakes gave %+v", r[8:])
	}
}

// A reader such as head may kill a command at any line, and no deferred call then runs.
func TestLookingLeavesNoTemporaryFile(t *testing.T) {
	w, temporary := replaytest.Relay(t), t.TempDir()
	t.Setenv("TMPDIR", temporary)
	stdout := writerFunc(func(b []byte) (int, error) {
		if left, _ := os.ReadDir(temporary); len(left) > 0 {
			t.Fatalf("%v would be left behind", left)
		}
		return len(b), nil
	})
	p := w.Processes[0]
	if code := Main([]string{"state", w.Dir(), p.Event(p.Segments[0].Last).String()}, stdout, io.Discard); code != exitDone {
		t.Errorf("it exits %d", code)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestStepPassesThroughTheMessagesLevel(t *testing.T) {
	b := windowtest.New(t)
	from, p := b.Now, b.Start("sink", 1)
	var ids []string
	for _, text := range []string{"one", "two"} {
		read := p.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 9, Conn: 9, Result: 3, Data: []byte("\x03\x00\x00\x00" + text)})
		ids = append(ids, p.Event(read.Seq).String())
	}
	m := window.Plan(b.Summaries(), window.Span{From: from, To: b.Now})
	m.Processes[0].Segments[0].Level, m.Processes[0].Segments[0].Image = format.LevelMessages, nil
	r := commandLoop(t, "Next\nprint x\nBack", "step", b.Finish(m).Dir(), ids[0])
	if len(r) != 4 || r[1].Event.ID != ids[1] || r[1].Event.Body != "two" || r[1].Digest != "" || !strings.Contains(r[2].Error, "messages") || r[3].Event.ID != ids[0] {
		t.Errorf("got %+v", r)
	}
}

// A state may be of a window that holds one process, where nothing shows what may be listed later.
func TestOnlyAWalkInTheStoredOrderHasItsMarks(t *testing.T) {
	b := windowtest.New(t)
	from, sink, other := b.Now, b.Start("sink", 1), b.Start("other", 1)
	earlier := other.Event(other.Add(abi.Record{Kind: abi.Timer}).Seq).String()
	read := sink.Event(sink.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 9, Conn: 9, Result: 3, Data: []byte("\x03\x00\x00\x00one")}).Seq).String()
	m := window.Plan(b.Summaries(), window.Span{From: from, To: b.Now})
	for _, p := range m.Processes {
		p.Segments[0].Level, p.Segments[0].Image = format.LevelMessages, nil
	}
	r := commandLoop(t, "Next\ngo "+read, "step", b.Finish(m).Dir(), earlier)
	if len(r) != 3 || r[1].Event.ID != read || !r[1].Event.Uncertain || r[2].Event.ID != read || r[2].Event.Uncertain {
		t.Errorf("got %+v", r)
	}
}

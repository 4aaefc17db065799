package scope

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// An Extent is where and when one story happened.
type Extent struct {
	Text      string   `json:"text"`
	Processes []string `json:"processes"`
	// Clients are those of them that may have called a store. Their replicas may share its data.
	Clients []string `json:"clients"`
	From    int64    `json:"from"`
	To      int64    `json:"to"`
}

// ExtentOf returns the extent of the events that hold some text, and of their requests.
func ExtentOf(text string, events []inspect.Message, traces []*trace.Trace) *Extent {
	e := &Extent{Text: text}
	for _, m := range events {
		e.add(m.Process, m.Record.Time, m.Record.Time)
	}
	e.addTraces(traces)
	return e
}

func (e *Extent) add(process string, from, to int64) {
	if !slices.Contains(e.Processes, process) {
		e.Processes = append(e.Processes, process)
	}
	e.From, e.To = min(cmp.Or(e.From, from), from), max(e.To, to)
}

func (e *Extent) addTraces(traces []*trace.Trace) {
	for _, t := range traces {
		for _, s := range t.Spans {
			e.add(s.Process, s.From.UnixMicro(), s.To.UnixMicro())
			isRPC := s.Protocol == "" && s.Method != "" // such as one that a proxy never passed on
			if s.Address != "" && s.Kind != trace.Server && !isRPC && !slices.Contains(e.Clients, s.Process) {
				e.Clients = append(e.Clients, s.Process)
			}
		}
	}
}

// Find replays a window for the extent of a story.
func Find(ctx context.Context, in *inspect.Inspector, text string) (*Extent, error) {
	events, err := in.FindIn(ctx, in.Window, inspect.Search{Text: text, From: in.From, To: in.To})
	if err != nil {
		return nil, err
	}
	var ids []format.EventID
	for _, m := range events {
		ids = append(ids, m.ID)
	}
	traces, err := trace.New(in).Traces(ctx, ids)
	return ExtentOf(text, events, traces), err
}

const noteName = "story"

// NoteIn keeps the extent in the cache of the lazy window that was written for its text.
func (e *Extent) NoteIn(w *window.Window) error {
	text, err := json.Marshal(e)
	if err := cmp.Or(err, w.MakeCache()); err != nil {
		return err
	}
	return os.WriteFile(w.Cache(noteName), text, 0o600)
}

// NoteOf returns what NoteIn has kept with a window, or with the one that its stub stands for. It may be nothing.
func NoteOf(w *window.Window) []byte {
	if story := w.Root().Story; story != nil {
		return story.Note
	}
	noted, _ := packs.ReadFile(filepath.Split(w.Cache(noteName))) // a cache may be deleted
	return noted
}

// Noted returns the extent that is kept with a window, or nil unless that covers every event which holds some text.
func Noted(w *window.Window, text string) *Extent {
	e := new(Extent)
	if json.Unmarshal(NoteOf(w), e) != nil || e.Text == "" || !strings.Contains(text, e.Text) {
		return nil
	}
	return e
}

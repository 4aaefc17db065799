package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// A call is a POST of a question in JSON. What comes back is lines: any number that tell of
// progress, and then one with the answer or the failure. Hanging up cancels the work.
type line struct {
	Progress *progress `json:"progress,omitempty"`
	Answer   any       `json:"answer,omitempty"`
	Failure  *failure  `json:"failure,omitempty"`
}

type progress struct {
	Doing  string  `json:"doing"`
	Share  float64 `json:"share"` // from 0 to 1; 0 if it is not known
	Detail string  `json:"detail,omitempty"`
	Note   string  `json:"note,omitempty"`
}

// A meter holds the latest progress of some work.
type meter struct{ atomic.Pointer[progress] }

// of returns a function that an engine can report to.
func (m *meter) of(doing string) func(done, total uint64) {
	m.Store(&progress{Doing: doing})
	return func(done, total uint64) {
		m.Store(&progress{Doing: doing, Share: float64(done) / float64(max(total, 1))})
	}
}

// Write takes a line of a command's progress. A sentence, which ends in a full stop, stays in sight while counts come and go.
func (m *meter) Write(line []byte) (int, error) {
	p, text := *m.Load(), strings.TrimSpace(string(line))
	if strings.HasSuffix(text, ".") {
		p.Note = text
	} else {
		p.Detail = text
	}
	m.Store(&p)
	return len(line), nil
}

const (
	tick        = 100 * time.Millisecond
	maxQuestion = 1 << 20
)

// call makes a handler of a function that answers one sort of question.
func call[Q, A any](answer func(context.Context, *meter, Q) (A, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/x-ndjson")
		var (
			q     Q
			m     meter
			lines = json.NewEncoder(w)
		)
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestion)).Decode(&q); err != nil {
			_ = lines.Encode(line{Failure: classify(fmt.Errorf("this address is not one that the page makes: %w", err))})
			return
		}
		last := make(chan line)
		go func() {
			if a, err := answer(r.Context(), &m, q); err != nil {
				last <- line{Failure: classify(err)}
			} else {
				last <- line{Answer: a}
			}
		}()
		// A write fails only if the page has gone, and that ends the work too.
		for ticks := time.Tick(tick); ; {
			select {
			case l := <-last:
				_ = lines.Encode(l)
				return
			case <-ticks:
				if p := m.Load(); p != nil {
					_, _ = lines.Encode(line{Progress: p}), http.NewResponseController(w).Flush()
				}
			}
		}
	})
}

// A failure is an error, sorted so that the page can say what to do next.
type failure struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
	Detail  any    `json:"detail,omitempty"`
}

func classify(err error) *failure {
	f := &failure{Kind: "error", Message: err.Error()}
	if d, ok := errors.AsType[*replay.Divergence](err); ok {
		f.Kind, f.Detail = "diverged", d
	} else if r, ok := errors.AsType[*catalog.Refusal](err); ok {
		f.Kind, f.Detail = "refused", map[string]any{"span": describe(r.Span), "nearest": describeAll(r.Nearest)}
	} else if _, ok := errors.AsType[*window.Damaged](err); ok {
		f.Kind = "damaged"
	} else if _, ok := errors.AsType[*window.Broken](err); ok {
		f.Kind = "broken"
	} else if absent, ok := errors.AsType[*absentWindow](err); ok {
		f.Kind, f.Detail = "absent", absent
	} else if errors.Is(err, inspect.ErrCrowded) {
		f.Kind = "crowded"
	}
	return f
}

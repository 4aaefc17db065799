package window

import (
	"fmt"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window/packs"
)

// Damaged is the error for a window that is not as it was written, or whose logs contradict
// themselves.
type Damaged = packs.Damaged

func damagedChunk(h format.Hash, err error) error { return damaged("chunk "+h.String(), "%v", err) }

func damaged(what any, why string, args ...any) error {
	return &Damaged{What: fmt.Sprint(what), Why: fmt.Sprintf(why, args...)}
}

// Broken is the error for a window with holes between its From and its To.
type Broken struct {
	Holes []Hole `json:"holes"`
}

func (b *Broken) Error() string {
	var s strings.Builder
	s.WriteString("the window is broken, and nothing replays across a hole; choose a span without one")
	for _, h := range b.Holes {
		fmt.Fprintf(&s, "\n  %v", h)
	}
	return s.String()
}

// Whole returns a *Broken if the window has a hole between its From and its To.
func (m *Manifest) Whole() error {
	var within []Hole
	for _, h := range m.Holes {
		if h.To.UnixMicro() >= m.From && h.From.UnixMicro() <= m.To {
			within = append(within, h)
		}
	}
	if within != nil {
		return &Broken{Holes: within}
	}
	return nil
}

// A NoEvent is the error for an id that names no one event of a window.
type NoEvent struct{ text string }

func (e *NoEvent) Error() string { return e.text }

func noEvent(format string, args ...any) error { return &NoEvent{fmt.Sprintf(format, args...)} }

// A Resumable is the error of a Write that has kept what it fetched.
type Resumable struct {
	Err error
	dir string
}

func (r *Resumable) Error() string {
	return fmt.Sprintf("%v\nWhat has come so far is kept in %s, and the same command carries on from there", r.Err, r.dir)
}

func (r *Resumable) Unwrap() error { return r.Err }

package past

import (
	"fmt"
	"math"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Lives returns those that a rerun from one time to another must run. They begin with the
// epoch in which the earliest of them then is, since those segments need nothing older.
// None may have a gap, for nothing says what became of its connections there.
func Lives(w *window.Window, from, until int64) ([]*Life, error) {
	first := firstEpoch(w, from)
	var lives []*Life
	for _, p := range w.Processes {
		var life *Life
		for _, s := range p.Segments {
			if s.Epoch < first || s.From > until {
				continue
			}
			if vanishes(w, s) || life != nil && life.Segments[len(life.Segments)-1].Next != s {
				return nil, fmt.Errorf("the change is too soon after a hole: some events of %s are lost; choose an event an epoch later", p.Name)
			}
			if life == nil {
				life = &Life{Process: p}
				lives = append(lives, life)
			}
			life.Segments = append(life.Segments, s)
		}
	}
	return lives, nil
}

// firstEpoch is the latest epoch that leaves out only segments which are over by a time, and
// of each process only its earliest. A lost image joins epochs, so they need not rise with time.
func firstEpoch(w *window.Window, from int64) int64 {
	first := int64(math.MaxInt64)
	for lowered := true; lowered; {
		lowered = false
		for _, p := range w.Processes {
			begun := false
			for _, s := range p.Segments {
				begun = begun || s.Epoch >= first || s.To >= from || s.Next != nil && s.Next.From > from || s.Next == nil && !exits(w, s) && !vanishes(w, s)
				if begun && s.Epoch < first {
					first, lowered = s.Epoch, true
				}
			}
		}
	}
	return first
}

// exits reports whether nothing of a process can follow s. Damage is left for the study to find.
func exits(w *window.Window, s *window.Segment) bool {
	c := w.RecordsFrom(s, s.Last)
	return c.Next() && c.Record.Kind == abi.Exit || s != s.Process.Segments[len(s.Process.Segments)-1]
}

// vanishes reports whether a process died with its host after s, before the window. Its log has no
// exit then, and only a later life of its name tells it from one that is idle. A rerun that took it
// for idle would bring it back to life.
func vanishes(w *window.Window, s *window.Segment) bool {
	return s.Next == nil && s.To < w.From && !exits(w, s) && slices.ContainsFunc(w.Processes, func(p *window.Process) bool {
		return p.Name == s.Process.Name && p.Segments[0].From > s.To
	})
}

package past

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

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
			if vanishes(s, from) || life != nil && life.Segments[len(life.Segments)-1].Next != s {
				return nil, fmt.Errorf("the change is too soon after a hole: some events of %s are lost; choose an event an epoch later", p.Name)
			}
			if vanishes(s, until) {
				return nil, fmt.Errorf("nothing is known of %s from %v after the change, when %s fell silent; end the rerun before then with --for, or choose an event an epoch later",
					p.Name, time.Duration(p.Vanished-from)*time.Microsecond, p.Host)
			}
			if life == nil {
				life = &Life{Process: p, Salt: int64(binary.LittleEndian.Uint64(w.Hash[:]) >> 2)}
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
				begun = begun || s.Epoch >= first || s.To >= from || s.Next != nil && s.Next.From > from || s.Next == nil && !exits(w, s) && !vanishes(s, from)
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

// vanishes reports whether nothing is known of a process after s, from before a time. Its log has
// no exit then, and a rerun that took it for idle would bring it back to life.
func vanishes(s *window.Segment, before int64) bool {
	p := s.Process
	return p.Vanished != 0 && p.Vanished < before && s == p.Segments[len(p.Segments)-1]
}

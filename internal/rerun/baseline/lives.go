package baseline

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Absent returns the processes that a rerun from one time to another cannot run: those that are missing, or at the messages level, for any of that time.
// So are those that were lost with their hosts in its run-up. Nothing says what became of their connections, but for what their peers read.
func Absent(w *window.Window, from, until int64) (absent []*window.Process) {
	gaps, first := w.Gaps(from, until), firstEpoch(w, from)
	for _, p := range w.Processes {
		inexact := func(s *window.Segment) bool {
			return !s.IsExact() && s.To >= from && s.From <= until || s.Epoch >= first && vanishes(s, from)
		}
		if slices.ContainsFunc(gaps, func(g window.Gap) bool { return g.Of(p.Process) }) || slices.ContainsFunc(p.Segments, inexact) {
			absent = append(absent, p)
		}
	}
	return absent
}

// Lives returns those that such a rerun must run. They begin with the epoch in which the earliest of them then is, since those
// segments need nothing older. None may have a hole that is not a listed gap, for nothing says what became of its connections there.
func Lives(w *window.Window, from, until int64) (lives []*Life, err error) {
	first, absent := firstEpoch(w, from), Absent(w, from, until)
	for _, p := range w.Processes {
		if slices.Contains(absent, p) {
			continue
		}
		var segments []*window.Segment
		for _, s := range p.Segments {
			if s.Epoch < first || s.From > until {
				continue
			}
			if n := len(segments); !s.IsExact() || n > 0 && segments[n-1].Next != s && s.From <= from && isLeftOut(w, segments[n-1], s) {
				segments = nil // it begins again after the gap
			}
			if n := len(segments); n > 0 && segments[n-1].Next != s {
				return nil, fmt.Errorf("the change is too soon after a hole: some events of %s are lost; choose an event an epoch later", p.Name)
			}
			if vanishes(s, until) {
				return nil, fmt.Errorf("nothing is known of %s from %v after the change, when %s fell silent; end the rerun before then with --for, or choose an event an epoch later",
					p.Name, time.Duration(p.Vanished-from)*time.Microsecond, p.Host)
			}
			if s.IsExact() {
				segments = append(segments, s)
			}
		}
		if len(segments) > 0 {
			lives = append(lives, &Life{Process: p, Segments: segments, Salt: int64(binary.LittleEndian.Uint64(w.Hash[:]) >> 2)})
		}
	}
	return lives, nil
}

// isLeftOut reports whether the window lists the events between two segments of a process as missing, or only has no need of them.
// It holds an old epoch's segment for a peer that has taken no checkpoint since, and not the epochs that follow.
func isLeftOut(w *window.Window, before, after *window.Segment) bool {
	between := func(h window.Hole) bool {
		return h.ID == after.Process.ID && h.Last > before.Last && h.First < after.First
	}
	return w.Lacks(after.Process, before.To, after.From) || after.Epoch > before.Epoch+1 && !slices.ContainsFunc(w.Holes, between)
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

// Replace has a studied life, which has only begun, go at the pace of the one that it replaces.
func (l *Life) Replace(old *Life) {
	l.Replaces, l.Tempo, l.durations, l.immediate, l.PathsKnown = old, old.Tempo, old.durations, old.immediate, true
}

package rerun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// ErrAbsent is the error for a change in a process that a rerun cannot run.
var ErrAbsent = errors.New("cannot be rerun")

// omittedProcesses are the processes that a rerun cannot run, since they are missing or at the messages level for some of its time, or have raced.
// They are outside peers to it, and the derived window has none of their events after the change.
type omittedProcesses []*window.Process

// notRerun is the cause of the gap of one of them in the derived window.
func notRerun(w *window.Window, p *window.Process, change, until int64) string {
	if !slices.Contains(baseline.Absent(w, change, until), p) {
		return "it was not rerun, since its replay diverges after an offload, probably of a data race"
	}
	return "it was not rerun, since it is not recorded exactly"
}

// refuse fails if the change is to a message of theirs.
func (all omittedProcesses) refuse(w *window.Window, change Change, until int64) error {
	for _, d := range change.Delays {
		p := w.Process(d.Process)
		if !slices.Contains(all, p) {
			continue
		}
		advice := "delay a message to another process"
		gaps := slices.DeleteFunc(w.Gaps(change.At, until), func(g window.Gap) bool { return !g.Of(p.Process) })
		if !slices.Contains(baseline.Absent(w, change.At, until), p) {
			return fmt.Errorf("%s %w, since it probably has a data race: `reprise replay` shows where it diverges; %s", p.Name, ErrAbsent, advice)
		}
		if len(gaps) > 0 && gaps[0].From.UnixMicro() > d.Time {
			advice = fmt.Sprintf("end the rerun within %v, with --for", gaps[0].From.Sub(window.Time(change.At)))
		}
		return fmt.Errorf("%s %w, since it is not recorded exactly for all of that time; %s", p.Name, ErrAbsent, advice)
	}
	return nil
}

// ids returns theirs, and a 0 if the window may lack other processes altogether.
func (all omittedProcesses) ids(w *window.Window, from, until int64) (ids []format.ProcessID) {
	for _, p := range all {
		ids = append(ids, p.ID)
	}
	if len(w.Gaps(from, until)) > 0 {
		ids = append(ids, 0)
	}
	return ids
}

// mayBeRunning reports whether a process that a window lacks may have run between two times. One that is in no gap had ended.
func mayBeRunning(w *window.Window, id format.ProcessID, from, until int64) bool {
	unlisted := slices.ContainsFunc(w.Absent, func(place string) bool { // as in a window of 0.5
		return !slices.ContainsFunc(w.Missing, func(g window.Gap) bool { return cmp.Or(g.Host, g.Cluster) == place })
	})
	return unlisted || slices.ContainsFunc(w.Gaps(from, until), func(g window.Gap) bool { return g.ID == id || g.ID == 0 })
}

func absentNames(w *window.Window) map[format.ProcessID]string {
	names := map[format.ProcessID]string{}
	for _, g := range w.Missing {
		if g.ID != 0 {
			names[g.ID] = g.Process
		}
	}
	return names
}

// supply replays their exact segments, and those from before each life begins, for the bytes that their peers read and did not keep.
func (all omittedProcesses) supply(ctx context.Context, w *window.Window, lives []*baseline.Life, until int64) error {
	var stops []*replay.Stop
	tagged := func(r *abi.Record) bool { return r.Flags&abi.Tagged != 0 && r.Time <= until }
	var unplayed []*window.Segment
	for _, p := range all {
		unplayed = append(unplayed, p.Segments...)
	}
	for _, l := range lives {
		unplayed = append(unplayed, l.Process.Segments[:slices.Index(l.Process.Segments, l.Segments[0])]...)
	}
	for _, s := range unplayed {
		if s.IsExact() && s.From <= until && slices.ContainsFunc(lives, func(l *baseline.Life) bool { return l.Segments[0].Epoch <= s.Epoch }) {
			through, err := replay.SerialThrough(w, s) // peers keep what follows
			if err != nil {
				return err
			}
			stops = append(stops, &replay.Stop{Segment: s, Through: through, Asks: never, Keeps: tagged})
		}
	}
	if len(stops) == 0 {
		return nil
	}
	if err := replay.Reach(ctx, w, stops, replay.Options{}); err != nil {
		return err
	}
	supplied := map[links.Link][]byte{}
	for _, stop := range stops {
		for seq, b := range stop.Writes {
			supplied[links.Link{Process: stop.Segment.Process.ID, Seq: seq}] = b
		}
	}
	for _, l := range lives {
		l.Supplied = supplied
	}
	return nil
}

// leaveOut ends their logs at the change in a derived window's manifest, and lists what follows as missing.
func (all omittedProcesses) leaveOut(ctx context.Context, w *window.Window, m *window.Manifest, writer *window.Writer, change int64) error {
	for _, derived := range m.Processes {
		p := w.Process(derived.ID)
		if !slices.Contains(all, p) {
			continue
		}
		derived.Segments = slices.DeleteFunc(derived.Segments, func(s *window.Segment) bool { return s.To >= change })
		l := &log{ctx: ctx, from: w, writer: writer, process: p}
		for _, s := range p.Segments {
			if s.To < change || s.From >= change {
				continue
			}
			c := w.Records(s)
			for c.Next() && c.Record.Time < change {
				if err := l.follow(&c.Record); err != nil {
					return err
				}
			}
			if err := cmp.Or(c.Err(), l.flush()); err != nil {
				return err
			}
			l.current().Level = s.Level
		}
		derived.Segments = append(derived.Segments, l.segments...)
	}
	for _, p := range all {
		m.Missing = append(slices.Clip(m.Missing), window.NewGap(p.Process, change, m.To, format.LevelMissing, notRerun(w, p, change, m.To)))
	}
	m.Processes = slices.DeleteFunc(m.Processes, func(p *window.Process) bool { return len(p.Segments) == 0 })
	return nil
}

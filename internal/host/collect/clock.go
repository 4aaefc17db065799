package collect

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// A process that hears a tag from the far future is in a hole for abi.LongestWait at most, since the
// tag may be forged. If it was honest, then one of two hosts has a wrong clock, and effects that
// outlast the hole are stamped before their cause. So no host hands over what it did while it was
// far ahead, nor promises the time after such a tag while it may be far behind.

var errUnconfirmed = errors.New("the host's clock has moved a long way, or its agent was away; waiting for a recorder to confirm the time")

// readClock is called after the rings have been looked at, and so speaks for all that is in view.
func (f *flush) readClock() error {
	f.now = f.dir.Now()
	f.latest = max(f.now, f.time) + f.dir.MaxAhead()*abi.LongestWait/2
	if err := f.checkClockJump(f.now); err != nil || f.config.Heard == nil {
		return err
	}
	f.heard = f.config.Heard()
	f.setBack, f.doubted = f.dir.SetBack(), f.saved.Doubted
	f.unfollowed = unpassed(f.saved.Unfollowed, f.saved.Promised)
	for _, id := range slices.Sorted(maps.Keys(f.views)) {
		m, v := f.marks[id], f.views[id]
		f.noteUnfollowed(&m, v)
		if v.Wary != m.Wary {
			m.Wary, f.doubted = v.Wary, max(f.now, f.time, f.heard+1)
		}
		if said, promised := f.said(id); f.setBack != f.saved.SetBack && !m.Exited && !m.Unborn && !m.Damaged && !said.Exited {
			m.Astray = cmp.Or(m.Astray, promised+1)
		}
		f.marks[id] = m
	}
	return nil
}

// checkClockJump fails if a reading of the host's clock is far beyond the last, and neither a recorder nor the
// services' own records have confirmed the new time. Records then wait in their rings.
func (c *Collector) checkClockJump(now int64) error {
	if c.config.Heard != nil && now-hostdir.FarStep-c.config.Every.Microseconds() > max(c.saved.Clock, c.saved.Promised, c.config.Heard(), c.ranTo) {
		return errUnconfirmed
	}
	return nil
}

// said returns the most that the sink can have been told of a process, and promised. That is more
// than the bookmark knows if the last collector was killed as it flushed.
func (c *Collector) said(id format.ProcessID) (r format.Report, promised int64) {
	last := c.config.Last
	if last == nil {
		return r, c.saved.Promised
	}
	if i := slices.IndexFunc(last.Reports, func(r format.Report) bool { return r.ID == id }); i >= 0 {
		r = last.Reports[i]
	}
	return r, max(c.saved.Promised, last.Time)
}

// passOver takes a record of a process whose host's clock was set back. All that it did is
// a hole, up to its first checkpoint after it has set its own back too.
func (f *flush) passOver(m *mark, r *abi.Record) error {
	if said, _ := f.said(m.Process.ID); r.Seq < said.Next {
		return f.add(m, r)
	}
	v := f.views[m.Process.ID]
	// Stamps fall to the floor, which may be a little below the last event that was committed.
	inOrder := m.Time <= r.Time && r.Time <= f.latest
	if !r.BeginsSegment() || v.SetBack != f.setBack || r.Seq < v.Rewound || r.Seq == m.Next || !inOrder {
		m.Passed = r.Seq + 1
		return nil
	}
	gap := m.strayed()
	hole := abi.Record{Kind: abi.Hole, Seq: r.Seq - 1, Time: r.Time, Mono: r.Mono, Wall: r.Wall, Sent: gap.First, Result: gap.From, Data: []byte(gap.Cause)}
	if err := f.add(m, &hole); err != nil {
		return err
	}
	m.Astray = 0
	return f.add(m, r)
}

// strayed returns the gap of a process whose records are being passed over.
func (m *mark) strayed() *format.Hole {
	if m.Gap != nil {
		return m.Gap
	}
	return &format.Hole{First: m.Next, From: max(m.Time, m.Astray), Cause: format.ClockAhead}
}

// promise returns a summary of as much as the flush can promise, without its reports.
func (f *flush) promise() *format.Summary {
	s := f.backlog()
	switch leapt := f.dir.Leapt(); {
	case f.doubted == 0:
		s.Time = f.time
	case f.heard-f.now > hostdir.FarStep || leapt > f.time: // the host is behind, and is just catching up
	case leapt > s.Since:
		s.Since, s.Time, f.doubted = f.time, f.time, 0
		s.Lost, s.LostCode = format.ClockBehind, format.CodeClockBehind
	default: // the clock was right for as long as the recorders were heard
		if s.Time = max(s.Since, min(f.time, f.heard)); f.heard >= f.doubted {
			f.doubted = 0
		}
	}
	return s
}

// backlog returns a summary that promises nothing new, without its reports.
func (f *flush) backlog() *format.Summary {
	return &format.Summary{
		Host: f.config.Host, Cluster: f.config.Cluster, Incarnation: f.config.Incarnation,
		Since: f.saved.Promised, Time: f.saved.Promised, Lost: f.saved.Lost, LostCode: f.saved.LostCode,
	}
}

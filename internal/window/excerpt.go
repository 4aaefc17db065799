package window

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// An excerpt is the plan of a few segments, from which a worker can replay them knowing nothing else of their window.
//
// Invariant: it is taken from a plan that has been cut, and is neither ordered nor cut again. So each of its segments has the
// events that it has in the pulled window. It lists no gaps, and so is good only for replaying: no question may be asked of it.

// A SegmentID names a segment in any plan or window of its recording.
type SegmentID struct {
	Process format.ProcessID
	First   uint64
}

// ID returns the segment's.
func (s *Segment) ID() SegmentID { return SegmentID{s.Process.ID, s.First} }

// Events counts the segment's.
func (s *Segment) Events() uint64 { return s.Last + 1 - s.First }

// SegmentsByID indexes a manifest's segments.
func (m *Manifest) SegmentsByID() map[SegmentID]*Segment {
	all := map[SegmentID]*Segment{}
	for _, s := range m.segments() {
		all[s.ID()] = s
	}
	return all
}

// Excerpt encodes the plan of some segments that are to be run, with the checkpoints that close them, and of others of which
// only the logs are to be read.
func (m *Manifest) Excerpt(run, read []*Segment) ([]byte, error) {
	copies := map[*Segment]*Segment{}
	for _, s := range read {
		c := *s
		c.Image, c.Logs = nil, slices.Clone(s.Logs)
		for i := range c.Logs {
			c.Logs[i].inputs = inputs{}
		}
		copies[s] = &c
	}
	for _, s := range run {
		if next := s.Next; next != nil && copies[next] != nil {
			copies[next].Image = next.Image
		} else if next != nil {
			c := *next
			c.Last, c.To, c.Pairs = next.Checkpoint, next.From, nil
			c.Logs = []Part{{Chunk: next.Logs[0].Chunk, Last: c.Last, To: c.To, raises: next.Logs[0].raises}}
			copies[next] = &c
		}
	}
	isRun := map[*Process]bool{}
	mayNeedWitnesses := slices.ContainsFunc(run, func(s *Segment) bool { return s.Next == nil })
	for _, s := range run {
		c := *s
		c.Pairs, c.Logs = nil, forReplay(s.Logs, mayNeedWitnesses)
		copies[s], isRun[s.Process] = &c, isRun[s.Process] || s.IsExact()
	}

	x := &Manifest{From: m.From, To: m.To, Ordered: true, Clocks: Clocks{Overtaken: m.Clocks.Overtaken}, scales: new(clockbounds.Scales)}
	if m.lacksLogsAtStart() { // which IsRunUp asks
		x.Missing = []Gap{NewGap(format.Process{}, m.From, m.From, format.LevelMissing, NotChosen)}
	}
	var p *Process
	for _, s := range slices.SortedFunc(maps.Keys(copies), compareSegments) {
		if p == nil || p.ID != s.Process.ID {
			p = &Process{Process: s.Process.Process, Enters: s.Process.Enters, RunsUpTo: s.Process.RunsUpTo}
			if x.Processes = append(x.Processes, p); isRun[s.Process] {
				p.Executable = s.Process.Executable
			}
		}
		p.Segments = append(p.Segments, copies[s])
	}
	return x.EncodePlan()
}

// forReplay returns parts without their senders and links, which are most of a plan. One sender shows that a part needs its frame.
// A link matters only to Window.Unconfirmed, when that reads a peer's log.
func forReplay(parts []Part, keepLinks bool) []Part {
	parts = slices.Clone(parts)
	for i := range parts {
		p := &parts[i]
		if p.Heard = nil; !keepLinks {
			p.links = nil
		}
		if len(p.inputs.writes) > 0 {
			w := p.inputs.writes[0]
			p.Heard, p.inputs.writes = []Heard{{w.sender, w.last}}, []writes{w}
		}
	}
	return parts
}

func compareSegments(a, b *Segment) int {
	return cmp.Or(cmp.Compare(a.Process.ID, b.Process.ID), cmp.Compare(a.First, b.First))
}

// ParseExcerpt reads what Excerpt wrote.
func ParseExcerpt(excerpt []byte) (*Manifest, error) {
	m, err := ParsePlan(excerpt)
	if err != nil {
		return nil, damaged("an excerpt of the plan", "%v", err)
	}
	return m, nil
}

// WriteExcerpt fetches an excerpt into an empty folder, with the frames that can be had, but without its binaries.
// It also returns the segments that lack some frame which its Supply does not cover.
func WriteExcerpt(ctx context.Context, dir string, m *Manifest, source Source, frames FrameSource) (_ *Window, uncachedSegments []SegmentID, _ error) {
	return writeExcerpt(ctx, dir, m, source, frames, func(*Writer) error { return nil })
}

// writeExcerpt calls cut once all has been fetched.
func writeExcerpt(ctx context.Context, dir string, m *Manifest, source Source, frames FrameSource, cut func(*Writer) error) (_ *Window, uncachedSegments []SegmentID, _ error) {
	w, err := create(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, p := range m.Processes {
		p.Executable = nil
	}
	if err := w.keepUploaded(ctx, m, source); err != nil {
		return nil, nil, err
	}
	segments := m.segments()
	var stored Contents
	for _, s := range segments {
		stored.Image, stored.Logs = append(stored.Image, s.Image...), append(stored.Logs, s.Logs...)
	}
	fetching, stopped := errgroup.WithContext(ctx)
	fetching.Go(func() error { return w.fetchNew(stopped, source, stored.eachName) })
	mayBeCached := slices.DeleteFunc(m.segments(), func(s *Segment) bool { return m.supply.Covers[s.ID()] == CoversAlone })
	fetching.Go(func() error { return w.fetchFrames(stopped, frames, mayBeCached) })
	if err := fetching.Wait(); err != nil {
		return nil, nil, err
	}
	for _, s := range segments {
		for i := range s.Logs {
			if in := s.Logs[i].inputs; in.uploaded { // it has the writes to stores too
				s.Logs[i].Frame = in.frame
			}
		}
	}
	lacking := m.supply.uncovered(segments)
	if err := w.addRebuilt(segments, m.supply); err != nil {
		return nil, nil, err
	}
	if err := cut(w); err != nil {
		return nil, nil, err
	}
	for _, s := range m.segments() { // the cut may have left nothing of some
		if lacking[s.ID()] != CoversNothing {
			uncachedSegments = append(uncachedSegments, s.ID())
		}
	}
	m.eachName(func(name *format.Hash, _ use) { *name, _ = w.packs.Fetched(*name) })
	if err := w.checkVersions(m); err != nil {
		return nil, nil, err
	}
	if _, err := w.store(m); err != nil {
		return nil, nil, err
	}
	opened, err := Open(dir)
	return opened, uncachedSegments, err
}

func (p *Part) needsSenders() bool { return len(p.inputs.writes) > 0 && !p.inputs.uploaded }

// IsInner reports whether a segment of a manifest that has just been planned will be as it is once that has been ordered and cut.
func (m *Manifest) IsInner(s *Segment) bool {
	return s.Next != nil && s.Next.From < m.To-endReach && s.limit == 0 && !slices.ContainsFunc(s.Logs, func(p Part) bool { return p.rough })
}

// HoldsAllOf reports whether no event of a segment is run-up.
func (m *Manifest) HoldsAllOf(s *Segment) bool { return !m.IsRunUp(s.Process, s.First, s.From) }

// IsUncached reports whether a planned segment read payloads that its host never cached.
func (s *Segment) IsUncached() bool {
	return slices.ContainsFunc(s.Logs, func(p Part) bool { return p.wasNeverCached() })
}

// HasUploads reports whether some of a planned segment's frames are on the recorders.
func (s *Segment) HasUploads() bool {
	return slices.ContainsFunc(s.Logs, func(p Part) bool { return p.inputs.uploaded })
}

func (p *Part) wasNeverCached() bool { return p.inputs.frame.IsZero() && p.needsSenders() }

// NeedsWitnesses reports whether Unconfirmed may read another segment's log for a record of s.
func (w *Window) NeedsWitnesses(s *Segment, r *abi.Record) bool {
	const lastPrintsAndExit = 3 // as in KilledAfter
	return r.Flags&abi.Unmade != 0 && (r.Flags&abi.Concurrent != 0 || s.Next == nil && r.Seq+lastPrintsAndExit >= s.Last)
}

// Witnesses returns the other segments of a plan whose logs Window.Unconfirmed may read for one, given the peers of its unmade writes.
func (m *Manifest) Witnesses(s *Segment, peers []format.ProcessID) (witnesses []*Segment) {
	for next := successor(s); next != nil; next = successor(next) {
		if witnesses = append(witnesses, next); next.IsExact() {
			break
		}
	}
	for _, p := range m.Processes {
		for _, other := range p.Segments {
			if other.Epoch == s.Epoch && slices.Contains(peers, p.ID) {
				witnesses = append(witnesses, other)
			}
		}
	}
	return witnesses
}

// Identity is a hash of all that a replay of a planned segment reads: its binary, its events, and the images at its two ends.
// It is the same in every window that holds the same events of the segment.
func (s *Segment) Identity() format.Hash {
	e := encoder{}
	hashes := func(names []format.Hash) {
		e.uints(uint64(len(names)))
		for _, name := range names {
			e.hash(name)
		}
	}
	e.uints(uint64(s.Process.ID), s.First, s.Checkpoint, s.Last, uint64(s.Level), uint64(len(s.Logs)))
	for _, part := range s.Logs {
		e.hash(part.Chunk)
	}
	if s.IsExact() {
		hashes(s.Process.Executable)
		hashes(s.Image)
	}
	if s.Next != nil {
		hashes(s.Next.Image)
	}
	return format.Sum(e)
}

// NoSource is the Source of a window that is to hold nothing.
func NoSource(_ context.Context, names []format.Hash, _ func([]format.Hash, [][]byte) error) error {
	if len(names) > 0 {
		return fmt.Errorf("a window that holds only its plan asked for %d chunks", len(names))
	}
	return nil
}

// FetchExecutable returns the binary of a planned process, and the size of its chunks.
func FetchExecutable(ctx context.Context, p *Process, source Source) (_ io.Reader, bytes int64, err error) {
	var mu sync.Mutex
	w := new(Window)
	err = source(ctx, slices.Clone(p.Executable), func(names []format.Hash, chunks [][]byte) error {
		mu.Lock()
		defer mu.Unlock()
		for i, name := range names {
			w.overlay.chunks.Store(name, chunks[i])
			bytes += int64(len(chunks[i]))
		}
		return nil
	})
	return w.Executable(p), bytes, err
}

package window

import (
	"context"
	"errors"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
)

// A large window fits on no machine, and a question about some of its events may follow a message into any other. So the question is
// given a Remote: a window with every segment, whose tables come from the plan and whose chunks come from the fleet, as they are read.
//
// Invariant: a Remote reads as the pulled window does, or else Err says why not. Readers pass over a chunk that they cannot
// have, as damage that another will report, so no answer may be taken from one before Err has been asked.

// An Origin is where a Remote gets what it lacks.
type Origin struct {
	SourceOf func(context.Context, *Manifest) (Source, error)
	// Frames and Rebuild are as in a Choice. Without them, a segment replays with its senders.
	Frames  FrameSource
	Rebuild Rebuild
}

// A Remote is such a window.
type Remote struct {
	*Window
	ctx    context.Context
	origin Origin
	writer *Writer

	planned map[SegmentID]*Segment   // the plan's own, which never change
	byTable map[format.Hash]*Segment // the same, by the names that stand for their tables
	owners  sync.Map                 // an owner, by chunk
	uploads sync.Map                 // the Part that it is made from, by merged log

	preparing sync.Mutex
	framed    map[SegmentID]*Segment // copies of the planned segments that have been given their frames

	mu  sync.Mutex
	err error
}

// An owner is a planned segment that names a chunk, what for, and in which part if it is a log.
type owner struct {
	segment *Segment
	use     use
	part    int
}

// OpenRemote returns the window of a plan that has been ordered and cut, and that will not change. It keeps what it fetches in an
// empty folder. Hash stands for that of its manifest, and the context bounds all that it does.
func OpenRemote(ctx context.Context, dir string, plan *Manifest, hash format.Hash, origin Origin) (_ *Remote, err error) {
	r := &Remote{ctx: ctx, origin: origin, planned: plan.SegmentsByID(), byTable: map[format.Hash]*Segment{}, framed: map[SegmentID]*Segment{}}
	if r.origin.Rebuild == nil {
		r.origin.Rebuild = plan.withAllSenders()
	}
	m := *plan
	m.setVersion()
	m.Cached, m.Processes = origin.Frames != nil, make([]*Process, len(plan.Processes))
	for i, planned := range plan.Processes {
		p := *planned
		p.Segments = make([]*Segment, len(planned.Segments))
		for j, s := range planned.Segments {
			bare := *s
			bare.Contents, bare.table = Contents{}, standIn(s)
			p.Segments[j], r.byTable[bare.table] = &bare, s
		}
		for _, name := range p.Executable {
			r.owners.Store(name, owner{segment: planned.Segments[0], use: forBinary})
		}
		m.Processes[i] = &p
	}
	r.Window = &Window{Manifest: &m, Hash: hash, dir: dir, remote: r.chunk, fetcher: r}
	r.logs.chunk = r.Chunk
	r.index()
	r.writer, err = create(dir)
	return r, err
}

// standIn names a segment's table, which is encoded only if it is read.
func standIn(s *Segment) format.Hash {
	var e encoder
	e.uints(uint64(s.Process.ID), s.First)
	return format.Sum(e)
}

// Err returns why something could not be fetched, if that is so.
func (r *Remote) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

// note remembers the first failure, and returns its argument.
func (r *Remote) note(err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	return err
}

// tableOf encodes that of a planned segment or of its copy, and notes where its chunks come from.
func (r *Remote) tableOf(s *Segment) []byte {
	merged, planned := *s, r.planned[s.ID()]
	merged.Logs = slices.Clone(s.Logs)
	for i := range merged.Logs {
		part := &merged.Logs[i]
		if part.inputs.uploaded {
			stored := *part
			part.Chunk = mergedName(stored.stored())
			r.uploads.Store(part.Chunk, stored)
		}
		r.owners.Store(part.Chunk, owner{planned, forLog, i})
	}
	for _, name := range s.Image {
		r.owners.Store(name, owner{segment: planned, use: forImage})
	}
	return encodeTable(&merged)
}

// chunk is the window's way to one that is not in memory.
func (r *Remote) chunk(name format.Hash) ([]byte, error) {
	if s := r.byTable[name]; s != nil {
		table, _ := r.overlay.chunks.LoadOrStore(name, r.tableOf(s)) // it may have been given frames meanwhile
		return table.([]byte), nil
	}
	chunk, ok, err := r.fetched(name)
	if o, owned := r.owners.Load(name); !ok && owned {
		if err := r.fetch(r.ctx, r.following(o.(owner))); err != nil {
			return nil, err
		}
		chunk, ok, err = r.fetched(name)
	}
	if !ok {
		err = damagedChunk(name, errors.New("no table names it"))
	}
	return chunk, r.note(err)
}

// following returns what to fetch for a chunk: a whole image or binary, or some parts of a log. Those are more, the further the log has been read.
func (r *Remote) following(o owner) *Segment {
	s := o.segment
	switch o.use {
	case forImage:
		return s.with(s.Image, nil)
	case forBinary:
		return s.with(s.Process.Executable, nil)
	}
	const least, growth = 2, 4
	read := 0
	for _, part := range slices.Backward(s.Logs[:o.part]) {
		if _, here := r.writer.packs.Fetched(part.Chunk); !here {
			break
		}
		read++
	}
	return s.with(nil, s.Logs[o.part:min(o.part+max(least, growth*read), len(s.Logs))])
}

// with returns a copy of a planned segment that names only some chunks.
func (s *Segment) with(pieces []format.Hash, logs []Part) *Segment {
	c := *s
	c.Image, c.Logs = pieces, logs
	return &c
}

// fetched returns a chunk, and whether it has been fetched.
func (r *Remote) fetched(name format.Hash) (_ []byte, ok bool, _ error) {
	if part, isMerged := r.uploads.Load(name); isMerged {
		log, hasLog, logErr := r.fetched(part.(Part).Chunk)
		frame, hasFrame, frameErr := r.fetched(part.(Part).inputs.frame)
		if err := errors.Join(logErr, frameErr); err != nil || !hasLog || !hasFrame {
			return nil, err != nil, err
		}
		merged, err := withPayloads(log, frame)
		if err != nil {
			err = damagedChunk(part.(Part).inputs.frame, err)
		}
		return merged, true, err
	}
	h, ok := r.writer.packs.Fetched(name)
	if !ok {
		return nil, false, nil
	}
	chunk, err := r.writer.packs.Get(h)
	return chunk, true, err
}

// fetch gets all that some planned segments name, and does not yet have.
func (r *Remote) fetch(ctx context.Context, segments ...*Segment) error {
	wanted := &Manifest{From: r.From, To: r.To, Clocks: r.Clocks}
	for _, s := range segments {
		wanted.Processes = append(wanted.Processes, &Process{Process: s.Process.Process, Segments: []*Segment{s}})
	}
	source := func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
		source, err := r.origin.SourceOf(ctx, wanted)
		if err != nil {
			return err
		}
		return source(ctx, names, put)
	}
	return r.note(r.writer.fetchNew(ctx, source, func(want func(*format.Hash, use)) {
		for _, p := range wanted.Processes {
			for name := range p.PlannedChunks {
				want(&name, forLog)
			}
		}
	}))
}

// IsRemote reports whether the window fetches what is read of it.
func (w *Window) IsRemote() bool { return w.fetcher != nil }

// FetchError is the Err of a Remote's window, and nil for any other.
func (w *Window) FetchError() error {
	if w.fetcher == nil {
		return nil
	}
	return w.fetcher.Err()
}

// WillRead says that some processes' logs of some time are about to be read. A Remote fetches them all at once.
func (w *Window) WillRead(processes []*Process, from, to int64) error {
	r := w.fetcher
	if r == nil {
		return nil
	}
	var wanted []*Segment
	for _, p := range processes {
		for _, s := range p.Segments {
			if s.To >= from && s.From <= to {
				planned := r.planned[s.ID()]
				first := planned.Reaching(from)
				wanted = append(wanted, planned.with(nil, planned.Logs[first:min(planned.Reaching(to)+1, len(planned.Logs))]))
			}
		}
	}
	return r.fetch(r.ctx, wanted...)
}

// WillReadAll is WillRead for the whole logs of some segments.
func (w *Window) WillReadAll(segments []*Segment) error {
	r := w.fetcher
	if r == nil {
		return nil
	}
	wanted := make([]*Segment, len(segments))
	for i, s := range segments {
		wanted[i] = r.planned[s.ID()].with(nil, r.planned[s.ID()].Logs)
	}
	return r.fetch(r.ctx, wanted...)
}

// WillReplay says that some segments are about to be replayed. A Remote fetches them all at once, with what they need to run alone.
func (w *Window) WillReplay(ctx context.Context, segments []*Segment) error {
	r := w.fetcher
	if r == nil {
		return nil
	}
	r.preparing.Lock()
	defer r.preparing.Unlock()
	copyOf := func(id SegmentID) *Segment {
		if s := r.planned[id]; r.framed[id] == nil {
			r.framed[id] = s.with(s.Image, slices.Clone(s.Logs))
		}
		return r.framed[id]
	}
	var chosen, wanted []*Segment
	for _, s := range segments {
		chosen = append(chosen, copyOf(s.ID()))
	}
	held, err := r.writer.closure(ctx, Choice{Frames: r.origin.Frames, Rebuild: r.origin.Rebuild}, copyOf, chosen)
	if err != nil {
		return r.note(err)
	}
	for s := range held {
		r.overlay.chunks.Store(standIn(s), r.tableOf(s))
		planned := r.planned[s.ID()]
		all := contentsOf([]*Segment{planned}, true)
		wanted = append(wanted, planned.with(all.Image, all.Logs))
	}
	return r.fetch(ctx, wanted...)
}

package window

import (
	"context"
	"errors"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// A task that reads some epochs of a window may follow a message into any other. So it is given a Remote: a window with every
// segment, whose tables come from its command and whose chunks come from the fleet, as they are read.
//
// Invariant: a Remote reads as the pulled window does, or else Err says why not. Readers pass over a chunk that they cannot
// have, as damage that another will report, so no answer may be taken from one before Err has been asked.

// A Skeleton is a plan that has been ordered and cut, with its tables apart. Each is named by its hash.
type Skeleton struct {
	Manifest format.Hash
	Tables   map[int64]format.Hash // by epoch
}

const tablesLetter = 'E'

// Skeleton encodes a plan, and hands the pieces to share.
func (m *Manifest) Skeleton(share func([]byte) format.Hash) (k Skeleton, _ error) {
	epochs := m.Epochs()
	hashes := make([]format.Hash, len(epochs))
	parallel.For(len(epochs), func(i int) {
		e := encoder{format.Version1, tablesLetter}
		for _, s := range epochs[i].Segments {
			table := encodeTable(s)
			s.table = format.Sum(table)
			e.bytes(table)
			for _, part := range s.Logs {
				if e.bool(part.inputs.uploaded); part.inputs.uploaded {
					e.hash(part.inputs.frame)
				}
			}
		}
		hashes[i] = share(e)
	})
	k.Tables = map[int64]format.Hash{}
	for i, e := range epochs {
		k.Tables[e.Number] = hashes[i]
	}
	bare, err := m.Bare()
	k.Manifest = share(bare)
	return k, err
}

// An Origin is where a Remote gets what it lacks.
type Origin struct {
	Shared   func(context.Context, format.Hash) ([]byte, error)
	SourceOf func(context.Context, *Manifest) (Source, error)
}

// A Remote is such a window. It has no frames, and cannot be verified as a whole.
type Remote struct {
	*Window
	ctx    context.Context
	origin Origin
	writer *Writer

	tablesOf map[int64]func() error   // each loads one epoch's, once
	byTable  map[format.Hash]*Segment // never changes
	planned  sync.Map                 // *Segment, with its Contents, by the window's *Segment
	owners   sync.Map                 // an owner, by chunk
	uploads  sync.Map                 // the Part that it is made from, by merged log

	mu  sync.Mutex
	err error
}

// An owner is a segment of the window's that names a chunk, and what for.
type owner struct {
	segment *Segment
	use     use
}

// OpenRemote keeps what it fetches in an empty folder. The context bounds all that the result does.
func OpenRemote(ctx context.Context, dir string, k Skeleton, origin Origin) (*Remote, error) {
	skeleton, err := origin.Shared(ctx, k.Manifest)
	if err != nil {
		return nil, err
	}
	bare, err := ParseBare(skeleton)
	if err != nil {
		return nil, err
	}
	m := bare.Manifest
	r := &Remote{ctx: ctx, origin: origin, tablesOf: map[int64]func() error{}, byTable: map[format.Hash]*Segment{}}
	r.Window = &Window{Manifest: m, Hash: k.Manifest, dir: dir, remote: r.chunk}
	r.logs.chunk = r.Chunk
	r.index()
	for _, e := range m.Epochs() {
		r.tablesOf[e.Number] = sync.OnceValue(func() error { return r.loadTables(e, k.Tables[e.Number]) })
		for _, s := range e.Segments {
			r.byTable[s.table] = s
		}
	}
	for _, p := range m.Processes {
		for _, name := range p.Executable {
			r.owners.Store(name, owner{p.Segments[0], forBinary})
		}
	}
	r.writer, err = create(dir)
	return r, err
}

// Err returns why something could not be fetched, if that is so.
func (r *Remote) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

func (r *Remote) loadTables(e Epoch, name format.Hash) error {
	tables, err := r.origin.Shared(r.ctx, name)
	if err != nil {
		return err
	}
	d := newDecoder(tables, tablesLetter)
	for _, s := range e.Segments {
		planned, table := *s, d.bytes()
		if planned.Contents, err = parseTable(s, table); err != nil {
			return damagedChunk(name, err)
		}
		merged := planned
		merged.Logs = slices.Clone(planned.Logs)
		for i := range planned.Logs {
			if part := &planned.Logs[i]; d.bool() {
				part.inputs = inputs{uploaded: true, frame: d.hash()}
				merged.Logs[i].Chunk, table = mergedName(part.Chunk, part.inputs.frame), nil
				r.uploads.Store(merged.Logs[i].Chunk, *part)
			}
		}
		if table == nil {
			table = encodeTable(&merged)
		}
		merged.eachName(func(name *format.Hash, u use) { r.owners.Store(*name, owner{s, u}) })
		r.planned.Store(s, &planned)
		r.overlay.chunks.Store(s.table, table)
	}
	return d.end()
}

// chunk is the window's way to one that is not in memory.
func (r *Remote) chunk(name format.Hash) (chunk []byte, err error) {
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.err == nil {
			r.err = err
		}
	}()
	if s := r.byTable[name]; s != nil {
		if err := r.tablesOf[s.Epoch](); err != nil {
			return nil, err
		}
		return r.Chunk(name)
	}
	if chunk, ok, err := r.fetched(name); ok {
		return chunk, err
	}
	if o, ok := r.owners.Load(name); ok {
		if err := r.fetchAllOf(o.(owner)); err != nil {
			return nil, err
		}
	}
	if chunk, ok, err := r.fetched(name); ok {
		return chunk, err
	}
	return nil, damagedChunk(name, errors.New("no table names it"))
}

// fetchAllOf gets a segment's whole log, image or binary, since a reader of one chunk is likely to read the next.
func (r *Remote) fetchAllOf(o owner) error {
	isWanted := func(Part) bool { return o.use == forLog }
	return r.fetch(map[*Segment]func(Part) bool{o.segment: isWanted}, func(s *Segment) []format.Hash {
		switch o.use {
		case forImage:
			return s.Image
		case forBinary:
			return s.Process.Executable
		}
		return nil
	})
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

// fetch gets the chosen parts of some segments' logs, or all of them where the choice is nil. More says what else to get of each.
func (r *Remote) fetch(chosen map[*Segment]func(Part) bool, more func(*Segment) []format.Hash) error {
	wanted := &Manifest{From: r.From, To: r.To, Clocks: r.Clocks}
	for s, isWanted := range chosen {
		if err := r.tablesOf[s.Epoch](); err != nil {
			return err
		}
		stored, _ := r.planned.Load(s)
		c := *stored.(*Segment)
		c.Image, c.Logs = nil, slices.DeleteFunc(slices.Clone(c.Logs), func(p Part) bool { return isWanted != nil && !isWanted(p) })
		if more != nil {
			c.Image = more(stored.(*Segment))
		}
		wanted.Processes = append(wanted.Processes, &Process{Process: s.Process.Process, Segments: []*Segment{&c}})
	}
	source, err := r.origin.SourceOf(r.ctx, wanted)
	if err != nil {
		return err
	}
	return r.writer.fetchNew(r.ctx, source, func(want func(*format.Hash, use)) {
		for _, p := range wanted.Processes {
			for name := range p.PlannedChunks {
				want(&name, forLog)
			}
		}
	})
}

// PrefetchLogs gets every log of some time, and of a few seconds around it.
func (r *Remote) PrefetchLogs(from, to int64) error { return r.fetch(r.around(from, to), nil) }

func (r *Remote) around(from, to int64) map[*Segment]func(Part) bool {
	const margin = 3_000_000
	chosen := map[*Segment]func(Part) bool{}
	for _, s := range r.segments() {
		if s.To >= from-margin && s.From <= to+margin {
			chosen[s] = func(p Part) bool { return p.To >= from-margin && p.To <= to+margin }
		}
	}
	return chosen
}

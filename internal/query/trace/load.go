package trace

import (
	"bytes"
	"cmp"
	"context"
	"debug/gosym"
	"maps"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A Tracer traces the requests of one window. It replays a segment when a trace first needs it, and remembers it.
// It is not safe for concurrent use.
type Tracer struct {
	// Progress, if set, is told how far each replay has got.
	Progress func(done, total uint64)
	// SmallWindow is the most events of a window that is replayed whole, which is then quicker than one replay for each level of a tree.
	SmallWindow uint64
	// Needs has the times of processes that the traces have had a use for. A lazy window can fetch them.
	Needs map[Need]bool
	// NeedsLogs says that a record of a queue may have gone to any process. Whole narrows that down to some Needs,
	// if it is set to a Tracer of all the logs of the lazy window's time. Nothing of that is replayed.
	NeedsLogs bool
	Whole     *Tracer

	in     *inspect.Inspector
	links  *links.Table
	logs   map[*window.Segment]*segmentLog
	lives  map[*window.Segment]*life
	wanted map[*window.Segment]bool // by the traces since the last load

	planned uint64 // the events of a lazy window's plan, or more than SmallWindow if they were not counted

	elsewhere Elsewhere // for a window that is Imageless

	receivers receivers               // in the rest of a lazy window
	relayed   map[window.Relayed]bool // the requests whose receivers the traces have had a use for, and are not known

	ports   map[*window.Segment]map[uint16]bool // see serverPorts
	records map[protocols.Record]*equals        // of all the lives; nil until needed
	symbols map[string]*gosym.Table             // by the binary's name; nil if it cannot be read
}

// A Need is some time of a process, or of any if that is 0.
type Need struct {
	Process  format.ProcessID
	From, To int64
	Certain  bool // a trace is known to go on there
}

// Covers reports whether a segment is needed.
func (n Need) Covers(s *window.Segment) bool {
	return (n.Process == 0 || n.Process == s.Process.ID) && s.To >= n.From && s.From <= n.To
}

// New returns a Tracer.
func New(in *inspect.Inspector) *Tracer {
	return &Tracer{
		SmallWindow: 2e6, Needs: map[Need]bool{}, in: in, links: links.New(in.Window),
		relayed: map[window.Relayed]bool{}, ports: map[*window.Segment]map[uint16]bool{}, symbols: map[string]*gosym.Table{},
		logs: map[*window.Segment]*segmentLog{}, lives: map[*window.Segment]*life{}, wanted: map[*window.Segment]bool{},
	}
}

// A segmentLog is what a trace needs of one segment's replay.
type segmentLog struct {
	steps []step
	notes [][]byte // batches

	// These are used only while it is heard. The plain bytes of RPCs under TLS are of no use to a trace, and would be most of it.
	carriers map[int32]bool  // the descriptors whose latest read or write was of RPCs
	unsent   map[int32][]int // the steps with plain bytes that each descriptor's next write carries
}

// A step is an event or, if it has no Kind, a part.
type step struct {
	abi.Record
	bytes       []byte
	identifiers []identifier
}

// maxExcerpt bounds what is kept of an output, or of the status of a reply.
const maxExcerpt = 1 << 10

func (l *segmentLog) observe(r *abi.Record, said []byte) {
	if r.Kind == abi.Read || r.Kind == abi.Write {
		l.passed(r)
	}
	var ids []identifier
	if inspect.IsRaw(r) || r.Kind == abi.Send || r.Kind == abi.Deliver {
		ids = appendIdentifiers(nil, said)
	}
	switch {
	case inspect.IsRaw(r):
	case r.Kind == abi.Output:
		said = said[:min(len(said), maxExcerpt)]
	case hasStatus(r):
		said, _, _ = bytes.Cut(said[:min(len(said), maxExcerpt)], []byte("\n"))
	case r.IsNoted(), r.BeginsSegment(), r.Op == kernel.SysClose, r.Op == kernel.SysAccept, r.Op == kernel.SysAccept4:
		said = nil
	default:
		return
	}
	l.add(r, said)
	l.steps[len(l.steps)-1].identifiers = ids
}

// passed drops the plain bytes that a write proves to be those of RPCs.
func (l *segmentLog) passed(r *abi.Record) {
	isCarrier := r.Flags&abi.Carrier != 0
	if l.carriers[r.FD] = isCarrier; r.Kind != abi.Write {
		return
	}
	for _, i := range l.unsent[r.FD] {
		if isCarrier {
			l.steps[i].bytes = nil
		}
	}
	delete(l.unsent, r.FD)
}

func newSegmentLog() *segmentLog {
	return &segmentLog{carriers: map[int32]bool{}, unsent: map[int32][]int{}}
}

func (l *segmentLog) part(of *abi.Record, part []byte) {
	switch {
	case of.Seq == abi.NotesOf:
		l.notes = append(l.notes, bytes.Clone(part))
	case of.Seq == abi.Decrypted && abi.PartTraits(of.Result)&abi.Outgoing != 0:
		l.unsent[of.FD] = append(l.unsent[of.FD], len(l.steps))
		l.add(of, part)
	case of.Seq == abi.Decrypted && l.carriers[of.FD]:
		l.add(of, nil)
	case of.Seq == abi.Decrypted, of.Seq == abi.StatementOf, of.Seq&abi.TraceOf != 0:
		l.add(of, part)
	default:
		l.addBody(of.Seq, part)
	}
}

// addBody gives a recent message the identifiers in a part of its body.
func (l *segmentLog) addBody(head uint64, part []byte) {
	const recent = 64 // steps
	for i := len(l.steps) - 1; i >= max(0, len(l.steps)-recent); i-- {
		if s := &l.steps[i]; s.Seq == head && s.Kind != 0 {
			s.identifiers = appendIdentifiers(s.identifiers, part)
			return
		}
	}
}

func (l *segmentLog) add(r *abi.Record, b []byte) {
	s := step{Record: withoutPayload(*r), bytes: bytes.Clone(b)}
	s.Data = bytes.Clone(s.Data)
	l.steps = append(l.steps, s)
}

func withoutPayload(r abi.Record) abi.Record {
	if r.Body = nil; r.Kind == abi.Read || r.Kind == abi.Write || r.Kind == abi.Output {
		r.Data = nil
	}
	return r
}

// isSmall reports whether the window, or all the plan of a lazy one, is small enough for each process to be followed throughout.
func (t *Tracer) isSmall() bool {
	if t.planned == 0 {
		t.planned = t.events(func(*window.Segment) bool { return true })
	}
	return t.planned <= t.SmallWindow
}

// countPlan notes the size of a lazy window's plan.
func (t *Tracer) countPlan(lazy *window.Window) {
	const manyGaps = 1000 // each process that it lacks is one, and so large a plan takes long to read
	if !lazy.IsLazy() || t.planned != 0 {
		return
	}
	t.planned = math.MaxUint64
	if len(lazy.Missing) >= manyGaps {
		return
	}
	if plan, err := lazy.SharedPlan(); err == nil && !plan.IsAbridged() { // fetching more will say why not
		t.planned = 0
		for _, s := range plan.SegmentsByID() {
			t.planned += s.Last - s.First
		}
	}
}

// load replays the segments that are wanted.
func (t *Tracer) load(ctx context.Context) error {
	// With cached reads a segment replays alone, so a few more are quickly added to those that are loaded.
	whole := t.events(func(*window.Segment) bool { return true }) <= t.SmallWindow && (len(t.logs) == 0 || !t.in.Cached && !t.in.Imageless)
	wanted := t.wanted
	t.wanted = map[*window.Segment]bool{}
	return t.Load(ctx, replay.Options{
		Only:     func(s *window.Segment) bool { return t.logs[s] == nil && (wanted[s] || whole) },
		Progress: t.Progress,
	})
}

func (t *Tracer) segments(chosen func(*window.Segment) bool) (all []*window.Segment) {
	for _, p := range t.in.Processes {
		for _, s := range p.Segments {
			if chosen(s) {
				all = append(all, s)
			}
		}
	}
	return all
}

func (t *Tracer) events(chosen func(*window.Segment) bool) (events uint64) {
	for _, s := range t.segments(chosen) {
		events += s.Last - s.First
	}
	return events
}

// maxShared bounds the events that are loaded in case a trace needs them. Each takes about 200 bytes.
const maxShared = 6e6

// share runs another reader's replay, which must have Only, and keeps what a trace needs of as much of it as it may.
func (t *Tracer) share(ctx context.Context, o replay.Options) error {
	return t.keep(ctx, o, longest(t.segments(o.Only), maxShared))
}

// longest returns as many segments as fit in some number of events. It leaves out short ones, which are soonest replayed again.
func longest(all []*window.Segment, room uint64) (kept []*window.Segment) {
	slices.SortStableFunc(all, func(a, b *window.Segment) int { return cmp.Compare(b.Last-b.First, a.Last-a.First) })
	for _, s := range all {
		if events := s.Last - s.First; events <= room {
			kept, room = append(kept, s), room-events
		}
	}
	return kept
}

// Load replays the segments that o chooses. Its own observers, if any, hear all but the notes.
func (t *Tracer) Load(ctx context.Context, o replay.Options) error {
	if t.in.Imageless {
		return t.loadElsewhere(ctx, t.segments(o.Only))
	}
	return t.keep(ctx, o, t.segments(o.Only))
}

// keep is Load for only some of the segments that are replayed.
func (t *Tracer) keep(ctx context.Context, o replay.Options, kept []*window.Segment) error {
	both, fresh := listen(o, kept)
	if err := replay.Observe(ctx, t.in.Window, both); err != nil {
		return err
	}
	parallel.For(len(kept), func(i int) { fresh[kept[i]].dropLoneIdentifiers(kept[i]) })
	t.add(fresh)
	return nil
}

// listen returns options that also fill in the logs of some segments.
func listen(o replay.Options, kept []*window.Segment) (replay.Options, map[*window.Segment]*segmentLog) {
	fresh := map[*window.Segment]*segmentLog{}
	for _, s := range kept {
		fresh[s] = newSegmentLog()
	}
	both := o
	both.Notes = true
	both.Observe = func(s *window.Segment, r *abi.Record, said []byte) error {
		if log := fresh[s]; log != nil {
			log.observe(r, said)
		}
		if o.Observe == nil {
			return nil
		}
		return o.Observe(s, r, said)
	}
	both.Parts = func(s *window.Segment, of *abi.Record, part []byte) error {
		if log := fresh[s]; log != nil {
			log.part(of, part)
		}
		if o.Parts == nil || of.Seq == abi.NotesOf {
			return nil
		}
		return o.Parts(s, of, part)
	}
	return both, fresh
}

// add takes in some logs, and makes the lives that they are part of.
func (t *Tracer) add(logs map[*window.Segment]*segmentLog) {
	maps.Copy(t.logs, logs)
	t.records = nil
	var stretches [][]*window.Segment
	begun := map[*window.Segment]bool{}
	for s := range logs {
		if stretch := t.loadedAround(s); !begun[stretch[0]] {
			stretches, begun[stretch[0]] = append(stretches, stretch), true
		}
	}
	lives := make([]*life, len(stretches))
	parallel.For(len(lives), func(i int) { lives[i] = t.newLife(stretches[i]) })
	for _, l := range lives {
		for _, s := range l.segments {
			t.lives[s] = l
		}
	}
}

// loadedAround returns the consecutive loaded segments of which one is a part.
func (t *Tracer) loadedAround(s *window.Segment) []*window.Segment {
	all := s.Process.Segments
	first := slices.Index(all, s)
	last := first
	for first > 0 && t.logs[all[first-1]] != nil && all[first-1].Last+1 == all[first].First {
		first--
	}
	for last+1 < len(all) && t.logs[all[last+1]] != nil && all[last].Last+1 == all[last+1].First {
		last++
	}
	return all[first : last+1]
}

// Inspector returns that of the tracer's window.
func (t *Tracer) Inspector() *inspect.Inspector { return t.in }

// moveTo returns a Tracer of another window of the same recording, which need not replay the segments that t has loaded.
// t may be nil, and must not be used again.
func (t *Tracer) moveTo(in *inspect.Inspector) *Tracer {
	moved := New(in)
	if t == nil {
		return moved
	}
	var mu sync.Mutex
	loaded, kept := slices.Collect(maps.Keys(t.logs)), map[*window.Segment]*segmentLog{}
	parallel.For(len(loaded), func(i int) {
		old := loaded[i]
		p := in.Process(old.Process.ID)
		if p == nil {
			return
		}
		s := p.Segment(old.Last)
		if s != nil && s.First == old.First && s.Last == old.Last && t.logs[old].correct(in.Records(s)) {
			mu.Lock()
			defer mu.Unlock()
			kept[s] = t.logs[old]
		}
	})
	moved.add(kept)
	return moved
}

// correct gives the events the stamps and the tags that another window has for them, and reports whether it could.
func (l *segmentLog) correct(c *window.Cursor) bool {
	more := c.Next()
	for i := range l.steps {
		s := &l.steps[i]
		if s.Kind == 0 {
			continue
		}
		for more && c.Record.Seq < s.Seq {
			more = c.Next()
		}
		if !more {
			return false
		}
		s.Time, s.Flags, s.Sent, s.Offset = c.Record.Time, c.Record.Flags, c.Record.Sent, c.Record.Offset
	}
	return true
}

// want asks for a process's segments between two times.
func (t *Tracer) want(p *window.Process, from, to int64, certain bool) {
	need := t.need(p.ID, from, to, certain)
	for _, s := range p.Segments {
		if need.Covers(s) && t.logs[s] == nil && s.Last > s.Checkpoint {
			t.wanted[s] = true
		}
	}
}

func (t *Tracer) need(p format.ProcessID, from, to int64, certain bool) Need {
	need := Need{p, from, to, certain}
	if t.in.IsLazy() {
		t.Needs[need] = true
	}
	return need
}

// lifeAt returns the life that holds a segment. If that has not been replayed, it asks for it and returns nil.
func (t *Tracer) lifeAt(s *window.Segment) *life {
	if t.logs[s] == nil {
		t.wanted[s] = true
		return nil
	}
	return t.lives[s]
}

package inspect

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// newFinder returns a finder for some segments. Finders that share seams also find text that runs from one's segments into another's.
func (in *Inspector) newFinder(q Search, segments map[*window.Segment]bool, seams *seams) *finder {
	f := &finder{
		in: in, q: q, text: []byte(q.Text), decoded: q.NeedsTypes(), value: protocols.NewValue(q.Text),
		searches: map[*window.Segment]*segmentSearch{}, seams: seams, scanner: decode.NewScanner(q.Text),
	}
	for s := range segments {
		search := &segmentSearch{asked: map[call]bool{}, bodies: map[uint64]*eventContent{}, tails: tails{}, strayTails: map[strayChannel]tail{}, opaqueRead: map[strayChannel]uint64{}}
		search.streams, search.lastStream = map[channel]*rawStream{}, map[channel]*rawStream{}
		search.edges.last = map[channel][]byte{}
		search.assembler = in.newAssembler(s, q.tally, func(u *eventContent) error { return f.hear(search, u) })
		search.asSent = q.AsSent
		if seams != nil { // a host's search has none
			search.wires = seams.wires.newWires(in, s)
		}
		f.searches[s] = search
	}
	return f
}

// listen replays the segments, and returns what holds the text, in no order.
func (f *finder) listen(ctx context.Context) ([]*eventContent, error) {
	if len(f.searches) == 0 {
		return nil, nil
	}
	err := f.q.Replay.run(ctx, f.in, replay.Options{
		Only:     func(s *window.Segment) bool { return f.searches[s] != nil },
		Observe:  f.observe,
		Parts:    f.part,
		Progress: f.q.Progress,
		Remember: f.q.Remember,
		ImagesAt: f.q.ImagesAt,
	})
	return f.finish(err)
}

// finish returns what was found by a replay that has ended in err.
func (f *finder) finish(err error) ([]*eventContent, error) {
	for s, search := range f.searches {
		err = cmp.Or(err, search.finish())
		f.seams.add(s, search)
	}
	err = cmp.Or(err, f.resumeWires())
	for _, search := range f.searches {
		for _, stream := range search.streams {
			stream.finish(f.q.tally, search.segment.Process)
		}
	}
	return slices.Concat(f.found, f.seams.join(f.in, f.text), f.seams.joinEncoded(f)), err
}

// A finder watches a replay for text.
type finder struct {
	in       *Inspector
	q        Search
	text     []byte
	scanner  *decode.Scanner
	value    *protocols.Value // nil if the text is none
	number   *decode.Number   // likewise; only a host's search has one
	decoded  bool
	replies  bool // keep the first reply to each request that is found
	searches map[*window.Segment]*segmentSearch
	seams    *seams

	mu    sync.Mutex
	found []*eventContent
}

// A segmentSearch is a finder's state in one segment.
type segmentSearch struct {
	*assembler
	asked    map[call]bool            // requests that were found, and await a reply
	bodies   map[uint64]*eventContent // for Search.WholeBodies, by their first events
	tails    tails
	openings []opening

	strayTails map[strayChannel]tail
	opaqueRead map[strayChannel]uint64 // of each connection, the first that is not shown to be plain since its last message
	streams    map[channel]*rawStream
	lastStream map[channel]*rawStream // by descriptor and direction, so that a closed one's memory is freed

	edges  edges
	firsts []*eventContent // the first of each channel that may have begun in an earlier segment

	// unsure has the events in which a search that had begun earlier might find the text. Only a host's search needs them.
	unsure []uint64
}

// A call names an RPC within one process.
type call struct {
	fd     int32
	stream uint64
}

func callOf(r *abi.Record) call { return call{r.FD, r.Stream >> 32} }

// traceIDLength is that of a trace id in hexadecimal. Shorter text would match one by chance.
const traceIDLength = 32

func (f *finder) observe(s *window.Segment, r *abi.Record, said []byte) error {
	search := f.searches[s]
	if r.Kind == abi.Send || r.Kind == abi.Deliver || r.Op == kernel.SysClose {
		search.forgetOpaqueReads(s, r.FD)
	}
	f.scanCarried(s, r, onTheWire, strayBytes(r, said))
	if format.IsBlockingRead(r) && f.q.tally != nil && f.chooses(r) {
		f.scanBlockingRead(s, r)
	}
	return search.observe(r, said, speaks(r))
}

func (f *finder) chooses(r *abi.Record) bool {
	return r.Time >= f.q.From && r.Time <= until(f.q.To) && (f.q.Only == nil || f.q.Only(r))
}

// hear keeps an eventContent if it holds the text, or the end of it.
func (f *finder) hear(search *segmentSearch, u *eventContent) error {
	r := &u.record
	before, continues := search.tails.extend(u, f.text)
	if f.q.tally != nil && len(f.text) > 0 {
		if n := occurrences(before, u.said, f.text) + bytes.Count(u.metadata, f.text); n > 0 && f.chooses(r) {
			f.q.tally.strays.listed(u.segment, r, n)
		}
	}
	var stream *rawStream
	var unframed *eventContent
	if len(f.text) > 0 || f.q.Streams {
		stream = search.rawStream(u)
	}
	if stream != nil && !f.q.Streams {
		unframed = f.unframe(stream, u)
	}
	if f.q.Streams {
		return f.hearStreamed(search, stream, u)
	}
	edge, seen := search.edges.extend(u, f.scanner.Reach())
	if !f.chooses(r) {
		return f.hearLater(u)
	}
	if whole := search.bodies[u.head]; whole != nil {
		if len(whole.said) < maxBody {
			whole.said = append(whole.said, u.said...)
		}
		return nil
	}
	words := u.operations
	found, typed, err := f.holds(u)
	if err != nil {
		return err
	}
	if !found && completes(before, u.said, f.text) {
		found, u.before, u.textBegan = true, before, search.edges.since(u)
	}
	if !found && unframed != nil {
		u, found = unframed, true
	}
	if !found {
		var reason Reason
		if found, reason = f.reveal(u, stream, words, edge, typed); !found {
			f.account(search, u, stream, reason)
			found = f.revealAcross(edge, u)
			if found {
				u.textBegan = search.edges.since(u)
			}
		}
	}
	if u.decoded.Excerpt != nil && f.q.tally != nil {
		f.q.tally.strays.listed(u.segment, r, 1)
	}
	if !found && !seen && !continues && u.part && f.scanner.MayEnd(u.said) { // its message's edge has been dropped
		f.q.tally.add(begunEarlier, u.segment.Process.Event(r.Seq), 1)
	}
	if !found && !seen && continues {
		first := *u
		first.said = u.said[:min(len(u.said), f.scanner.Reach())]
		search.firsts = append(search.firsts, first.clone())
	}
	if !found && continues && mayComplete(before, u.said, f.text) {
		search.openings = append(search.openings, opening{u.clone(), before})
	}
	switch {
	case !f.replies || u.part || r.Kind != abi.Send && r.Kind != abi.Deliver:
	case r.Flags&abi.Reply == 0 && found:
		search.asked[callOf(r)] = true
	case r.Flags&abi.Reply == 0 && uint32(r.Stream) == 0: // a new call, on a descriptor that may have been used before
		delete(search.asked, callOf(r))
	case r.Flags&abi.Reply != 0 && search.asked[callOf(r)]:
		delete(search.asked, callOf(r))
		found, u.linking = true, !found
	}
	if !found {
		return nil
	}
	if !f.q.WholeBodies && !u.linking {
		u.carriers = u.partsWith(f.text)
	}
	if u = u.clone(); f.q.WholeBodies && u.head != 0 {
		search.bodies[u.head] = u
	}
	return f.keep(u)
}

// hearLater keeps those parts of a whole body that hold the text and are in the range, where its head is not.
func (f *finder) hearLater(u *eventContent) error {
	if f.q.WholeBodies || u.record.Time >= f.q.From {
		return nil
	}
	for _, part := range u.partsWith(f.text) {
		if !f.chooses(&part.record) {
			continue
		}
		if f.q.tally != nil {
			f.q.tally.strays.listed(u.segment, &part.record, occurrences(part.before, part.said, f.text)+bytes.Count(part.metadata, f.text))
		}
		if err := f.keep(part); err != nil {
			return err
		}
	}
	return nil
}

func (f *finder) keep(u *eventContent) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.found = append(f.found, u); f.q.Most > 0 && len(f.found) > f.q.Most {
		return ErrCrowded
	}
	return nil
}

// holds reports whether an eventContent has the text as it is, and whether it was also searched as protobuf of a known type.
func (f *finder) holds(u *eventContent) (found, typed bool, err error) {
	switch {
	case u.operationsHold(f.text), bytes.Contains(u.said, f.text), bytes.Contains(u.metadata, f.text),
		len(f.text) == traceIDLength && strings.Contains(u.trace, f.q.Text):
		return true, false, nil
	case !f.decoded || u.part || !isGRPC(&u.record):
		return false, false, nil
	case f.in == nil && f.number == nil:
		return false, false, nil
	case f.in == nil: // a host has no types, and leaves to a replay what may be there only by chance
		match, search := f.number.In(u.said), f.searches[u.segment]
		if match == decode.Partly {
			search.unsure = append(search.unsure, u.record.Seq)
		}
		return match == decode.Wholly, true, nil
	}
	body, err := f.in.body(u.segment, &u.record, u.said)
	return strings.Contains(body, f.q.Text), strings.HasPrefix(body, "{"), err
}

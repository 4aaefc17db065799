package inspect

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/schema"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A search keeps state from each segment of a process to the next, and none between processes. So processes can be searched on
// different machines. Peers, links and corrected stamps are added by the one that has all their logs.
//
// Invariant: a trail lists the same messages from Finds as from its own replay of those segments.

// Finds is what a search has found in some segments of one process, in a form that gob can encode.
type Finds struct {
	Searched  []causal.ID // the last event of each segment
	Found     []Found
	Uncovered Coverage
}

// A Found is an eventContent, but for what only its search needed.
type Found struct {
	Process                       format.ProcessID
	Record                        abi.Record
	Head, Through                 uint64
	Part, NoInput, Linking        bool
	Said, Metadata, Before, Words []byte
	Trace                         string
	Names                         OperationNames
	Decoded                       decode.Result
	Carriers                      []Found
}

// OperationNames is what a Message shows of the operations of a read or a write.
type OperationNames struct {
	Method, Verbs string
	Protocol      protocols.Protocol
	AskedAt       uint64
}

func (u *eventContent) names() OperationNames {
	if u.named != nil {
		return *u.named
	}
	r := namesOf(u.record.Kind, u.record.Seq, u.operations.Operations)
	return OperationNames{r.method, r.verbs, r.protocol, u.operations.AskedAt()}
}

func (n OperationNames) addTo(m *Message) {
	regenerated{method: n.Method, verbs: n.Verbs, protocol: n.Protocol}.addTo(&m.Event)
	m.askedAt = n.AskedAt
}

// NeedsTypes reports whether a search reads protobuf by the types in the processes' binaries.
func (q Search) NeedsTypes() bool { return q.Decoded || q.Text == "" || protocols.IsNumber(q.Text) }

// FindApart searches some segments of an excerpt as a history does. The excerpt need hold no binaries. If the search NeedsTypes,
// then executable returns the binary that describes a process's messages, or nil.
func FindApart(ctx context.Context, excerpt *window.Window, q Search, segments []*window.Segment, executable func(*window.Process) ([]byte, error)) (map[format.ProcessID]Finds, error) {
	in, chosen := New(excerpt), map[*window.Segment]bool{}
	in.types = map[*window.Process]*schema.Schema{}
	scanned := map[string]*schema.Schema{}
	for _, s := range segments {
		p := s.Process
		chosen[s] = true
		if q.NeedsTypes() && scanned[p.Binary] == nil {
			binary, err := executable(p)
			if err != nil {
				return nil, err
			}
			scanned[p.Binary] = schema.Scan(binary)
		}
		in.types[p] = scanned[p.Binary]
	}
	q.tally = new(tally)
	f := in.newFinder(q, chosen, new(seams))
	f.replies = true
	found, err := f.listen(ctx)
	if err != nil {
		return nil, err
	}
	f.seams.nameUnjoined(q)
	all, coverage := map[format.ProcessID]Finds{}, q.tally.coverage()
	for _, s := range segments {
		finds, begun := all[s.Process.ID]
		if !begun {
			finds.Found = detach(slices.DeleteFunc(slices.Clone(found), func(u *eventContent) bool { return u.segment.Process != s.Process }))
			finds.Uncovered = q.tally.shareOf(coverage, s.Process.Life())
		}
		finds.Searched = append(finds.Searched, causal.ID{Process: uint64(s.Process.ID), Seq: s.Last})
		all[s.Process.ID] = finds
	}
	return all, nil
}

func detach(contents []*eventContent) (all []Found) {
	for _, u := range contents {
		if !u.withdrawn {
			all = append(all, Found{
				Process: u.segment.Process.ID, Record: u.record, Head: u.head, Through: u.through, Part: u.part, NoInput: u.noInput, Linking: u.linking,
				Said: u.said, Metadata: u.metadata, Before: u.before, Words: u.operations.Text, Trace: u.trace, Names: u.names(), Decoded: u.decoded,
				Carriers: detach(u.carriers),
			})
		}
	}
	return all
}

// attach gives finds the stamps that the window has for their events. It drops those that are beyond its cut.
func (in *Inspector) attach(all []Found) (contents []*eventContent, _ error) {
	for _, f := range all {
		p := in.Process(f.Process)
		if p == nil || p.Segment(f.Record.Seq) == nil {
			continue
		}
		e, err := in.Event(p.Event(f.Record.Seq))
		if err != nil {
			return nil, err
		}
		u := &eventContent{
			segment: e.Segment, record: f.Record, head: f.Head, through: f.Through, part: f.Part, noInput: f.NoInput, linking: f.Linking,
			said: f.Said, metadata: f.Metadata, before: f.Before, operations: protocols.Decoded{Text: f.Words}, trace: f.Trace, named: &f.Names, decoded: f.Decoded,
		}
		if u.record.Time = e.Record.Time; !u.part { // a link may override its tag
			u.record.Flags, u.record.Sent, u.record.Offset = e.Record.Flags, e.Record.Sent, e.Record.Offset
		}
		if u.carriers, err = in.attach(f.Carriers); err != nil {
			return nil, err
		}
		contents = append(contents, u)
	}
	return contents, nil
}

// take puts what was found elsewhere in the place of all that the trail has found.
func (t *trail) take(all []*Finds) (err error) {
	t.seams, t.tally = seams{}, new(tally)
	clear(t.searched)
	for _, finds := range all {
		for _, last := range finds.Searched {
			t.searched[last] = [2]int64{t.from, t.to}
		}
	}
	t.found, err = t.in.attachAll(all, t.tally)
	return err
}

// attachAll is attach for the finds of any processes. It adds what they did not cover to a tally.
func (in *Inspector) attachAll(all []*Finds, uncovered *tally) ([]*eventContent, error) {
	const atOnce = 64 // each may wait for its log to be fetched
	var attaching errgroup.Group
	attaching.SetLimit(atOnce)
	found := make([][]*eventContent, len(all))
	for i, finds := range all {
		attaching.Go(func() (err error) {
			found[i], err = in.attach(finds.Found)
			return err
		})
		for _, u := range finds.Uncovered {
			uncovered.add(u.Reason, u.First[0], u.Count)
		}
	}
	err := attaching.Wait()
	return slices.Concat(found...), err
}

func (in *Inspector) segments(choose func(*window.Segment) bool) (chosen []*window.Segment) {
	for _, p := range in.Processes {
		chosen = append(chosen, slices.DeleteFunc(slices.Clone(p.Segments), func(s *window.Segment) bool { return !choose(s) })...)
	}
	return chosen
}

// findApart is find for a Search that has Apart.
func (in *Inspector) findApart(ctx context.Context, q Search, choose func(*window.Segment) bool, each func([]Message) error) error {
	all, err := q.Apart(ctx, q, in.segments(choose))
	if err != nil {
		return err
	}
	found, err := in.attachAll(all, q.tally)
	if err != nil {
		return err
	}
	found = slices.DeleteFunc(found, func(u *eventContent) bool { return u.linking })
	messages, err := in.messages(inTextOrder(found, math.MaxInt64, until(q.To)))
	if err != nil {
		return err
	}
	return each(messages)
}

package inspect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// regenerated is what a list says of an event that only a replay shows: an output's text, or the names of a store's operations.
type regenerated struct {
	text          *string
	method, verbs string
	protocol      protocols.Protocol
}

// namesOf names an event's operations. Those of a read are known only when its segment has been replayed.
func namesOf(kind abi.Kind, seq uint64, operations []*protocols.Operation) regenerated {
	d := protocols.Decoded{Operations: operations}
	if kind == abi.Read {
		d.Revise(seq)
	}
	if len(d.Operations) == 0 {
		return regenerated{}
	}
	return regenerated{method: d.Method(), verbs: d.Verbs(), protocol: d.Operations[0].Protocol}
}

func (r regenerated) addTo(e *Event) {
	e.Text = cmp.Or(r.text, e.Text)
	if r.protocol != "" {
		e.Method, e.Verbs, e.Protocol = &r.method, r.verbs, r.protocol
	}
}

// addTexts replays those of a round's segments that need it, and notes what it regenerates of the events that q chooses.
func (in *Inspector) addTexts(ctx context.Context, texts map[causal.ID]regenerated, seams *wireSeams, r round, q Query) error {
	isWanted := func(r *abi.Record) bool { return q.From <= r.Time && r.Time <= until(q.To) && q.wants(KindOf(r)) }
	var mu sync.Mutex
	var failure error
	segments, wires := slices.Collect(maps.Keys(r.segments)), map[*window.Segment]*Wires{}
	if err := in.WillReadAll(segments); err != nil {
		return err
	}
	parallel.For(len(segments), func(i int) {
		found, err := in.needsReplay(segments[i], isWanted)
		mu.Lock()
		defer mu.Unlock()
		if failure = cmp.Or(failure, err); found {
			wires[segments[i]] = seams.newWires(in, segments[i])
		} else {
			seams.skip(segments[i])
		}
	})
	if failure != nil || len(wires) == 0 {
		return failure
	}
	note := func(s *window.Segment, r *abi.Record, text regenerated) error {
		if text != (regenerated{}) && isWanted(r) {
			mu.Lock()
			defer mu.Unlock()
			texts[stamp(s, r).ID] = text
		}
		return nil
	}
	redisReads := map[causal.ID][]*protocols.Operation{}
	name := func(s *window.Segment, r *abi.Record, p Passage) error {
		switch {
		case len(p.Operations) == 0 || !isWanted(r):
			return nil
		case r.Kind != abi.Read || p.Operations[0].Protocol != protocols.Redis:
			return note(s, r, namesOf(r.Kind, r.Seq, p.Operations))
		}
		mu.Lock()
		defer mu.Unlock()
		redisReads[stamp(s, r).ID] = p.Operations
		return nil
	}
	_, err := replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return wires[s] != nil },
		Progress: r.progress,
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			if r.Kind == abi.Output {
				return note(s, r, regenerated{text: new(string(bytes))})
			}
			return name(s, r, wires[s].Event(r, bytes))
		},
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			read, p := wires[s].Part(of, part)
			return name(s, read, p)
		},
	})
	for id, operations := range redisReads {
		texts[id] = namesOf(abi.Read, id.Seq, operations)
	}
	seams.join(func(s *window.Segment, h *heldPassage, d protocols.Decoded) {
		if wires[s] != nil && isWanted(&h.record) {
			texts[stamp(s, &h.record).ID] = namesOf(h.record.Kind, h.record.Seq, d.Operations)
		}
	})
	return err
}

// needsReplay reports whether any of a segment's wanted events is an output, or may be traffic with a store.
func (in *Inspector) needsReplay(s *window.Segment, isWanted func(*abi.Record) bool) (bool, error) {
	c, dialled := in.Records(s), map[int32]bool{}
	for c.Next() {
		switch r := &c.Record; {
		case r.Kind == abi.Output || IsRaw(r) && dialled[r.FD] && r.Flags&abi.Tagged == 0:
			if _, isRecorded := in.links.Peer(s, r); isWanted(r) && (r.Kind == abi.Output || !isRecorded) {
				return true, nil
			}
		case r.BeginsSegment():
			for d, _, _, rest, ok := abi.NextDescriptor(r.Descriptors()); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
				dialled[d.FD] = d.Traits&abi.IsDialled != 0
			}
		case r.Op == kernel.SysConnect || r.Op == kernel.SysClose:
			dialled[r.FD] = r.Op == kernel.SysConnect
		}
	}
	return false, c.Err()
}

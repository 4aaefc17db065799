package inspect

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// revisions has the operations of the reads and writes that their own segment names wrongly, or not at all. A transcript
// cannot take a line back, so it finds them first, in a replay of their own.
type revisions map[contentID]protocols.Decoded

func (r revisions) apply(u *eventContent) {
	if d, ok := r[u.id()]; ok && IsRaw(&u.record) {
		u.operations = d
	}
}

// revisions joins the segments that have been replayed.
func (s *wireSeams) revisions() revisions {
	revised := revisions{}
	s.join(func(segment *window.Segment, h *heldPassage, d protocols.Decoded) {
		if first := (protocols.Decoded{Operations: h.operations}); first.Method() != d.Method() || h.record.Kind == abi.Read && slices.ContainsFunc(h.operations, (*protocols.Operation).WasDoubted) {
			u := eventContent{segment: segment, record: h.record, part: h.assumed}
			revised[u.id()] = d
		}
	})
	return revised
}

// decodeSeams replays those of the chosen segments, and of the ones just before them, that may have traffic with a store.
func (in *Inspector) decodeSeams(ctx context.Context, chosen func(*window.Segment) bool, progress func(done, total uint64)) (revisions, error) {
	var segments []*window.Segment
	for _, p := range in.Processes {
		for i, s := range p.Segments {
			if len(p.Segments) > 1 && slices.ContainsFunc(p.Segments[i:min(i+2, len(p.Segments))], chosen) {
				segments = append(segments, s)
			}
		}
	}
	if err := in.WillReadAll(segments); err != nil {
		return nil, err
	}
	usesStore, failures := make([]bool, len(segments)), make([]error, len(segments))
	parallel.For(len(segments), func(i int) { usesStore[i], failures[i] = in.needsReplay(segments[i], IsRaw) })
	if err := cmp.Or(failures...); err != nil || !slices.Contains(usesStore, true) {
		return nil, err
	}
	var seams wireSeams
	wires := map[*window.Segment]*Wires{}
	for i, s := range segments {
		if usesStore[i] {
			wires[s] = seams.newWires(in, s)
		} else {
			seams.skip(s)
		}
	}
	_, err := replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return wires[s] != nil },
		Progress: progress,
		Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
			wires[s].Event(r, bytes)
			return nil
		},
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			wires[s].Part(of, part)
			return nil
		},
	})
	return seams.revisions(), err
}

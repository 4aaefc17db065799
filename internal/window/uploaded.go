package window

import (
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// keepUploaded gives each part whose frame was uploaded a log of its own, in which every read has its payload.
// So nothing that reads a window needs to know of uploads.
func (w *Writer) keepUploaded(ctx context.Context, m *Manifest, source Source) error {
	segments := m.segments()
	if m.earlier != nil { // it may yet take the place of m
		segments = append(segments, m.earlier.segments()...)
	}
	var parts []*Part
	for _, s := range segments {
		for i := range s.Logs {
			if s.Logs[i].inputs.uploaded {
				parts = append(parts, &s.Logs[i])
			}
		}
	}
	if len(parts) == 0 {
		return nil
	}
	err := w.fetchNew(ctx, source, func(want func(*format.Hash, use)) {
		for _, part := range parts {
			want(&part.Chunk, forLog)
			want(&part.inputs.frame, forFrame)
		}
	})
	if err != nil {
		return err
	}
	return parallel.Each(ctx, parts, func(part *Part) error {
		var chunks [2][]byte
		for i, name := range []format.Hash{part.Chunk, part.inputs.frame} {
			var err error
			if chunks[i], err = w.fetched(name); err != nil {
				return err
			}
		}
		merged, err := withPayloads(chunks[0], chunks[1])
		if err != nil {
			return damagedChunk(part.inputs.frame, err)
		}
		part.Heard = slices.DeleteFunc(slices.Clone(part.Heard), func(h Heard) bool { return h.Highest == 0 }) // no read is spliced now
		part.inputs.log, part.Chunk = part.Chunk, mergedName(part.Chunk, part.inputs.frame)
		return w.packs.PutFetched([]format.Hash{part.Chunk}, [][]byte{merged})
	})
}

func mergedName(log, frame format.Hash) format.Hash {
	return format.Sum(slices.Concat(log[:], frame[:]))
}

// forgetUpload gives a part the name of its chunk in the store again.
func (p *Part) forgetUpload() {
	if !p.inputs.log.IsZero() {
		p.Chunk, p.inputs.log = p.inputs.log, format.Hash{}
	}
}

// withPayloads returns the records that a log chunk has of a frame's process, with the frame's reads kept.
func withPayloads(logChunk, frameChunk []byte) ([]byte, error) {
	log, err := format.ParseLog(logChunk)
	if err != nil {
		return nil, err
	}
	frame, err := format.ParseFrame(frameChunk)
	if err != nil {
		return nil, err
	}
	payloads := map[uint64][]byte{} // each is one piece
	err = frame.Each(func(r *abi.Record) error {
		if r.Kind == abi.Read {
			payloads[r.Seq] = r.Data
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var merged format.LogWriter
	reader := log.Records(frame.Process)
	for r := new(abi.Record); reader.Next(r); {
		kept := *r
		if r.Kind == abi.Read && r.Flags&abi.Kept == 0 && frame.First <= r.Seq && r.Seq <= frame.Last {
			if payloads[r.Seq] == nil {
				return nil, fmt.Errorf("it lacks the payload of event %d", r.Seq)
			}
			_, rest, _ := abi.NextPiece(r.Data)
			if r.Flags&abi.Spliced != 0 {
				rest = nil
			}
			kept.Flags = r.Flags&^abi.Spliced | abi.Kept
			kept.Data = slices.Concat(payloads[r.Seq], rest)
		}
		merged.Append(frame.Process, &kept)
	}
	return merged.Finish(), reader.Err()
}

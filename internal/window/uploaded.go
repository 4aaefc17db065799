package window

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// keepUploaded gives each part whose frame was uploaded a log of its own, in which every read has its payload.
// So nothing that reads a window needs to know of uploads.
func (w *Writer) keepUploaded(ctx context.Context, m *Manifest, source Source) error {
	parts := nameUploads(m.segmentsWithOthers())
	if len(parts) == 0 {
		return nil
	}
	err := w.fetchNew(ctx, source, func(want func(*format.Hash, use)) {
		for _, part := range parts {
			want(&part.inputs.log, forLog)
			want(&part.inputs.frame, forFrame)
		}
	})
	if err != nil {
		return err
	}
	return parallel.Each(ctx, parts, func(part *Part) error {
		merged, err := part.merged(w.fetched)
		if err != nil {
			return err
		}
		return w.packs.PutFetched([]format.Hash{part.Chunk}, [][]byte{merged})
	})
}

// segmentsWithOthers includes those of the plan that may yet take the place of m, and of the one before it.
func (m *Manifest) segmentsWithOthers() (all []*Segment) {
	for _, plan := range []*Manifest{m, m.earlier, m.before} {
		if plan != nil {
			all = append(all, plan.segments()...)
		}
	}
	return all
}

// nameUploads returns the parts whose frames were uploaded, each with the name and the senders of its own log. It changes no list of parts in place.
func nameUploads(segments []*Segment) (parts []*Part) {
	for _, s := range segments {
		if !slices.ContainsFunc(s.Logs, func(p Part) bool { return p.inputs.uploaded }) {
			continue
		}
		s.Logs = slices.Clone(s.Logs)
		for i := range s.Logs {
			if part := &s.Logs[i]; part.inputs.uploaded {
				log, frame := part.stored()
				part.Heard = slices.DeleteFunc(slices.Clone(part.Heard), func(h Heard) bool { return h.Highest == 0 }) // no read is spliced now
				part.inputs.log, part.Chunk = log, mergedName(log, frame)
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// stored returns the store's names for a planned part's log, and for its frame if that was uploaded.
func (p *Part) stored() (log, upload format.Hash) {
	if p.inputs.uploaded {
		upload = p.inputs.frame
	}
	return cmp.Or(p.inputs.log, p.Chunk), upload
}

// merged returns the own log of a part whose frame was uploaded.
func (p *Part) merged(chunk func(format.Hash) ([]byte, error)) ([]byte, error) {
	logName, frameName := p.stored()
	log, err := chunk(logName)
	if err != nil {
		return nil, err
	}
	frame, err := chunk(frameName)
	if err != nil {
		return nil, err
	}
	merged, err := withPayloads(log, frame)
	if err != nil {
		return nil, damagedChunk(frameName, err)
	}
	return merged, nil
}

// chunksInMemory are by the names that a plan gives them.
type chunksInMemory map[format.Hash][]byte

func (c chunksInMemory) get(name format.Hash) ([]byte, error) {
	if chunk, ok := c[name]; ok {
		return chunk, nil
	}
	return nil, damagedChunk(name, errors.New("it was not fetched"))
}

// source is a Source.
func (c chunksInMemory) source(_ context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) (err error) {
	chunks := make([][]byte, len(names))
	for i, name := range names {
		if chunks[i], err = c.get(name); err != nil {
			return err
		}
	}
	return put(names, chunks)
}

// fetchLogs returns those of some planned segments, and any other chunks that are named. Parts are left as keepUploaded leaves them.
func fetchLogs(ctx context.Context, segments []*Segment, source Source, others ...format.Hash) (chunksInMemory, error) {
	uploaded := nameUploads(segments)
	chunks, err := fetchStored(ctx, segments, source, others...)
	for i := 0; i < len(uploaded) && err == nil; i++ {
		chunks[uploaded[i].Chunk], err = uploaded[i].merged(chunks.get)
	}
	return chunks, err
}

// fetchStored is fetchLogs, but leaves the uploads apart from their logs.
func fetchStored(ctx context.Context, segments []*Segment, source Source, others ...format.Hash) (chunksInMemory, error) {
	var names []format.Hash
	chunks, wanted := chunksInMemory{}, map[format.Hash]bool{{}: true}
	want := func(all ...format.Hash) {
		for _, name := range all {
			if !wanted[name] {
				wanted[name], names = true, append(names, name)
			}
		}
	}
	for _, s := range segments {
		for i := range s.Logs {
			want(s.Logs[i].stored())
		}
	}
	want(others...)
	var mu sync.Mutex
	err := source(ctx, names, func(names []format.Hash, fetched [][]byte) error {
		mu.Lock()
		defer mu.Unlock()
		for i, name := range names {
			chunks[name] = fetched[i]
		}
		return nil
	})
	return chunks, cmp.Or(err, ctx.Err())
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

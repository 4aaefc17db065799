package caches

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Read is the payload of a read that its log does not keep.
type Read struct {
	Seq     uint64
	Payload []byte
}

// Reads returns the payload of every unkept read in some runs of a process, in order and once each. The runs come
// from sealed summaries, and may overlap. It returns all of them, or an error.
func Reads(ctx context.Context, source Source, p *format.Process, runs []format.Run) ([]Read, error) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run format.Run) bool { return !run.NeedsPayloads() })
	// A restarted agent reports events again, perhaps with no frame.
	framed := slices.DeleteFunc(slices.Clone(runs), func(run format.Run) bool { return run.Frame.IsZero() })
	var held Ranges
	var names []format.Hash
	for _, run := range framed {
		held = held.With(Range{run.First, run.Last})
		names = append(names, run.Frame)
	}
	for _, run := range runs {
		if !held.Cover(Range{run.First, run.Last}) {
			return nil, fmt.Errorf("events %d to %d of %s were never cached: %w", run.First, run.Last, p.Life(), ErrNotCached)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	chunks, err := source.Frames(ctx, HostOf(p), names)
	if err != nil {
		return nil, err
	}
	var reads []Read
	for i, chunk := range chunks {
		if reads, err = appendReads(reads, p.ID, &framed[i], chunk); err != nil {
			return nil, fmt.Errorf("%s: %w: %w", p.Life(), ErrNotCached, err)
		}
	}
	slices.SortStableFunc(reads, func(a, b Read) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.CompactFunc(reads, func(a, b Read) bool { return a.Seq == b.Seq }), nil
}

func appendReads(reads []Read, id format.ProcessID, run *format.Run, chunk []byte) ([]Read, error) {
	frame, err := format.ParseFrame(chunk)
	if err != nil {
		return nil, err
	}
	if frame.Process != id || frame.First != run.First || frame.Last != run.Last {
		return nil, fmt.Errorf("the frame of events %d to %d is another run's", run.First, run.Last)
	}
	err = frame.Each(func(r *abi.Record) error {
		if r.Kind == abi.Read && r.Flags&abi.Kept == 0 {
			payload, _, _ := abi.NextPiece(r.Data)
			reads = append(reads, Read{Seq: r.Seq, Payload: slices.Clone(payload)}) // the rest of the frame is several times larger
		}
		return nil
	})
	return reads, err
}

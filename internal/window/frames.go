package window

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A window may hold frames of the hosts' payload caches, one for a Part at most. A read whose payload is in its
// part's frame needs no sender, so a segment that has all its frames replays alone.

// A FrameSource returns the frames of some runs of a process, each checked against its name. The runs have only First and Frame.
// It gives nil for any that cannot be had, and may leave out the last ones.
type FrameSource func(ctx context.Context, p *format.Process, runs []format.Run) [][]byte

// A cachedRead is one of a frame's.
type cachedRead struct {
	seq     uint64
	payload []byte
}

// CachedPayload returns the payload of the cursor's Record, which must be an unkept read, if the window has it in a frame.
// The bytes stay valid, and must not be changed. A damaged frame counts as absent.
func (c *Cursor) CachedPayload() ([]byte, bool) {
	if name := c.parts[0].Frame; name != c.frame {
		c.frame, c.cached = name, c.readFrame(name)
	}
	for len(c.cached) > 0 && c.cached[0].seq < c.Record.Seq {
		c.cached = c.cached[1:]
	}
	if len(c.cached) == 0 || c.cached[0].seq != c.Record.Seq || int64(len(c.cached[0].payload)) != c.Record.Result {
		return nil, false
	}
	return c.cached[0].payload, true
}

func (c *Cursor) readFrame(name format.Hash) (reads []cachedRead) {
	if name.IsZero() {
		return nil
	}
	chunk, err := c.logs.chunk(name)
	if err != nil {
		return nil
	}
	frame, err := format.ParseFrame(chunk)
	if err != nil || frame.Process != c.segment.Process.ID {
		return nil
	}
	_ = frame.Each(func(r *abi.Record) error { // the reads before a malformed record still count
		if r.Kind == abi.Read {
			payload, _, _ := abi.NextPiece(r.Data)
			reads = append(reads, cachedRead{r.Seq, payload})
		}
		return nil
	})
	return reads
}

// segmentsAtOnce is how many segments' frames are asked for at a time.
const segmentsAtOnce = 64

// fetchFrames gives a Frame to each part of some planned segments that has unkept reads, if the source has one.
func (w *Writer) fetchFrames(ctx context.Context, source FrameSource, segments []*Segment) error {
	g, stopped := errgroup.WithContext(ctx)
	g.SetLimit(segmentsAtOnce)
	for _, s := range segments {
		g.Go(func() error { return w.fetchFramesOf(stopped, source, s) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (w *Writer) fetchFramesOf(ctx context.Context, source FrameSource, s *Segment) error {
	var runs []format.Run
	for _, part := range s.Logs {
		if _, here := w.packs.Fetched(part.inputs.frame); !here && !part.inputs.frame.IsZero() && !part.inputs.uploaded {
			runs = append(runs, format.Run{First: part.inputs.first, Frame: part.inputs.frame})
		}
	}
	// One connection carries about 20 MB/s over a long link, and an event takes about 15 bytes of a small frame.
	const eventsPerRequest, maxRequests = 250_000, 4
	requests := int(min((s.Last-s.First)/eventsPerRequest+1, maxRequests))
	var fetching errgroup.Group
	for runs := range slices.Chunk(runs, len(runs)/requests+1) {
		fetching.Go(func() error { return w.putFrames(runs, source(ctx, &s.Process.Process, runs)) })
	}
	if err := fetching.Wait(); err != nil {
		return err
	}
	for i := range s.Logs {
		if _, here := w.packs.Fetched(s.Logs[i].inputs.frame); here && !s.Logs[i].inputs.uploaded {
			s.Logs[i].Frame = s.Logs[i].inputs.frame
		}
	}
	return nil
}

func (w *Writer) putFrames(runs []format.Run, chunks [][]byte) error {
	for i, chunk := range chunks {
		if chunk == nil {
			continue
		}
		if err := w.packs.PutFetched([]format.Hash{runs[i].Frame}, [][]byte{chunk}); err != nil {
			return err
		}
	}
	return nil
}

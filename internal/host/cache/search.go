package cache

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

// search scans in a child process. That keeps the decoding of bytes that anyone may have sent away from the
// recording, and lets the kernel give the scan only idle time without ever holding up the agent.
func (c *Cache) search(ctx context.Context, r *reader, request *caches.Request) error {
	if len(c.Scanner) == 0 {
		return errors.New("this agent cannot search")
	}
	turns := c.scans
	if request.HitsOnly {
		turns = c.sweeps
	}
	if err := awaitTurn(ctx, r, turns); err != nil {
		return err
	}
	defer func() { <-turns }()
	c.mu.Lock()
	c.counts.Searches++
	c.mu.Unlock()

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	scanner := exec.CommandContext(ctx, c.Scanner[0], c.Scanner[1:]...)
	in, inErr := scanner.StdinPipe()
	out, outErr := scanner.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := scanner.Start(); err != nil {
		return err
	}
	overlaps := func(from, to int64) bool { return from-caches.Margin <= request.To && to+caches.Margin >= request.From }
	entries := c.files.find(func(p *pair) bool { return overlaps(p.from, p.to) }, func(e *entry) bool {
		return e.Kind == listedRun || e.Kind == summaryEnd || e.Kind != smallFrame && overlaps(e.From, e.To)
	})
	fed := make(chan error, 1)
	go func() {
		defer in.Close()
		fed <- c.feed(ctx, gob.NewEncoder(in), r, request, entries)
	}()
	scanned := map[format.ProcessID]caches.Ranges{}
	err := c.relay(gob.NewDecoder(out), r, scanned)
	if err != nil {
		stop()
	}
	ended := scanner.Wait()
	stop()
	if err := cmp.Or(err, ended, <-fed); err != nil {
		return fmt.Errorf("its scan failed: %w", err)
	}
	return r.send(&caches.Reply{Account: account(entries, scanned, request.From, request.To)})
}

// awaitTurn takes a place among some searches. Meanwhile it tells the reader that the host is not silent.
func awaitTurn(ctx context.Context, r *reader, turns chan struct{}) error {
	for {
		select {
		case turns <- struct{}{}:
			return nil
		case <-time.After(caches.DefaultTimeout / 3):
			if err := r.send(&caches.Reply{Queued: true}); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// relay passes on a scanner's replies, and notes what they have scanned.
func (c *Cache) relay(from *gob.Decoder, to *reader, scanned map[format.ProcessID]caches.Ranges) error {
	for {
		var reply caches.Reply
		if err := from.Decode(&reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		c.noteDamaged(reply.Damaged)
		for _, s := range reply.Scanned {
			scanned[s.Process] = scanned[s.Process].With(s.Range)
		}
		if err := to.send(&reply); err != nil {
			return err
		}
	}
}

// feed sends a scanner the request, and then the frame of each entry with the key that the reader gives for it.
func (c *Cache) feed(ctx context.Context, scanner *gob.Encoder, r *reader, request *caches.Request, entries []located) (err error) {
	if err := scanner.Encode(request); err != nil {
		return err
	}
	var headers headerReader
	defer headers.close()
	frames := slices.DeleteFunc(slices.Clone(entries), func(e located) bool { return !e.Kind.isWhole() && e.Kind != missedFrame })
	slices.SortStableFunc(frames, func(a, b located) int { // each process's are in two kinds of pair
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
	})
	for _, e := range frames {
		piece := caches.Piece{Process: e.Process, Range: caches.Range{First: e.First, Last: e.Last}, Lost: e.Kind == missedFrame}
		if !e.Name.IsZero() {
			piece.File, piece.Offset, piece.Size = c.files.path(e.number, framesSuffix), e.Offset, int(min(e.Size, maxQueued))
			if header := headers.of(&piece); header == nil {
				c.noteDamaged(1)
			} else if piece.Key, err = r.key(ctx, header); err != nil {
				return err
			}
			piece.Lost = piece.Key == nil
		}
		if err := scanner.Encode(&piece); err != nil {
			return err
		}
	}
	return nil
}

// A headerReader reads the headers of frames. Most have the same one as the frame before.
type headerReader struct {
	file   *os.File
	header []byte
}

// of returns nil if a piece's frame cannot be read, or has no header.
func (h *headerReader) of(piece *caches.Piece) []byte {
	if h.file == nil || h.file.Name() != piece.File {
		h.close()
		h.file, _ = os.Open(piece.File) // a nil one cannot be read
	}
	var start [1 << 10]byte
	n, _ := h.file.ReadAt(start[:min(len(start), piece.Size)], piece.Offset)
	if h.header == nil || !bytes.HasPrefix(start[:n], h.header) {
		h.header, _ = client.FrameHeader(start[:n])
	}
	return h.header
}

func (h *headerReader) close() {
	if h.file != nil {
		_ = h.file.Close() // it was only read
	}
}

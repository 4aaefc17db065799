package cache

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

// search scans in a child process. That keeps the decoding of bytes that anyone may have sent away from the
// recording, and lets the kernel give the scan only idle time without ever holding up the agent.
func (c *Cache) search(ctx context.Context, r *reader, request *caches.Request) error {
	if len(c.Scanner) == 0 {
		return errors.New("this agent cannot search")
	}
	select {
	case c.scans <- struct{}{}:
		defer func() { <-c.scans }()
	case <-ctx.Done():
		return ctx.Err()
	}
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
	fed := make(chan error, 1)
	go func() {
		defer in.Close()
		fed <- c.feed(ctx, gob.NewEncoder(in), r, request)
	}()
	err := relay(gob.NewDecoder(out), r)
	if err != nil {
		stop()
	}
	ended := scanner.Wait()
	stop()
	if err := cmp.Or(err, ended, <-fed); err != nil {
		return fmt.Errorf("its scan failed: %w", err)
	}
	return nil
}

// relay passes on a scanner's replies.
func relay(from *gob.Decoder, to *reader) error {
	for {
		var reply caches.Reply
		if err := from.Decode(&reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := to.send(&reply); err != nil {
			return err
		}
	}
}

// feed sends a scanner the request, and then each frame of its time with the key that the reader gives for it.
func (c *Cache) feed(ctx context.Context, scanner *gob.Encoder, r *reader, request *caches.Request) error {
	if err := scanner.Encode(request); err != nil {
		return err
	}
	overlaps := func(from, to int64) bool { return from-caches.Margin <= request.To && to+caches.Margin >= request.From }
	wanted := func(e *entry) bool { return overlaps(e.From, e.To) }
	for _, e := range c.files.find(func(p *pair) bool { return overlaps(p.from, p.to) }, wanted) {
		piece := caches.Piece{Process: e.Process, Range: caches.Range{First: e.First, Last: e.Last}, Lost: e.Missed}
		if !e.Name.IsZero() {
			piece.Body = c.read(&e) // a frame that cannot be read has no header, and so no key
			if header, err := client.FrameHeader(piece.Body); err == nil {
				if piece.Key, err = r.key(ctx, header); err != nil {
					return err
				}
			}
			piece.Lost = piece.Key == nil
		}
		if err := scanner.Encode(&piece); err != nil {
			return err
		}
	}
	return nil
}

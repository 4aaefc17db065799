package cache

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

// margin is scanned on each side of a search's time, in µs, for the text and the bodies that straddle its ends.
const margin = 2_000_000

// search scans in a child process. That keeps the decoding of bytes that anyone may have sent away from the
// recording, and lets the kernel give the scan only idle time without ever holding up the agent.
func (c *Cache) search(ctx context.Context, r *reader, request *caches.Request) error {
	if len(c.Scanner) == 0 {
		return errors.New("this agent cannot search")
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	keys := r.keys(ctx, stop)
	select {
	case c.scans <- struct{}{}:
		defer func() { <-c.scans }()
	case <-ctx.Done():
		return ctx.Err()
	}
	c.mu.Lock()
	c.counts.Searches++
	c.mu.Unlock()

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
		fed <- c.feed(gob.NewEncoder(in), r, keys, request)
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

// keys returns the keys that the reader sends. It calls gone once the reader has hung up, so that the scan ends too.
func (r *reader) keys(ctx context.Context, gone func()) <-chan []byte {
	keys := make(chan []byte)
	go func() {
		defer close(keys)
		defer gone()
		for r.conn.SetReadDeadline(time.Time{}) == nil {
			var key caches.Key
			if r.in.Decode(&key) != nil {
				return
			}
			select {
			case keys <- key.Bytes:
			case <-ctx.Done():
				return
			}
		}
	}()
	return keys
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
func (c *Cache) feed(scanner *gob.Encoder, r *reader, keys <-chan []byte, request *caches.Request) error {
	if err := scanner.Encode(request); err != nil {
		return err
	}
	overlaps := func(from, to int64) bool { return from-margin <= request.To && to+margin >= request.From }
	known := map[string][]byte{} // keys, by header
	for _, e := range c.files.find(func(p *pair) bool { return overlaps(p.from, p.to) }, func(e *entry) bool { return overlaps(e.From, e.To) }) {
		piece := caches.Piece{Process: e.Process, Range: caches.Range{First: e.First, Last: e.Last}, Lost: e.Missed}
		if !e.Name.IsZero() {
			piece.Body = c.read(&e) // a frame that cannot be read has no header, and so no key
			header, err := client.FrameHeader(piece.Body)
			if _, asked := known[string(header)]; err == nil && !asked {
				if err := r.send(&caches.Reply{Header: header}); err != nil {
					return err
				}
				known[string(header)] = <-keys
			}
			piece.Key = known[string(header)]
			piece.Lost = piece.Key == nil
		}
		if err := scanner.Encode(&piece); err != nil {
			return err
		}
	}
	return nil
}

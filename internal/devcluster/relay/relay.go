// Package relay makes a TCP connection behave as if it crossed a long link that can be cut.
//
// Nothing is lost while a link is cut: bytes wait, as they do when TCP retransmits into a
// partition, and flow again when it heals. So each end sees silence, never an error.
package relay

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// A Direction reports the present state of one way along a link.
type Direction func() (delay time.Duration, cut bool)

// A Relay carries connections to Target.
type Relay struct {
	Target    string
	Out, Back Direction
}

const (
	pieceSize = 64 << 10
	inFlight  = 512                   // pieces each way; beyond this the sender waits
	cutPoll   = 10 * time.Millisecond // how soon a healed link is noticed
)

// Serve relays the listener's connections until ctx ends, and then closes them all.
func (r Relay) Serve(ctx context.Context, l net.Listener) {
	context.AfterFunc(ctx, func() { l.Close() })
	var open sync.WaitGroup
	defer open.Wait()
	for {
		caller, err := l.Accept()
		if err == nil {
			open.Go(func() { r.carry(ctx, caller) })
		} else if !sleep(ctx, cutPoll) { // descriptors that have run out will come back
			return
		}
	}
}

func (r Relay) carry(ctx context.Context, caller net.Conn) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	context.AfterFunc(ctx, func() { caller.Close() })

	// The caller's handshake was answered at once, so pay for its round trip here.
	if !r.Out.cross(ctx, time.Now()) || !r.Back.cross(ctx, time.Now()) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", r.Target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })

	var ways sync.WaitGroup
	ways.Go(func() { r.Out.pump(ctx, abort, caller, callee) })
	ways.Go(func() { r.Back.pump(ctx, abort, callee, caller) })
	ways.Wait()
}

// A piece is what one read returned. The end of a stream crosses the link like its bytes.
type piece struct {
	sent time.Time
	data []byte
	end  error
}

func (d Direction) pump(ctx context.Context, abort func(), from, to net.Conn) {
	wire := make(chan piece, inFlight)
	go func() {
		defer close(wire)
		buffer := make([]byte, pieceSize)
		for {
			n, err := from.Read(buffer)
			select {
			case wire <- piece{time.Now(), bytes.Clone(buffer[:n]), err}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	for p := range wire {
		if !d.cross(ctx, p.sent) {
			return
		}
		if _, err := to.Write(p.data); err != nil {
			return // the receiver has gone; the other way ends once its last bytes have crossed
		}
		if p.end == io.EOF {
			_ = to.(*net.TCPConn).CloseWrite() // fails only if the receiver has gone
		} else if p.end != nil {
			abort()
		}
	}
}

// cross waits until something sent at the given time arrives. It is false if ctx ends first.
func (d Direction) cross(ctx context.Context, sent time.Time) bool {
	for {
		delay, cut := d()
		wait := time.Until(sent.Add(delay))
		if cut {
			wait = cutPoll
		}
		if wait <= 0 {
			return true
		}
		if !sleep(ctx, wait) {
			return false
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

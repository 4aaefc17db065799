package baseline

import (
	"bytes"

	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// A log does not have the bytes of an RPC message, nor their checksum. A replay does, and so does a rerun. This file sums them up alike for both.

// A Content tells a message from others of its method, whatever the clock says in it. A reply has its request's, since many replies are alike.
type Content struct {
	Sum     uint32 // 0 if it is not known
	OfStory bool   // the request holds the story's text
}

// Contents follows one process's events, in order.
type Contents struct {
	Story string

	// An HTTP message's event has only its head. So these have, by descriptor, the bytes that have passed since the last such event.
	read, written map[int32][]byte
	asked         map[call]request
}

type call struct {
	fd     int32
	stream uint64
}

type request struct {
	head  []byte
	clock int64
}

// mostSummed bounds the bytes of a message that count.
const mostSummed = 16 << 10

// Pass takes an event, with the bytes that it has read or written, or its message's.
func (c *Contents) Pass(r *abi.Record, b []byte) {
	if c.asked == nil {
		c.read, c.written, c.asked = map[int32][]byte{}, map[int32][]byte{}, map[call]request{}
	}
	add := func(to []byte) []byte { return append(to, b[:min(len(b), mostSummed-len(to))]...) }
	key, isReply := call{r.FD, r.Stream >> 32}, r.Flags&abi.Reply != 0
	switch {
	case r.Kind == abi.Read:
		c.read[r.FD] = add(c.read[r.FD])
	case r.Kind == abi.Write && r.Result > 0:
		b = b[:min(int64(len(b)), r.Result)]
		c.written[r.FD] = add(c.written[r.FD])
	case r.Kind == abi.Send || r.Kind == abi.Deliver:
		c.read[r.FD], c.written[r.FD] = c.read[r.FD][:0], c.written[r.FD][:0]
		if r.Kind == abi.Send && !isReply && uint32(r.Stream) == 0 {
			c.asked[key] = request{add(nil), r.Mono + r.Wall}
		} else if isReply {
			delete(c.asked, key)
		}
	}
}

// Of returns the content of a delivery that is about to pass. Of a stream's replies, only the first has one.
func (c *Contents) Of(r *abi.Record, message []byte) Content {
	asked, wire := request{message[:min(len(message), mostSummed)], r.Mono + r.Wall}, c.read[r.FD]
	if r.Flags&abi.Reply != 0 {
		known := false
		if asked, known = c.asked[call{r.FD, r.Stream >> 32}]; !known {
			return Content{}
		}
		wire = c.written[r.FD]
	}
	var body []byte
	if i := bytes.LastIndex(wire, []byte(" HTTP/1.1\r\n")); i >= 0 {
		_, body, _ = bytes.Cut(wire[i:], []byte("\r\n\r\n"))
	}
	whole := bytes.Join([][]byte{asked.head, body}, nil)
	return Content{abi.Checksum([]byte(stores.Unknown.Shape(whole, asked.clock))) | 1, c.Story != "" && bytes.Contains(whole, []byte(c.Story))}
}

// HasLikeDeliveries reports whether a life got two messages of one method, and not both from outside clients. A rerun may then take one for the other.
func (l *Life) HasLikeDeliveries() bool {
	type kind struct {
		method uint32
		reply  bool
	}
	isInside := map[kind]bool{}
	for _, d := range l.Deliveries {
		was, seen := isInside[kind{d.Method, d.Reply}]
		is := d.Peer != 0 || d.Reply
		if seen && (was || is) {
			return true
		}
		isInside[kind{d.Method, d.Reply}] = is
	}
	return false
}

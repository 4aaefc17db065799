package baseline

import (
	"cmp"
	"math"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
)

// A reply is the first Send or Deliver of an RPC's reply, on a connection with no tags.
type reply struct {
	time int64
	// sender, of a Deliver, is the Send that a tag in its header names.
	sender links.Link
}

func (st *lifeScan) noteReply(r *abi.Record) {
	if r.Flags&abi.Tagged != 0 {
		return
	}
	o, call := st.opening(r), r.Stream>>32
	if _, noted := o.replies[call]; noted {
		return
	}
	if o.replies == nil {
		o.replies = map[uint64]reply{}
	}
	sender, _ := st.links.Cause(st.segment, r)
	o.replies[call] = reply{r.Time, sender}
}

// A CallEnd is one side of a recorded call through a proxy.
type CallEnd struct {
	Opening *Opening
	Request *Request
	// RepliedAt is when the reply's first bytes passed on this side, or 0 if the study has none.
	RepliedAt int64
}

func (e CallEnd) reply() (reply, bool) {
	r, found := e.Opening.replies[e.Request.Place.Stream>>32]
	return r, found
}

// AnsweredByProxy reports whether a client got an answer that was not the server's reply.
//
// The reply's link decides, if it has one. Stamps cannot: a write is stamped after the system call, and so may be stamped
// after its reading. Without a link, the answer is the proxy's own if it came before the server had begun to reply.
func AnsweredByProxy(client, server CallEnd) bool {
	heard, delivered := client.reply()
	sent, _ := server.reply()
	switch {
	case client.RepliedAt == 0:
		return false
	case heard.sender.Process != 0:
		return heard.sender.Process != server.Opening.Life.Process.ID || heard.sender.Seq < server.Request.Seq
	case !delivered && client.RepliedAt > client.Opening.Life.idleAt:
		return false // the client's log ends before it has decoded those bytes
	case sent.time == 0 && client.RepliedAt > server.Opening.Life.studiedUntil():
		return false
	}
	return client.RepliedAt < min(cmp.Or(sent.time, math.MaxInt64), cmp.Or(server.RepliedAt, math.MaxInt64))
}

// studiedUntil is the time from which the window has events of the life that the study leaves out.
func (l *Life) studiedUntil() int64 {
	if next := l.LastSegment().Next; next != nil {
		return next.From
	}
	return math.MaxInt64
}

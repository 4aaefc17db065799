package simkernel

import (
	"bytes"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
)

// An outside client takes its next turn, which may be to hang up, once it has the reply that it waited for. This file decides when that is.

// replying is a talk's part in that.
type replying struct {
	pieces int    // the writes since the client's last turn
	size   int64  // their bytes
	plain  []byte // those bytes, if they begin an HTTP/1 reply
	hungUp bool   // the process has read the end of its stream, which came after some reply

	unanswered map[uint64]bool // the streams of the calls that have had no reply, if the client makes many at once
}

// reply takes a write to a client.
func (t *talk) reply(b []byte, same func(*abi.Record) bool, now int64) {
	x := t.script.Exchanges
	if !t.differs {
		recorded := t.recordedWrite(t.said)
		t.differs = recorded == nil || !same(recorded)
	}
	switch {
	case t.next >= len(x):
		t.doubtLongerReply(b)
	case len(t.socket.inbox) > 0: // while it has said something that is unread, this write is more of the last reply
	case t.endsReply(x[t.next], b):
		t.pieces, t.size, t.plain = 0, 0, nil
		t.next++
		t.answer(x[t.next-1], x[t.next-1].Asks[len(x[t.next-1].Asks)-1].Time, now)
		t.flow(now)
	}
}

// endsReply takes a piece of the reply that stands for an exchange's writes, and reports whether the client then has what it waited for.
func (t *talk) endsReply(x *baseline.Exchange, b []byte) bool {
	if t.plain != nil || t.pieces == 0 && bytes.HasPrefix(b, []byte("HTTP/1.")) {
		t.plain = append(t.plain, b...)
	}
	t.pieces, t.size = t.pieces+1, t.size+int64(len(b))
	switch {
	case t.script.FreeFrom != 0:
		return true
	case t.plain != nil && httpwire.IsWholeReply(t.plain, t.methodAsked()):
		return true
	case t.plain != nil && t.next == len(t.script.Exchanges)-1 && !asks(x) && !t.script.Broke: // it hung up only when it had all
		return false
	}
	// The end cannot be seen, or the client did not wait for it. More is to come if this piece is like the recorded one, or fills a buffer.
	const buffer = 4 << 10
	var recorded int64
	for _, ask := range x.Asks {
		recorded += ask.Result
	}
	isLike := func(size int64) bool { return max(size-int64(len(b)), int64(len(b))-size) <= size/16+2 }
	return t.size >= recorded || len(b) < buffer && (t.pieces >= len(x.Asks) || !isLike(x.Asks[t.pieces-1].Result) || fallsShortOfACut(b, x.Asks[t.pieces-1].Result))
}

// fallsShortOfACut reports whether a record of TLS is shorter than a recorded one that Go had cut at its limit, and so is all that there was.
// That limit begins at one packet, and grows by one with each record.
func fallsShortOfACut(record []byte, recorded int64) bool {
	const packet, overhead13, overhead12 = 1208, 22, 29
	isAtLimit := (recorded-overhead13)%(packet-overhead13) == 0 || (recorded-overhead12)%(packet-overhead12) == 0
	return len(record) > 0 && record[0] == applicationData && int64(len(record)) < recorded && recorded >= packet && isAtLimit
}

// methodAsked is that of the client's last request, if it is HTTP/1.
func (t *talk) methodAsked() string {
	if t.next == 0 || !asks(t.script.Exchanges[t.next-1]) {
		return ""
	}
	return httpwire.Method(t.script.Exchanges[t.next-1].Answers[0].Payload)
}

// closeNotify is the most bytes with which TLS ends a connection.
const closeNotify = 31

// The types of TLS's records.
const alert, applicationData = 21, 23

func isAlert(b []byte) bool {
	return len(b) > 0 && len(b) <= closeNotify && (b[0] == alert || b[0] == applicationData)
}

const hungUpEarly = "one hung up as in the recording, though it had not been sent all of a reply, and might have waited for it"

// doubtLongerReply lists a write beyond the recorded ones, to a client that the model has had hang up.
func (t *talk) doubtLongerReply(b []byte) {
	if t.hungUp && t.script.FreeFrom == 0 && !isAlert(b) && t.got > t.recordedBefore(never)+closeNotify && t.recordedWrite(t.said) == nil {
		t.doubtHangUp()
	}
}

// noteCall follows the calls of a client that makes many at once.
func (t *talk) noteCall(r *abi.Record) {
	switch stream := r.Stream >> 32; {
	case t.with != nil || t.script.FreeFrom == 0:
	case r.Kind == abi.Send:
		delete(t.unanswered, stream)
	case r.Op == abi.OpDeliver && uint32(r.Stream) == 0:
		if t.unanswered == nil {
			t.unanswered = map[uint64]bool{}
		}
		t.unanswered[stream] = true
	}
}

// noteHangUp is told of each frame that the process reads from a client. One that makes many calls at once keeps to its schedule,
// so its last may come while it is still owed replies that it had had by then.
func (t *talk) noteHangUp(f *frame) {
	x := t.script.Exchanges
	if t.with != nil || t.upstream || t.script.ClosedAt == 0 || !f.end && t.script.ClosedAt-f.recordedAt > longWait || f.event == 0 || t.hungUp {
		return
	}
	isLater := func(x *baseline.Exchange) bool {
		return len(x.Answers) > 0 && x.Answers[len(x.Answers)-1].Seq > f.event
	}
	if slices.ContainsFunc(x[max(len(x)-2, 0):], isLater) {
		return
	}
	owed := t.recordedBefore(f.event)
	t.hungUp = (f.end || isAlert(f.bytes)) && owed > 0
	if t.script.FreeFrom != 0 && t.got < owed && (len(t.unanswered) > 0 || t.got < owed*3/4) {
		t.doubtHangUp()
	}
}

// recordedBefore counts the bytes that the client had been sent before an event of the recording.
func (t *talk) recordedBefore(event uint64) (size int64) {
	for _, x := range t.script.Exchanges {
		for _, ask := range x.Asks {
			if ask.Seq < event {
				size += ask.Result
			}
		}
	}
	return size
}

func (t *talk) doubtHangUp() {
	p := t.socket.owner
	p.doubt(p.seq, "clients of "+baseline.Address(t.socket.local), hungUpEarly).Remedy = "record that client too"
}

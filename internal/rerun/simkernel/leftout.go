package simkernel

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"golang.org/x/net/http2"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// A story's processes go on making calls of their own, such as health checks, to processes that a scoped rerun leaves out. To run
// all those would take in the fleet, and a check that hung would change the story's route. So this file answers for them.
// Invariant: a call is answered only as its twin was. That is a recorded call of the same process, with the same method and body,
// at the same time, and each is the twin of one call at most. Any other call gets no answer, and is listed as such.

// CallTolerance is how far a call may be from its twin, in µs, not counting the stalls of its process.
const CallTolerance = 20_000

// A pastCall is a recorded call to another recorded process, in plain HTTP/1 or HTTP/2.
type pastCall struct {
	to      *baseline.Opening
	request []byte // its method and its body, or nil if those are not known
	sentAt  int64  // when that ended
	taken   bool
	hungUp  bool // the server closed the connection before its reply had ended

	// One of these is the reply.
	chunks []baseline.Chunk
	frames []timedFrame
}

// leftOut is a talk's part in this file.
type leftOut struct {
	recorded *baseline.Opening // nil if the rerun made the connection
	framed   *channel          // if it is HTTP/2
	begun    map[uint32][]byte // of each stream's request
	answered map[uint32]bool   // by the call's number on the connection
}

// pastCalls returns the process's, in order of time.
func (p *process) pastCalls() []*pastCall {
	if p.calledOut == nil {
		p.calledOut = []*pastCall{}
		for _, o := range p.Openings {
			if s := p.world.network.sockets[o]; o.Transcript == nil || !o.Dialled() || s == nil {
				continue
			} else if o.HTTP1 && (o.Cut || o.Peer != nil) {
				p.calledOut = append(p.calledOut, callsInText(o)...)
			} else if o.Cut {
				p.calledOut = append(p.calledOut, s.talk.callsInFrames()...)
			}
		}
		slices.SortStableFunc(p.calledOut, func(a, b *pastCall) int { return cmp.Compare(a.sentAt, b.sentAt) })
	}
	return p.calledOut
}

// requestsIn cuts the writes of HTTP/1 into those of each request.
func requestsIn(written []baseline.Chunk) (all [][]baseline.Chunk) {
	for _, c := range written {
		if requestLine.Match(c.Bytes) {
			all = append(all, nil)
		}
		if n := len(all); n > 0 {
			all[n-1] = append(all[n-1], c)
		}
	}
	return all
}

func wordsOf(m *httpwire.Message) []byte {
	return slices.Concat([]byte(m.Method+" "+m.Target+"\n"), m.Body)
}

func callsInText(o *baseline.Opening) (calls []*pastCall) {
	requests, read := requestsIn(o.Transcript.Written), o.Transcript.Read
	after := func(write baseline.Chunk) int {
		return sort.Search(len(read), func(i int) bool { return read[i].Seq > write.Seq })
	}
	for i, writes := range requests {
		c := &pastCall{to: o, sentAt: writes[len(writes)-1].Time, chunks: read[after(writes[0]):]}
		if i+1 < len(requests) {
			c.chunks = read[after(writes[0]):after(requests[i+1][0])]
		}
		if m, whole := httpwire.ParseRequest(joinChunks(writes)); whole {
			c.request = wordsOf(m)
			c.hungUp = i+1 == len(requests) && o.EndedAt != 0 && !httpwire.IsWholeReply(joinChunks(c.chunks), m.Method)
		}
		calls = append(calls, c)
	}
	return calls
}

// callsInFrames decodes a recorded connection. It leaves framed nil unless that has calls in plain HTTP/2.
func (t *talk) callsInFrames() (calls []*pastCall) {
	const tlsData = "\x17\x03\x03"
	o := t.leftOut.recorded
	written := o.Transcript.Written
	if len(written) == 0 || bytes.HasPrefix(written[len(written)-1].Bytes, []byte(tlsData)) {
		return nil
	}
	t.script.Transcript = o.Transcript
	c := t.recordedChannel()
	if c == nil {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.writtenOf)) {
		sent, heard := c.writtenOf[id], c.readOf[id]
		last := slices.IndexFunc(sent, func(f timedFrame) bool { return f.Ends })
		if sent[0].Field(":path") == "" || last < 0 {
			continue
		}
		call := &pastCall{to: o, sentAt: sent[last].time, frames: heard, hungUp: o.EndedAt != 0 && !slices.ContainsFunc(heard, endsStream)}
		isUnclear := func(f timedFrame) bool { return f.Unknown > 0 || f.seq < sent[last].seq }
		for i := 0; i <= last && !slices.ContainsFunc(heard, isUnclear); i++ {
			call.request = appendWords(call.request, &sent[i].Frame)
		}
		t.framed, calls = c, append(calls, call)
	}
	return calls
}

func endsStream(f timedFrame) bool { return f.Ends || f.Type == http2.FrameRSTStream }

// appendWords adds to a request what a frame has of its method and its body.
func appendWords(request []byte, f *httpwire.Frame) []byte {
	if f.Type == http2.FrameHeaders {
		return append(request, f.Field(":path")+"\n"...)
	}
	return append(request, f.Data...)
}

// resumeCalls lets the calls that are under way as the process leaves its log end as they did.
func (t *talk) resumeCalls(now int64) {
	p, o := t.socket.owner, t.leftOut.recorded
	if o == nil || o.Transcript == nil || !o.Dialled() || t.socket.closed || !p.followed(o.Opened) {
		return
	}
	calls := p.pastCalls()
	if o.HTTP1 {
		t.resumeText(calls, now)
	}
	c := t.framed
	if c == nil {
		return
	}
	p.deferredOp(now, func() {
		c.takeOver(now)
		for _, id := range slices.Sorted(maps.Keys(c.followedOf)) {
			sent, rest := c.followedOf[id], c.readOf[id][len(c.begunOf(id)):]
			if slices.ContainsFunc(sent, endsStream) {
				t.playFrames(rest, id, 0, now)
				continue
			}
			for i := 0; i < len(sent) && sent[0].Type == http2.FrameHeaders; i++ {
				t.begun[id] = appendWords(t.begun[id], &sent[i].Frame)
			}
		}
	})
}

func (t *talk) resumeText(calls []*pastCall, now int64) {
	p, o := t.socket.owner, t.leftOut.recorded
	requests := requestsIn(o.Transcript.Written)
	n := sort.Search(len(requests), func(i int) bool { return !p.followed(requests[i][0].Seq) })
	if n == 0 {
		return
	}
	isToCome := func(c baseline.Chunk) bool { return !p.followed(c.Seq) }
	if made := slices.IndexFunc(requests[n-1], isToCome); made >= 0 {
		t.unsent = joinChunks(requests[n-1][:made])
		return
	}
	own := slices.DeleteFunc(slices.Clone(calls), func(c *pastCall) bool { return c.to != o })
	rest := *own[n-1]
	rest.chunks = slices.DeleteFunc(slices.Clone(rest.chunks), func(c baseline.Chunk) bool { return !isToCome(c) })
	t.playText(&rest, 0, now)
}

// sayToLeftOut takes a write to a process that does not run.
func (t *talk) sayToLeftOut(b []byte, write *abi.Record) {
	p, now, clock := t.socket.owner, write.Time, write.Mono+write.Wall
	if !t.socket.dialled {
		return
	}
	greets := t.said == 1 && bytes.HasPrefix(b, []byte(httpwire.Preface))
	if greets {
		t.framed = newChannel(t, nil)
	}
	if c := t.framed; c != nil {
		c.feed(b, write, greets, func(f *httpwire.Frame) { t.hearFrame(f, now, clock) })
		return
	}
	if len(t.unsent) == 0 && !requestLine.Match(b) {
		return
	}
	t.unsent = append(t.unsent, b...)
	m, whole := httpwire.ParseRequest(t.unsent)
	if !whole {
		return
	}
	if twin := t.takeTwin(wordsOf(m), now, clock); twin != nil && !p.world.holdsStory(t.unsent) {
		t.playText(twin, now-twin.sentAt, now)
		if n := len(t.escapes); n > 0 {
			t.answered[t.escapes[n-1].call] = true
		}
	}
	t.unsent = nil
}

// hearFrame runs between waves.
func (t *talk) hearFrame(f *httpwire.Frame, now, clock int64) {
	if _, isBegun := t.begun[f.Stream]; f.Type != http2.FrameHeaders && (f.Type != http2.FrameData || !isBegun) {
		return
	}
	request := appendWords(t.begun[f.Stream], f)
	if t.begun[f.Stream] = request; !f.Ends {
		return
	}
	delete(t.begun, f.Stream)
	if twin := t.takeTwin(request, now, clock); twin != nil && !t.socket.owner.world.holdsStory(request) {
		t.answered[f.Stream] = true
		t.playFrames(twin.frames, f.Stream, now-twin.sentAt, now)
		if twin.hungUp {
			t.playAt(&frame{end: true}, max(twin.to.EndedAt+now-twin.sentAt, now))
		}
	}
}

// takeTwin returns that of a request, or nil. It prefers one to the same address. A caller that shares its turns among replicas with
// the requests which are held back picks others than it did.
func (t *talk) takeTwin(request []byte, now, clock int64) (twin *pastCall) {
	const elsewhere = 1 << 50
	p, calls := t.socket.owner, t.socket.owner.pastCalls()
	shape, best := stores.Unknown.Shape(request, clock), int64(never)
	for _, c := range calls[sort.Search(len(calls), func(i int) bool { return calls[i].sentAt >= now-longWait }):] {
		if c.sentAt > now+longWait {
			break
		}
		rank := stores.Move(c.sentAt, now, p.Tempo.Stalled(min(c.sentAt, now), max(c.sentAt, now)))
		if c.taken || c.request == nil || rank > CallTolerance || c.to.HTTP1 != (t.framed == nil) || stores.Unknown.Shape(c.request, clock) != shape {
			continue
		}
		if baseline.Address(c.to.Remote) != t.socket.reaches() {
			rank += elsewhere
		}
		if rank < best {
			twin, best = c, rank
		}
	}
	if twin != nil {
		twin.taken = true
	}
	return twin
}

// playText gives the process a reply of HTTP/1, so much later than it was recorded.
func (t *talk) playText(c *pastCall, later, now int64) {
	for _, chunk := range c.chunks {
		t.socket.receive(&frame{at: max(chunk.Time+later, now+1), bytes: chunk.Bytes, epoch: -1})
	}
	if c.hungUp {
		t.socket.receive(&frame{at: max(c.to.EndedAt+later, now+1), end: true})
	}
}

// playFrames is playText for a stream of HTTP/2. It runs between waves.
func (t *talk) playFrames(reply []timedFrame, stream uint32, later, now int64) {
	for _, f := range reply {
		t.playAt(&frame{bytes: f.Bytes(stream), epoch: -1}, max(f.time+later, now+1))
	}
}

// playAt keeps a frame out of the inbox until it is nearly due, since there it would hold up those of other streams.
func (t *talk) playAt(f *frame, at int64) {
	p := t.socket.owner
	f.at = at
	p.world.add(deferredOp{at - lead, p.index, 0, func() {
		t.socket.receive(f)
		p.world.wake(p)
	}})
}

package simkernel

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"

	"golang.org/x/net/http2"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// A story's processes go on making calls of their own, such as health checks, to processes that a scoped rerun leaves out. To run
// all those would take in the fleet, and a check that hung would change the story's route. So this file answers for them.
// Invariant: a call is answered only as its twin was. That is a recorded call of the same process, with the same method and body,
// and each is the twin of one call at most.
//
// Holding back requests may by itself give a call another time, other headers, another of several servers, or another body, as with a
// count. So such a call gets the answer of the likest, and is listed with its Variation. That is good only if a run with no change has
// just that call. One whose method the process never called gets no answer.

// These are how far a call may be from its twin, in µs: with no Variation, not counting the stalls of its process; and with one.
const CallTolerance, furthestTwin = 20_000, 1_000_000

// A wording is a request.
type wording struct {
	said    []byte   // its method and its body, or nil if those are not known
	headers []string // but for those that differ in every run
}

// variesAnyway matches the names of the headers that hold a deadline, a tag, or the id of a trace or of a request.
var variesAnyway = regexp.MustCompile(`(?i)^(grpc-timeout|reprise-tag|b3|x-b3-.*|x-datadog-.*-id)$|trace|request-?id`)

func (w *wording) addHeader(name, value string) {
	if !variesAnyway.MatchString(name) {
		w.headers = append(w.headers, name+": "+value)
	}
}

// addFrame takes one of HTTP/2.
func (w *wording) addFrame(f *httpwire.Frame) {
	if f.Type == http2.FrameHeaders {
		w.said = append(w.said, f.Field(":path")+"\n"...)
	}
	w.said = append(w.said, f.Data...)
	for _, field := range f.Fields {
		w.addHeader(field.Name, field.Value)
	}
}

func wordingOf(m *httpwire.Message) (w wording) {
	w.said = slices.Concat([]byte(m.Method+" "+m.Target+"\n"), m.Body)
	for name, values := range m.Header {
		w.addHeader(name, strings.Join(values, ","))
	}
	return w
}

// head is the same for two requests with the same headers, whatever the clock says in them.
func (w *wording) head(clock int64) string {
	return stores.Unknown.Shape([]byte(strings.Join(slices.Sorted(slices.Values(w.headers)), "\n")), clock)
}

// A pastCall is a recorded call to another recorded process, in plain HTTP/1 or HTTP/2.
type pastCall struct {
	to *baseline.Opening
	wording
	shape  string // of what it said, once that has been needed
	sentAt int64  // when that ended
	taken  bool
	hungUp bool // the server closed the connection before its reply had ended

	// One of these is the reply.
	chunks []baseline.Chunk
	frames []timedFrame
}

// leftOut is a talk's part in this file.
type leftOut struct {
	recorded *baseline.Opening   // nil if the rerun made the connection
	framed   *channel            // if it is HTTP/2
	begun    map[uint32]*wording // each stream's request
	answered map[uint32]uint32   // the Variation of each call that has a twin, by its number on the connection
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
			c.wording = wordingOf(m)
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
			call.addFrame(&sent[i].Frame)
		}
		t.framed, calls = c, append(calls, call)
	}
	return calls
}

func endsStream(f timedFrame) bool { return f.Ends || f.Type == http2.FrameRSTStream }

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
			for i := range sent {
				t.noteFrame(&sent[i].Frame)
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
	now, clock := write.Time, write.Mono+write.Wall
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
	var call uint32
	if n := len(t.escapes); n > 0 {
		call = t.escapes[n-1].call
	}
	if twin := t.takeTwin(new(wordingOf(m)), call, now, clock); twin != nil {
		t.playText(twin, now-twin.sentAt, now)
	}
	t.unsent = nil
}

// noteFrame adds a frame to its stream's request, and returns that. It returns nil if the frame is no part of one.
func (t *talk) noteFrame(f *httpwire.Frame) *wording {
	if f.Type == http2.FrameHeaders && t.begun[f.Stream] == nil {
		t.begun[f.Stream] = new(wording)
	}
	request := t.begun[f.Stream]
	if request == nil || f.Type != http2.FrameHeaders && f.Type != http2.FrameData {
		return nil
	}
	request.addFrame(f)
	return request
}

// hearFrame runs between waves.
func (t *talk) hearFrame(f *httpwire.Frame, now, clock int64) {
	request := t.noteFrame(f)
	if request == nil || !f.Ends {
		return
	}
	delete(t.begun, f.Stream)
	if twin := t.takeTwin(request, f.Stream, now, clock); twin != nil {
		t.playFrames(twin.frames, f.Stream, now-twin.sentAt, now)
		if twin.hungUp {
			t.playAt(&frame{end: true}, max(twin.to.EndedAt+now-twin.sentAt, now))
		}
	}
}

// takeTwin returns that of a call, or nil, and notes that the call is answered. It prefers one to the same address, and then the nearest.
func (t *talk) takeTwin(request *wording, call uint32, now, clock int64) (twin *pastCall) {
	const elsewhere = 1 << 50
	p, calls, address := t.socket.owner, t.socket.owner.pastCalls(), t.socket.reaches()
	shape, head, best := stores.Unknown.Shape(request.said, clock), request.head(clock), int64(never)
	if p.world.holdsStory(request.said) || p.world.holdsStory([]byte(head)) {
		return nil
	}
	for _, c := range calls[sort.Search(len(calls), func(i int) bool { return calls[i].sentAt >= now-furthestTwin }):] {
		if c.sentAt > now+furthestTwin {
			break
		}
		if c.taken || c.said == nil || c.to.HTTP1 != (t.framed == nil) {
			continue
		}
		if c.shape == "" {
			c.shape = stores.Unknown.Shape(c.said, clock)
		}
		if c.shape != shape {
			continue
		}
		rank := stores.Move(c.sentAt, now, p.Tempo.Stalled(min(c.sentAt, now), max(c.sentAt, now)))
		if baseline.Address(c.to.Remote) != address {
			rank += elsewhere
		}
		if rank < best {
			twin, best = c, rank
		}
	}
	if twin != nil {
		twin.taken = true
	} else if twin = t.nearestLike(request, now); twin == nil {
		return nil
	}
	t.answered[call] = 0
	if best > CallTolerance || twin.head(clock) != head {
		t.answered[call] = abi.Checksum(fmt.Appendln(nil, address, head, shape, twin.sentAt)) | 1
	}
	return twin
}

// nearestLike returns the recorded call of a request's method that is nearest to a time, or nil. It prefers one to the same address at about that time.
func (t *talk) nearestLike(request *wording, now int64) (like *pastCall) {
	method, _, _ := bytes.Cut(request.said, []byte("\n"))
	best, address := int64(never), t.socket.reaches()
	for _, c := range t.socket.owner.pastCalls() {
		if other, _, known := bytes.Cut(c.said, []byte("\n")); !known || !bytes.Equal(other, method) || c.to.HTTP1 != (t.framed == nil) {
			continue
		}
		rank := max(c.sentAt-now, now-c.sentAt)
		if rank < best && baseline.Address(c.to.Remote) != address {
			rank += furthestTwin
		}
		if rank < best {
			like, best = c, rank
		}
	}
	return like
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

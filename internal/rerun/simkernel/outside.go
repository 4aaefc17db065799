package simkernel

import (
	"cmp"
	"slices"

	"golang.org/x/net/dns/dnsmessage"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An outsider is a server that was not recorded, such as a database. All that is known of it is
// what it was asked and what it answered. Its answers are the true ones only while it is asked
// the same things in the same order, by whichever process and on whichever connection.
type outsider struct {
	address   string
	exchanges []*baseline.Exchange // in the order that they were asked
	used      map[*baseline.Exchange]bool
	next      int // the first that has not been
	disturbed bool
	asks      []ask                // every write to it, in order of time, but for those at the front that are known to have been made
	made      map[*abi.Record]bool // by a process that has left its log
	openings  []*baseline.Opening
	taken     map[*baseline.Opening]bool
	store
	copied
	found map[dnsmessage.Question][]*finding // if it is a resolver; see findings
	proxy *proxy                             // if it is one
}

// An ask is a recorded write to an outsider.
type ask struct {
	*abi.Record
	by *process
}

// A talk is one connection with the outside.
type talk struct {
	socket    *socket
	with      *outsider // nil for a client, which is known only by this connection
	script    *baseline.Opening
	next      int                // the script's first exchange that has not begun
	current   *baseline.Exchange // one that still lacks some of its asks
	asked     int
	differs   bool   // a client has been told something that it was not told live
	said      int    // how many writes it has been sent
	reached   uint64 // the recorded event up to which the process has read it
	randoms   []baseline.Input
	peers     []*process // the recorded processes that may be at the other end after all; see findUntagged
	peersFrom []int64    // for each; see addPeerFrom

	// For flow control: the bytes that it has been sent, those that it had been sent live before its first
	// exchanges that are counted, and those that it has sent since it was last owed none.
	got, owed, ahead int64
	counted          int
	taken            int64 // all that it was sent live, once doubtReader has needed that

	dialledAt, closedAt int64 // when the model opened it, and when it was closed; or 0

	heldUntil  int64          // no write reaches the server before this
	requests   []*request     // to a server, in step or not
	line       Line           // to the copy that answers for the server, or nil
	copyCalls  []*stores.Call // the requests that it has made to that since it left its log
	awaitsCopy bool           // the last of those has had no answer
	flight     *flight        // the request that a proxy, or the model in a client's place, has made on it
	wire
	replying
	cutEnd
	standingIn
	strayed int64 // when it was first sent something other than in the recording, or at another time; or 0
	redials *bool // what canRedial has found

	frames *httpwire.Comparison // see withRecordedTimeouts
}

func (w *World) meetOutsiders() {
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if !o.Outside() || o.Refused {
				continue
			}
			s := w.network.sockets[o]
			if o.Cut {
				s.cutOff(cutEnd{leadsTo: o.Correspondents, leftOut: leftOut{recorded: o}})
				continue
			}
			s.talk = &talk{socket: s, script: o, randoms: slices.Clone(o.Randoms)}
			if !o.Dialled() {
				continue
			}
			address := baseline.Address(o.Remote)
			if w.outside[address] == nil {
				w.outside[address] = &outsider{address: address, used: map[*baseline.Exchange]bool{}, taken: map[*baseline.Opening]bool{}, made: map[*abi.Record]bool{}}
			}
			server := w.outside[address]
			s.talk.with, server.openings, server.talks = server, append(server.openings, o), append(server.talks, s.talk)
			for _, x := range o.Exchanges {
				if len(x.Asks) > 0 {
					server.exchanges = append(server.exchanges, x)
				}
				for i := range x.Asks {
					server.asks = append(server.asks, ask{&x.Asks[i], p})
				}
			}
		}
	}
	for _, server := range w.outside {
		slices.SortStableFunc(server.exchanges, func(a, b *baseline.Exchange) int { return cmp.Compare(a.Asks[0].Time, b.Asks[0].Time) })
		slices.SortStableFunc(server.asks, func(a, b ask) int { return cmp.Compare(a.Time, b.Time) })
		w.transcribe(server)
	}
}

// asked notes that an exchange begins.
func (o *outsider) asked(x *baseline.Exchange) {
	o.disturbed = o.disturbed || o.next == len(o.exchanges) || o.exchanges[o.next] != x
	for o.used[x] = true; o.next < len(o.exchanges) && o.used[o.exchanges[o.next]]; {
		o.next++
	}
}

// lacks reports whether the outsider has yet to be sent something that it had been sent before a time in the recording.
func (o *outsider) lacks(before int64) bool {
	for ; len(o.asks) > 0 && o.asks[0].Time < before; o.asks = o.asks[1:] {
		if a := o.asks[0]; a.by.leftLog && a.Seq >= a.by.leftAt && !o.made[a.Record] {
			return true
		}
	}
	return false
}

// heard notes that the process reads something that the outside said at a time in the recording.
func (t *talk) heard(recordedAt int64) {
	p := t.socket.owner
	t.doubtUntagged()
	if seq, now := p.seq, p.last.Time; t.with != nil {
		if t.proxied || t.channel != nil || t.hasCopy() || t.isModelled {
			return
		}
		t.noteRead(seq, now, recordedAt)
		p.deferredOp(now, func() {
			if !t.with.disturbed && t.with.lacks(min(now, recordedAt)) {
				p.list(seq, t.with.address, "it said what it said in the recording, though it had not yet been sent all that it had been by then")
			}
			if t.with.disturbed {
				p.list(seq, t.with.address, "it answered as in the recording, though it had been asked something else, or in another order")
			}
		})
	} else if t.differs && !t.upstream {
		p.approximate("clients of "+baseline.Address(t.socket.local), "they went on as in the recording, though they had been answered differently")
	}
}

// doubtFlowControl lists a client that makes many calls at once, if it sends much before it has been sent all that it had been
// by then. What it lacks may be HTTP/2's leave to send more, which a real client waits for, and a server resets a stream that does not.
func (t *talk) doubtFlowControl(f *frame) {
	if t.with != nil || t.script.FreeFrom == 0 || f.read > 0 {
		return
	}
	for x := t.script.Exchanges; t.counted < len(x) && (len(x[t.counted].Asks) == 0 || x[t.counted].Asks[0].Seq < f.event); t.counted++ {
		for _, ask := range x[t.counted].Asks {
			t.owed += ask.Result
		}
	}
	if t.got >= t.owed {
		t.ahead = 0
	} else if t.ahead += int64(len(f.bytes)); t.ahead >= maxBurst {
		t.socket.owner.approximate("clients of "+baseline.Address(t.socket.local),
			"one sent 32 kB or more ahead of the replies that it had had by then; HTTP/2's flow control might have stopped it, and the server may reset its stream")
	}
}

// excusePings reports whether a gRPC server keeps a client that has sent too many pings with no reply between. A client pings when
// it receives data, but this one is played on schedule, however late the data is. So it is dropped only where it was live.
func (t *talk) excusePings() bool {
	if t.channel != nil {
		return true
	}
	if t.script.PingedOut != 0 && t.reached >= t.script.PingedOut {
		return false
	}
	t.socket.owner.approximate("clients of "+baseline.Address(t.socket.local),
		"one sent its recorded pings ahead of the replies that they had followed, and the gRPC server was kept from dropping it for that")
	return true
}

// resume takes the talk up where the process's log had come to.
func (t *talk) resume(seq uint64) {
	t.reached = seq - min(seq, 1)
	t.randoms = slices.DeleteFunc(t.randoms, func(in baseline.Input) bool { return in.Seq < seq })
	if t.cut {
		t.resumeCalls(t.socket.owner.departure.Time.UnixMicro())
		return
	}
	if t.hasCopy() {
		t.leaveCopy(seq)
		return
	}
	if t.resumeWired(seq) {
		return
	}
	for _, x := range t.script.Exchanges {
		made := 0
		for made < len(x.Asks) && x.Asks[made].Seq < seq {
			t.got += x.Asks[made].Result
			made++
		}
		if t.said += made; len(x.Asks) > 0 && made == 0 {
			break
		}
		if made < len(x.Asks) && t.with == nil && t.script.FreeFrom == 0 { // the client waits for the rest of this reply
			for _, ask := range x.Asks[:made] {
				t.pieces, t.size = t.pieces+1, t.size+ask.Result
			}
			break
		}
		if t.next++; made < len(x.Asks) && t.with != nil {
			t.current, t.asked = x, made
			t.forgetWrites(x, seq)
			break
		}
		for i := range x.Answers {
			if in := &x.Answers[i]; in.Seq >= seq {
				t.socket.receive(t.socket.replayed(in, in.Time))
			}
		}
	}
	t.flow(0)
	t.stopWaiting()
}

// begin starts the talk on a connection that the model has just accepted or made.
func (t *talk) begin(now int64) {
	if t.isWired() { // a proxy that speaks first does so once it has been greeted
		return
	}
	if x := t.script.Exchanges; len(x) > 0 && len(x[0].Asks) == 0 {
		t.next++
		t.answer(x[0], t.script.OpenedAt, now)
	}
	t.stopWaiting()
}

// maxBurst is how much a client that makes many calls at once sends before the server's handlers get to read.
// It is half of HTTP/2's first flow-control window. The client sent what the live window allowed, and
// gRPC sizes that by timing, so a rerun's may be smaller until a handler asks for a large message.
const maxBurst = 32 << 10

// answer plays an exchange's answers. A server takes as long as it took. A client keeps to its
// own schedule, unless it has had to wait.
func (t *talk) answer(x *baseline.Exchange, askedAt, now int64) {
	var burst int64
	stagger := t.socket.owner.world.staggerOf(x)
	for i := range x.Answers {
		in := &x.Answers[i]
		at := now + max(in.Time-askedAt, 1)
		if t.with == nil {
			at = max(in.Time, now+min(max(in.Time-askedAt, 1), nearby))
		}
		if t.with == nil && i == 0 && in.Result > 0 {
			t.hold(in.Time, at)
		}
		f := t.socket.replayed(in, at+stagger)
		if n := len(t.requests); i == 0 && n > 0 {
			f.bytes = t.with.Protocol.AnswerTo(t.requests[n-1].Request, f.bytes)
		}
		f.turn = t.with == nil && (i == 0 || t.script.FreeFrom != 0 && burst >= maxBurst)
		if f.turn {
			burst = 0
		}
		burst += max(in.Result, 0)
		t.socket.receive(f)
	}
}

// hold reports a client's request that was due at one time and is made at another, or never.
// A client with a pool would have taken another connection. Ours has only the recorded one, which
// was busy nearly always if it was the pool's favourite, so the model's own errors pile up there.
func (t *talk) hold(due, made int64) {
	p, why := t.socket.owner, ""
	switch {
	case due > p.world.until || made-due <= lead || t.bringsNothingAdmitted(due) || t.script.BringsOnlyAHandshake():
		return
	case made > p.world.until:
		why = "a request still waited at the end for an earlier reply on its connection, so its own reply is gone; " + blameless
	case made-due >= longWait:
		why = "a request waited 0.1 s or more for an earlier reply on its connection; " + blameless
	default:
		why = "a request was held, for under 0.1 s, behind an earlier one on its connection, which on another connection it could have overtaken"
	}
	d := p.list(p.last.Seq, "outside clients", why)
	if t.canRedial() {
		p.varies = true
	} else if made-due > modelError && !d.Decisive && t.script.FreeFrom == 0 {
		d.Decisive, d.First, d.Time, d.Remedy = true, p.Process.Event(p.last.Seq), window.Time(due), "record that client too"
	}
}

const blameless = "a rerun can fall behind like this whatever the change"

// abandon notes the requests of a client that the rerun ends before.
func (t *talk) abandon() {
	t.doubtLongWait(t.wait, t.socket.owner.world.until)
	t.doubtOpenStreams()
	for _, x := range t.script.Exchanges[t.next:] {
		if t.with == nil && !t.upstream && len(x.Answers) > 0 && x.Answers[0].Result > 0 {
			t.hold(x.Answers[0].Time, never)
		}
	}
}

// flow lets a client that makes many calls at once send them all on schedule, once its handshake is over.
func (t *talk) flow(now int64) {
	x, free := t.script.Exchanges, t.script.FreeFrom
	for ; t.with == nil && free != 0 && t.next < len(x) && len(x[t.next].Asks) > 0 && x[t.next].Asks[0].Seq > free; t.next++ {
		t.answer(x[t.next], x[t.next].Asks[0].Time, now)
	}
}

// say takes a write to the outside.
func (t *talk) say(b []byte, write *abi.Record) {
	b = t.withRecordedTimeouts(b)
	size, sum, seq, now := len(b), abi.Checksum(b), write.Seq, write.Time
	same := func(ask *abi.Record) bool { return ask.Result == int64(size) && ask.Digest == sum }
	t.got += int64(size)
	t.said++
	t.noteStraying(same, now)
	switch {
	case t.cut:
		t.sayToLeftOut(b, write)
	case t.hasCopy():
		t.sayToCopy(b, t.arrival(write), now)
	case t.sayToStandIn(b, write):
	case t.sayInFrames(b, write):
	case t.flight != nil:
		t.flight.hear(b, now)
	case t.upstream:
	case t.with == nil:
		t.reply(b, same, now)
	case t.sayToProxy(b, write):
	default:
		arrival := t.arrival(write)
		r, b := t.noteWrite(b, &arrival), slices.Clone(b)
		t.socket.owner.deferredOp(now, func() { t.ask(r, b, seq, arrival.Time) })
	}
}

// holdRequest keeps the next writes from reaching the server before a time. It reports false if the talk is nil, or with no server.
func (t *talk) holdRequest(until int64) bool {
	if t == nil || t.with == nil {
		return false
	}
	t.heldUntil = until
	return true
}

// arrival returns a write as if it had been made once any hold is over.
func (t *talk) arrival(write *abi.Record) abi.Record {
	late, by := *write, max(t.heldUntil-write.Time, 0)
	late.Time, late.Mono = late.Time+by, late.Mono+by
	return late
}

// ask takes a write to a server, which is part of a request.
func (t *talk) ask(r *request, b []byte, seq uint64, now int64) {
	x, same := t.current, t.with.matcher(b, r.Clock)
	if x == nil {
		if !t.isNext(same) && t.answerFixed(r, now) {
			return
		}
		if x = t.choose(same, len(b), now); x == nil {
			t.staySilent(r, seq)
			return
		}
		t.with.asked(x)
		t.asked = 0
	}
	r.answerFrom(t.with.calls[x])
	t.with.made[&x.Asks[t.asked]] = true
	t.with.disturbed = t.with.disturbed || !same(&x.Asks[t.asked])
	if t.current, t.asked = x, t.asked+1; t.asked == len(x.Asks) {
		t.current = nil
		t.answer(x, x.Asks[len(x.Asks)-1].Time, now)
	}
}

// finishRequest is told that the process has read a lone byte. While a handler runs, package http reads one byte of a pipelined
// request. The rest was read after the reply, but the client did not wait for that, and the rerun may have written it already.
func (t *talk) finishRequest(now int64) {
	if x := t.script.Exchanges; t.with == nil && !t.upstream && t.script.HTTP1 && t.next < len(x) && len(x[t.next].Asks) > 0 {
		t.next++
		t.answer(x[t.next-1], x[t.next-1].Asks[0].Time, now)
	}
}

// isNext reports whether a write begins this connection's next recorded exchange.
func (t *talk) isNext(same func(*abi.Record) bool) bool {
	own := t.script.Exchanges
	for t.next < len(own) && (t.with.used[own[t.next]] || len(own[t.next].Asks) == 0) {
		t.next++
	}
	return t.next < len(own) && same(&own[t.next].Asks[0])
}

// choose finds the recorded exchange that a write begins: this connection's next one, if that
// is the same; or the same question on another, as pools hand out connections in any order; or
// this connection's next one after all, if it is of about the same size and so may differ only
// in a time or an id.
func (t *talk) choose(same func(*abi.Record) bool, size int, now int64) *baseline.Exchange {
	o, own := t.with, t.script.Exchanges
	if t.isNext(same) {
		return own[t.next]
	}
	var best *baseline.Exchange
	distance := func(x *baseline.Exchange) int64 {
		const stale = 1 << 50 // an answer that has been given already comes last
		d := max(x.Asks[0].Time-now, now-x.Asks[0].Time)
		if o.used[x] {
			d += stale
		}
		return d
	}
	for _, x := range o.exchanges {
		if same(&x.Asks[0]) && (best == nil || distance(x) < distance(best)) {
			best = x
		}
	}
	if best == nil && t.next < len(own) {
		if recorded := int(own[t.next].Asks[0].Result); max(size-recorded, recorded-size) <= recorded/16+2 {
			return own[t.next]
		}
	}
	return best
}

// hangUp notes that the process has closed the connection.
func (t *talk) hangUp() {
	p, x := t.socket.owner, t.script.Exchanges
	t.closedAt = p.last.Time
	if t.hasCopy() {
		t.hangUpOnCopy()
		return
	}
	t.stopIfGivingUp()
	if t.flight != nil {
		t.flight.hearEnd()
	}
	if t.channel != nil {
		t.channel.hangUp()
		return
	}
	if t.hangUpOnProxy(); t.flight != nil || t.upstream {
		return
	}
	more := slices.ContainsFunc(t.socket.inbox, func(f *frame) bool { return !f.end }) ||
		t.next < len(x) && slices.ContainsFunc(x[t.next].Answers, func(in baseline.Input) bool { return in.Result > 0 })
	if p.leftLog && !p.dead && t.with == nil && more && !t.owesNothingAdmitted() {
		p.cannotAnswer("clients of "+baseline.Address(t.socket.local), "a connection closed earlier than in the recording, and its later requests were not made")
	}
}

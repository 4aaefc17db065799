package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// A flow holds the tags for what arrives on one connection, or at one datagram address. Tags can come
// before the connection is accepted, so a flow may be older than its socket. It also outlives the
// socket, so that the connection's messages cannot be replayed onto a later one between the same addresses.
type flow struct {
	id     uint64 // tag.Message.Flow
	number int32
	next   int32 // in its bucket

	sockets int32 // how many use it; only datagram sockets share one
	socket  int32 // a stream's
	closed  bool  // its socket has closed, or stopped counting bytes
	stopped bool  // the peer has stopped
	known   bool  // the peer has our Hello
	follows bool  // an earlier connection between its addresses may still wait to be accepted

	conn     uint64
	accepted int64 // when, by the monotonic clock, if it was before the client greeted us
	since    int64
	peer     tag.Sender // once it has greeted us
	ended    int64      // when the peer closed or shut down, or 0
	handle   uint32     // the peer's, for short messages
	latest   tag.Tag    // of the last write that we have heard of

	// These are for short messages; see short.go.
	source      uint64 // where the peer's messages come from, folded
	outOfStep   bool   // one has been missed, and no long one has come since
	guesses     uint8  // how many have failed their MAC in the period that ends at guessesEnd
	guessesEnd  int64
	resyncAfter int64

	// These are against replays; see challenge.go.
	proven     bool // the peer's Hello is not one
	ofThisLife bool // it was not made for an earlier process
	challenge  uint32
	floor      int64 // what replayable gave for the flow that this one replaced

	// A fault that names senders let some bytes pass at this time, for want of a Hello; see unknown_sender.go.
	sparedAt   int64
	sparedForm faultmatch.Form

	drops   uint32 // dropsAt, when a datagram socket was last empty after a backlog
	backlog bool   // it has had several tags queued since then
	doubts  uint64 // a bit for each Sum, modulo 64, whose datagrams cannot be told apart

	queue
}

// A queue is a list of arrivals.
type queue struct {
	first, last, queued int32
	removed             uint64 // the Seq of the last tag that has left it
}

// An arrival is a tag whose bytes have not all been read. A flow's are linked in the order of their writes.
type arrival struct {
	tag.Tag
	from    tag.Sender
	origin  origin // of a datagram's tag
	came    int64  // when it reached this process, in the fleet's time
	next    int32
	drops   uint32 // the channel's, when it came
	sumBits uint8  // if not 0, Sum has only so many of its lowest bits
	unsure  bool   // a write's Size may yet be corrected
	passed  bool   // a later message of its flow could not be decoded
	rivaled bool   // another process's tag fitted the same datagram, so either may have been consumed for it
	missed  int64  // when a datagram socket was first found empty after this came, or 0
}

// A dialler has said that it is about to connect, and has not yet said from which port.
type dialler struct {
	listener, conn uint64
	port           uint16
	ip             uint64 // folded
	until          int64
}

// A sender is what is remembered of a process that has greeted us.
type sender struct {
	process       uint64
	datagram      uint64 // the Seq of its latest datagram
	offset        uint64 // and the Offset of that one's latest segment
	name, service abi.Name
}

// A route says where to send the tags of replies to an address that a tagged datagram came from.
type route struct {
	address uint64
	process uint64
	ports   uint64 // as in abi.Listener
	local   bool
	shared  bool // as in a listing
	missed  bool // a later datagram had no tag, so another program may have the address now
	until   int64
}

// flows is all that the process has been told through its channel. When a table is full, its oldest
// entry goes, or the new tag does, and the reads concerned name no write. Number 0 is not used.
type flows struct {
	count, hand        int32
	arrivalCount, free int32
	challenges         uint64
	now                int64           // the fleet's time, as the channel was last read
	floor              int64           // the most that replayable gave for a flow whose place was taken
	lastTo, lastFrom   [1 << 16]int32  // by loopback port, the flow and the handle of the last short message
	sending, receiving [1 << 16]series // by loopback port
	diallers           [64]dialler
	diallersUntil      int64 // the latest until of those
	buckets            [1 << 16]int32
	routes             [1 << 10][8]route
	senders            [1 << 11][4]sender
	arrivals           [1 << 18]arrival
	peeked             [1 << 16]byte
	bursts             bursts
	delayed            delayedBlocks
	all                [2*maxSockets + spareFlows + 1]flow // only its start is mapped; see sockets.grow
}

// spareFlows is twice as many as the connections that Linux queues for a listener by default.
const spareFlows = 1 << 13

// flowsSize is what is mapped at first, in whole pages, and flowsStepSize is added with each step of sockets.
const (
	flowsStepSize = 2 * socketStep * unsafe.Sizeof(flow{})
	flowsSize     = (unsafe.Offsetof(flows{}.all) + (spareFlows+1)*unsafe.Sizeof(flow{}) + flowsStepSize + abi.PageSize - 1) &^ (abi.PageSize - 1)
)

func theFlows() *flows { return kernel.At[flows](flowsAt) }

func (s *socket) inbound() *flow { return &theFlows().all[s.flow] }

func (t *flows) bucket(id uint64) *int32 { return &t.buckets[id%uint64(len(t.buckets))] }

func (t *flows) find(id uint64) *flow {
	for n := *t.bucket(id); n != 0; n = t.all[n].next {
		if t.all[n].id == id {
			return &t.all[n]
		}
	}
	return nil
}

// unlist hides f from find. A socket that has it may go on using it.
func (t *flows) unlist(f *flow) {
	for link := t.bucket(f.id); *link != 0; link = &t.all[*link].next {
		if *link == f.number {
			*link = f.next
			return
		}
	}
}

// newFlow lists a flow, in place of any with the same id.
func (d *fileLayer) newFlow(id uint64) *flow {
	t := theFlows()
	var floor int64
	if old := t.find(id); old != nil {
		floor = old.replayable()
		t.unlist(old)
	}
	number := t.count + 1
	if int(t.count) < spareFlows+2*d.sockets.count {
		t.count++
	} else {
		for t.hand = t.hand%t.count + 1; t.all[t.hand].sockets > 0; {
			t.hand = t.hand%t.count + 1
		}
		number = t.hand
		t.floor = max(t.floor, t.all[number].replayable())
		t.unlist(&t.all[number])
		t.empty(&t.all[number].queue)
	}
	t.all[number] = flow{id: id, number: number, next: *t.bucket(id), floor: floor}
	*t.bucket(id) = number
	return &t.all[number]
}

func (s *socket) attach(f *flow) {
	s.flow, f.socket = f.number, s.number
	f.sockets++
}

// detach ends s's use of its flow.
func (s *socket) detach() {
	if s.flow == 0 {
		return
	}
	theFlows().empty(&s.unacked)
	f := s.inbound()
	s.flow, f.socket, s.toSharers = 0, 0, false
	if f.sockets--; f.sockets == 0 {
		f.closed = true
		theFlows().empty(&f.queue)
	}
}

func (t *flows) empty(f *queue) {
	for f.first != 0 {
		t.remove(f, 0)
	}
}

// after is the arrival that follows number n in f's queue, or the first if n is 0.
func (t *flows) after(f *queue, n int32) *int32 {
	if n == 0 {
		return &f.first
	}
	return &t.arrivals[n].next
}

// insert queues an arrival after number n, if there is room.
func (t *flows) insert(f *queue, n int32, a *arrival) {
	number := t.free
	switch {
	case number != 0:
		t.free = t.arrivals[number].next
	case int(t.arrivalCount) < len(t.arrivals)-1:
		t.arrivalCount++
		number = t.arrivalCount
	default:
		return
	}
	t.arrivals[number] = *a
	t.arrivals[number].came = t.now
	link := t.after(f, n)
	t.arrivals[number].next, *link = *link, number
	if f.last == n {
		f.last = number
	}
	f.queued++
}

// remove drops the arrival that follows number n.
func (t *flows) remove(f *queue, n int32) {
	link := t.after(f, n)
	number := *link
	a := &t.arrivals[number]
	*link, f.removed = a.next, a.Seq
	if f.last == number {
		f.last = n
	}
	a.next, t.free = t.free, number
	f.queued--
}

// senderOf finds a process among the senders, or else gives it the place of another.
func (t *flows) senderOf(process uint64) *sender {
	set := &t.senders[process%uint64(len(t.senders))]
	for i := range set {
		if set[i].process == process {
			return &set[i]
		}
	}
	copy(set[1:], set[:])
	set[0] = sender{process: process}
	return &set[0]
}

func (t *flows) rememberNames(h *tag.Hello) {
	if h.Name.Size > 0 {
		s := t.senderOf(h.Process)
		s.name, s.service = h.Name, h.Service
	}
}

// helloOf is a sender with its names.
func (t *flows) helloOf(from *tag.Sender) tag.Hello {
	s := t.senderOf(from.Process)
	return tag.Hello{Sender: *from, Name: s.name, Service: s.service}
}

// diallingTTL is how long a Dialling message counts, in µs.
const diallingTTL = 5_000_000

// expect notes a Dialling message, and reports whether it is new and there was room for it.
func (t *flows) expect(m *tag.Message, source *address, now int64) bool {
	oldest := 0
	for i := range t.diallers {
		if t.diallers[i].conn == m.Hello.Conn {
			return false
		}
		if t.diallers[i].until < t.diallers[oldest].until {
			oldest = i
		}
	}
	free := t.diallers[oldest].until <= now
	t.diallers[oldest] = dialler{listener: m.Flow, conn: m.Hello.Conn, port: m.Hello.Port, ip: source.foldIP(), until: now + diallingTTL}
	t.diallersUntil = max(t.diallersUntil, now+diallingTTL)
	return free
}

// expects reports whether some process is in the middle of connecting to a listener.
func (t *flows) expects(listener uint64, now int64) bool {
	if now >= t.diallersUntil { // each write to an outside client asks
		return false
	}
	for i := range t.diallers {
		if t.diallers[i].listener == listener && now < t.diallers[i].until {
			return true
		}
	}
	return false
}

// stopExpecting returns when a connection's Dialling message came, or 0 if that is not known.
func (t *flows) stopExpecting(conn uint64) (came int64) {
	for i := range t.diallers {
		if t.diallers[i].conn == conn && conn != 0 {
			came, t.diallers[i] = t.diallers[i].until-diallingTTL, dialler{}
		}
	}
	return came
}

// hash is a keyed hash of an address, which goes on from an earlier one.
func (a *address) hash(earlier uint64) uint64 {
	if !a.internet() {
		return tag.Hash(host().Secret, tag.ForFlow, earlier, a.bytes[:a.size])
	}
	high, low := a.ip()
	words := [3]uint64{high, low, uint64(a.port())}
	return tag.Hash(host().Secret, tag.ForFlow, earlier, kernel.BytesOf(&words))
}

// reversed is the id of a connection's other direction.
func reversed(id uint64) uint64 { return id ^ 1 }

package pairing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// As Linux numbers them on amd64. A pure package may not import their names.
const (
	sysRead, sysReadv, sysRecvfrom, sysRecvmsg             = 0, 19, 45, 47
	sysWrite, sysWritev, sysSendto, sysSendmsg             = 1, 20, 44, 46
	sysClose, sysShutdown, sysConnect, sysAccept4          = 3, 48, 42, 288
	sysGetsockname, sysGetpeername, sysSendfile, sysSplice = 51, 52, 40, 275

	eintr, eagain, epipe, econnreset, einprogress = 4, 11, 32, 104, 115
	familyInet, familyInet6                       = 2, 10
)

// tlsData begins a TLS record of application data.
var tlsData = []byte{23, 3, 3}

// A stamp is an event of a known process. The zero stamp is none.
type stamp struct {
	seq  uint64
	time int64
}

func stampOf(r *abi.Record) stamp { return stamp{r.Seq, r.Time} }

var never = stamp{math.MaxUint64, math.MaxInt64}

// An end is one process's socket.
type end struct {
	process *process
	index   int // in process.ends

	firstConn, conn uint64 // 0 for datagrams; a server takes the client's number when a tag arrives
	local, remote   netip.AddrPort
	dialled         bool
	inherited       bool // it was open at the checkpoint where the log begins

	// opened is the accept, the event before the connect, or that checkpoint.
	opened, closed stamp
	openedAt       instant
	firstReadAt    *instant // of its first bytes
	firstRead      uint64   // that event, or 0
	firstWrite     uint64   // likewise
	queuedAfter    int64    // when its listener's backlog was last known to be empty before the accept, or 0
	hungUp         stamp    // the first shutdown, close or exit
	failed         stamp    // the first call that found the stream ended or broken
	toldOfHangUp   bool     // that call's result is one that the peer's hang-up gives

	counted        bool        // sent and received count from the start of the connection
	sent, received uint64      // in bytes
	receivedBefore uint64      // by the time of opened
	sentBefore     uint64      // likewise
	untagged       bool        // some read had no tag
	lastOwnRead    int64       // the stamp of the last of those that is the log's Own, or 0
	kept           bool        // some read had a tag, and kept its payload
	refused        bool        // some write found no room, or too little
	unseenWrites   bool        // the log does not say when some bytes were written
	encrypted      bool        // it read a TLS record
	caller         uint64      // the process that the header of its last request named
	samples        [2][]sample // of what the client sent, and of what the server sent

	// These are for doubts.go.
	probes      [3]sample
	probed      bool // it has one from after the window's start
	sends       int  // of RPC messages
	shifted     bool // a proxy has put bytes before its client's
	doubted     bool
	addressed   bool // some write gave its destination
	unexplained int  // how many of its untagged datagrams no recorded process may have read
}

// A transfer is told of each read or write, with the offset of its first byte.
type transfer func(e *end, r *abi.Record, offset uint64)

// A tracker follows a process's sockets through its log.
type tracker struct {
	ends        []*end
	open        map[int32]*end
	byConn      map[uint64]*end
	backlogs    backlogs
	last        stamp
	lastAt      instant
	resumed     bool // events were skipped, so the next checkpoint says what is open
	read, wrote transfer
}

func newTracker(read, wrote transfer) *tracker {
	return &tracker{open: map[int32]*end{}, byConn: map[uint64]*end{}, backlogs: newBacklogs(), resumed: true, read: read, wrote: wrote}
}

// survey reads the whole log.
func (p *process) survey(begun *beginnings) {
	p.monos, p.causes.heard = map[uint64]int64{}, map[uint64]bool{}
	p.transfers.budget, p.datagramWrites.budget = p.Budget, NewBudget(math.MaxInt64)
	t := newTracker(func(e *end, r *abi.Record, offset uint64) {
		p.transfers.add(e, r, offset, true)
		p.transferred++
		if r.Flags&abi.Tagged != 0 {
			e.kept = e.kept || r.Flags&abi.Kept != 0
			return
		}
		if p.Own.Has(r.Seq) {
			e.lastOwnRead = r.Time
		}
		payload, rest, _ := abi.NextPiece(r.Data)
		if e.untagged = true; e.conn != 0 {
			e.shifted = e.shifted || offset == 0 && hasProxyPreamble(payload)
			e.encrypted = e.encrypted || bytes.HasPrefix(payload, tlsData)
			e.sample(!e.dialled, sample{offset, uint32(len(payload)), abi.Checksum(payload)})
		} else if r.Kind == abi.Read {
			source, _, _ := abi.NextPiece(rest)
			p.datagrams = append(p.datagrams, datagram{
				stamp: stampOf(r), at: instantOf(r), source: cmp.Or(ParseAddress(source), e.remote), toPort: e.local.Port(),
				size: r.Result, digest: abi.Checksum(payload),
			})
		}
	}, func(e *end, r *abi.Record, offset uint64) {
		written := *r
		written.Data = nil
		if p.transferred++; e.conn == 0 {
			p.datagramWrites.add(e, &written, offset, false)
		} else {
			p.transfers.add(e, &written, offset, false)
		}
		if r.Peer == 0 && e.conn != 0 {
			s := sample{offset, uint32(r.Result), r.Digest}
			e.sample(e.dialled, s)
			e.noteProbe(r, s, begun.Time)
		} else if e.conn == 0 && r.Flags&abi.Tagged == 0 {
			e.unexplained++
		}
		e.addressed = e.addressed || r.Envelope().Port != 0
		p.segmented.add(r)
	})
	p.firstWithin = math.MaxUint64
	for r := range p.Records {
		if r.Time >= begun.Time {
			p.firstWithin = min(p.firstWithin, r.Seq)
		}
		t.take(r)
		mono := p.timeline.place(r)
		for by := range paths {
			p.crossings[by].take(r, mono, by, &p.Log, begun)
		}
		p.takeCauses(r, begun)
		p.remotes.take(r, t)
		p.headed.take(r)
		p.takeUnheaded(r, t)
		p.spliced = p.spliced || r.Op == sysSplice
	}
	for by := range paths {
		p.crossings[by].end(by, &p.Log)
		p.crossings[by].leaves = nil
	}
	p.ends = t.ends
	p.headed.sortSends()
	for _, e := range p.ends {
		e.process = p
	}
}

// eachDatagramWrite needs only the survey.
func (p *process) eachDatagramWrite(wrote func(*end, *abi.Record)) {
	p.datagramWrites.each(p.ends, nil, func(e *end, r *abi.Record, _ uint64) { wrote(e, r) })
}

// revisit tells again of the log's reads, and of the writes on its connections, with the ends that survey found. It is for an inquiry.
func (p *process) revisit(read, wrote transfer) {
	if p.transfers.budget != nil {
		p.transfers.each(p.ends, read, wrote)
		return
	}
	surveyed := func(f transfer) transfer {
		return func(e *end, r *abi.Record, offset uint64) {
			if f != nil && e.index < len(p.ends) {
				f(p.ends[e.index], r, offset)
			}
		}
	}
	t := newTracker(surveyed(read), surveyed(wrote))
	for r := range p.Records {
		t.take(r)
	}
}

func (t *tracker) add(fd int32, conn uint64, opened stamp, at instant) *end {
	e := &end{index: len(t.ends), firstConn: conn, conn: conn, opened: opened, openedAt: at, closed: never, counted: true}
	t.ends, t.open[fd] = append(t.ends, e), e
	if conn != 0 {
		t.byConn[conn] = e
	}
	return e
}

func (t *tracker) take(r *abi.Record) {
	t.resumed = t.resumed || r.Seq != t.last.seq+1
	switch r.Kind {
	case abi.Send:
		if e := t.open[r.FD]; e != nil {
			e.sends++
		}
	case abi.Deliver:
		if e := t.open[r.FD]; e != nil && r.Flags&(abi.Headed|abi.Reply) == abi.Headed {
			e.caller = r.Peer
		}
	case abi.Poll:
		t.backlogs.takePoll(r, t.last.time)
	case abi.Checkpoint, abi.Fallback:
		if t.resumed {
			t.inherit(r)
		}
		if t.resumed || r.Kind == abi.Fallback { // the log lacks some polls
			clear(t.backlogs.waiting)
		}
		t.resumed = false
	case abi.Exit:
		for _, e := range t.ends {
			if e.closed == never {
				e.hungUp, e.closed = cmp.Or(e.hungUp, stampOf(r)), stampOf(r)
			}
		}
	case abi.Read, abi.Write, abi.Syscall, abi.Pending, abi.Fault:
		t.call(r)
	}
	t.last, t.lastAt = stampOf(r), instantOf(r)
}

// inherit takes the sockets that a checkpoint lists. Any others were closed in the events that were skipped.
func (t *tracker) inherit(checkpoint *abi.Record) {
	for _, e := range t.open {
		e.closed = t.last
	}
	clear(t.open)
	for data := checkpoint.Descriptors(); ; {
		d, local, remote, rest, ok := abi.NextDescriptor(data)
		if !ok {
			return
		}
		if data = rest; d.Type != abi.Stream && d.Type != abi.Datagrams {
			continue
		}
		e := t.byConn[d.Conn]
		if e == nil {
			e = t.add(d.FD, d.Conn, stampOf(checkpoint), instantOf(checkpoint))
			e.inherited, e.dialled, e.receivedBefore = true, d.Traits&abi.IsDialled != 0, d.Received
			e.local, e.remote, e.sentBefore = ParseAddress(local), ParseAddress(remote), d.Sent
		}
		t.open[d.FD], e.closed = e, never
		e.sent, e.received, e.counted = d.Sent, d.Received, e.counted && d.Traits&abi.IsCounted != 0
	}
}

func (t *tracker) call(r *abi.Record) {
	e, done := t.open[r.FD], r.Kind == abi.Syscall
	if r.Conn != 0 && (r.Kind == abi.Read || r.Kind == abi.Write) {
		e = t.numbered(e, r)
	}
	switch {
	case r.Op == sysConnect && done && r.Conn != 0 && (r.Result == 0 || r.Result == -einprogress):
		t.add(r.FD, r.Conn, t.last, t.lastAt).dialled = true
	case r.Op == sysAccept4 && done && r.Conn != 0 && r.Result >= 0:
		e = t.add(int32(r.Result), r.Conn, stampOf(r), instantOf(r))
		e.remote, e.queuedAfter = returnedAddress(r), t.backlogs.emptied[r.FD]
	case r.Op == sysAccept4 && done && r.Result == -eagain:
		t.backlogs.foundEmpty(r.FD, r.Time)
	case r.Op == sysGetsockname && done && r.Result == 0:
		if e == nil {
			e = t.add(r.FD, 0, stampOf(r), instantOf(r))
		}
		e.local = returnedAddress(r)
	case e == nil:
	case r.Op == sysGetpeername && done && r.Result == 0:
		e.remote = returnedAddress(r)
	case r.Op == sysShutdown:
		e.hungUp = cmp.Or(e.hungUp, stampOf(r))
	case r.Op == sysClose && r.Flags&abi.Collect == 0:
		e.hungUp, e.closed = cmp.Or(e.hungUp, stampOf(r)), stampOf(r)
		delete(t.open, r.FD)
	default:
		t.move(e, r)
	}
}

// numbered returns the end of a read or a write that gives its connection's number. e is its descriptor's.
func (t *tracker) numbered(e *end, r *abi.Record) *end {
	switch {
	case e == nil || e.conn == 0: // the descriptor is a duplicate, so the close of the first was no hang-up
		if e = t.byConn[r.Conn]; e != nil {
			if t.open[r.FD] = e; e.hungUp == e.closed {
				e.hungUp = stamp{}
			}
			e.closed = never
		}
	case e.conn != r.Conn:
		e.conn, t.byConn[r.Conn] = r.Conn, e
	}
	return e
}

// move takes a call that may have moved bytes.
func (t *tracker) move(e *end, r *abi.Record) {
	reads := r.Op == sysRead || r.Op == sysReadv || r.Op == sysRecvfrom || r.Op == sysRecvmsg
	writes := r.Op == sysWrite || r.Op == sysWritev || r.Op == sysSendto || r.Op == sysSendmsg || r.Op == sysSendfile
	if writes {
		e.firstWrite = cmp.Or(e.firstWrite, r.Seq)
	}
	switch {
	case writes && r.Result == -eagain:
		e.refused = true
	case !reads && !writes, r.Result == -eagain, r.Result == -eintr:
	case r.Kind == abi.Pending:
		e.unseenWrites = e.unseenWrites || writes
	case r.Result > 0 && reads:
		if e.firstReadAt == nil {
			e.firstReadAt, e.firstRead = new(instantOf(r)), r.Seq
		}
		t.read(e, r, e.received)
		if r.Flags&abi.Peeked == 0 {
			e.received += uint64(r.Result)
		}
	case r.Result > 0:
		if r.Kind == abi.Write {
			t.wrote(e, r, e.sent)
			e.refused = e.refused || r.Offset != 0 && !r.HasEnvelope()
		}
		e.sent += uint64(r.Result)
	case e.failed == stamp{} && (reads || r.Result < 0):
		e.failed = stampOf(r)
		e.toldOfHangUp = r.Kind == abi.Syscall && (r.Result == 0 || r.Result == -econnreset || r.Result == -epipe)
	}
}

func returnedAddress(r *abi.Record) netip.AddrPort {
	address, _, _ := abi.NextPiece(r.Data)
	return ParseAddress(address)
}

// ParseAddress returns the zero value for any but an internet address.
func ParseAddress(raw []byte) netip.AddrPort {
	switch {
	case len(raw) >= 8 && raw[0] == familyInet:
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[4:])), binary.BigEndian.Uint16(raw[2:]))
	case len(raw) >= 24 && raw[0] == familyInet6:
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(raw[8:])).Unmap(), binary.BigEndian.Uint16(raw[2:]))
	}
	return netip.AddrPort{}
}

// A sample identifies the bytes of one read or write, and their place in the stream.
type sample struct {
	offset       uint64
	size, digest uint32
}

const (
	maxSamples    = 8  // for each direction
	minSampleSize = 16 // shorter messages are too often equal by chance
)

// sample keeps those with the lowest digests, so that both ends tend to keep the same ones.
func (e *end) sample(fromClient bool, s sample) {
	kept := &e.samples[1]
	if fromClient {
		kept = &e.samples[0]
	}
	i, repeated := slices.BinarySearchFunc(*kept, s, func(a, b sample) int { return cmp.Compare(a.digest, b.digest) })
	if s.size >= minSampleSize && i < maxSamples && !repeated {
		*kept = slices.Insert((*kept)[:min(len(*kept), maxSamples-1)], i, s)
	}
}

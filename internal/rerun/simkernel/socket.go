package simkernel

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A socket is one end of a connection, a listener, a datagram socket or a device. Its buffers
// have no limit: a rerun does not model back-pressure.
type socket struct {
	fullness
	owner       *process
	recorded    *baseline.Opening // nil if the rerun made it
	twin        *baseline.Opening // if the model connected it: the recorded one that it stands for, or nil
	place       *baseline.Place   // if the model made it for one request of an outside client: what stands for that request
	fd          int32
	descriptors int
	kind        abi.DescriptorType
	packets     bool // SOCK_SEQPACKET: a stream in which a read takes one whole write
	peerClosed  bool // before its checkpoint, so that no frame says so
	family      uint16
	local       []byte
	remote      []byte

	peer          *socket // the other end, if a simulated process has it
	talk          *talk   // or else the outside
	conn          uint64
	dialled       bool
	guessedSource bool              // see sourceFor
	unknown       bool              // a datagram socket is connected to an address that the recording does not know
	options       map[option][]byte // those that were set after the process left its log
	reuses        bool              // an option lets it share its address
	segment       *int              // UDP_SEGMENT, if it has been set since the checkpoint
	v6Only        *bool             // IPV6_V6ONLY, if it was on at the checkpoint or has been set since
	pairEnd
	sentOutside   []int64 // when it has sent a datagram to the outside, if it has no talk
	sentOutsideTo string  // and where the first went

	connectAt         int64 // when its handshake ends, while that is still to be told
	connectErr        unix.Errno
	dialledAsRecorded bool // its client connected while in step
	withdrawn         bool // its client, which had no tags, left its log before it connected
	backlog           []call
	successor         *socket // a listener that the rerun made, in place of this recorded one

	inbox                     []*frame
	told                      bool   // the process has been woken for the inbox or backlog, and has not emptied it
	shown                     *frame // the last that had come at a short peek, so that only a later one is news
	paused                    bool   // the next frame waits its turn
	stuck                     bool   // a write may be waiting for room, which it lacked in the recording or seemed to lack since
	wrote                     uint64
	heard                     uint64
	part                      int   // how much of write heard has been read
	begun                     int   // how many writes it has begun to read since the change
	abrupt                    bool  // closing resets the connection
	broken                    bool  // the process has been told of a reset
	resetAt                   int64 // if not 0, when the reset comes that answers a write to a peer which has closed
	sendBuffer, receiveBuffer int   // as the process set them, or 0
	mostUnread                int   // unread is no more than this
	shut                      bool
	closed                    bool
}

// A call is a connection that waits to be accepted.
type call struct {
	at     int64
	socket *socket
}

// create makes s what a call of socket asks for.
func (s *socket) create(q *Question) *socket {
	s.family, s.kind = uint16(q.Args[0]), abi.Datagrams
	if s.packets = s.family == unix.AF_UNIX && q.Args[1]&0xf == unix.SOCK_SEQPACKET; s.packets || q.Args[1]&0xf == unix.SOCK_STREAM {
		s.kind = abi.Stream
	}
	return s
}

func (s *socket) outside() bool { return s.talk != nil }

const tookEveryWrite = "it was taken to have room for more unread bytes than Linux may give, so no write waited"

// room is about how many unread bytes Linux holds before a write waits.
func (s *socket) room() int {
	const firstWindow = 64 << 10 // TCP's; it grows only while its reader reads
	switch {
	case s.peer != nil && s.peer.sendBuffer > 0 && s.family == unix.AF_UNIX:
		return s.peer.sendBuffer
	case s.peer != nil && s.peer.sendBuffer > 0:
		return s.peer.sendBuffer + cmp.Or(s.receiveBuffer, firstWindow)
	}
	return s.defaultRoom()
}

func (s *socket) defaultRoom() int {
	switch {
	case s.family == unix.AF_UNIX:
		return 208 << 10
	case s.otherEnd != nil:
		return 64 << 10
	}
	return 4 << 20
}

// unread counts the bytes in the inbox that the rerun has written, until they are more than there is room for.
func (s *socket) unread() (n int) {
	for _, f := range s.inbox {
		if !f.recorded && f.event == 0 {
			n += len(f.bytes) - f.read
		}
		if n > s.room() {
			break
		}
	}
	return n
}

// overfills reports whether some more bytes from the rerun would not fit. It counts the inbox only if they may not.
func (s *socket) overfills(more int) bool {
	if s.mostUnread += more; s.mostUnread > s.room() {
		s.mostUnread = s.unread() + more
	}
	return s.mostUnread > max(s.room(), more)
}

// resume hands the socket over to the model, as its process leaves its log at an event.
func (s *socket) resume(seq uint64) {
	s.stuck = s.kind == abi.Stream && s.connectAt == 0
	switch {
	case s.talk != nil:
		s.talk.resume(seq)
	case s.kind == abi.Datagrams && s.recorded != nil:
		s.forgetRefusals(seq)
	case s.kind == abi.Device && len(s.inbox) > 0: // the model has not seen the reads that were made in step
		last := s.inbox[len(s.inbox)-1]
		s.inbox = slices.DeleteFunc(s.inbox, func(f *frame) bool { return f.event < seq && (f != last || !f.end) })
	}
}

// name notes in r which connection it is on.
func (s *socket) name(r *abi.Record) {
	if r.Conn = s.conn; s.peer != nil {
		r.Flags, r.Peer = r.Flags|abi.Tagged, uint64(s.peer.owner.Process.ID)
	}
}

// answer fills in r if q is a question that a socket knows, and returns a Read's payload.
func (s *socket) answer(q *Question, r *abi.Record) (payload []byte, ok bool) {
	switch {
	case s.otherEnd != nil && s.answerAsPair(q, r):
	case baseline.IsRead(q.Op):
		s.endFullness(r.Time)
		defer s.noteFullness(r.Time)
		return s.read(q, r), true
	case baseline.IsWrite(q.Op):
		s.write(q, r)
	case s.kind == abi.Device && s.socketType == 0 && (s.otherEnd == nil || q.Op != kernel.SysFcntl):
		return nil, false
	case q.Op == kernel.SysConnect:
		r.Result = s.dial(q, r.Time)
		r.Conn = s.conn
	case q.Op == kernel.SysBind:
		s.bind(q, r)
	case q.Op == kernel.SysListen:
		s.listen()
	case q.Op == kernel.SysAccept4:
		s.accept(r)
	case q.Op == kernel.SysGetsockname:
		r.Data = s.addressPieces(s.local)
	case q.Op == kernel.SysGetpeername && !s.isConnected():
		r.Result = failure(unix.ENOTCONN)
	case q.Op == kernel.SysGetpeername:
		r.Data = s.addressPieces(s.remote)
	case q.Op == kernel.SysGetsockopt:
		return nil, s.getOption(q, r)
	case q.Op == kernel.SysShutdown:
		if q.Args[1] != unix.SHUT_RD {
			s.shutdown(false)
		} else if !slices.ContainsFunc(s.inbox, func(f *frame) bool { return f.end }) {
			s.owner.assume("the kernel", "a connection that was shut down for reading was taken to go on as before")
		}
	case q.Op == kernel.SysFcntl && q.Args[1] == unix.F_GETFL:
		r.Result = unix.O_RDWR | unix.O_NONBLOCK
	case q.Op == kernel.SysSetsockopt:
		s.setOption(q)
		if !s.hasUsualBuffers() {
			r.Sent = abi.SetsBuffer
		}
	case q.Op != kernel.SysFcntl:
		return nil, false
	}
	return nil, true
}

// isConnected reports whether s has a peer whose address can be asked for.
func (s *socket) isConnected() bool {
	if s.kind == abi.Listening || s.connectAt != 0 || s.connectErr != 0 {
		return false
	}
	return s.remote != nil || !s.dialled && s.kind != abi.Datagrams
}

func (s *socket) addressPieces(address []byte) []byte {
	if len(address) == 0 {
		address = make([]byte, map[uint16]int{unix.AF_INET: 16, unix.AF_INET6: 28}[s.family]+2)
		address[0] = byte(s.family)
	}
	return pieces(address, int32Bytes(len(address)))
}

func (s *socket) shutdown(closed bool) {
	if s.otherEnd != nil && !s.shut {
		s.shutOtherEnd(closed)
	}
	if p := s.owner; s.peer != nil && !s.shut {
		f := &frame{end: true, reset: closed, recorded: !p.leftLog || p.dead && p.killedAsRecorded()}
		if closed && (s.abrupt || len(s.inbox) > 0 && s.inbox[0].at <= p.last.Time && !s.inbox[0].end) {
			f.result = failure(unix.ECONNRESET)
		}
		f.at = p.last.Time + s.controlLatency(p.last.Time)
		if theirs := s.peer.recorded; f.recorded && theirs != nil && theirs.EndedAt != 0 {
			f.at = max(theirs.EndedAt, p.last.Time)
		}
		p.post(s.peer, f)
	}
	s.shut = true
}

func (s *socket) close() {
	s.shutdown(true)
	if s.talk != nil {
		s.talk.hangUp()
	}
	s.closed, s.inbox = true, nil
	for _, c := range s.backlog {
		if c.at <= s.owner.last.Time || c.socket.recorded == nil || s.owner.leftLog && c.socket.peer != nil {
			c.socket.close()
		}
	}
}

func (s *socket) describe(fd int32) *abi.Descriptor {
	d := &abi.Descriptor{FD: fd, Type: s.kind, Family: s.family, Conn: s.conn, Wrote: s.wrote, Heard: s.heard, Offset: int64(s.part)}
	if s.peer != nil {
		d.Traits, d.Peer = abi.IsTagged, uint64(s.peer.owner.Process.ID)
	}
	if s.packets {
		d.Traits |= abi.IsPackets
	}
	if s.v6Only != nil && *s.v6Only && s.kind != abi.Stream {
		d.Traits |= abi.IsIPv6Only
	}
	if s.hasUsualBuffers() {
		d.Traits |= abi.HasUsualBuffers
	}
	if s.dialled {
		d.Traits |= abi.IsDialled
	}
	if s.connectAt != 0 || s.connectErr != 0 {
		d.Traits |= abi.IsDialling
	}
	return d
}

package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// A datagram is tagged when the directory shows a live recorded process at its destination,
// and the receiver knows a tag by the fleet's secret. Only this machine's entries are exact
// enough for that: a datagram to another machine goes as to an outside peer.

const maxDatagram = 65507

func (d *driver) bind(x *exchange, s *socket) {
	if d.run(x); x.record.Result == 0 && s.kind == datagram {
		d.invite(s)
	}
}

// invite lists a socket, so that datagrams to it are tagged.
func (d *driver) invite(s *socket) {
	if a := localAddress(s.fd); a.named() {
		if _, ok := d.claim(s, &a); ok {
			d.announce(s, &a, 0)
		}
	}
}

func (d *driver) writeDatagram(x *exchange, s *socket) {
	st, r, to := &d.stage, &x.record, s.target
	if !s.flush() {
		r.Result, s.out.wanted = -kernel.EAGAIN, true
		return
	}
	if x.call.Op == kernel.SysSendto && st.Args[4] != 0 {
		to = addressAt(st.Args[4], st.Args[5])
	} else if x.call.Op == kernel.SysSendmsg && st.Msg.Name != 0 {
		to = addressAt(st.Msg.Name, uintptr(st.Msg.NameLen))
	}
	size := int(x.shape.Room)
	// A control message may ask the kernel to split the bytes, which would leave parts with no tag.
	plain := to.named() && size+tag.Overhead <= maxDatagram && flagsOf(x) == 0 &&
		(x.call.Op != kernel.SysSendmsg || st.Msg.ControlLen == 0)
	var entry abi.Listener
	if plain {
		entry, plain = d.lookUp(s, &to)
	}
	if !plain || entry.Remote != 0 {
		d.writeOutside(x, s)
		return
	}
	if s.entry == 0 {
		d.invite(s) // for the reply
	}

	r.Kind, r.Result, r.Peer = abi.Write, int64(size), entry.Process
	r.Flags |= abi.Tagged
	d.recordFirst(x)
	hello, t := d.hello(s), tag.Tag{Size: size, Seq: r.Seq, Time: r.Time, Epoch: d.epoch()}
	n := hello.Put(st.Payload[:])
	n += t.Put(st.Payload[n:], &tag.Tag{})
	countTag(n)
	x.shape.Gather(st.Payload[n:][:size])
	if s.out.to = to; !s.sendDatagram(st.Payload[:n+size]) {
		s.out.keep(st.Payload[:n+size])
		d.holdUntil(s, d.clock.fleet()+resend)
		return
	}
	made()
}

// resend is how often a datagram is offered to a receiver whose queue is full, in µs. The
// kernel gives no sign of room to a socket that is not connected.
const resend = 500

// sendDatagram reports false if the receiver has no room for b yet.
func (s *socket) sendDatagram(b []byte) bool {
	result := int64(-kernel.ECONNREFUSED)
	// A refusal may be news of an earlier datagram. Any other error is this one's loss.
	for try := 0; try < 2 && result == -kernel.ECONNREFUSED; try++ {
		to := &s.out.to
		addr, size := kernel.Addr(&to.bytes), uintptr(to.size)
		if *to == s.target {
			addr, size = 0, 0
		}
		result = kernel.Call(kernel.SysSendto, uintptr(s.fd), kernel.Base(b), uintptr(len(b)), kernel.MsgDontWait, addr, size)
	}
	return result != -kernel.EAGAIN
}

func (d *driver) readDatagram(x *exchange, s *socket) {
	st, r := &d.stage, &x.record
	if d.heldDatagram(s) {
		r.Result = -kernel.EAGAIN
		return
	}
	st.SetPayload(&x.shape, st.Payload[:min(x.shape.Room+tag.Overhead, port.MaxPayload)])
	isCopy := d.keepCopy(x, s)
	if r.Result = st.Run(); r.Result < 0 {
		return
	}
	d.clock.read()
	payload := st.Payload[:r.Result]
	from, t, n := parseDatagram(payload)
	// A write has one reading, so a duplicate is kept, as if it had come from outside.
	if payload = payload[n:]; n > 0 && !isCopy {
		d.hear(r, &from, &t)
	} else if len(payload) > 0 {
		r.Kind, r.Flags = abi.Read, r.Flags|abi.Kept
	}
	if room := int(x.shape.Room); len(payload) > room {
		payload, st.Msg.Flags = payload[:room], st.Msg.Flags|kernel.MsgTruncated
	}
	r.Result = int64(len(payload))
	x.payload, x.pieces = spanOf(payload), spanOf(st.Pieces(&x.shape, d.pieces[:]))
}

// parseDatagram finds the tag at the start of b. Its size is 0 if there is none.
func parseDatagram(b []byte) (from tag.Hello, t tag.Tag, size int) {
	from, n := tag.ParseHello(b)
	if n == 0 || from.Secret != host().Secret {
		return tag.Hello{}, t, 0
	}
	if t, size = tag.Parse(b[n:], &tag.Tag{}); size <= 0 {
		return tag.Hello{}, t, 0
	}
	return from, t, n + size
}

// heldDatagram applies the stand-in's links to the next datagram, and reports whether it must wait.
func (d *driver) heldDatagram(s *socket) bool {
	if host().Links == [abi.MaxClusters]abi.Link{} {
		return false
	}
	for {
		from, t, _ := s.peek()
		if from.Process == 0 {
			return false
		}
		if host().Links[from.Cluster%abi.MaxClusters].Cut == 0 {
			return d.hold(s, &from, &t)
		}
		s.discard()
	}
}

// peek reports whether the kernel has bytes for s, and returns their tag if they are a datagram
// that has one. It leaves an error for the process to find.
func (s *socket) peek() (from tag.Hello, t tag.Tag, ok bool) {
	if kernel.Poll(int64(s.fd), kernel.PollIn, 0) != kernel.PollIn {
		return from, t, false
	}
	var head [tag.Overhead]byte
	n := kernel.Call(kernel.SysRecvfrom, uintptr(s.fd), kernel.Addr(&head), tag.Overhead, kernel.MsgPeek|kernel.MsgDontWait, 0, 0)
	if s.kind == datagram {
		from, t, _ = parseDatagram(head[:max(n, 0)])
	}
	return from, t, n > 0
}

// discard loses the next datagram.
func (s *socket) discard() {
	kernel.Call(kernel.SysRecvfrom, uintptr(s.fd), 0, 0, kernel.MsgDontWait, 0, 0)
}

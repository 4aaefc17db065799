package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// control is where a stream keeps a control message, for the frame that it came with.
func (s *socket) control() *[abi.PageSize]byte {
	return kernel.At[[abi.PageSize]byte](controlsAt + uintptr(s.number)*abi.PageSize)
}

// inbound is the bytes of a tagged stream that have left the kernel and not reached the
// process. To a checkpoint they are still in flight.
type inbound struct {
	staged
	greeted bool
	tag     tag.Tag // of the current frame
	left    int     // its bytes not yet read
	control uintptr // the size of a staged control message
	ended   bool
	err     int64 // told once, before the end
}

// outbound lets a write be recorded BEFORE its bytes leave. The write is said to succeed, and
// what the kernel does not take at once waits here, as it would in a larger socket buffer.
type outbound struct {
	staged
	greeted   bool
	tag       tag.Tag
	to        address // of a datagram
	wanted    bool    // the process was refused, and waits to be told that it may write
	shutdown  int64   // one that is put off until the bytes have left
	lingering bool    // the process has closed the socket
	err       int64
}

func (o *outbound) keep(rest []byte) {
	o.clear()
	n := copy(o.room(), rest)
	o.end = n
}

// noticeStream acts on an epoll event, and returns the Wakeup that the process should get.
func (d *driver) noticeStream(s *socket, e kernel.EpollEvent, bits abi.Wakeup) abi.Wakeup {
	if s.dialling {
		return d.noticeDial(s, e, bits)
	}
	if e.Events&(kernel.PollReadHup|kernel.PollHup|kernel.PollErr) != 0 {
		s.hungUp = true
	}
	lingering := s.out.lingering
	if bits&abi.Writable != 0 && (s.connected || lingering) {
		bits = bits&^abi.Writable | d.retry(s)
	}
	if lingering {
		return 0
	}
	if bits&abi.Readable != 0 && s.tagged {
		if s.more = true; !d.advance(s) {
			bits &^= abi.Readable | abi.Broken
		}
	}
	return bits
}

// retry sends the bytes that are waiting, and returns the Wakeup that this earns.
func (d *driver) retry(s *socket) abi.Wakeup {
	switch fd := s.fd; {
	case !s.flush():
	case s.out.lingering:
		d.poller.remove(int64(fd))
		d.forget(fd)
		kernel.Close(int64(fd))
	case s.out.wanted:
		s.out.wanted = false
		return abi.Writable
	}
	return 0
}

// advance reads until the process has something to be given: payload, an error or the end.
// It reports whether it has.
func (d *driver) advance(s *socket) bool {
	in := &s.in
	for {
		switch {
		case in.left == 0 && s.nextTag():
		case in.left > 0 && in.waiting():
			return !d.hold(s, &s.peer, &in.tag)
		case in.ended:
			return true
		case !s.more:
			return false
		default:
			s.fill()
		}
	}
}

// nextTag takes a hello or a tag from the staged bytes, and reports whether there was one.
func (s *socket) nextTag() bool {
	in := &s.in
	if !in.greeted {
		hello, n := tag.ParseHello(in.bytes())
		ok := n > 0
		if ok && (hello.Secret != host().Secret || hello.Port != s.port || hello.Cluster >= abi.MaxClusters) {
			in.refuse()
			return false
		}
		if ok {
			in.greeted, s.peer = true, hello
			in.skip(n)
			if !s.dialled {
				s.conn = hello.Conn
			}
		}
		return ok
	}
	t, n := tag.Parse(in.bytes(), &in.tag)
	if n < 0 {
		in.refuse()
	} else if n > 0 {
		in.tag, in.left = t, t.Size
		in.skip(n)
	}
	return n > 0
}

// refuse ends a stream that does not speak our tags.
func (in *inbound) refuse() {
	in.clear()
	in.ended, in.err = true, -kernel.ECONNRESET
}

func (s *socket) fill() {
	in := &s.in
	room := in.room()
	var n int64
	if s.family == kernel.FamilyUnix {
		iov := kernel.Iovec{Base: kernel.Base(room), Len: uintptr(len(room))}
		msg := kernel.Msghdr{Iov: kernel.Addr(&iov), IovLen: 1, Control: kernel.Addr(s.control()), ControlLen: abi.PageSize}
		n = kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&msg), kernel.MsgDontWait|kernel.MsgControlCloexec)
		if n > 0 && msg.ControlLen > 0 {
			in.control = msg.ControlLen
		}
	} else {
		n = kernel.Call(kernel.SysRecvfrom, uintptr(s.fd), kernel.Base(room), uintptr(len(room)), kernel.MsgDontWait, 0, 0)
	}
	switch {
	case n > 0:
		in.end += int(n)
		s.more = int(n) == len(room) || s.hungUp || s.family == kernel.FamilyUnix
	case n == -kernel.EAGAIN:
		s.more = false
	case n != -kernel.EINTR:
		in.ended, in.err, s.hungUp = true, n, true
	}
	in.skip(0) // if nothing came, no buffer is needed
}

// readFrame gives the process bytes from one frame, so that each Read has one Write.
func (d *driver) readFrame(x *exchange, s *socket) {
	r, in := &x.record, &s.in
	if !in.waiting() && (flagsOf(x) != 0 || !s.watched) {
		s.more = true // the caller is not going by Wakeups
	}
	if s.dialling || !d.advance(s) {
		r.Result = -kernel.EAGAIN
		return
	}
	n := min(in.left, in.end-in.start, int(x.shape.Room))
	if n == 0 {
		if x.shape.Room > 0 {
			r.Result, in.err = in.err, 0
		}
		return
	}
	r.Result, r.Conn, r.Offset = int64(n), s.conn, uint64(in.tag.Size-in.left)
	x.payload = spanOf(in.bytes()[:n])
	d.clock.read()
	d.hear(r, &s.peer, &in.tag)
	d.stageSender(x, s)
	if flagsOf(x)&kernel.MsgPeek != 0 {
		return
	}
	in.skip(n)
	if in.left -= n; !in.waiting() && !s.more && !in.ended {
		r.Flags |= abi.Dry
	}
}

// stageSender fills in the outputs of recvfrom and recvmsg as the kernel does for a stream.
func (d *driver) stageSender(x *exchange, s *socket) {
	st, in := &d.stage, &s.in
	switch x.call.Op {
	case kernel.SysRecvfrom:
		if st.Args[5] != 0 {
			*kernel.At[uint32](st.Args[5]) = 0
		}
	case kernel.SysRecvmsg:
		var control []byte
		if in.tag.Control && in.left == in.tag.Size {
			control, in.control = s.control()[:in.control], 0
		}
		st.Msg.ControlLen = uintptr(copy(kernel.Bytes(st.Msg.Control, st.Msg.ControlLen), control))
		st.Msg.NameLen, st.Msg.Flags = 0, 0
	}
	x.pieces = spanOf(st.Pieces(&x.shape, d.pieces[:]))
}

func (d *driver) writeStream(x *exchange, s *socket) {
	r, out := &x.record, &s.out
	control := x.call.Op == kernel.SysSendmsg && d.stage.Msg.ControlLen > 0
	plain := !control && flagsOf(x)&^(kernel.MsgNoSignal|kernel.MsgDontWait) == 0
	switch {
	case s.dialling && s.tagged, !s.flush(),
		s.tagged && control && kernel.Poll(int64(s.fd), kernel.PollOut, 0) == 0:
		r.Result, out.wanted = -kernel.EAGAIN, true
		return
	case s.tagged && s.held && s.hungUp && s.in.waiting() && x.shape.Room > 0:
		// A reset may not cross a simulated link ahead of the bytes before it. gRPC retries without
		// a pause for as long as its writer has failed and its reader has not.
	case out.err != 0:
		r.Result, out.err = out.err, -kernel.EPIPE
		return
	case !s.tagged && (!s.connected || !s.watched || s.hungUp || !plain || d.ownPoller), x.shape.Room == 0:
		d.writeOutside(x, s)
		return
	case s.hungUp && !s.writable():
		r.Result, out.err = out.err, -kernel.EPIPE
		return
	}

	frame := d.stage.Payload[:tag.Overhead+tag.MaxFrame]
	size := len(x.shape.Gather(frame[tag.Overhead:]))
	r.Kind, r.Result = abi.Write, int64(size)
	s.describe(r)
	d.recordFirst(x)

	head, n := d.pieces[:tag.Overhead], 0
	if s.tagged {
		if !out.greeted {
			hello := d.hello(s)
			n, out.greeted = hello.Put(head), true
		}
		t := tag.Tag{Size: size, Control: control, Seq: r.Seq, Time: r.Time, Epoch: d.epoch()}
		n += t.Put(head[n:], &out.tag)
		out.tag = t
		countTag(n)
	}
	frame = frame[tag.Overhead-n : tag.Overhead+size]
	copy(frame, head[:n])

	if control {
		d.stage.SetPayload(&x.shape, frame)
		d.stage.Args[2] = kernel.MsgDontWait | kernel.MsgNoSignal
		frame = s.sent(frame, d.stage.Run())
	} else {
		frame = s.send(frame)
	}
	if len(frame) > 0 {
		out.keep(frame)
		return
	}
	made()
}

// writable finds out, by writing nothing, whether a stream whose peer has hung up still takes bytes.
func (s *socket) writable() bool {
	s.send(s.control()[:0])
	return s.out.err == 0
}

// send gives the kernel what it will take of b, and returns the rest.
func (s *socket) send(b []byte) []byte {
	const flags = kernel.MsgDontWait | kernel.MsgNoSignal
	return s.sent(b, kernel.Call(kernel.SysSendto, uintptr(s.fd), kernel.Base(b), uintptr(len(b)), flags, 0, 0))
}

// sent is what remains of b after a send. An error loses the bytes, as a reset a moment later
// would have, and the next write reports it.
func (s *socket) sent(b []byte, result int64) []byte {
	if result < 0 && result != -kernel.EAGAIN {
		s.out.err, s.hungUp = result, true
		return nil
	}
	return b[max(result, 0):]
}

// flush sends the bytes that are waiting, and reports whether none are left.
func (s *socket) flush() bool {
	out := &s.out
	if !out.waiting() {
		return true
	}
	if rest := out.bytes(); s.kind == stream {
		out.skip(len(rest) - len(s.send(rest)))
	} else if s.sendDatagram(rest) {
		out.clear()
	}
	if out.waiting() {
		return false
	}
	if out.shutdown != 0 {
		kernel.Call3(kernel.SysShutdown, uintptr(s.fd), uintptr(out.shutdown), 0)
		out.shutdown = 0
	}
	return true
}

// linger keeps a socket that the process is closing open under another descriptor, until its
// last bytes have left.
func (d *driver) linger(s *socket, closing int32) bool {
	fd := kernel.Call3(kernel.SysFcntl, uintptr(closing), kernel.FDupFDCloexec, 3)
	if fd < 0 || fd >= maxFiles {
		return false
	}
	d.poller.remove(int64(closing))
	s.fd, s.descriptors, s.watched, s.out.lingering = int32(fd), 1, false, true
	d.files[fd] = file{socket: s.number}
	d.poller.addFile(s.fd)
	return true
}

// drain gives waiting bytes a last chance before the process exits; the kernel would have
// gone on sending them.
func (ss *sockets) drain(c *clock) {
	const patience = 5e6 // µs
	end := c.mono + patience
	for i := range ss.all[:ss.count+1] {
		for s := &ss.all[i]; s.kind != 0 && !s.flush() && c.mono < end; c.read() {
			kernel.Sleep(resend)
		}
	}
}

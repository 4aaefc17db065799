package baseline

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file follows a life's system calls: what each opens, reads, writes and closes.

// IsOpen reports whether a call opens a file.
func IsOpen(op abi.Op) bool { return op == kernel.SysOpenat || op == kernel.SysOpen }

// IsRead reports whether a call reads a payload from a descriptor.
func IsRead(op abi.Op) bool {
	return slices.Contains([]abi.Op{kernel.SysRead, kernel.SysReadv, kernel.SysRecvfrom, kernel.SysRecvmsg, kernel.SysPread, kernel.SysPreadv}, op)
}

// IsWrite reports whether a call writes a payload to a descriptor.
func IsWrite(op abi.Op) bool {
	return slices.Contains([]abi.Op{kernel.SysWrite, kernel.SysWritev, kernel.SysSendto, kernel.SysSendmsg, kernel.SysPwrite, kernel.SysPwritev}, op)
}

// own copies a record. Its Data would otherwise keep a whole decoded chunk in memory.
func own(r *abi.Record) abi.Record {
	copied := *r
	copied.Data = slices.Clone(r.Data)
	return copied
}

func inputOf(r *abi.Record) Input {
	in := Input{Record: own(r)}
	in.Payload, in.Pieces, _ = abi.NextPiece(in.Data)
	return in
}

// addressIn is the address that accept, getsockname or getpeername returned.
func addressIn(pieces []byte) []byte {
	address, rest, _ := abi.NextPiece(pieces)
	if size, _, _ := abi.NextPiece(rest); len(size) == 4 {
		return slices.Clone(address[:min(len(address), int(binary.LittleEndian.Uint32(size)))])
	}
	return nil
}

// Sender is the address that recvfrom or recvmsg said a datagram came from.
func (in *Input) Sender() []byte {
	address, _, _ := abi.NextPiece(in.Pieces)
	return address
}

// Truncated reports whether the read is known to have left out the end of a packet or a datagram.
func (in *Input) Truncated() bool {
	var piece []byte
	rest := in.Pieces
	for range 4 { // the last of recvmsg's outputs is the control's length and the flags
		piece, rest, _ = abi.NextPiece(rest)
	}
	return in.Result > int64(len(in.Payload)) || in.Op == kernel.SysRecvmsg && len(piece) == 12 && piece[8]&unix.MSG_TRUNC != 0
}

// remark notes what else a call shows, besides what syscall makes of it.
func (st *lifeScan) remark(r *abi.Record) {
	o := st.open[r.FD]
	st.noteChange(r, o)
	st.noteTrouble(r, o)
	st.noteCopy(r, o)
	st.noteInherited(r)
	switch r.Op {
	case kernel.SysPwrite, kernel.SysPwritev, kernel.SysFtruncate:
		if o != nil {
			o.LastOverwrite = r.Seq
		}
	case kernel.SysFlock, kernel.SysFcntl:
		if o != nil && o.Type == abi.File {
			o.Locks = append(o.Locks, own(r))
		}
	case kernel.SysGetsockopt: // after a connect, package net asks only for SO_ERROR
		if errno, _, _ := abi.NextPiece(r.Data); o != nil && o.Refused && len(errno) == 4 {
			o.DialErr = cmp.Or(o.DialErr, unix.Errno(binary.LittleEndian.Uint32(errno)))
		}
	case kernel.SysGetrandom:
		if r.Time >= st.change && r.Time <= st.until {
			st.Randoms[r.Digest] = inputOf(r).Payload
		}
	}
}

func (st *lifeScan) syscall(r *abi.Record) {
	st.remark(r)
	switch ok := r.Result >= 0; {
	case IsRead(r.Op):
		if r.Kind == abi.Read && r.Flags&(abi.Tagged|abi.Peeked) == abi.Tagged && r.Offset == 0 && r.Time >= st.change && r.Time <= st.until {
			o := st.opening(r)
			o.Begun = append(o.Begun, r.Seq)
		}
		o := st.opening(r)
		if r.Kind == abi.Read && r.Flags&abi.Peeked == 0 {
			o.taken += uint64(r.Result)
			o.lastRead = r.Seq
		}
		o.HasRead = true
		o.noteRefusal(r)
		o.reads.note(r)
		switch o.noteLink(r); {
		case r.Flags&abi.Unlinked != 0:
			o.unlinked = append(o.unlinked, r.Time)
			o.read(r)
			st.receivePaired(o, r)
		case r.Kind == abi.Read && st.resent(r):
			st.receive(o, r)
		case r.Kind != abi.Read || !o.serves(r) || r.Time >= st.from && r.Time <= st.until:
			o.read(r)
		case r.Time < st.change: // it will never be played again
			r.Data = nil
			o.read(r)
		}
	case IsWrite(r.Op):
		st.write(st.opening(r), r)
	case r.Op == kernel.SysSocket && ok:
		st.add(int32(r.Result), abi.Datagrams, r) // until it is seen to connect or listen
	case r.Op == kernel.SysAccept4 && ok:
		listener := st.opening(r)
		listener.noteAcceptor(r.FD)
		o := st.add(int32(r.Result), abi.Stream, r)
		o.Listener, o.Remote, o.Conn = listener, addressIn(r.Data), r.Conn
		o.tag(r)
	case r.Op == kernel.SysConnect:
		o := st.opening(r)
		if o.Traits |= abi.IsDialled; r.Conn != 0 {
			o.Type, o.Conn, o.DialSeq, o.Refused = abi.Stream, r.Conn, r.Seq, true
		}
		if o.DialDigest = r.Digest; r.Result < 0 && r.Result != -int64(unix.EINPROGRESS) {
			o.DialErr = unix.Errno(-r.Result)
		}
	case r.Op == kernel.SysListen && ok:
		st.opening(r).Type = abi.Listening
	case r.Op == kernel.SysGetsockname && ok:
		st.opening(r).Local = addressIn(r.Data)
	case r.Op == kernel.SysGetpeername && ok:
		o := st.opening(r)
		if o.Refused {
			o.Connected = r.Time
		}
		o.Remote, o.Refused = addressIn(r.Data), false
	case r.Op == kernel.SysGetrandom:
		if o := st.open[r.FD]; o != nil && o.Type == abi.Stream {
			o.Randoms = append(o.Randoms, inputOf(r))
		}
	case r.Op == kernel.SysClose && r.Flags&abi.Collect != 0: // the descriptor was freed before the call blocked
	case r.Op == kernel.SysClose:
		o := st.opening(r)
		if o.descriptors--; o.descriptors == 0 {
			o.Closed, o.ClosedAt = r.Seq, r.Time
		}
		delete(st.open, r.FD)
		st.closedAt[r.FD] = r.Seq
	case r.Op == kernel.SysLseek && ok:
		st.opening(r).position = r.Result
	case r.Op == kernel.SysGetdents64:
		o := st.opening(r)
		o.Listings = append(o.Listings, own(r))
	case r.Op == kernel.SysFstat && ok:
		if o := st.opening(r); o.Stat == nil {
			o.Stat, _, _ = abi.NextPiece(own(r).Data)
		}
	case r.Op.AboutMappings():
		st.noteMapping(r)
	case r.Op == abi.OpInstruction:
		st.Instructions = append(st.Instructions, own(r))
	case r.Op == abi.OpPings:
		if o := st.opening(r); r.Result == 0 {
			o.PingedOut = cmp.Or(o.PingedOut, o.lastRead, r.Seq)
		}
	case r.Op == abi.OpCleared:
		if n := len(st.Clears); n == 0 || st.Clears[n-1].Result != r.Result {
			st.Clears = append(st.Clears, own(r))
		}
	case r.Op < abi.OpClock:
		if IsOpen(r.Op) && ok {
			o := st.add(int32(r.Result), abi.File, r)
			o.OpenDigest, o.File, o.Size = r.Digest, abi.FileID(r.Offset), int64(r.Sent)
		}
		q := question{r.Op, r.Digest}
		st.answers[q] = append(st.answers[q], own(r))
	}
}

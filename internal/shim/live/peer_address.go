package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// The agent lists a process's peers from its log, and an unknown one keeps time from being sealed. Package net asks for the
// address of every peer, so the answers are in the log. A service that makes its own calls need never ask. So the records
// of those calls name the peer themselves, in an abi.Envelope.

// namePeer gives a record the envelope of an address, if that is an internet one.
func namePeer(r *abi.Record, peer *address) {
	if peer.internet() {
		e := abi.Envelope{Port: peer.port()}
		e.High, e.Low = peer.ip()
		r.SetEnvelope(&e)
	}
}

// nameRawPeer is for a call that has moved bytes, and is neither a Read nor a Write. That is so if its socket blocks.
func (d *fileLayer) nameRawPeer(x *exchange) {
	r, args := &x.record, &x.call.Args
	if !r.Op.Transfers() || x.shape.Wild || uint32(r.FD) >= maxFiles || !d.mayHaveInternetPeer(r.FD) {
		return
	}
	peer := addressAt(x.source.addr, x.source.size)
	if r.Op == kernel.SysSendto && args[4] != 0 {
		peer = addressAt(args[4], args[5])
	} else if r.Op == kernel.SysSendmsg {
		if m := kernel.At[kernel.Msghdr](args[1]); m.Name != 0 {
			peer = addressAt(m.Name, uintptr(m.NameLen))
		}
	}
	if !peer.internet() {
		peer = peerAddress(r.FD)
	}
	namePeer(r, &peer)
}

// mayHearFromAnyone reports whether x is on an internet socket that has no one peer.
func (d *fileLayer) mayHearFromAnyone(x *exchange) bool {
	fd := x.record.FD
	if s := d.socketOf(fd); s != nil && s.kind == stream || !x.call.Op.Transfers() || uint32(fd) >= maxFiles || !d.mayHaveInternetPeer(fd) {
		return false
	}
	peer := peerAddress(fd)
	return !peer.internet() && kernel.Option(int64(fd), kernel.SolSocket, kernel.SoType) != kernel.SockStream
}

// doubtSource is for a read that its asker has made, as it does a RawSyscall on all cores. Nothing can tell its sender afterwards.
func (d *fileLayer) doubtSource(x *exchange) {
	if d.mayHearFromAnyone(x) {
		var cause kernel.Text
		cause.Add("a RawSyscall read a datagram from a sender that is not known")
		d.lose(&cause)
	}
}

// mayHaveInternetPeer asks the kernel only once about a descriptor that has none.
func (d *fileLayer) mayHaveInternetPeer(fd int32) bool {
	f := &d.files[fd]
	if f.peerless || f.manner == cached || f.manner == synchronous {
		return false
	}
	family := kernel.Option(int64(fd), kernel.SolSocket, kernel.SoDomain)
	f.peerless = family != kernel.FamilyInet && family != kernel.FamilyInet6
	return !f.peerless
}

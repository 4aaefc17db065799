package format

import (
	"encoding/binary"
	"net/netip"

	"reprise.dev/reprise/internal/shim/abi"
)

// Destination returns the address that a datagram's write gave, or the peer that another record names. It is not valid if the record has none; see abi.Envelope.
func Destination(r *abi.Record) netip.AddrPort {
	e := r.Envelope()
	if e.Port == 0 {
		return netip.AddrPort{}
	}
	var ip [16]byte
	binary.BigEndian.PutUint64(ip[:], e.High)
	binary.BigEndian.PutUint64(ip[8:], e.Low)
	return netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), e.Port)
}

// SetDestination is the inverse of Destination. It keeps the rest of the record's envelope.
func SetDestination(r *abi.Record, to netip.AddrPort) {
	e, ip := r.Envelope(), to.Addr().As16()
	e.High, e.Low, e.Port = binary.BigEndian.Uint64(ip[:]), binary.BigEndian.Uint64(ip[8:]), to.Port()
	r.SetEnvelope(&e)
}

// ListedDestination is Destination as a list of peers has it. A port in the range that Linux gives to clients
// is left out, or else a server would have a peer for each client's socket.
func ListedDestination(r *abi.Record) netip.AddrPort {
	to := Destination(r)
	if to.Port() >= LeastChosenPort {
		return netip.AddrPortFrom(to.Addr(), 0)
	}
	return to
}

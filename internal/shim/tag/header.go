package tag

import "reprise.dev/reprise/internal/shim/abi"

// A Header is the tag that an HTTP or gRPC message carries in a header field, through NAT and proxies:
//
//	| process:8 | number:4 | MAC:4 | then, only if it is named: cluster:1 | size of name:1 | name | service |
//
// The MAC is keyed by the fleet's secret. It covers the other bytes, and whether the message is a reply.
type Header struct {
	Process uint64
	Number  uint32 // each process counts its tags from 1

	// Faults are aimed by these. They are sent while a fault names senders, and with a gRPC stream, which may outlast its plan.
	Named         bool
	Cluster       uint8
	Name, Service abi.Name
}

// The sizes of a Header, in bytes.
const (
	HeaderSize    = 16
	MaxHeaderSize = abi.MaxHeaderTag

	headerMAC = 12 // where that begins
)

// Put encodes h into b, which must hold MaxHeaderSize bytes, and returns its size.
func (h *Header) Put(b []byte, secret uint64, reply bool) int {
	putLittle(b[:8], h.Process)
	putLittle(b[8:headerMAC], uint64(h.Number))
	n := HeaderSize
	if h.Named {
		b[n], b[n+1] = h.Cluster, uint8(len(h.Name.Text()))
		n += 2
		n += copy(b[n:], h.Name.Text())
		n += copy(b[n:], h.Service.Text())
	}
	putLittle(b[headerMAC:HeaderSize], headerSum(b[:n], secret, reply))
	return n
}

// Parse decodes b, and reports whether it has the form of a Header. It does not check the MAC.
func (h *Header) Parse(b []byte) bool {
	if len(b) < HeaderSize || len(b) > MaxHeaderSize {
		return false
	}
	*h = Header{Process: little(b[:8]), Number: uint32(little(b[8:headerMAC]))}
	names := b[HeaderSize:]
	if len(names) == 0 {
		return true
	}
	if len(names) < 2 || int(names[1]) > len(names)-2 {
		return false
	}
	end := 2 + int(names[1])
	h.Named, h.Cluster, h.Name, h.Service = true, names[0], abi.NameOf(names[2:end]), abi.NameOf(names[end:])
	return true
}

// Verify is Parse, and also reports whether a process of the fleet made b, for a reply or else for a request.
func (h *Header) Verify(b []byte, secret uint64, reply bool) bool {
	return h.Parse(b) && little(b[headerMAC:HeaderSize]) == headerSum(b, secret, reply)
}

func headerSum(b []byte, secret uint64, reply bool) uint64 {
	purpose := ForRequestHeader
	if reply {
		purpose = ForReplyHeader
	}
	return Hash(secret, purpose, Hash(secret, purpose, 0, b[:headerMAC]), b[HeaderSize:]) & (1<<32 - 1)
}

func putLittle(b []byte, v uint64) {
	for i := range b {
		b[i] = byte(v >> (8 * i))
	}
}

func little(b []byte) (v uint64) {
	for i, c := range b {
		v |= uint64(c) << (8 * i)
	}
	return v
}

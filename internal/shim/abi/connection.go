package abi

// An address means something only in one network namespace, so a ContactKey is of no use to the agents of
// the others. A stray therefore also claims its latest connections, each by a one-byte lock at
//
//	5<<60 + hash<<13 + tag%4096<<1
//
// Every agent of the machine lists these locks, and looks among them for the connections of its own
// processes. The rest of the tag is in the stray's claim under ConnectedKey.

// ConnectedKey is claimed by every stray of the machine that has claimed a connection.
const ConnectedKey = ClaimKey(0x7c3a_91d5_e84b_2f60)

// The range of the locks on connections.
const (
	ConnectionLocks    = 5 << 60
	ConnectionLocksEnd = 6 << 60
)

const connectionTags = 1 << 12

// An End is an IP address, with IPv4 mapped into IPv6, and a port.
type End struct {
	IP   [16]byte
	Port uint16
}

// A ConnectionHash names a connection in 47 bits.
type ConnectionHash uint64

// StreamHash names a TCP connection by the stray's end and the other. The network is the inode of the
// namespace's NetworkFile if the addresses are on loopback, and otherwise 0.
func StreamHash(network uint64, own, other End) ConnectionHash {
	return finishHash(other.mix(own.mix(Mix(4, network))))
}

// TranslatedTick is the unit of CLOCK_MONOTONIC in a TranslatedHash, in µs.
const TranslatedTick = 100_000

// TranslatedHash names a TCP connection whose server's address may have been translated, by the stray's
// role, the client's end, and the TranslatedTick in which it was made.
func TranslatedHash(role string, client End, tick int64) ConnectionHash {
	return finishHash(client.mix(Mix(Mix(5, uint64(role[0])), uint64(tick))))
}

// DatagramHash names the datagrams from a stray's end to a port, since their reader may not know which of
// its addresses they were sent to. The network is as for StreamHash.
func DatagramHash(network uint64, own End, port uint16) ConnectionHash {
	return finishHash(Mix(own.mix(Mix(6, network)), uint64(port)))
}

func (e End) mix(sum uint64) uint64 {
	for _, b := range e.IP {
		sum = Mix(sum, uint64(b))
	}
	return Mix(sum, uint64(e.Port))
}

func finishHash(sum uint64) ConnectionHash { return ConnectionHash(Mix(sum, 0) >> 17) }

// Lock is the offset of a stray's claim on the connection. It is even, so that no two locks are joined.
func (h ConnectionHash) Lock(tag int64) int64 {
	return ConnectionLocks + int64(h)<<13 + tag%connectionTags<<1
}

// ConnectionAt returns the connection that a lock at an offset claims.
func ConnectionAt(offset int64) ConnectionHash {
	return ConnectionHash((offset - ConnectionLocks) >> 13)
}

package hostdir

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
)

// A stray of any network namespace claims its latest connections; see abi.ConnectedKey. Each check copies
// those claims, since the stray may end or replace them before its peer's records are read.

// A Connection is a socket on which one of the host's processes had traffic without tags.
type Connection struct {
	Local, Remote netip.AddrPort
	Network       uint64 // as in its process's abi.Ring
	Opened        int64  // the second of CLOCK_MONOTONIC in which it was dialled or accepted, or 0
	Dialled       bool
	Stream        bool // it is known to be TCP
}

// A connectionClaim is the copy of a stray's lock on a connection.
type connectionClaim struct {
	tag, pid int64
	flushes  int // how many have begun since the lock was last seen
}

const (
	// mostConnectionLocks bounds those that one check lists, and mostConnectionClaims the copies.
	mostConnectionLocks  = 1 << 12
	mostConnectionClaims = 1 << 16
)

// copyConnectionClaims is given the tags under abi.ConnectedKey.
func (c *claims) copyConnectionClaims(tags []int64) error {
	if len(tags) == 0 {
		return nil
	}
	offsets, err := c.connectionLocks(nil, abi.ConnectionLocks, abi.ConnectionLocksEnd)
	unrecorded := sync.OnceValues(c.unrecordedTags)
	for _, offset := range offsets {
		hash := abi.ConnectionAt(offset)
		if known := c.connections[hash]; known != nil && hash.Lock(known.tag) == offset {
			known.flushes = 0
			continue
		}
		i := slices.IndexFunc(tags, func(tag int64) bool {
			if tag == foreignLock || hash.Lock(tag) != offset {
				return false
			}
			if c.users == nil {
				return true
			}
			found, err := unrecorded()
			return err != nil || found[tag] // in doubt it is believed
		})
		if i >= 0 && len(c.connections) < mostConnectionClaims {
			c.connections[hash] = &connectionClaim{tag: tags[i], pid: c.pidOf(tags[i])}
		}
	}
	return err
}

// connectionLocks appends the offsets of the locks from first up to end.
func (c *claims) connectionLocks(found []int64, first, end int64) ([]int64, error) {
	if first >= end || len(found) >= mostConnectionLocks {
		return found, nil
	}
	lock, err := findLock(c.file, first, end-first)
	if lock == nil {
		return found, err
	}
	if found, err = c.connectionLocks(append(found, lock.Start), first, lock.Start); err != nil || lock.Len == 0 || lock.Len > end-lock.Start {
		return found, err
	}
	return c.connectionLocks(found, lock.Start+lock.Len, end)
}

// CheckConnections is told, for each summary, of the connections that the host's processes have used. It
// reports whether it has changed Sighting, as it does if a stray is at the other end of one.
func (d *Dir) CheckConnections(used map[Connection]bool) (bool, error) {
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := d.anyStrays(); err != nil || len(c.connections) == 0 {
		return false, err
	}
	met := false
	for conn := range used {
		for _, hash := range conn.hashes(d.host.Network) {
			if claim := c.connections[hash]; claim != nil {
				s := c.stray(claim.tag)
				if s.met, met = true, true; s.pid == 0 {
					s.pid, s.user = claim.pid, unknownUser
				}
			}
		}
	}
	if c.connectionsDue {
		c.connectionsDue = false
		maps.DeleteFunc(c.connections, func(_ abi.ConnectionHash, claim *connectionClaim) bool {
			claim.flushes++
			return claim.flushes >= strayOutlives
		})
	}
	return met && d.sightStrays(), nil
}

// hashes returns what a stray at the other end may have claimed. A process that does not name its network
// namespace is taken to be in the agent's. Traffic within that one is left to the claims on addresses, which expire.
func (conn Connection) hashes(agents uint64) []abi.ConnectionHash {
	network, loopback := cmp.Or(conn.Network, agents), conn.Remote.Addr().IsLoopback()
	within := loopback || conn.Remote.Addr() == conn.Local.Addr()
	if within && network == agents {
		return nil
	}
	if !loopback {
		network = 0
	}
	local, remote := abi.End{IP: conn.Local.Addr().As16(), Port: conn.Local.Port()}, abi.End{IP: conn.Remote.Addr().As16(), Port: conn.Remote.Port()}
	hashes := []abi.ConnectionHash{abi.StreamHash(network, remote, local)}
	if !conn.Stream {
		return append(hashes, abi.DatagramHash(network, remote, local.Port))
	}
	if conn.Opened == 0 || within {
		return hashes
	}
	role, client := abi.Dials, remote
	if conn.Dialled {
		role, client = abi.Serves, local
	}
	for second := conn.Opened - 1; second <= conn.Opened+1; second++ {
		hashes = append(hashes, abi.TranslatedHash(role, client, second))
	}
	return hashes
}

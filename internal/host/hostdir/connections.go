package hostdir

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// A stray of any network namespace claims its latest connections; see abi.ConnectedKey. Each check copies
// those claims, since the stray may end or replace them before its peer's records are read.

// A Connection is a socket on which one of the host's processes had traffic without tags.
type Connection struct {
	Local, Remote netip.AddrPort
	Network       uint64 // as in its process's abi.Ring
	Opened        int64  // the abi.TranslatedTick in which it was dialled or accepted, or 0
	Dialled       bool
	Stream        bool // it is known to be TCP
}

// A connectionClaim is the copy of a stray's lock on a connection.
type connectionClaim struct {
	tag, pid int64
	flushes  int // how many have begun since the lock was last seen
}

const (
	// maxConnectionLocks bounds those that one check lists, and maxConnectionClaims the copies.
	maxConnectionLocks  = 1 << 12
	maxConnectionClaims = 1 << 16
	// Listings that outlast the time between checks would leave none for flushes. After one, only flushes list for three times as long.
	slowListing, restAfterSlowListing = 100 * time.Millisecond, 3
)

// copyConnectionClaims is given the tags under abi.ConnectedKey.
func (c *claims) copyConnectionClaims(tags []int64) error {
	if len(tags) == 0 {
		return nil
	}
	began := time.Now()
	offsets, err := c.connectionLocks(nil, abi.ConnectionLocks, abi.ConnectionLocksEnd)
	if took := time.Since(began); took > slowListing {
		c.connectionsRest = time.Now().Add(restAfterSlowListing * took)
	}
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
		if i >= 0 && len(c.connections) < maxConnectionClaims {
			c.connections[hash] = &connectionClaim{tag: tags[i], pid: c.pidOf(tags[i])}
		}
	}
	return err
}

// connectionLocks appends the offsets of the locks from first up to end.
func (c *claims) connectionLocks(found []int64, first, end int64) ([]int64, error) {
	if first >= end || len(found) >= maxConnectionLocks {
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
	if _, err := d.anyStrays(true); err != nil || len(c.connections) == 0 {
		return false, err
	}
	found := c.matchConnections(used, d.host.Network)
	for _, claim := range found {
		s := c.stray(claim.tag)
		if s.met = true; s.pid == 0 {
			s.pid, s.user = claim.pid, unknownUser
		}
	}
	if c.connectionsDue {
		c.connectionsDue = false
		maps.DeleteFunc(c.connections, func(_ abi.ConnectionHash, claim *connectionClaim) bool {
			claim.flushes++
			return claim.flushes >= strayOutlives
		})
	}
	return len(found) > 0 && d.sightStrays(), nil
}

// Two programs at one address may dial different servers from the same port. So a client's end alone is believed
// only if its address has few connections with the host, or if several of them match.
const (
	fewConnections = 8
	severalMatches = 3
)

// matchConnections returns the claims of the strays at the other ends. A process that does not name its network
// namespace is taken to be in the agent's. Traffic within that one is left to the claims on addresses, which expire.
func (c *claims) matchConnections(used map[Connection]bool, agents uint64) (found []*connectionClaim) {
	type suspect struct {
		client netip.Addr
		tag    int64
	}
	crowd, matches := map[netip.Addr]int{}, map[suspect][]*connectionClaim{}
	for conn := range used {
		network, loopback := cmp.Or(conn.Network, agents), conn.Remote.Addr().IsLoopback()
		within := loopback || conn.Remote.Addr() == conn.Local.Addr()
		if within && network == agents {
			continue
		}
		if !loopback {
			network = 0
		}
		claim := c.connections[abi.StreamHash(network, endOf(conn.Remote), endOf(conn.Local))]
		if claim == nil && !conn.Stream {
			claim = c.connections[abi.DatagramHash(network, endOf(conn.Remote), conn.Local.Port())]
		}
		if claim != nil {
			found = append(found, claim)
		}
		if claim != nil || !conn.Stream || conn.Opened == 0 || within {
			continue
		}
		role, client := abi.Dials, conn.Remote
		if conn.Dialled {
			role, client = abi.Serves, conn.Local
		}
		crowd[client.Addr()]++
		for tick := conn.Opened - 1; tick <= conn.Opened+1; tick++ {
			if claim := c.connections[abi.TranslatedHash(role, endOf(client), tick)]; claim != nil {
				s := suspect{client.Addr(), claim.tag}
				matches[s] = append(matches[s], claim)
			}
		}
	}
	for s, claims := range matches {
		if crowd[s.client] <= fewConnections || len(claims) >= severalMatches {
			found = append(found, claims[0])
		}
	}
	return found
}

func endOf(a netip.AddrPort) abi.End { return abi.End{IP: a.Addr().As16(), Port: a.Port()} }

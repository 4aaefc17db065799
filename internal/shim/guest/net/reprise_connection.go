//go:build reprise

package net

import (
	"net/netip"
	"syscall"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
)

// This file runs only in a stray: a service that was built with the shim, but is not being recorded. It announces each of
// its connections with a claim, which is a byte-range lock that agents can see; see shim.ConnectedKey.

const (
	// repriseMostLocks bounds the claims of each kind, since every lock slows each search of them on the machine.
	repriseMostLocks = 64
	// repriseMostPerPeer bounds the connections with one peer that are claimed in a second, so that a busy peer
	// does not displace the claims of the others.
	repriseMostPerPeer = 4
)

// repriseConnections is under the lock of repriseContacts.
var repriseConnections struct {
	dialled, accepted, datagrams repriseRecentClaims

	tick    int64 // of the latest claim
	second  int64
	perPeer map[netip.AddrPort]int // in that second
}

// repriseRecentClaims holds the latest claims of one kind. A new one takes the place of the oldest.
type repriseRecentClaims struct {
	hashes [repriseMostLocks]shim.ConnectionHash
	next   int
}

func (l *repriseRecentClaims) has(hash shim.ConnectionHash) bool {
	for _, held := range l.hashes {
		if held == hash {
			return true
		}
	}
	return false
}

func (l *repriseRecentClaims) add(hash shim.ConnectionHash) {
	tag := int64(repriseStray - 1)
	if !l.has(hash) {
		if oldest := l.hashes[l.next]; oldest != 0 {
			repriseLock(syscall.F_UNLCK, oldest.Lock(tag), 1)
		}
		l.hashes[l.next], l.next = hash, (l.next+1)%len(l.hashes)
	}
	repriseLock(syscall.F_RDLCK, hash.Lock(tag), 1)
}

// repriseAccepted is called for a connection that a listener has accepted.
func repriseAccepted(listener, conn *netFD) {
	repriseShares(listener, conn)
	own, _ := conn.laddr.(*TCPAddr)
	if client, ok := conn.raddr.(*TCPAddr); ok {
		repriseClaimStream(shim.Serves, own.AddrPort(), client.AddrPort())
	}
}

func repriseClaimStream(role string, own, other netip.AddrPort) {
	c := &repriseContacts
	c.Lock()
	defer c.Unlock()
	latest, client, peer := &repriseConnections.dialled, own, other
	if role == shim.Serves {
		latest, client, peer = &repriseConnections.accepted, other, netip.AddrPortFrom(other.Addr(), 0)
	}
	if !repriseMayClaim(peer) {
		return
	}
	latest.add(shim.StreamHash(repriseNetworkOf(own), repriseEnd(own), repriseEnd(other)))
	if !own.Addr().IsLoopback() && own.Addr() != other.Addr() {
		latest.add(shim.TranslatedHash(role, repriseEnd(client), repriseConnections.tick))
	}
}

// repriseClaimDatagrams claims what a socket sends to an address. One that is bound to no address may send
// from any of the first few of its namespace.
func repriseClaimDatagrams(own, to netip.AddrPort) {
	const mostSources = 4
	sources := append(make([]netip.Addr, 0, mostSources), own.Addr().Unmap())
	if sources[0].IsUnspecified() {
		sources = sources[:0]
		for _, a := range repriseOwn() {
			if network, ok := a.(*IPNet); ok && len(sources) < mostSources {
				ip, _ := netip.AddrFromSlice(network.IP)
				if ip = ip.Unmap(); ip.IsLoopback() == to.Addr().IsLoopback() && ip.Is4() == to.Addr().Unmap().Is4() {
					sources = append(sources, ip)
				}
			}
		}
	}
	c, latest := &repriseContacts, &repriseConnections.datagrams
	c.Lock()
	defer c.Unlock()
	repriseBegin()
	admitted := false
	for _, ip := range sources {
		from := netip.AddrPortFrom(ip, own.Port())
		hash := shim.DatagramHash(repriseNetworkOf(from), repriseEnd(from), to.Port())
		if latest.has(hash) {
			continue
		}
		if admitted = admitted || repriseMayClaim(netip.AddrPortFrom(to.Addr(), 0)); !admitted {
			return
		}
		latest.add(hash)
	}
}

// repriseMayClaim counts a connection against its peer's share of this second, and prepares for its locks.
func repriseMayClaim(peer netip.AddrPort) bool {
	const monotonic = 1
	var now syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, monotonic, uintptr(unsafe.Pointer(&now)), 0)
	all := &repriseConnections
	all.tick = now.Nano() / 1000 / shim.TranslatedTick
	if all.perPeer == nil || all.second != now.Sec {
		all.second, all.perPeer = now.Sec, map[netip.AddrPort]int{}
	}
	if all.perPeer[peer]++; all.perPeer[peer] > repriseMostPerPeer || !repriseOpenLocks() {
		return false
	}
	repriseLock(syscall.F_RDLCK, shim.ConnectedKey.Start()+int64(repriseStray-1), 1)
	return true
}

func repriseNetworkOf(a netip.AddrPort) uint64 {
	if a.Addr().IsLoopback() {
		return repriseContacts.network
	}
	return 0
}

func repriseEnd(a netip.AddrPort) shim.End { return shim.End{IP: a.Addr().As16(), Port: a.Port()} }

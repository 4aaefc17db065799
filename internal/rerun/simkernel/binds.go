package simkernel

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// bind answers a call of bind.
func (s *socket) bind(q *Question, r *abi.Record) {
	if r.Result = s.bindResult(q, r.Time); r.Result == 0 {
		s.bindTo(q.Input(0))
		s.owner.noteBind(q.Input(0))
	}
}

// bindResult follows from the model if the process itself has the address. Another process of its host may be in
// another network namespace, and one that is not recorded may have the address too; so the rest follows the recording.
func (s *socket) bindResult(q *Question, now int64) int64 {
	p, address, inUse := s.owner, q.Input(0), failure(unix.EADDRINUSE)
	recorded, asked := p.answerOnAny(q, 1, now, func(o *baseline.Opening) bool { return o.Type != abi.File })
	if at, internet := baseline.AddrPort(address); internet && at.Port() == 0 {
		return recorded.Result // as when package net looks for IPv6
	}
	name, rivals := socketName(address), s.rivals(address)
	f, holder := p.disk.files[name], slices.IndexFunc(rivals, func(c *socket) bool { return c.descriptors > 0 })
	switch {
	case holder >= 0 && s.family == unix.AF_INET && rivals[holder].family == unix.AF_INET6 && rivals[holder].v6Only == nil && rivals[holder].owner == p:
		if p.assume(baseline.Address(address), "it is not known whether an older socket of IPv6 has it too, so it was in use unless the recording says otherwise"); !asked {
			return inUse
		}
	case f != nil && f.gone && recorded.Result == inUse:
		return 0
	case f != nil && !f.gone && !f.inherited && (f.known() || p.disk.boundAt[name] != 0),
		slices.ContainsFunc(rivals, func(c *socket) bool { return c.descriptors > 0 && c.owner == p }):
		return inUse
	case recorded.Result == inUse && holder < 0 && slices.ContainsFunc(rivals, func(c *socket) bool { return c.openLiveAt(recorded.Time) }):
		return 0
	case recorded.Result < 0:
		p.assume(baseline.Address(address), "binding it failed, as it did in the recording")
	case f != nil && !f.gone && f.inherited, holder >= 0 && !sharedLive(rivals, p, rivals[holder].owner):
		p.assume(baseline.Address(address), "it was taken to be free, though another process of the host had bound it")
	}
	return recorded.Result
}

// rivals are the sockets of its host that keep s from an address while they are open. A name in a folder has none, since it outlasts its socket.
func (s *socket) rivals(address []byte) (all []*socket) {
	if s.reuses || socketName(address) != "" {
		return nil
	}
	want, internet := baseline.AddrPort(address)
	for _, c := range s.owner.world.network.bound[want.Port()] {
		has, _ := baseline.AddrPort(c.local)
		overlaps := baseline.Address(c.local) == baseline.Address(address) || internet && (want.Addr().IsUnspecified() || has.Addr().IsUnspecified())
		alike := (c.family == s.family || c.takesIPv4(has) && s.takesIPv4(want)) && (c.kind == abi.Datagrams) == (s.kind == abi.Datagrams)
		if c != s && overlaps && alike && c.owner.Process.Host == s.owner.Process.Host {
			all = append(all, c)
		}
	}
	return all
}

// takesIPv4 reports whether s, bound to an address, is reached by IPv4.
func (s *socket) takesIPv4(at netip.AddrPort) bool {
	return at.Addr().Is4() || at.Addr().IsUnspecified() && (s.v6Only == nil || !*s.v6Only)
}

func (s *socket) openLiveAt(time int64) bool { return s.recorded != nil && s.recorded.OpenAt(time) }

// sharedLive reports whether any lives of two processes each had one of some sockets at the same time in the recording.
func sharedLive(sockets []*socket, p, other *process) bool {
	for _, a := range sockets {
		for _, b := range sockets {
			theirs := a != b && a.owner.Process.Name == p.Process.Name && b.owner.Process.Name == other.Process.Name
			if theirs && a.recorded != nil && b.recorded != nil && (a.openLiveAt(b.recorded.OpenedAt) || b.openLiveAt(a.recorded.OpenedAt)) {
				return true
			}
		}
	}
	return false
}

package simkernel

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file answers a connect to an outside server.

// knowsOutsider reports whether a process of s's host has talked with an outside server at an address.
func (s *socket) knowsOutsider(address []byte) bool {
	w := s.owner.world
	server := w.outside[baseline.Address(address)]
	return server != nil && !w.network.oneMachine && slices.ContainsFunc(server.openings, func(o *baseline.Opening) bool {
		return o.Life.Process.Host == s.owner.Process.Host && o.Traits&abi.IsTagged == 0 && len(o.Exchanges) > 0
	})
}

// outage returns the error with which a connect to the outside fails, or 0. It ends as did the recorded one that was nearest in time.
func (s *socket) outage(q *Question, now int64) unix.Errno {
	w, address := s.owner.world, baseline.Address(s.remote)
	dials, known := w.dials[address]
	if !known {
		for _, p := range w.processes {
			for _, o := range p.Openings {
				// A log does not have the address of a connect that failed, only a digest of it.
				if o.DialSeq != 0 && (baseline.Address(o.Remote) == address || o.Refused && o.DialDigest == digestOn(o.FD, q, 1)) {
					dials = append(dials, o)
				}
			}
		}
		if !slices.ContainsFunc(dials, func(o *baseline.Opening) bool { return o.Refused }) {
			dials = nil
		}
		slices.SortStableFunc(dials, func(a, b *baseline.Opening) int { return cmp.Compare(a.OpenedAt, b.OpenedAt) })
		w.dials[address] = dials
	}
	if len(dials) == 0 {
		return 0
	}
	o := baseline.Nearest(dials, now, func(o *baseline.Opening) int64 { return o.OpenedAt })
	if o.Life != s.owner.Life || max(o.OpenedAt-now, now-o.OpenedAt) >= longWait {
		s.owner.assume(address, "it was down for part of the recording, and was taken to be up or down as at the nearest recorded connection")
	}
	if !o.Refused {
		return 0
	}
	return cmp.Or(o.DialErr, unix.ETIMEDOUT)
}

// callOutside connects s to an outside server, as the next connection that the process made to
// it in the recording. It reports false if that server is not known.
func (s *socket) callOutside(now int64) bool {
	p, address := s.owner, baseline.Address(s.remote)
	server := cmp.Or(p.world.outside[address], p.world.outside[s.reaches()])
	if server == nil && s.callStandIn(now) {
		return true
	} else if server == nil && p.world.Scope != nil && s.kind == abi.Stream && !p.world.network.refused[address] {
		s.dialCut()
		return true
	} else if server == nil {
		if !p.world.network.refused[address] {
			p.cannotAnswer(address, "the recording holds no connection to it, so it refused")
		}
		return false
	}
	s.talk = &talk{socket: s, with: server, script: &baseline.Opening{}, dialledAt: now}
	for _, o := range server.openings {
		if recorded := p.world.network.sockets[o]; o.Life == p.Life && o.Opened != 0 && !server.taken[o] &&
			(recorded == s || recorded.descriptors == 0 && !recorded.closed) {
			server.taken[o], s.talk.script, s.talk.randoms = true, o, slices.Clone(o.Randoms)
			break
		}
	}
	server.talks = append(server.talks, s.talk)
	if !s.talk.attach(nil) {
		s.talk.begin(now)
	}
	return true
}

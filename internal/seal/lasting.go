package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A kept connection whose port was replaced is known only by a lasting end that nothing else explains. Each needs one
// of its own. See journal/bugs/QP2-pool-behind-masquerade-stops-sealing.md.

// A contest is among a host's unpaired connections to one address. Those whose opening is not known are
// apart, since each may also be listed with its opening, from before its agent was upgraded.
type contest struct {
	peer    format.Endpoint
	undated bool
}

// A matching gives as many dialled ends as it can an accepted end each.
type matching struct {
	candidates map[*end][]*end // by dialled end
	holders    map[*end]*end   // by accepted end
	doubtful   map[*end]bool   // the dialled ends that some matching of this size leaves out
}

// isKept reports whether a dialled end has lasted as long as it must, if an accepted end of the same connection is lasting.
func (d *end) isKept() bool { return d.active[len(d.active)-1].To > d.opened+skew }

// hasLastingEnd reports whether a kept call has a lasting end, however those are shared among the connections that they might be.
func (u *unexplained) hasLastingEnd(c call) bool {
	key := contest{c.peer, c.opened == 0}
	fits := func(a *end) bool {
		return key.mayHold(c.end, a) && len(a.active.touching(c.other.From, c.other.To)) > 0
	}
	if !c.isKept() || !slices.ContainsFunc(u.lasting, fits) {
		return false
	}
	if u.matchings[key] == nil {
		u.matchings[key] = u.share(key, nil)
	}
	if c.paired { // by other traffic, so it was not among the rivals
		return !u.share(key, c.end).doubtful[c.end]
	}
	return !u.matchings[key].doubtful[c.end]
}

// mayHold reports whether a dialled end competes for an accepted one. A connection to the server's own address
// does too, unless its first bytes differ, as when it leads to a database there.
func (k contest) mayHold(d, a *end) bool {
	if d.peer != k.peer {
		return (d.opening == 0 || d.opening == a.opening) && slices.Contains(d.owners, a.host) && d.mayReach(a) && d.opensWith(a)
	}
	return k.undated == (d.opened == 0) && d.mayReach(a) && (k.undated || a.opened == 0 || d.opensWith(a))
}

// share matches the lasting ends with the unpaired connections of a contest, and one more if that is given.
func (u *unexplained) share(key contest, more *end) *matching {
	m := &matching{candidates: map[*end][]*end{}, holders: map[*end]*end{}, doubtful: map[*end]bool{}}
	for _, d := range u.kept {
		if d.paired && d != more {
			continue
		}
		for _, a := range u.lasting {
			if key.mayHold(d, a) {
				m.candidates[d] = append(m.candidates[d], a)
			}
		}
		if asked := (map[*end]bool{}); !m.place(d, asked) {
			for rival := range asked {
				m.doubtful[rival] = true
			}
		}
	}
	return m
}

// place finds d an end, if need be by moving others. If it fails, each that was asked could have been left out instead.
func (m *matching) place(d *end, asked map[*end]bool) bool {
	asked[d] = true
	i := slices.IndexFunc(m.candidates[d], func(a *end) bool { return m.holders[a] == nil })
	if i < 0 {
		i = slices.IndexFunc(m.candidates[d], func(a *end) bool {
			holder := m.holders[a]
			return !asked[holder] && !m.doubtful[holder] && m.place(holder, asked)
		})
	}
	if i >= 0 {
		m.holders[m.candidates[d][i]] = d
	}
	return i >= 0
}

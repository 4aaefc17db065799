package roster

import (
	"cmp"
	"net/netip"
	"slices"
)

// A Declaration is an operator's statement that a host may run services, whether or not it has an agent.
// While it stands, the host does not leave when its agent stops.
type Declaration struct {
	Host  string `json:"host"`
	Since int64  `json:"since"`
	Until int64  `json:"until,omitempty"` // if not 0, an operator removed the host at this time
}

// IsDeclared reports whether a declaration of a host stands.
func (r Roster) IsDeclared(host string) bool {
	return slices.ContainsFunc(r.Declarations, func(d Declaration) bool { return d.Host == host && d.Until == 0 })
}

// Declare declares a host. If it is not on the roster, it is absent from now until its agent joins.
func (r Roster) Declare(host string, addresses []netip.Prefix, now int64) Roster {
	var news Roster
	latest, known := r.Latest(host)
	since := max(now, r.Through, latest.Until, r.LastRemoval(host)) + 1
	if !known || len(r.RemovalsOf(latest)) > 0 {
		news.Members = []Member{{Host: host, Since: since, Until: since, Declared: true}}
	}
	if !r.IsDeclared(host) {
		news.Declarations = []Declaration{{Host: host, Since: since}}
	}
	r = r.Merge(news)
	for _, prefix := range addresses {
		r = r.addAddress(Address{Host: host, Prefix: prefix}, now)
	}
	return r
}

// longestCut is the most time, in µs, that one cut closes unless the recorders have been down.
const longestCut = 5_000_000

// Expect declares the hosts that a config lists, but for those whose declaration an operator has ended, and that have not come back.
// They are awaited from closed on, which is Through as it was last stored: recorders that were down or restored may close hours at once.
func (r Roster) Expect(hosts []string, closed, now int64) Roster {
	through := r.Through
	if through == 0 || len(hosts) == 0 {
		return r
	}
	presumes := closed != 0 && now-closed > longestCut
	if closed == 0 { // this is the first cut
		closed = through
		for _, m := range r.Members {
			closed = min(closed, m.Since-1)
		}
	}
	r.Through = closed
	for _, host := range hosts {
		wasDeclared := slices.ContainsFunc(r.Declarations, func(d Declaration) bool { return d.Host == host })
		if !wasDeclared || !r.IsDeclared(host) && r.Awaits(host) {
			isNew := !r.Awaits(host)
			r = r.Declare(host, nil, 0)
			if latest, _ := r.Latest(host); isNew && presumes {
				r.Members[slices.Index(r.Members, latest)].Presumed = now // Declare has made a new list
			}
		}
	}
	return r.Close(through)
}

// Dismiss is an operator's removal of a host, which also ends its declaration. Repeating it changes nothing.
func (r Roster) Dismiss(host string, now int64) Roster {
	if _, known := r.Latest(host); known && !r.Awaits(host) {
		return r
	}
	var ended []Declaration
	for _, d := range r.Declarations {
		if d.Host == host && d.Until == 0 {
			d.Until = max(now, r.Through, d.Since)
			ended = append(ended, d)
		}
	}
	return r.Merge(Roster{Declarations: ended}).Remove(host, max(now, r.Through), false)
}

// Amend merges in a recorder's decisions, but for the removals of hosts that were declared, or came back, meanwhile.
func (r Roster) Amend(decisions Roster) Roster {
	decisions.Removals = slices.DeleteFunc(slices.Clone(decisions.Removals), func(removal Removal) bool {
		return r.IsDeclared(removal.Host) || removal.Left && r.JoinedAfter(removal.Host, removal.After)
	})
	return r.Merge(decisions)
}

func mergeDeclarations(a, b []Declaration) []Declaration {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Declaration) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since), cmp.Compare(b.Until, a.Until))
	})
	return slices.CompactFunc(all, func(a, b Declaration) bool { return a.Host == b.Host && a.Since == b.Since })
}

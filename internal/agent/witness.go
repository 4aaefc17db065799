package agent

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/fleettime"
)

// A majority of recorders can forget a host, if one of them is restored from a snapshot with its memory.
// The other hosts have seen that host on the board, and put it back.
type witness struct {
	absent map[string]int64 // for each host on the board, the last time before that at which it was not
	looked int64            // when the board last showed just those hosts

	forgotten []string // as in a roster.Applicant, during a join
	since     int64
}

// checkForgotten is told of each change to the board's list of hosts. It reports whether every host that
// has gone from it is known to the roster; if not, it must be told again.
func (a *agent) checkForgotten(ctx context.Context, present []string) bool {
	w := &a.witness
	absent := map[string]int64{}
	for _, key := range present {
		absent[hostOf(key)] = cmp.Or(w.absent[hostOf(key)], w.looked, 1)
	}
	var gone []string
	fenced := a.fenced()
	for host := range w.absent {
		if absent[host] == 0 && !slices.Contains(fenced, host) {
			gone = append(gone, host)
		}
	}
	if len(gone) > 0 {
		r, err := a.cluster.Roster(ctx, 0)
		if err != nil {
			return false
		}
		gone = slices.DeleteFunc(gone, func(host string) bool { return r.Knows(host) || w.looked < r.Horizon })
	}
	if len(gone) > 0 {
		slices.Sort(gone)
		first := slices.MinFunc(gone, func(a, b string) int { return cmp.Compare(w.absent[a], w.absent[b]) })
		a.Log.Warn("the recorders have forgotten some hosts; was one restored from a snapshot?", "hosts", gone)
		w.forgotten, w.since = gone, w.absent[first]-fleettime.MaxAhead.Microseconds()
		_, err := a.join(ctx)
		if w.forgotten, w.since = nil, 0; err != nil {
			return false
		}
	}
	w.absent = absent
	return true
}

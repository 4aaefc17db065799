package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A read names its sender, and not when that lived. So the search for a sender in earlier summaries must
// end somewhere, and a sender that was last reported before that point is unknown, whatever the horizon.

// sender returns the log of one of a process's events, or nil if no summary from some time on reports it.
func (v *Verdict) sender(id format.ProcessID, seq uint64, since int64) *log {
	l := v.logOf(id, seq)
	if l == nil || l.reported < since {
		return nil
	}
	return l
}

// A silentSender is a process that was running when its host's summaries stopped, before the horizon. Its services may go on for
// hours, as when only its agent is down. Their readers keep what they send, so all that earlier evidence would add is who they are.
type silentSender struct {
	host     *host
	reported int64  // the Time of its last report
	next     uint64 // and that report's Next
}

func (v *Verdict) gatherSilent(lasts []*format.Summary) {
	v.silent = map[format.ProcessID]silentSender{}
	for _, s := range lasts {
		i, known := slices.BinarySearchFunc(v.hosts, s.HostID(), func(h *host, id hostid.ID) int { return hostid.Compare(h.ID, id) })
		if !known || !sensible(s) || len(v.hosts[i].summaries) > 0 {
			continue
		}
		for _, r := range s.Reports {
			if !r.Exited && r.Next >= v.silent[r.ID].next {
				v.silent[r.ID] = silentSender{v.hosts[i], s.Time, r.Next}
			}
		}
	}
}

// WantsSenders reports whether some of what WantsEarlier wants is only to know a sender, which Evidence.Lasts may name.
func (v *Verdict) WantsSenders(from, to int64) bool {
	return slices.ContainsFunc(v.obstacles, func(o obstacle) bool {
		return o.earlier && (o.unknown || o.wait.Host == UnknownHost) && o.from <= to && o.to >= from
	})
}

// recall is how far back to look for the senders of the payloads that a run kept. A replay needs none
// of them, so that is not far, until a host has been removed and an unknown sender may be on it.
func (v *Verdict) recall(r run) int64 {
	if r.To > v.firstRemoval {
		return r.From - 2*v.runUp
	}
	return r.From - v.runUp/4
}

// hides reports whether there may be summaries from some time on that are before the horizon.
func (v *Verdict) hides(since int64) bool { return v.horizon > max(since, v.Began) }

// awaits reports whether a summary of some time from one instant through another is still to come.
func (v *Verdict) awaits(from, to int64) bool {
	return slices.ContainsFunc(v.awaited, func(s Stretch) bool { return s.From <= to && s.To >= from })
}

// onlyFenced reports whether such a summary may still come, but only from a host that is fenced.
func (v *Verdict) onlyFenced(from, to int64) bool {
	return !v.awaits(from, to) && slices.ContainsFunc(v.fenced, func(s Stretch) bool { return s.From <= to && s.To >= from })
}

// awaitsAllAfter reports whether all time from an instant on is open.
func (v *Verdict) awaitsAllAfter(t int64) bool {
	return slices.ContainsFunc(v.awaited, func(s Stretch) bool { return s.From <= t && s.To >= never })
}

func unknownSender(id format.ProcessID, earlier bool) obstacle {
	return obstacle{state: Open, earlier: earlier, unknown: true, wait: Wait{Process: id.String(), For: "the log of this unknown sender"}}
}

package recorder

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// silentStreams tells the sweeper what a host may still need that has shipped nothing since the horizon.
//
// An agent ships a binary, or the base of a checkpoint, once, and its later summaries only name it. Those may be in
// its spool for any length of time. So what its last summaries name is kept until it has caught up, left or been removed.
type silentStreams map[string]silence // by the key of a seal.Stream

type silence struct {
	from  int64 // the checkpoints in the stream's summaries from this time on are kept
	last  int64 // the time of its last summary, which tells readers what processes it ran
	until int64 // in the fleet's time; a host that has caught up may take a run-up to name those chunks again
}

// update reports whether it has changed what is kept. Margin returns how far back a summary of some time may refer.
func (ss silentStreams) update(published seal.Manifest, horizon, now int64, margin func(at int64) int64) (changed bool) {
	unended := map[string]bool{}
	for _, stream := range published.UnendedStreams() {
		unended[stream.Key] = true
		if heard := max(stream.Stored, stream.Since); heard < horizon {
			s, known := ss[stream.Key]
			if !known {
				s.from, changed = heard-margin(heard), true
			}
			if s.last != stream.Stored {
				s.last, changed = stream.Stored, true
			}
			s.until = now + margin(now)
			ss[stream.Key] = s
		}
	}
	for key, s := range ss {
		if !unended[key] || s.until < now {
			delete(ss, key)
			changed = true
		}
	}
	return changed
}

// endsWith reports whether a summary is the last of a silent stream.
func (ss silentStreams) endsWith(summary *format.Summary) bool {
	return slices.ContainsFunc(seal.StreamsOf(summary), func(key string) bool {
		s, silent := ss[key]
		return silent && summary.Time == s.last
	})
}

// keeps returns those of a summary's chunks that its silent host may name again.
func (ss silentStreams) keeps(summary *format.Summary) (names []format.Hash) {
	if len(ss) == 0 || !slices.ContainsFunc(seal.StreamsOf(summary), func(key string) bool {
		s, silent := ss[key]
		return silent && summary.Time >= s.from
	}) {
		return nil
	}
	for _, r := range summary.Reports {
		for _, image := range r.Images {
			names = append(append(names, image.Pieces...), image.Binary...)
		}
	}
	return names
}

// A lastSummary is that of a host, or of one of its machines.
type lastSummary struct {
	host string
	time int64
}

// lastsOfEnded returns until when the last summary is needed of each host that has been removed, and of each machine that has ended.
// Without it, a pull of other processes in the time of its silence must allow for that host having run any of them.
func (s *sweeper) lastsOfEnded(published seal.Manifest) map[lastSummary]int64 {
	lasts := map[lastSummary]int64{}
	note := func(last lastSummary, ended int64) {
		// A reader looks for the hosts that were removed within two run-ups of its evidence.
		isPinned := func(p retention.Pin) bool { return last.time <= p.To && ended >= p.From-3*s.margins[p.Key()] }
		if slices.ContainsFunc(s.pins, isPinned) {
			ended = forever
		}
		lasts[last] = max(lasts[last], ended)
	}
	for host, stored := range published.Stored {
		member, _ := published.Roster.Latest(host)
		if removal := published.Removal(member); removal.After != 0 && !removal.Left {
			note(lastSummary{host, stored}, removal.After)
		}
	}
	for _, in := range published.Roster.Incarnations {
		if in.Until != 0 {
			note(lastSummary{in.Host, published.Chains[roster.Key(in.Host, in.ID)]}, in.Until)
		}
	}
	return lasts
}

package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// stride is the most of one host's time that a turn copies. A backlog is therefore copied in
// steps that each count, and a host that is back after a week holds up no other.
const stride = 2 * minute

// A step is what one turn copies: the summaries that to vouches for and from does not.
type step struct {
	from, to map[string]int64 // by the key of a seal.Stream
	times    seal.Stretches   // where they are listed
	behind   []string         // the streams in which to falls short of what is published

	promised map[string]int64 // how far they reach, which is short of to if that falls within a promise
}

// A listed summary is one as the recorders hold it, and decoded.
type listed struct {
	*format.Summary
	item client.Item
}

func planStep(live seal.Manifest, from map[string]int64) step {
	s := step{from: from, to: maps.Clone(from), promised: map[string]int64{}}
	for _, stream := range live.Streams() {
		start := cmp.Or(from[stream.Key], stream.Since)
		if stream.Stored <= start {
			continue
		}
		to := min(stream.Stored, start+stride)
		s.to[stream.Key] = to
		s.times = append(s.times, seal.Stretch{From: max(from[stream.Key], to-stride), To: to})
		if to < stream.Stored {
			s.behind = append(s.behind, stream.Key)
		}
	}
	s.times = s.times.With()
	return s
}

// positions returns how far a manifest vouches for each stream.
func positions(m seal.Manifest) map[string]int64 {
	all := map[string]int64{}
	maps.Copy(all, m.Stored)
	maps.Copy(all, m.Chains)
	return all
}

// cutBack returns a manifest that vouches only for what is copied once the step is done.
func (s *step) cutBack(live seal.Manifest) seal.Manifest {
	cut := func(published map[string]int64) map[string]int64 {
		copied := map[string]int64{}
		for key := range published {
			if to, begun := s.to[key]; begun {
				copied[key] = to
			}
		}
		return copied
	}
	live.Stored, live.Chains = cut(live.Stored), cut(live.Chains)
	return live
}

// through returns the time up to which everything is copied once the step is done.
func (s *step) through(live seal.Manifest) int64 {
	through := live.SettledByMachine()
	for _, key := range s.behind {
		through = min(through, s.promised[key])
	}
	return through
}

// list returns a step's summaries, and reports whether that is surely all.
func (c *Copier) list(ctx context.Context, s *step) (summaries []listed, sure bool, err error) {
	sure = true
	// An agent that is killed before its bookmark moves leaves a promise behind. Its successor dates a backlog
	// by the promise before that one, which may be behind the mark, and then makes a promise that begins there.
	repeated := map[int64][]string{} // the hosts with such a promise, by its Since
	take := func(times seal.Stretch, wanted func(*format.Summary) bool) error {
		listing, err := c.cluster.List(ctx, client.TopicSummaries, times.From, times.To)
		if err != nil {
			return err
		}
		sure = sure && listing.Complete
		for _, e := range listing.Entries {
			summary, err := format.ParseSummary(e.Summary)
			if err != nil {
				return fmt.Errorf("item %x: %w", e.ID, err)
			}
			if wanted(summary) {
				summaries = append(summaries, listed{summary, client.Item{ID: e.ID, Topic: client.TopicSummaries, Time: e.Time, Summary: e.Summary}})
			}
		}
		return nil
	}
	isNew := func(summary *format.Summary) (found bool) {
		for _, key := range seal.StreamsOf(summary) {
			if !seal.Vouches(s.to[key], summary) || seal.Vouches(s.from[key], summary) {
				continue
			}
			found, s.promised[key] = true, max(s.promised[key], summary.Time)
			if summary.Since < s.from[key] {
				repeated[summary.Since] = append(repeated[summary.Since], summary.Host)
			}
		}
		return found
	}
	for _, times := range s.times {
		if err := take(times, isNew); err != nil {
			return nil, false, err
		}
	}
	for at, hosts := range repeated {
		isBacklog := func(summary *format.Summary) bool { return summary.Since == at && slices.Contains(hosts, summary.Host) }
		if err := take(seal.Stretch{From: at, To: at}, isBacklog); err != nil {
			return nil, false, err
		}
	}
	return summaries, sure, nil
}

// follow moves each machine's last promise past a step's summaries, and adds to Unsettled the time that
// they pass over with no reason given.
func (m *Mark) follow(s *step, summaries []listed) {
	promised := map[string]int64{}
	maps.Copy(promised, m.Promised)
	for _, summary := range slices.SortedFunc(slices.Values(summaries), func(a, b listed) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(b.Lost, a.Lost))
	}) {
		key, machines := roster.Key(summary.Host, summary.Incarnation), m.Manifest.Roster.IncarnationsOf(summary.Host)
		i := slices.IndexFunc(machines, func(in roster.Incarnation) bool { return in.ID == summary.Incarnation })
		if i < 0 || !seal.Vouches(s.to[key], summary.Summary) {
			continue
		}
		if summary.Since > promised[key] && summary.Lost == "" {
			m.Unsettled = withSkips(m.Unsettled, key, m.Manifest.Enrolment(machines[i]).Within(promised[key]+1, summary.Since))
		}
		promised[key] = max(promised[key], summary.Time)
	}
	m.Promised = promised
}

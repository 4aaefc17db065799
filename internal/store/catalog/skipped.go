package catalog

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// If every recorder of a fleet is restored, no seal is left of the time that was destroyed. Only a seal.Skip shows the loss.

// lostSkips returns those of a verdict's skips that no recorder and no archive can fill.
func (v *view) lostSkips(verdict *seal.Verdict) []seal.Skip {
	return slices.DeleteFunc(slices.Clone(verdict.Skips()), func(skip seal.Skip) bool {
		i := slices.IndexFunc(v.manifests, func(m seal.Manifest) bool { return m.Cluster == skip.Host.Cluster })
		return i < 0 || v.mayHoldMore(i) || v.hasUnreadArchive(i)
	})
}

// spansOf is Verdict.Spans, but calls time lost if it waits for summaries that have been destroyed.
func (v *view) spansOf(verdict *seal.Verdict, from, to int64) (spans []seal.Span) {
	skips := v.lostSkips(verdict)
	skipped := timesOf(skips)
	for _, s := range skipped.Around(from, to) {
		spans = append(spans, verdict.Spans(s.From, s.To)...)
	}
	for _, s := range skipped.Within(from, to) {
		for _, span := range verdict.Spans(s.From, s.To) {
			spans = append(spans, withSkips(span, skips))
		}
	}
	return spans
}

func withSkips(s seal.Span, skips []seal.Skip) seal.Span {
	var holes []seal.Hole
	for _, skip := range skips {
		wait := seal.Wait{Cluster: skip.Host.Cluster, Host: skip.Host.Name, For: seal.AwaitedLog}
		if skip.From <= s.To && skip.To >= s.From && slices.Contains(s.Waits, wait) {
			holes = append(holes, seal.Hole{
				Process: format.Process{Host: wait.Host, Cluster: wait.Cluster},
				Hole:    format.Hole{From: max(skip.From, s.From), To: min(skip.To, s.To), Cause: destroyed},
			})
		}
	}
	if len(holes) == 0 {
		return s
	}
	return seal.Span{From: s.From, State: seal.Lost, Holes: holes}.Then(seal.Span{To: s.To, Holes: s.Holes})
}

func timesOf(skips []seal.Skip) seal.Stretches {
	var times []seal.Stretch
	for _, skip := range skips {
		times = append(times, skip.Stretch)
	}
	return seal.Stretches{}.With(times...)
}

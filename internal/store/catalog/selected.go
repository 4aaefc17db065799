package catalog

import (
	"slices"

	"reprise.dev/reprise/internal/seal"
)

// While no selected process has been found, any absent host may have run one. A long span is judged a page at a time, and
// the process may first show in a later page.
//
// Invariant: a selection is matched once for the whole span. If a page was held back for want of a name that a later one has,
// the span is judged again.

// selected is what the verdicts on a span have found of a selection.
type selected struct {
	Matches []seal.Match
	// Wanting says that some verdict was held back for want of a name, when it knew only Known of them.
	Wanting bool
	Known   int
}

// note takes in the matches of one verdict, and whether it was held back for want of others.
func (s *selected) note(matches []seal.Match, wanting bool) {
	s.add(selected{Matches: matches})
	s.add(selected{Wanting: wanting, Known: len(s.Matches)})
}

func (s *selected) add(other selected) {
	s.Matches = seal.JoinMatches(slices.Concat(s.Matches, other.Matches))
	if other.Wanting && (!s.Wanting || other.Known < s.Known) {
		s.Wanting, s.Known = true, other.Known
	}
}

// withAllNames calls judge, and once more if one of its verdicts was held back for want of a name that was found later.
func withAllNames[T any](v *view, judge func() (T, error)) (T, error) {
	v.selected.Wanting = false
	result, err := judge()
	if err != nil || !v.selected.Wanting || v.selected.Known == len(v.selected.Matches) {
		return result, err
	}
	return judge()
}

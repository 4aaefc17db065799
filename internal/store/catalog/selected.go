package catalog

import "slices"

// While no selected process has been found, any absent host may have run one. A long span is judged a page at a time, and
// the process may first show in a later page.
//
// Invariant: a selection is matched once for the whole span. If a page was held back for want of a name that a later one has,
// the span is judged again.

// selected is what the verdicts on a span have found of a selection.
type selected struct {
	Names []string // in order
	// Wanting says that some verdict was held back for want of a name, when it knew only Known of them.
	Wanting bool
	Known   int
}

// note takes in the names in one verdict, and whether it was held back for want of others.
func (s *selected) note(names []string, wanting bool) {
	s.add(selected{Names: names})
	s.add(selected{Wanting: wanting, Known: len(s.Names)})
}

func (s *selected) add(other selected) {
	s.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Names, other.Names))))
	if other.Wanting && (!s.Wanting || other.Known < s.Known) {
		s.Wanting, s.Known = true, other.Known
	}
}

// withAllNames calls judge, and once more if one of its verdicts was held back for want of a name that was found later.
func withAllNames[T any](v *view, judge func() (T, error)) (T, error) {
	v.selected.Wanting = false
	result, err := judge()
	if err != nil || !v.selected.Wanting || v.selected.Known == len(v.selected.Names) {
		return result, err
	}
	return judge()
}

package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// Standing holds the live faults that something could have set off in one life. Each one's Until is when it ended, was cleared or was spent.
type Standing []abi.Rule

// Take applies a record that lists the faults.
func (s *Standing) Take(list *abi.Record) {
	var ids []uint64
	for rest := faultmatch.Listed(list.Data); ; {
		rule, after, ok := faultmatch.NextListed(rest)
		if !ok {
			break
		}
		rest, ids = after, append(ids, rule.ID)
		if !slices.ContainsFunc(*s, func(r abi.Rule) bool { return r.ID == rule.ID && r.Until == rule.Until }) {
			*s = append(*s, rule)
		}
	}
	for i := range *s {
		if r := &(*s)[i]; !slices.Contains(ids, r.ID) {
			r.Until = min(r.Until, list.Time)
		}
	}
}

// Outlasts reports whether any of them stands after a time.
func (s Standing) Outlasts(time int64) bool {
	return slices.ContainsFunc(s, func(r abi.Rule) bool { return r.Until > time })
}

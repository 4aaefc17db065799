package stores

import (
	"regexp"
	"slices"
	"strings"
)

// longestTrip is how long after a request a write may have been sent, in µs, and still have reached the server first.
const longestTrip = 100_000

var (
	insertion   = regexp.MustCompile(`(?is)^\s*insert\b`)
	upsert      = regexp.MustCompile(`(?is)^\s*insert\b[^\x00]*\bdo\s+update\b`)
	conditional = regexp.MustCompile(`(?is)^[^\x00]*\b(where|returning|select)\b`)
	increment   = regexp.MustCompile(`^[hz]?(in|de)cr(by(float)?)?\x00`)
)

// IsCount reports whether a command of a key-value store, given by its name, only adds to a counter.
func IsCount(command string) bool { return increment.MatchString(strings.ToLower(command) + "\x00") }

// A Bearing is a recorded write that may bear on an answer.
type Bearing struct {
	Write *Call
	// Counts says that both only add to a counter, in one step, so that neither can come between a read and a write of the other's.
	Counts bool
}

// Bearings returns, for each of a rerun's calls, the recorded ones from a time on that wrote to its rows or keys before it.
func (s *Server) Bearings(rerun []*Call, from int64) map[*Call][]Bearing {
	s.decode(rerun)
	all := map[*Call][]Bearing{}
	for _, c := range rerun {
		for _, recorded := range s.Recorded {
			if recorded.Sent < from || recorded.Sent > c.Sent+longestTrip {
				continue
			}
			if bears, counts := recorded.mayAffect(c); bears {
				all[c] = append(all[c], Bearing{recorded, counts})
			}
		}
	}
	return all
}

func (c *Call) mayAffect(other *Call) (bears, counts bool) {
	counts = true
	for _, w := range c.ops {
		for _, o := range other.ops {
			if w.mayAffect(o) {
				bears, counts = true, counts && increment.MatchString(w.shape) && increment.MatchString(o.shape)
			}
		}
	}
	return bears, counts
}

// mayAffect reports whether an op may change the answer to another.
func (o *op) mayAffect(other *op) bool {
	switch {
	case !o.writes || other.blind || !o.scope.overlaps(other.scope) || o.addsRowOutside(other.scope):
		return false
	case conditional.MatchString(other.shape) || other.scope.tables == nil:
		return true
	case upsert.MatchString(other.shape): // it writes one row, whatever the table holds
		return false
	case insertion.MatchString(other.shape) && insertion.MatchString(o.shape): // two rows collide only in a value
		return slices.ContainsFunc(o.values, func(c cell) bool { return other.hasValue(c.text) })
	}
	return true
}

// addsRowOutside reports whether an op can only add a row, which has another value in a column that a scope fixes.
func (o *op) addsRowOutside(s scope) bool {
	if !o.addsRows() || upsert.MatchString(o.shape) {
		return false
	}
	for column, v := range s.fixed {
		known := slices.ContainsFunc(o.values, func(c cell) bool { return c.column == column })
		if known && v.text != "" && !o.hasValue(v.text) {
			return true
		}
	}
	return false
}

func (o *op) hasValue(text string) bool {
	return slices.ContainsFunc(o.values, func(c cell) bool { return c.text == text })
}

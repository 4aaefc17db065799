package stores

import (
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/parallel"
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
// It also looks among the writes of some other clients, which may be nil.
func (s *Server) Bearings(rerun []*Call, others *Writes, from int64) map[*Call][]Bearing {
	s.decode(rerun)
	own, found := IndexWrites(s.Recorded), make([][]Bearing, len(rerun))
	parallel.For(len(rerun), func(i int) {
		c := rerun[i]
		var readers []reader
		for _, o := range c.ops {
			readers = append(readers, readerOf(o))
		}
		theirs := slices.DeleteFunc(others.near(c, from, c.Sent+longestTrip), (*Call).onlyEndsSession)
		for _, recorded := range slices.Concat(own.near(c, from, c.Sent+longestTrip), theirs) {
			if bears, counts := recorded.mayAffect(readers); bears {
				found[i] = append(found[i], Bearing{recorded, counts})
			}
		}
	})
	all := map[*Call][]Bearing{}
	for i, c := range rerun {
		if found[i] != nil {
			all[c] = found[i]
		}
	}
	return all
}

// onlyEndsSession reports whether all that a call may do is to free locks. A copy ends another client's session when the recording
// does, so that client need not run. A large fleet's pools end some every second.
func (c *Call) onlyEndsSession() bool {
	return !slices.ContainsFunc(c.ops, func(o *op) bool { return o.writes && o.text != sessionEnd })
}

// A reader is an op, with the form of its words, which is matched once for all the writes.
type reader struct {
	*op
	isConditional, isUpsert, isInsertion, isIncrement bool
}

func readerOf(o *op) reader {
	return reader{o, conditional.MatchString(o.shape), upsert.MatchString(o.shape), insertion.MatchString(o.shape), increment.MatchString(o.shape)}
}

func (c *Call) mayAffect(readers []reader) (bears, counts bool) {
	counts = true
	for _, w := range c.ops {
		for _, r := range readers {
			if w.mayAffect(r) {
				bears, counts = true, counts && r.isIncrement && increment.MatchString(w.shape)
			}
		}
	}
	return bears, counts
}

// mayAffect reports whether an op may change the answer to another.
func (o *op) mayAffect(other reader) bool {
	switch {
	case !o.writes || other.blind || !o.scope.overlaps(other.scope) || o.addsRowOutside(other.scope):
		return false
	case other.isConditional || other.scope.tables == nil:
		return true
	case other.isUpsert: // it writes one row, whatever the table holds
		return false
	case other.isInsertion && (o.addsRows() || insertion.MatchString(o.shape)): // two rows collide only in a value
		return slices.ContainsFunc(o.values, func(c cell) bool { return other.hasValue(c.text) })
	}
	return true
}

// addsRowOutside reports whether an op can only add a row, which has another value in a column that a scope fixes.
func (o *op) addsRowOutside(s scope) bool {
	if !o.addsRows() || o.updatesOlderRow {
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

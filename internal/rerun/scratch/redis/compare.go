package redis

import (
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

var unordered = map[string]int{"smembers": 1, "sinter": 1, "sunion": 1, "sdiff": 1, "keys": 1, "hkeys": 1, "hvals": 1, "hgetall": 2}

// Same is for engine.Image. Two servers list a set in different orders, and their clocks differ a little.
func (*image) Same(recorded *engine.Request, answer []byte) bool {
	return eachAnswer(recorded, answer, same)
}

// Reordered is for engine.Image.
func (m *image) Reordered(recorded *engine.Request, answer []byte) bool {
	return m.Same(recorded, answer) && !eachAnswer(recorded, answer, func(name string, was, is value) bool { return unordered[name] == 0 || equal(was, is) })
}

// eachAnswer reports whether something holds of the recorded answer and another, for each command that a request carried out.
func eachAnswer(recorded *engine.Request, answer []byte, holds func(name string, was, is value) bool) bool {
	was, is := parse(recorded.Answer), parse(answer)
	if recorded.Statement != "exec" || len(was.Items) == 0 || len(was.Items) != len(is.Items) || len(was.Items) > recorded.Index {
		return holds(recorded.Statement, was, is)
	}
	for i, o := range outcomes(recorded) {
		if !holds(o.args[0], o.answer, is.Items[i]) {
			return false
		}
	}
	return true
}

func same(name string, was, is value) bool {
	switch {
	case was.Kind != is.Kind:
		return false
	case unordered[name] > 0 && !was.IsError():
		sorted := func(v value) [][]string {
			return slices.SortedFunc(slices.Chunk(texts(v), unordered[name]), slices.Compare)
		}
		return slices.EqualFunc(sorted(was), sorted(is), slices.Equal)
	case name == "pttl" && !was.IsError():
		const tolerance = 5                    // ms
		a, _ := strconv.Atoi(string(was.Text)) // both are integers
		b, _ := strconv.Atoi(string(is.Text))
		return a == b || min(a, b) > 0 && max(a-b, b-a) <= tolerance
	}
	return equal(was, is)
}

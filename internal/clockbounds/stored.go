package clockbounds

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sort"
)

// Scales is the part of an Estimate that places readings on the shared time line. It can be stored.
type Scales struct {
	vertex map[ID]int
	scales []Scale // by vertex
}

// Scales returns the estimate's.
func (e *Estimate) Scales() *Scales { return &Scales{e.vertex, e.scales} }

// Of returns a clock's vertex, as Graph.Vertex does, and its scale, as Estimate.Scale does.
func (s *Scales) Of(id ID) (vertex int, scale *Scale, known bool) {
	vertex, known = s.vertex[id]
	if known && len(s.scales[vertex].knots) > 0 {
		scale = &s.scales[vertex]
	}
	return vertex, scale, known
}

// Within returns scales that give the same times as these from one time through another.
func (s *Scales) Within(from, to int64) *Scales {
	within := &Scales{s.vertex, make([]Scale, len(s.scales))}
	for v, scale := range s.scales {
		after := func(t int64) int {
			return sort.Search(len(scale.knots), func(i int) bool { return scale.knots[i].time > t })
		}
		within.scales[v].knots = scale.knots[max(after(from)-1, 0):min(after(to)+1, len(scale.knots))]
	}
	return within
}

// Encode returns varints: the number of knots, and each less the knot before. A nil scale has none.
func (s *Scale) Encode() []byte {
	knots := cmp.Or(s, new(Scale)).knots
	b, last := binary.AppendVarint(nil, int64(len(knots))), knot{}
	for _, k := range knots {
		b, last = binary.AppendVarint(binary.AppendVarint(b, k.reading-last.reading), k.time-last.time), k
	}
	return b
}

// Encode returns varints: each scale, and then each clock's vertex.
func (s *Scales) Encode() []byte {
	b := binary.AppendVarint(nil, int64(len(s.scales)))
	for _, scale := range s.scales {
		b = append(b, scale.Encode()...)
	}
	for _, id := range slices.Sorted(maps.Keys(s.vertex)) {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(id)), int64(s.vertex[id]))
	}
	return b
}

// ParseScales decodes what Encode returned.
func ParseScales(b []byte) (*Scales, error) {
	failed := false
	next := func() int64 {
		v, n := binary.Varint(b)
		failed = failed || n <= 0
		b = b[max(n, 0):]
		return v
	}
	below := func(limit int) int {
		n := next()
		failed = failed || n < 0 || n >= int64(limit)
		if failed {
			return 0
		}
		return int(n)
	}
	s := &Scales{vertex: map[ID]int{}, scales: make([]Scale, below(len(b)))}
	for v := range s.scales {
		var last knot
		for range below(len(b)) {
			last = knot{last.reading + next(), last.time + next()}
			s.scales[v].knots = append(s.scales[v].knots, last)
		}
	}
	for len(b) > 0 && !failed {
		id := ID(next())
		s.vertex[id] = below(len(s.scales))
	}
	if failed {
		return nil, errors.New("the clocks' scales cannot be read")
	}
	return s, nil
}

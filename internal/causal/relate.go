package causal

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A Span is some of one process's events: those numbered First through Last, and stamped Since
// through Through.
type Span struct {
	Process, First, Last uint64
	Since, Through       int64
}

// Logs are a run's steps. They are asked about many spans at once, so that they can answer in parallel.
type Logs interface {
	// Processes lists them all.
	Processes() []uint64
	// Heard returns, for each span, the latest event that it heard of each process. It may also
	// tell of what was heard before the span, but not after its Last.
	Heard(spans []Span) [][]ID
	// Hearing returns the first step by which a process hears of an event or of a later one of the
	// same process. There is one, and it is not stamped before since.
	Hearing(process uint64, of ID, since int64) Step
	// Last returns the last step of a kind in each span that has one. A Leave that may have begun
	// within a span counts, even if it is stamped after it.
	Last(kind StepKind, spans []Span) []Step
}

// A History is what is known of a run.
type History struct {
	Logs
	// Every step stamped From through Through is known. Beyond these, some may be missing;
	// whatever follows on missing steps must then be given as a Return too.
	From, Through int64
	// Uncertainty is how much earlier than its cause an event may be stamped, if no tag joins them.
	Uncertainty int64
}

// Relate says how a stands to b.
func (h History) Relate(a, b Stamp) Answer {
	if a.ID == b.ID {
		return Answer{Relation: Same}
	}
	relation := Before
	if Compare(a, b) > 0 {
		a, b, relation = b, a, After
	}
	path, past := h.search(a, a.Time-h.Uncertainty, b.ID)
	if path != nil {
		return Answer{Relation: relation, Chain: h.follow(a, path)}
	}
	// With no tag to order them, even the event that is stamped later may be the cause.
	d := h.detour(a, past)
	if d == nil && b.Time-h.Uncertainty <= a.Time {
		_, past = h.search(b, b.Time-h.Uncertainty, a.ID)
		d = h.detour(b, past)
	}
	if d != nil {
		return Answer{Relation: Unknown, Detour: d}
	}
	return Answer{Relation: Concurrent}
}

// A link is an event that leads to where a search began, and the next such event on the way.
type link struct {
	ID
	next *link
}

// search goes back from some events as far as a time, a hop in each round. If it comes to a or
// to a later event of a's process, it returns the path from there, which has the fewest hops.
// If not, it returns all of the events' past.
func (h History) search(a Stamp, since int64, ends ...ID) (path *link, past []Span) {
	last := map[uint64]*link{} // each process's last event that is known to lead to an end
	fresh := map[uint64]Span{} // the events that have been found, and not yet looked at
	reach := func(e ID, next *link) {
		known := last[e.Process]
		if known != nil && known.Seq >= e.Seq {
			return
		}
		span, begun := fresh[e.Process]
		if span.Process, span.Last, span.Since, span.Through = e.Process, e.Seq, since, math.MaxInt64; !begun && known != nil {
			span.First = known.Seq + 1
		}
		last[e.Process], fresh[e.Process] = &link{e, next}, span
	}
	for _, e := range ends {
		reach(e, nil)
	}
	byProcess := func(a, b Span) int { return cmp.Compare(a.Process, b.Process) }
	for len(fresh) > 0 {
		if l := last[a.Process]; l != nil && l.Seq >= a.Seq {
			return l, nil
		}
		spans := slices.SortedFunc(maps.Values(fresh), byProcess)
		hearers := make([]*link, len(spans))
		for i, span := range spans {
			hearers[i] = last[span.Process]
		}
		clear(fresh)
		for i, heard := range h.Heard(spans) {
			for _, e := range heard {
				reach(e, hearers[i])
			}
		}
	}
	for _, l := range last {
		past = append(past, Span{Process: l.Process, Last: l.Seq, Since: since, Through: math.MaxInt64})
	}
	slices.SortFunc(past, byProcess)
	return nil, past
}

// follow returns the earliest steps by which a passes along a path.
func (h History) follow(a Stamp, path *link) (chain []Step) {
	for l := path.next; l != nil; l = l.next {
		step := h.Hearing(l.Process, a.ID, a.Time)
		chain, a = append(chain, step), step.Stamp
	}
	return chain
}

// detour finds a way from a, through the outside, into some past. The outside is taken to be one
// peer that remembers everything, so it is enough to find a way out before the last way back in.
func (h History) detour(a Stamp, past []Span) *Detour {
	returns := h.Last(Return, past)
	if len(returns) == 0 {
		return nil
	}
	d := &Detour{Returned: slices.MaxFunc(returns, func(a, b Step) int { return Compare(a.Stamp, b.Stamp) })}
	if unlinked := h.Last(Unlinked, past); len(unlinked) > 0 {
		return &Detour{Returned: unlinked[0]}
	}
	limit := d.Returned.Time + h.Uncertainty
	if a.Time < h.From {
		return d
	}
	// A way out that is near is the quickest to find, and the likeliest to matter. One that is stamped
	// after the return is taken only if there is no other.
	const near = 50_000
	for _, through := range slices.Compact([]int64{min(a.Time+near, d.Returned.Time-1), d.Returned.Time - 1, min(limit, h.Through)}) {
		if d.Left = h.wayOut(a, through); d.Left != nil {
			return d
		}
	}
	if limit > h.Through {
		return d
	}
	return nil
}

// wayOut returns a Leave in a's future that is stamped no later than through, or nil.
func (h History) wayOut(a Stamp, through int64) *Step {
	var spans []Span
	for _, p := range h.Processes() {
		spans = append(spans, Span{Process: p, Last: math.MaxUint64, Since: a.Time, Through: through})
	}
	leaves := h.Last(Leave, spans)
	ends := make([]ID, len(leaves))
	for i, s := range leaves {
		ends[i] = s.ID
	}
	path, _ := h.search(a, a.Time, ends...)
	if path == nil {
		return nil
	}
	for path.next != nil {
		path = path.next
	}
	return &leaves[slices.Index(ends, path.ID)]
}

package scratch

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A search changes the order of requests that overlapped in time, between one rehearsal and the next. It is for writes,
// which a rehearsal cannot try twice.
type search struct {
	plan  *plan
	after constraints
	tried map[swap]bool
	last  map[*engine.Request]swap // the one that was made for each request that was wrong
}

// A swap puts one request ahead of another.
type swap struct{ first, second *engine.Request }

func newSearch(p *plan) *search {
	s := &search{plan: p, after: constraints{}, tried: map[swap]bool{}, last: map[*engine.Request]swap{}}
	for _, r := range p.requests {
		if first := r.Follows; first != nil {
			s.after[r], s.tried[swap{r, first}] = []*engine.Request{first}, true
		}
	}
	return s
}

// revise changes the constraints after a rehearsal, and reports whether another is worth making.
func (s *search) revise(steps map[*engine.Request]*step, wrong []*step) (revised bool) {
	wrong = slices.DeleteFunc(slices.Clone(wrong), func(w *step) bool { return s.plan.doubtOf(w) != nil })
	earlier := s.last
	s.last = map[*engine.Request]swap{}
	sorted := s.sortByAnswers(wrong)
	for _, w := range wrong {
		if sorted[w] {
			revised = true
			continue
		}
		if useless, ok := earlier[w.Request]; ok {
			s.remove(useless)
		}
		for _, other := range s.rivals(steps, w) {
			next := swap{other.Request, w.Request}
			if other.rank < w.rank {
				next = swap{w.Request, other.Request}
			}
			if s.add(next) {
				s.last[w.Request], sorted[other], revised = next, true, true
				break
			}
		}
	}
	return revised
}

// sortByAnswers handles requests that got each other's answers, as increments of one counter do. Each belongs where the request
// was that got its answer. It returns those for which it has added a constraint.
func (s *search) sortByAnswers(wrong []*step) map[*step]bool {
	const reach = 32 // how many of the nearest wrong requests are looked at
	belongs, sorted := map[*step]int{}, map[*step]bool{}
	near := func(i int) []*step { return wrong[max(i-reach, 0):min(i+reach, len(wrong))] }
	for i, w := range wrong {
		best := -1
		for _, other := range near(i) {
			if shared := sharedValues(w.Request, other.Request); other != w && other.Statement == w.Statement && shared > best && s.plan.image.Same(w.Request, other.answer) {
				belongs[w], best = other.rank, shared
			}
		}
	}
	for i, w := range wrong {
		for _, other := range near(i) {
			misplaced := belongs[w] != 0 && belongs[w] < belongs[other] && w.rank > other.rank
			if misplaced && overlap(w.Request, other.Request) && mayAffect(other.Request, w.Request) && s.add(swap{w.Request, other.Request}) {
				sorted[w], sorted[other] = true, true
			}
		}
	}
	return sorted
}

// rivals returns the writes that overlapped a request and may bear on it, the likeliest first.
func (s *search) rivals(steps map[*engine.Request]*step, w *step) (all []*step) {
	for _, r := range s.plan.requests {
		if r.Sent >= w.Answered {
			break
		}
		if overlap(r, w.Request) && mayAffect(r, w.Request) {
			all = append(all, steps[r])
		}
	}
	distance := func(a *step) int { return max(a.rank-w.rank, w.rank-a.rank) }
	slices.SortStableFunc(all, func(a, b *step) int {
		return cmp.Or(sharedValues(b.Request, w.Request)-sharedValues(a.Request, w.Request), distance(a)-distance(b))
	})
	return all
}

func overlap(a, b *engine.Request) bool {
	return a.Conn != b.Conn && a.Sent < b.Answered && b.Sent < a.Answered
}

// add makes a swap, unless it has been tried.
func (s *search) add(next swap) bool {
	if s.tried[next] {
		return false
	}
	s.remove(swap{next.second, next.first})
	s.tried[next], s.after[next.second] = true, append(s.after[next.second], next.first)
	return true
}

func (s *search) remove(old swap) {
	s.after[old.second] = slices.DeleteFunc(s.after[old.second], func(r *engine.Request) bool { return r == old.first })
}

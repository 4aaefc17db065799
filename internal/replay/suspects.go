package replay

import (
	"context"
	"slices"

	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// One worker's divergence may come of that worker's own memory or processor, so another machine replays the same segments.
//
// Invariant: no divergence that a task has returned is forgotten. It is the verdict, or the verdict is another divergence, or its segments were
// exact when they were replayed again, and it is then listed as Unrepeated. That holds for a head start's tasks too.

// An Unrepeated is a divergence that points to a faulty worker, or to a bug in Reprise.
type Unrepeated struct {
	Worker     string      `json:"worker"`
	Divergence *Divergence `json:"divergence"`
}

// addUnrepeated returns a list with those of some more that it lacks.
func addUnrepeated(list []Unrepeated, more ...Unrepeated) []Unrepeated {
	for _, u := range more {
		if u.Divergence != nil && !slices.ContainsFunc(list, func(v Unrepeated) bool { return v.Worker == u.Worker && v.Divergence.Event == u.Divergence.Event }) {
			list = append(list, u)
		}
	}
	return list
}

// sayingDiverged is said at once, since whoever deals the replay may fail before it has a report.
const sayingDiverged = "On worker %s the replay diverged at %v, so another machine repeats that."

// A suspect is a task that has diverged once.
type suspect struct {
	tasks.Task[batchArgs]
	Unrepeated
}

// suspect has a task that has diverged repeated elsewhere, and reports whether it will be. One that ran in this process is not.
func (d *dealing) suspect(t tasks.Task[batchArgs], r batchResult, worker string) bool {
	if worker == tasks.Here {
		return false
	}
	s := &suspect{t, Unrepeated{worker, r.Diverged}}
	d.suspects = append(d.suspects, s)
	d.noteSuspect(s)
	d.dealer.SayOnce("diverged "+worker, sayingDiverged, worker, r.Diverged.Event)
	return true
}

// noteDivergence takes that of a task which is not to be repeated, if it has one.
func (d *dealing) noteDivergence(r batchResult, worker string) {
	if r.Diverged != nil && r.Diverged.before(d.diverged) {
		d.diverged, d.foundHere = r.Diverged, worker == tasks.Here
	}
	if r.Stop != nil && r.Stop.before(d.stop) {
		d.stop = r.Stop
	}
}

// noteSuspect keeps a divergence for the report, and has its segments avoid its worker from now on.
func (d *dealing) noteSuspect(s *suspect) {
	d.suspected = append(d.suspected, s)
	for _, id := range s.Args.Goals {
		d.avoid[id] = s.Worker
	}
}

// repeatSuspects runs the earliest again, on another machine. If that diverges too, the later ones cannot change the verdict.
// Their output is still needed if it was a data race, which stops no other segment.
func (d *dealing) repeatSuspects(ctx context.Context) error {
	horizon := d.diverged
	if d.wantsOutput {
		horizon = d.stop
	}
	d.suspects = slices.DeleteFunc(d.suspects, func(s *suspect) bool { return !s.Divergence.before(horizon) })
	slices.SortFunc(d.suspects, func(a, b *suspect) int { return a.Divergence.Time.Compare(b.Divergence.Time) })
	n := len(d.suspects)
	if len(d.unrepeated()) == 0 && d.diverged == nil {
		n = min(n, 1)
	}
	suspects, round := d.suspects[:n], make([]tasks.Task[batchArgs], n)
	d.suspects = d.suspects[n:]
	for i, s := range suspects {
		round[i] = s.Task
		round[i].Avoid = s.Worker
	}
	return d.run(ctx, round, func(i int, r batchResult, worker string) error {
		if r.Diverged != nil && r.Diverged.Event != suspects[i].Divergence.Event {
			d.dealt.Unrepeated = addUnrepeated(d.dealt.Unrepeated, suspects[i].Unrepeated)
		}
		if round[i].Args.Together && len(r.Uncached) > 0 { // its goals have their outcomes, and the first run must stand for both
			r.Diverged, r.Stop = suspects[i].Divergence, suspects[i].Divergence
		}
		if round[i].Args.Together {
			for _, id := range round[i].Args.Goals {
				d.exact[id] = r.Diverged == nil
			}
			d.noteDivergence(r, worker)
			return nil
		}
		for _, id := range round[i].Args.Goals {
			d.pending[d.segments[id]] = true
		}
		return d.take(round[i].Args, r, worker)
	})
}

// unrepeated returns the divergences that a second replay has not had.
func (d *dealing) unrepeated() []Unrepeated {
	all := slices.Clone(d.dealt.Unrepeated)
	for _, s := range d.suspected {
		goals := slices.DeleteFunc(slices.Clone(s.Args.Goals), func(id window.SegmentID) bool { return d.segments[id] == nil }) // a head start has its own plan
		if len(goals) > 0 && !slices.ContainsFunc(goals, func(id window.SegmentID) bool { return !d.exact[id] }) {
			all = addUnrepeated(all, s.Unrepeated)
		}
	}
	return all
}

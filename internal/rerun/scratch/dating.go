package scratch

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A backup's time is known only to within some milliseconds, and a busy store always has a write in flight. But the backup is
// of one instant, so it holds the first few of those writes. Each such choice is rehearsed, and those that give the most
// recorded answers remain. Only the writes that those disagree about are in doubt.

// So many writes are told apart at most, each by the requests of so many µs that follow.
const mostUnsure, trialLength = 12, 3_000_000

// dateBackup marks the requests whose effect the image holds, and notes the subjects of those that it may hold.
func (p *plan) dateBackup(ctx context.Context) error {
	d := p.image.State().Dating
	if d == nil {
		return nil
	}
	unsure := slices.DeleteFunc(slices.Clone(p.recording.Requests), func(r *engine.Request) bool {
		return r.Restored || len(r.Changes) == 0 || r.LeavesOpen || max(r.Sent, r.IdleUntil) > d.Until
	})
	slices.SortStableFunc(unsure, func(a, b *engine.Request) int { return cmp.Compare(a.Finished, b.Finished) })
	// The backup may hold from first to last of them.
	first, last := 0, len(unsure)
	holding := func(n int) {
		if d.Mark(p.recording, d.From); n > 0 {
			d.Mark(p.recording, unsure[n-1].Finished+1)
		}
	}
	fewest := len(p.recording.Requests) + 1
	for n := 0; 0 < len(unsure) && len(unsure) <= mostUnsure && n <= len(unsure); n++ {
		holding(n)
		wrong, err := p.countWrong(ctx, d.Until+trialLength)
		if err != nil {
			return err
		}
		if wrong < fewest {
			fewest, first = wrong, n
		}
		if wrong == fewest {
			last = n
		}
	}
	holding(first)
	p.undated = map[string]*engine.Doubt{}
	for _, r := range unsure[first:last] {
		for _, subject := range r.Changes {
			p.undated[subject] = engine.MayBeInBackup
		}
	}
	return nil
}

// countWrong rehearses the requests that are sent by a time, and counts the answers that differ.
func (p *plan) countWrong(ctx context.Context, until int64) (int, error) {
	recording := *p.recording
	recording.Until = min(recording.Until, until)
	recording.Requests = slices.DeleteFunc(slices.Clone(recording.Requests), func(r *engine.Request) bool { return r.Sent > recording.Until })
	trial := &plan{recording: &recording, image: p.image}
	err := trial.findOrder(ctx)
	return len(trial.wrong), err
}

package archive

import (
	"context"
	"maps"
	"math"

	"reprise.dev/reprise/internal/seal"
)

// Each group has an archive of its own, in which a host that has moved seems to have skipped the time that it spent in another.
//
// Invariant: a skip is called a gap only once every other group of the cluster has copied that time, and none has it.

// settleSkips decides each of a mark's Unsettled skips as far as the other groups' marks allow.
func (c *Copier) settleSkips(ctx context.Context, m *Mark) error {
	if len(m.Unsettled) == 0 {
		return nil
	}
	left, through := maps.Clone(m.Unsettled), int64(math.MaxInt64-1)
	for _, group := range c.cluster.Groups() {
		if group.Name == c.cluster.Name {
			continue
		}
		other, err := c.markOf(ctx, group.Name)
		if err != nil {
			return err
		}
		through = min(through, other.Through)
		for key, skipped := range left {
			left[key] = skipped.Without(other.Unsettled[key].Around(1, other.Promised[key]))
		}
	}
	for key, skipped := range left {
		if gaps := skipped.Within(1, through); c.cluster.IsMain() {
			m.Skipped = m.Skipped.With(gaps...)
		} else {
			m.Lacking = m.Lacking.With(gaps...)
		}
		if left[key] = skipped.Within(through+1, math.MaxInt64); len(left[key]) == 0 {
			delete(left, key)
		}
	}
	m.Unsettled = left
	return nil
}

func (c *Copier) markOf(ctx context.Context, group string) (Mark, error) {
	a, err := OpenUnlisted(c.address, c.cluster, group)
	if err != nil {
		return Mark{}, err
	}
	defer a.Close()
	return a.Mark(ctx)
}

// MaySkip returns the time that some machine's promises pass over, unless another group is known to have them.
func (m Mark) MaySkip() seal.Stretches {
	all := m.Skipped.With(m.Lacking...)
	for _, skipped := range m.Unsettled {
		all = all.With(skipped...)
	}
	return all
}

// withSkips returns a copy of some machines' skips, with more of one.
func withSkips(all map[string]seal.Stretches, key string, more seal.Stretches) map[string]seal.Stretches {
	if len(more) == 0 {
		return all
	}
	joined := map[string]seal.Stretches{}
	maps.Copy(joined, all)
	joined[key] = all[key].With(more...)
	return joined
}

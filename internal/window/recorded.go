package window

import (
	"cmp"
	"context"
)

// To know which events cross a window's ends, all the fleet's messages near them must be paired. In a large fleet that is minutes of
// work for a few machines. A replay can do without it: a tagged read is recorded after its write, and any other read keeps its payload.
//
// Invariant: ordering only raises stamps, so a plan that is cut as recorded has every event that the ordered one has of its segments.

// JoinPlans is Then for any number of plans. If it returns nil, it lists those that do not fit the one before, or that are or follow a nil.
func JoinPlans(plans []*Manifest) (joined *Manifest, misfits []int) {
	for i, m := range plans {
		if joined != nil && m != nil {
			joined = joined.Then(m)
		} else {
			joined = nil
		}
		if joined == nil && i > 0 {
			misfits = append(misfits, i)
		}
		joined = cmp.Or(joined, m)
	}
	if len(misfits) > 0 {
		return nil, misfits
	}
	return joined, nil
}

// CutAsRecorded cuts a manifest that has just been planned, by its stamps as they were recorded. It then serves only to replay.
func (m *Manifest) CutAsRecorded(ctx context.Context, cutter Cutter) error {
	m.link()
	nameUploads(m.segments())
	if err := m.cutApart(ctx, cutter, func(s *Segment) int64 { return s.limit }); err != nil {
		return err
	}
	if err := m.cutApart(ctx, cutter, func(*Segment) int64 { return m.To }); err != nil {
		return err
	}
	err := m.closed()
	m.leaveAsStored()
	return err
}

package window

import "context"

// To know which events cross a window's ends, all the fleet's messages near them must be paired. In a large fleet that is minutes of
// work for a few machines. A replay can do without it: a tagged read is recorded after its write, and any other read keeps its payload.
//
// Invariant: ordering only raises stamps, so a plan that is cut as recorded has every event that the ordered one has of its segments.

// JoinPlans is Then for any number of plans. It returns nil if one is nil, or two do not fit.
func JoinPlans(plans []*Manifest) (joined *Manifest) {
	for i, m := range plans {
		if m != nil && i > 0 {
			m = joined.Then(m)
		}
		if joined = m; joined == nil {
			return nil
		}
	}
	return joined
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

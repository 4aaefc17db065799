package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// A window in a folder may be the only copy of its time, and so may what commands have fetched into its cache.
//
// Invariant: it is replaced only by one that holds all of that, or once all of that has just been read from the recorders again.
// Their word is not enough, since a chunk may have rotted on every disk.

// mayReplace refuses to put m in the place of a window that may be the only copy. IsLazy says that m will not hold all that it plans.
func (c *Catalog) mayReplace(ctx context.Context, dir string, m *window.Manifest, isLazy bool) error {
	old, err := window.Original(dir)
	if old == nil {
		return err
	}
	fetched := window.Fetched(dir)
	isEmpty := (old.IsLazy() || old.Opened != nil) && len(old.Processes) == 0
	switch {
	case len(fetched) == 0 && (isEmpty || old.IsLazy() && m.Covers(old)):
		return nil
	case !isLazy && m.Covers(old) && !slices.ContainsFunc(fetched, m.LacksSomeOf):
		return nil
	case c.canGiveAgain(ctx, old, fetched, isEmpty):
		return nil
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%s holds a window from %s to %s that these recorders cannot give again, and which may be the only copy: choose another folder, or remove that one",
		dir, window.Time(old.From).Format(TimeLayout), window.Time(old.To).Format(TimeLayout)))
}

// canGiveAgain plans a window's time, and reads the chunks of each process that it or its extensions hold.
func (c *Catalog) canGiveAgain(ctx context.Context, old *window.Manifest, fetched []*window.Manifest, isEmpty bool) bool {
	v, err := c.lookFor(ctx, between(old.From, old.To))
	if err != nil || !c.knowsAllLosses(v) || len(v.deleted.Within(old.From, old.To)) > 0 { // a copy on one disk is none to count on
		return false
	}
	again, origin, err := c.plan(ctx, Request{
		Span: between(old.From, old.To), AcceptAbsent: old.Absent, Only: old.Only, Partial: len(old.Missing) > 0 || isEmpty,
		outOfTime: true, takesStored: true, Fetched: func(int, int, int64) {},
	})
	if err != nil || !isEmpty && !again.Covers(old) || slices.ContainsFunc(fetched, again.LacksSomeOf) {
		return false
	}
	held, chunks := map[format.ProcessID]bool{}, map[format.Hash]bool{}
	for _, m := range append(fetched, old) {
		for _, p := range m.Processes {
			if p != nil {
				held[p.ID] = true
			}
		}
	}
	var names []format.Hash
	for _, p := range again.Processes {
		for name := range p.PlannedChunks {
			if held[p.ID] && !chunks[name] && name != (format.Hash{}) {
				names, chunks[name] = append(names, name), true
			}
		}
	}
	return withPurpose(again, origin.source)(ctx, names, func([]format.Hash, [][]byte) error { return nil }) == nil
}

package catalog

import (
	"context"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// Epochs returns the stretches by which plans are stored, for each that has any time from one instant through another.
// Each runs from just after one round of checkpoints to just after the next, and neighbours share an instant.
func (c *Catalog) Epochs(from, to int64) (epochs []seal.Stretch) {
	for t := from; len(epochs) == 0 || t < to; {
		first, last, _ := c.epochs(t, 0, 0)
		epochs, t = append(epochs, seal.Stretch{From: first, To: last}), last
	}
	return epochs
}

// PlanOf returns the plan of a partial window of the whole fleet, neither ordered nor cut. It waits for no host.
// If the stretch is one of the Epochs, the plan is usually stored. Its size grows with the fleet's events, so a
// command should ask for it only inside a task, and for one epoch.
func (c *Catalog) PlanOf(ctx context.Context, span seal.Stretch) (*window.Manifest, error) {
	epoch := c.Epochs(span.From, span.From)[0]
	m, _, err := c.plan(ctx, Request{
		Span: between(span.From, span.To), Partial: true,
		outOfTime: true, reportsNoSeal: true, takesStored: true, followsCheckpoints: epoch.From == span.From,
	})
	return m, err
}

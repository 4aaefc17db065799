package web

import (
	"context"

	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/inspect"
)

// stand takes the window's one stepper to the event, and holds it there while look runs.
func stand[A any](ctx context.Context, a *asking, look func(*openWindow) (A, error)) (none A, err error) {
	a.of("Replaying up to this event")
	v := a.in
	v.stepping.Lock()
	defer v.stepping.Unlock()
	if v.stepper == nil {
		stepper, err := v.NewStepper()
		if err != nil {
			return none, err
		}
		v.stepper = stepper
	}
	if v.at == nil || v.at.Event.ID != a.Event {
		if v.at, err = v.stepper.Go(ctx, a.Event); err != nil {
			v.at = nil
			return none, err
		}
	}
	return look(v)
}

// inside is stand, for a look at the process's memory.
func inside[A any](ctx context.Context, a *asking, look func(*core.Core) (A, error)) (A, error) {
	return stand(ctx, a, func(v *openWindow) (none A, err error) {
		c, err := v.stepper.Core()
		if err != nil {
			return none, err
		}
		return look(c)
	})
}

func (a *asking) state(ctx context.Context) (*inspect.State, error) {
	return stand(ctx, a, func(v *openWindow) (*inspect.State, error) { return v.at, nil })
}

func (a *asking) stacks(ctx context.Context) ([]core.Goroutine, error) {
	return inside(ctx, a, (*core.Core).Goroutines)
}

func (a *asking) locals(ctx context.Context) ([]core.Variable, error) {
	return inside(ctx, a, func(c *core.Core) ([]core.Variable, error) { return c.Locals(a.Goroutine, a.Frame) })
}

func (a *asking) print(ctx context.Context) (core.Value, error) {
	return inside(ctx, a, func(c *core.Core) (core.Value, error) { return c.Evaluate(a.Text, a.Goroutine) })
}

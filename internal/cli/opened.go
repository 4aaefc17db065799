package cli

import (
	"context"
	"fmt"

	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// A window from `reprise open` holds no segment, so a command first gets one of its extensions. The functions
// here return any other window as it is.

// pulled returns the window that `reprise pull` would have written.
func (a *app) pulled(ctx context.Context, w *window.Window) (*window.Window, error) {
	if w.IsStub() {
		return a.told(ctx, w)
	}
	return a.fill(ctx, w.Root(), w, "whole", window.Choice{})
}

// ordered returns a lazy window whose plan is the pulled window's manifest, or the pulled window if it is here already.
func (a *app) ordered(ctx context.Context, w *window.Window) (*window.Window, error) {
	if w.IsStub() {
		return a.told(ctx, w)
	}
	if whole, err := w.Extended("whole"); err == nil && w.Opened != nil {
		return whole, nil
	}
	return a.fill(ctx, w, w, "ordered", window.Choice{PlanOnly: true})
}

// pulledPlan returns the pulled window's manifest, with chunks as the store names them.
func (a *app) pulledPlan(ctx context.Context, opened *window.Window) (*window.Manifest, error) {
	w, err := a.fill(ctx, opened, nil, "ordered", window.Choice{PlanOnly: true})
	if err != nil {
		return nil, err
	}
	return w.WholePlan()
}

// fill returns an extension of a window if that is an opened one, and otherwise the other window.
func (a *app) fill(ctx context.Context, opened, otherwise *window.Window, name string, choice window.Choice) (*window.Window, error) {
	if opened.Opened == nil {
		return otherwise, nil
	}
	if a.offline {
		if extension, err := opened.Extended(name); err == nil {
			return extension, nil
		}
		return nil, fmt.Errorf("%s was only opened, and what this command needs has not been fetched; leave out --offline, or pull it", opened.Dir())
	}
	extension, err := opened.ExtendWith(ctx, name, func(dir string) error {
		if err := a.mayFetch(opened, choice.PlanOnly); err != nil {
			return err
		}
		c, err := a.catalogOf(opened)
		if err != nil {
			return err
		}
		defer c.Close()
		r := a.telling(catalog.Request{Dir: dir, Choice: choice, OnWorker: a.env != nil})
		if r.Dealer, err = a.fleetwide(opened); err != nil {
			return err
		}
		defer a.whileQuiet(ctx, "planning and ordering the window")()
		return refused(c.PullOpened(ctx, opened.Manifest, r))
	})
	return extension, unfetched(ctx, opened, err)
}

// unfetched says what an error means for an opened window.
func unfetched(ctx context.Context, opened *window.Window, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%s was only opened, and its events cannot be fetched: %w", opened.Dir(), err)
}

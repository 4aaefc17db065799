package investigate

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/team/answer"
)

// A FleetAt is the Fleet that the config at a path describes. That is read for each call, so renewed keys need no restart.
type FleetAt string

func (path FleetAt) with(use func(*catalog.Catalog) error) error {
	cfg, err := config.Load(string(path))
	if err != nil {
		return err
	}
	c, err := catalog.Open(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	return use(c)
}

// Check fails if the config or the keys cannot be read. It calls no recorder.
func (path FleetAt) Check() error { return path.with(func(*catalog.Catalog) error { return nil }) }

// Offset implements Fleet.
func (path FleetAt) Offset(ctx context.Context, at time.Time) (offset time.Duration, err error) {
	err = path.with(func(c *catalog.Catalog) error {
		if measured := c.ClockOffset(ctx, at.UnixMicro()); measured.Abs() >= catalog.FarOff {
			offset = measured.Round(time.Second)
		}
		return nil
	})
	return offset, err
}

// Now implements Fleet.
func (path FleetAt) Now(ctx context.Context) (now time.Time, err error) {
	err = path.with(func(c *catalog.Catalog) error {
		offset, known := c.PresentOffset(ctx)
		if now = time.Now().Add(offset); !known {
			return answer.Refuse(answer.Busy, "no cluster tells the fleet's time; try again, or give from and to")
		}
		return nil
	})
	return now, err
}

// Pin implements Fleet.
func (path FleetAt) Pin(ctx context.Context, name string, from, to time.Time) error {
	return path.with(func(c *catalog.Catalog) error { return c.Pin(ctx, name, from.UnixMicro(), to.UnixMicro()) })
}

// Unpin implements Fleet.
func (path FleetAt) Unpin(ctx context.Context, name string) error {
	return path.with(func(c *catalog.Catalog) error {
		pins, err := c.Pins(ctx)
		if err == nil && !slices.ContainsFunc(pins, func(p catalog.Pin) bool { return p.Name == name }) {
			return nil
		}
		if err != nil && !errors.Is(err, retention.ErrUnsure) {
			return err
		}
		return c.Unpin(ctx, name)
	})
}

// Pins implements Fleet.
func (path FleetAt) Pins(ctx context.Context) (names []string, err error) {
	err = path.with(func(c *catalog.Catalog) error {
		pins, err := c.Pins(ctx)
		for _, p := range pins {
			names = append(names, p.Name)
		}
		return err
	})
	return names, err
}

// Verify implements Fleet.
func (path FleetAt) Verify(ctx context.Context, names []string) (problem string, err error) {
	err = path.with(func(c *catalog.Catalog) error {
		pins, err := c.Pins(ctx)
		if err != nil {
			return err
		}
		pins = slices.DeleteFunc(pins, func(p catalog.Pin) bool { return !slices.Contains(names, p.Name) })
		err = c.VerifyPins(ctx, pins)
		if i := slices.IndexFunc(pins, func(p catalog.Pin) bool { return p.Problem != nil }); i >= 0 {
			problem, err = pins[i].Problem.Error(), nil
		}
		return err
	})
	return problem, err
}

// Alerts implements Fleet.
func (path FleetAt) Alerts(ctx context.Context) (all []alerts.Alert, err error) {
	err = path.with(func(c *catalog.Catalog) error {
		pins, unsure, unread := c.ReachablePins(ctx)
		all = alerts.Of(pins)
		return errors.Join(unsure, unread)
	})
	return all, err
}

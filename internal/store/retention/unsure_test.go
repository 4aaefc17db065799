package retention_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

// Pins are changed while us-3 is down. Then us-1 goes down and us-2 is emptied, so that nobody who answers has seen that.
func TestNoPinIsConfirmedOrLostWhileOthersCannotBeSeen(t *testing.T) {
	t.Parallel()
	f := recordertest.Start(t, "us")
	c, ctx := f.Dial(config.RoleClient).Cluster("us"), t.Context()
	add := func(name string, at int64) {
		must.Eventually(t, "pinning", func() error { return retention.Add(ctx, c, name, at, at+1) })
	}
	remove := func(name string) {
		must.Eventually(t, "removing", func() error { _, err := retention.Remove(ctx, c, name); return err })
	}
	heldPins(t, c) // all three have caught up
	f.Stop("us-3")
	for _, name := range []string{"reused", "repeated", "standing"} {
		add(name, 100)
	}
	remove("reused")
	remove("repeated")
	must.Eventually(t, "moving the horizon", func() error {
		_, err := retention.Advance(ctx, f.Dial(config.RoleRecorder).Cluster("us"), 50)
		return err
	})
	f.Stop("us-1")
	f.Stop("us-2")
	must.Do(t, os.RemoveAll(f.Dir("us-2")))
	f.Start("us-2")
	f.Start("us-3")

	must.Eventually(t, "an answer", func() error { _, err := retention.Read(ctx, c); return err })
	for name, at := range map[string]int64{"reused": 200, "repeated": 100, "standing": 200, "expired": 10} {
		if err := retention.Add(ctx, c, name, at, at+1); !errors.Is(err, retention.ErrUnsure) {
			t.Errorf("adding the pin %s: %v", name, err)
		}
	}
	if found, err := retention.Remove(ctx, c, "unseen"); found || !errors.Is(err, retention.ErrUnsure) {
		t.Errorf("removing a pin that cannot be seen: %v, %v", found, err)
	}

	f.Start("us-1")
	if got := heldPins(t, c); got != "[standing 100]" {
		t.Errorf("the pins are %s", got)
	}
	add("reused", 200)
	add("repeated", 100)
	remove("standing")
	if got := heldPins(t, c); got != "[repeated 100 reused 200]" {
		t.Errorf("after a removal, the pins are %s", got)
	}
}

func heldPins(t *testing.T, c *client.Cluster) string {
	var held []any
	must.Eventually(t, "a sure listing", func() error {
		kept, err := retention.Read(t.Context(), c)
		if err != nil || !kept.Sure {
			return errors.Join(err, retention.ErrUnsure)
		}
		for _, p := range kept.Pins {
			if p.State == retention.Held {
				held = append(held, p.Name, p.From)
			}
		}
		return nil
	})
	return fmt.Sprint(held)
}

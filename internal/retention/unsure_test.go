package retention_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/retention"
)

// Pins are changed while us-3 is down. Then us-1 goes down and us-2 is emptied, so that nobody who answers has seen that.
func TestPinsThatChangeWhileOthersCannotBeSeenAreKept(t *testing.T) {
	t.Parallel()
	f := recordertest.Start(t, "us")
	c, ctx := f.Dial(config.RoleClient).Cluster("us"), t.Context()
	add := func(name string, at int64) {
		must.Eventually(t, "pinning", func() error { return retention.Add(ctx, c, name, at, at+1) })
	}
	remove := func(name string) {
		must.Eventually(t, "removing", func() error { _, err := retention.Remove(ctx, c, name); return err })
	}
	f.Stop("us-3")
	for _, name := range []string{"reused", "repeated", "standing"} {
		add(name, 100)
	}
	remove("reused")
	remove("repeated")
	f.Stop("us-1")
	f.Stop("us-2")
	must.Do(t, os.RemoveAll(f.Dir("us-2")))
	f.Start("us-2")
	f.Start("us-3")

	add("reused", 200)
	add("repeated", 100)
	add("standing", 200)
	if found, err := retention.Remove(ctx, c, "unseen"); found || !errors.Is(err, retention.ErrUnsure) {
		t.Errorf("removing a pin that cannot be seen: %v, %v", found, err)
	}

	f.Start("us-1")
	if got := heldPins(t, c); got != "[repeated 100 reused 200 standing 100 standing 200]" {
		t.Errorf("the pins are %s", got)
	}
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

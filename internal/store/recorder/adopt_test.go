package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func TestANewClusterHoldsThePinsThatWereMadeBeforeIt(t *testing.T) {
	recordertest.InVirtualTime(t, testANewClusterHoldsThePinsThatWereMadeBeforeIt)
}

func testANewClusterHoldsThePinsThatWereMadeBeforeIt(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu")
	f.Config.CutEvery = often
	f.Start("us-1")
	fleet, tomorrow := f.Dial(config.RoleClient), time.Now().UnixMicro()+day
	must.Eventually(t, "pinning", func() error { return retention.Add(t.Context(), fleet.Cluster("us"), "launch", tomorrow, tomorrow+1) })
	must.Do(t, retention.Add(t.Context(), fleet.Cluster("us"), "dropped", tomorrow, tomorrow+1))
	must.Get(retention.Remove(t.Context(), fleet.Cluster("us"), "dropped"))
	f.Start("eu-1")
	must.Eventually(t, "the pin in the new cluster", func() error {
		k, err := retention.Read(t.Context(), fleet.Cluster("eu"))
		if want := (retention.Pin{Name: "launch", From: tomorrow, To: tomorrow + 1, State: retention.Held, Turn: 2}); len(k.Pins) != 1 || k.Pins[0] != want {
			return fmt.Errorf("it has %+v: %v", k.Pins, err)
		}
		return nil
	})
}

// So it is with a cluster that was restored from a backup which is older than the pins.
func TestAClusterThatHasDeletedSomethingStillAdoptsPins(t *testing.T) {
	recordertest.InVirtualTime(t, testAClusterThatHasDeletedSomethingStillAdoptsPins)
}

func testAClusterThatHasDeletedSomethingStillAdoptsPins(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu")
	f.Config.CutEvery, f.Config.KeepFor = often, 100*24*time.Hour
	f.StartAll()
	fleet, horizon := f.DialPrivileged(), time.Now().UnixMicro()-day
	us, eu := fleet.Cluster("us"), fleet.Cluster("eu")
	must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), eu, horizon); return err })
	must.Eventually(t, "pinning", func() error { return retention.Add(t.Context(), us, "half", horizon-1, horizon+1) })
	must.Do(t, retention.Add(t.Context(), us, "whole", horizon+1, horizon+2))
	must.Eventually(t, "both pins in the other cluster", func() error {
		k, err := retention.Read(t.Context(), eu)
		rest := retention.Key{Name: "half", From: horizon, To: horizon + 1}
		if len(k.Pins) != 3 || k.Pins[0].State != retention.Asked || k.Pins[2].State != retention.Held ||
			k.Pins[1].Key() != rest || k.Pins[1].State != retention.Held {
			return fmt.Errorf("it has %+v: %v", k.Pins, err)
		}
		return nil
	})
}

func TestARecorderThatHasJustStartedAwaitsTheOtherClustersPins(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderThatHasJustStartedAwaitsTheOtherClustersPins)
}

func testARecorderThatHasJustStartedAwaitsTheOtherClustersPins(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu", "ap")
	f.Config.CutEvery, f.Config.KeepFor = often, 24*time.Hour
	now := time.Now().UnixMicro()
	var sweeps atomic.Int64
	f.Archived = func(_ context.Context, c *client.Cluster, _ config.Recording) (retention.Archived, error) {
		if c.Name == "eu" {
			sweeps.Add(1)
		}
		return retention.Archived{Through: now, Sure: map[string]int64{"host": now}}, nil
	}
	f.Start("eu-1")
	f.Start("ap-1") // the fleet's time needs a majority
	eu, at := f.DialPrivileged().Cluster("eu"), now-5*day
	old := client.Note(client.TopicSummaries, at, (&format.Summary{Host: "host", Since: at - 1, Time: at}).Encode())
	must.Eventually(t, "storing", func() error { return eu.Put(t.Context(), old) })
	sweeps.Store(0)
	must.Eventually(t, "a whole sweep", func() error {
		if n := sweeps.Load(); n < 3 {
			return fmt.Errorf("%d have begun", n)
		}
		return nil
	})
	if k := must.Get(retention.Read(t.Context(), eu)); k.Horizon > at {
		t.Fatal("time was given up while another cluster might have pinned it")
	}
	f.Start("us-1")
	must.Eventually(t, "expiry", func() error {
		if _, err := eu.Get(t.Context(), old.ID); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("reading the summary gives %v", err)
		}
		return nil
	})
}

func TestAPinThatAFullClusterCannotStoreDoesNotStopItsSweeps(t *testing.T) {
	recordertest.InVirtualTime(t, testAPinThatAFullClusterCannotStoreDoesNotStopItsSweeps)
}

func testAPinThatAFullClusterCannotStoreDoesNotStopItsSweeps(t *testing.T) {
	f, full := recordertest.NewSmall(t, "us", "eu"), new(atomic.Bool)
	f.Config.CutEvery, f.FS = often, map[string]vfs.FS{"eu-1": brimmingFS{vfs.Default, full}}
	var sweeps atomic.Int64
	f.Archived = func(_ context.Context, c *client.Cluster, _ config.Recording) (retention.Archived, error) {
		if c.Name == "eu" {
			sweeps.Add(1)
		}
		return retention.Archived{}, nil
	}
	awaitSweeps := func() {
		sweeps.Store(0)
		must.Eventually(t, "a whole sweep", func() error {
			if n := sweeps.Load(); n < 3 {
				return fmt.Errorf("%d have begun", n)
			}
			return nil
		})
	}
	f.StartAll()
	awaitSweeps()
	full.Store(true)
	fleet, now := f.DialPrivileged(), time.Now().UnixMicro()
	must.Eventually(t, "pinning", func() error { return retention.Add(t.Context(), fleet.Cluster("us"), "incident", now-1, now) })
	awaitSweeps()
	full.Store(false)
	awaitHeld(t, fleet.Cluster("eu"))
}

// awaitHeld waits until a cluster holds its only pin.
func awaitHeld(t *testing.T, c *client.Cluster) {
	t.Helper()
	must.Eventually(t, "the pin in "+c.Name, func() error {
		if k, err := retention.Read(t.Context(), c); len(k.Pins) != 1 || k.Pins[0].State != retention.Held {
			return fmt.Errorf("it has %+v: %v", k.Pins, err)
		}
		return nil
	})
}

func TestAClusterAdoptsAPinThatWasAddedAgainAfterItsBackup(t *testing.T) {
	recordertest.InVirtualTime(t, testAClusterAdoptsAPinThatWasAddedAgainAfterItsBackup)
}

func testAClusterAdoptsAPinThatWasAddedAgainAfterItsBackup(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu")
	f.Config.CutEvery = often
	f.StartAll()
	fleet, now := f.DialPrivileged(), time.Now().UnixMicro()
	us, eu := fleet.Cluster("us"), fleet.Cluster("eu")
	must.Eventually(t, "pinning", func() error { return retention.Add(t.Context(), us, "incident", now-1, now) })
	awaitHeld(t, eu)
	must.Get(retention.Remove(t.Context(), eu, "incident"))
	must.Get(retention.Remove(t.Context(), us, "incident"))
	must.Do(t, retention.Add(t.Context(), us, "incident", now-1, now))
	awaitHeld(t, eu)
}

// A host of us may be silent for an hour, and no roster shows that. The cuts of that time are closed by every host's exchanges after it.
func TestAPinKeepsTheEndOfASilenceThatIsShorterThanFenceAfter(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f := recordertest.NewSmall(t, "us", "eu")
		f.Config.KeepFor, f.Config.FenceAfter, f.SweepEvery = 100*24*time.Hour, time.Hour, time.Second
		f.StartAll()
		eu, pinned := f.DialPrivileged().Cluster("eu"), time.Now().UnixMicro()-5*day
		after := func(d time.Duration) client.Item {
			at := pinned + d.Microseconds()
			return client.Note(client.TopicSummaries, at, (&format.Summary{Host: "host", Since: at - 1, Time: at}).Encode())
		}
		ending, later := after(time.Hour), after(2*time.Hour)
		must.Eventually(t, "storing", func() error { return eu.Put(t.Context(), ending, later) })
		must.Do(t, retention.Add(t.Context(), eu, "incident", pinned, pinned))
		f.StopAll()
		f.Config.KeepFor = 24 * time.Hour
		f.StartAll()
		must.Eventually(t, "expiry", func() error {
			if _, err := eu.Get(t.Context(), later.ID); !errors.Is(err, client.ErrAbsent) {
				return fmt.Errorf("reading the later summary gives %v", err)
			}
			return nil
		})
		must.Get(eu.Get(t.Context(), ending.ID))
	})
}

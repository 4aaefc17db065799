package recorder_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// No host is there to confirm the order.
func TestAModeOutlastsAMereRestartAndIsOtherwiseListedAsDormant(t *testing.T) {
	recordertest.InVirtualTime(t, testAModeOutlastsAMereRestartAndIsOtherwiseListedAsDormant)
}

func testAModeOutlastsAMereRestartAndIsOtherwiseListedAsDormant(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	modes := must.Get(inject.OpenSwitch(f.Config))
	defer modes.Close()
	set := func(name string) mode.Order {
		o := mode.Order{Service: "pricing", Host: mode.Any}
		must.Do(t, o.Mode.UnmarshalText([]byte(name)))
		must.Get(modes.Set(t.Context(), &o))
		return o
	}
	restart := func(when string, meanwhile func() error, served, dormant mode.Orders) {
		f.StopAll()
		must.Do(t, meanwhile())
		f.StartAll()
		time.Sleep(time.Minute)
		l := must.Get(modes.List(t.Context()))
		if stored := modes.Dormant(t.Context(), l); !slices.Equal(l.Orders, served) || !slices.Equal(stored, dormant) {
			t.Errorf("after %s, %v is served and %v is dormant", when, l.Orders, stored)
		}
	}
	nothing, backup, disk := func() error { return nil }, t.TempDir(), f.Dir("us-1")

	off := mode.Orders{set("off")}
	restart("a restart", func() error { return os.CopyFS(backup, os.DirFS(disk)) }, off, nil)
	restart("another", nothing, off, nil)
	set("auto")
	restart("a restore", func() error { return errors.Join(os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(backup))) }, nil, off)
	restart("a restart that follows a restore", nothing, nil, off)
	off = mode.Orders{set("off")}
	restart("a reboot", func() error { return os.RemoveAll(f.Dir("run")) }, nil, off)
}

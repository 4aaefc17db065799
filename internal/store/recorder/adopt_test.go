package recorder_test

import (
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func TestANewClusterHoldsThePinsThatWereMadeBeforeIt(t *testing.T) {
	t.Parallel()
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

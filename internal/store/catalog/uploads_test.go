package catalog

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestACheckIsPostponedWhileAClusterIsOutOfReach(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := newPair(t)
		p.recorders.Stop(p.recorder(1))
		fleet := p.recorders.Dial(config.RoleRecorder)
		u := &UploadRequester{Fleet: fleet, Cluster: fleet.Cluster("us"), Settings: p.settings, Log: slog.Default()}
		u.Suspect(p.began, "")
		pendingAfter := func(d time.Duration) int {
			time.Sleep(d)
			u.checkDue(t.Context())
			return len(u.checks)
		}
		if pendingAfter(3*time.Minute) == 0 {
			t.Error("every check was given up")
		}
		p.recorders.Start(p.recorder(1))
		if n := pendingAfter(time.Minute); n != 0 {
			t.Errorf("with the cluster back, %d checks are left", n)
		}
	})
}

func TestOnlyAMachineThatWasMerelyLateIsNoLongerSuspected(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		_, fleet := smallFleet(t, "us")
		late, lost := roster.Key("a", 1), roster.Key("a", 2)
		storeManifest(t, fleet.Cluster("us"), 1, seal.Manifest{Cluster: "us", Chains: map[string]int64{late: 11 * minute, lost: 20 * minute}})
		u := &UploadRequester{Fleet: fleet, Cluster: fleet.Cluster("us"), Settings: config.DefaultRecording()}
		u.Suspect(10*minute, late)
		u.Suspect(20*minute, lost)
		u.Suspect(30*minute, "")
		var got []int64
		for _, s := range u.stillSuspect(t.Context(), u.takeDue(time.Now().Add(time.Hour))) {
			got = append(got, s.From)
		}
		if want := []int64{20 * minute, 30 * minute}; !slices.Equal(slices.Compact(got), want) {
			t.Errorf("the checks begin at %v, and not at %v", got, want)
		}
	})
}

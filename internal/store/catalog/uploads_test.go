package catalog

import (
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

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
		if want := []int64{20 * minute, 30 * minute}; !slices.Equal(got, want) {
			t.Errorf("the checks begin at %v, and not at %v", got, want)
		}
	})
}

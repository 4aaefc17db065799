package catalog

import (
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A host is lost, so no later time is sealed as a whole. Then the recorders of another cluster stop.
func TestPlannedTimeStaysSealedForASelectionWhoseClusterIsOutOfReach(t *testing.T) {
	for _, uploadedAfter := range []int64{8, 0} {
		t.Run(fmt.Sprint(uploadedAfter), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				c := &crowd{hosts: 6, groups: 1, seconds: 270, lostAt: 70, uploadedAfter: uploadedAfter}
				c.store(t)
				c.planAll(t)
				planned := seal.Stretch{From: c.at(0.5), To: c.at(3)}
				sealedFor := func(only seal.Selection) (sealed seal.Stretches) {
					spans, _, err := c.SpansOf(t.Context(), time.Hour, only)
					must.Do(t, err)
					for _, s := range spans {
						if s.State == seal.Sealed {
							sealed = sealed.With(seal.Stretch{From: s.From, To: s.To})
						}
					}
					return sealed.Within(planned.From, planned.To)
				}
				selections := []seal.Selection{{"service5-5"}, {"service5-*", "service0-0"}, {"service25-25"}, {"service2*"}, {"nobody"}}
				var before []seal.Stretches
				for _, only := range selections {
					before = append(before, sealedFor(only))
				}
				if len(before[0].Within(c.at(2.5), c.at(2.5))) == 0 || len(before[2].Within(c.at(2.5), c.at(2.5))) > 0 {
					t.Fatalf("the selections are sealed in %v", before)
				}
				c.recorders.Stop("eu-1")
				for i, only := range selections {
					// The cuts of the host's last second were closed only without the rest of the fleet.
					lastSecond := seal.Stretch{From: c.began + c.lostAt*second, To: c.began + (c.lostAt+1)*second}
					if after := sealedFor(only); len(after.Without(before[i])) > 0 || len(before[i].Without(after.With(lastSecond))) > 0 {
						t.Errorf("%v was sealed in %v, and is now in %v", only, before[i], after)
					}
				}
			})
		})
	}
}

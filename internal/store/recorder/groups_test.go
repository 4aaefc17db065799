package recorder_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func TestANewGroupDeletesWhatHasExpiredAndKeepsWhatWasPinnedBeforeIt(t *testing.T) {
	recordertest.InVirtualTime(t, testANewGroupDeletesWhatHasExpiredAndKeepsWhatWasPinnedBeforeIt)
}

func testANewGroupDeletesWhatHasExpiredAndKeepsWhatWasPinnedBeforeIt(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.Config.CutEvery = 5 * time.Millisecond
	f.AddGroup("new")
	f.Start("us-1")
	fleet, now := f.DialPrivileged(), time.Now().UnixMicro()
	must.Eventually(t, "the pin", func() error { return retention.Add(t.Context(), fleet.Cluster("us"), "p", now-20*day, now-20*day+1) })
	f.Start("new")
	f.AwaitReady()
	var items []client.Item
	for i, at := range []int64{now - 20*day, now - 10*day} {
		log := make([]byte, 1+i<<20)
		s := &format.Summary{Host: "h", Cluster: "us", Since: at - 1, Time: at, Log: format.Sum(log)}
		items = append(items, client.Item{ID: s.Log, Body: log}, client.Note(client.TopicSummaries, at, s.Encode()))
	}
	group, pinned, expired := fleet.Group("new"), items[0].ID, items[2].ID
	must.Do(t, group.Put(t.Context(), items...))
	must.Eventually(t, "the deletion", func() error {
		if _, err := group.Get(t.Context(), expired); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("fetching it gave %v", err)
		}
		return nil
	})
	must.Get(group.Get(t.Context(), pinned))
}

// The main group has no hosts, so only the other can get a forgotten pin back.
func TestAGroupAdoptsThePinsOfItsClustersOtherGroups(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f := recordertest.NewSmall(t, "us")
		f.SweepEvery = time.Second
		f.AddGroup("new")
		f.StartAll()
		fleet, now := f.DialPrivileged(), time.Now().UnixMicro()
		must.Eventually(t, "the pin", func() error { return retention.Add(t.Context(), fleet.Group("new"), "p", now, now+1) })
		awaitHeld(t, fleet.Cluster("us"))
	})
}

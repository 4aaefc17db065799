package recorder_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

func TestALargeRosterForgetsTheHostsThatNoKeptWindowNeeds(t *testing.T) {
	recordertest.InVirtualTime(t, testALargeRosterForgetsTheHostsThatNoKeptWindowNeeds)
}

func testALargeRosterForgetsTheHostsThatNoKeptWindowNeeds(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.Config.CutEvery = 5 * time.Millisecond
	f.StartAll()
	c, now := f.DialPrivileged().Cluster("us"), time.Now().UnixMicro()
	r := roster.Roster{Through: now}
	add := func(host string, since, left int64) {
		r.Members = append(r.Members, roster.Member{Host: host, Since: since, Until: left})
		r.Removals = append(r.Removals, roster.Removal{Host: host, After: left, Left: true})
	}
	add("first", now-40*day, now-39*day)
	add("pinned", now-21*day, now-19*day)
	for i := range 500 {
		add(fmt.Sprint(strings.Repeat("x", 240), i), now-30*day, now-29*day)
	}
	must.Eventually(t, "the pin", func() error { return retention.Add(t.Context(), c, "p", now-20*day, now-20*day+1) })
	must.Eventually(t, "the roster", func() error { _, err := c.Amend(t.Context(), r); return err })
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, now, seal.Manifest{Cluster: "us", Roster: r}.Encode())))
	must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), c, now-10*day); return err })

	must.Eventually(t, "forgetting", func() (err error) {
		if r, err = c.Roster(t.Context(), 0); err == nil && r.Horizon == 0 {
			err = fmt.Errorf("the roster has %d members", len(r.Members))
		}
		return err
	})
	if len(r.Members) != 2 || !r.Knows("first") || !r.Knows("pinned") || r.Horizon >= now-20*day {
		t.Errorf("the roster is %.1000s", r.Encode())
	}
}

// The recorders are started again from a config that has lost its archive.
func TestARosterThatHasHadAnArchiveForgetsNoHost(t *testing.T) {
	t.Parallel()
	var sweeps atomic.Int64
	f := recordertest.NewSmall(t, "us")
	f.Config.CutEvery, f.Config.Archive = 5*time.Millisecond, f.Dir("archive")
	f.StartAll()
	c, now := f.DialPrivileged().Cluster("us"), time.Now().UnixMicro()
	r := roster.Roster{Through: now}
	for i := range 500 {
		host := fmt.Sprint(strings.Repeat("x", 240), i)
		r.Members = append(r.Members, roster.Member{Host: host, Since: now - 30*day, Until: now - 29*day})
		r.Removals = append(r.Removals, roster.Removal{Host: host, After: now - 29*day, Left: true})
	}
	must.Eventually(t, "the roster", func() error { _, err := c.Amend(t.Context(), r); return err })
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, now, seal.Manifest{Cluster: "us", Roster: r}.Encode())))
	must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), c, now-10*day); return err })

	f.StopAll()
	f.Config.Archive = ""
	f.Archived = func(context.Context, *client.Cluster, config.Recording) (retention.Archived, error) {
		sweeps.Add(1)
		return retention.Archived{Through: math.MaxInt64}, nil
	}
	f.StartAll()
	before := sweeps.Load()
	must.Eventually(t, "several sweeps", func() (err error) {
		if n := sweeps.Load() - before; n < 5 {
			return fmt.Errorf("%d so far", n)
		}
		r, err = c.Roster(t.Context(), 0)
		return err
	})
	if len(r.Members) != 500 || r.Horizon != 0 {
		t.Errorf("the roster has %d members, and a horizon of %d", len(r.Members), r.Horizon)
	}
}

func TestALargeRosterForgetsTheHostsThatCameAndWentAfterAPin(t *testing.T) {
	recordertest.InVirtualTime(t, testALargeRosterForgetsTheHostsThatCameAndWentAfterAPin)
}

func testALargeRosterForgetsTheHostsThatCameAndWentAfterAPin(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.Config.CutEvery = 5 * time.Millisecond
	f.StartAll()
	c, now := f.DialPrivileged().Cluster("us"), time.Now().UnixMicro()
	r := roster.Roster{Through: now}
	add := func(host string, since, left int64) {
		r.Members = append(r.Members, roster.Member{Host: host, Since: now - since*day, Until: now - left*day})
		r.Removals = append(r.Removals, roster.Removal{Host: host, After: now - left*day, Left: true})
	}
	add("pinned", 41, 39)
	add("pinned later", 21, 19)
	add("kept", 11, 1)
	for i := range int64(500) {
		add(fmt.Sprint(strings.Repeat("x", 240), i), 30-i%2*15, 29-i%2*15)
	}
	for name, age := range map[string]int64{"p": 40 * day, "q": 20 * day} {
		must.Eventually(t, "the pin", func() error { return retention.Add(t.Context(), c, name, now-age, now-age+1) })
	}
	must.Eventually(t, "the roster", func() error { _, err := c.Amend(t.Context(), r); return err })
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, now, seal.Manifest{Cluster: "us", Roster: r}.Encode())))
	must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), c, now-10*day); return err })

	must.Eventually(t, "forgetting", func() (err error) {
		if r, err = c.Roster(t.Context(), 0); err == nil && len(r.Members) > 3 {
			err = fmt.Errorf("the roster has %d members", len(r.Members))
		}
		return err
	})
	if !r.Knows("pinned") || !r.Knows("pinned later") || !r.Knows("kept") || r.HasForgotten(now-40*day) || r.HasForgotten(now-20*day) || !r.HasForgotten(now-30*day) {
		t.Errorf("the roster is %.1000s", r.Encode())
	}
	if r.Lost(roster.Membership{Host: strings.Repeat("x", 240) + "0", Since: now - 30*day}) {
		t.Error("an agent that remembers a forgotten host would bring it back")
	}
}

func TestARosterForgetsNoHostUntilEveryGroupHasArchivedItsTime(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		var caughtUp atomic.Bool
		f := recordertest.NewSmall(t, "us")
		f.Config.CutEvery, f.Config.Archive = 5*time.Millisecond, "file://"+t.TempDir()
		f.AddGroup("second")
		f.Archived = func(_ context.Context, group *client.Cluster, _ config.Recording) (retention.Archived, error) {
			if !group.IsMain() && !caughtUp.Load() {
				return retention.Archived{}, nil
			}
			return retention.Archived{Through: time.Now().UnixMicro()}, nil
		}
		f.StartAll()
		c, now := f.DialPrivileged().Cluster("us"), time.Now().UnixMicro()
		r := roster.Roster{Through: now, Archived: true}
		for i := range 500 {
			host := fmt.Sprint(strings.Repeat("x", 240), i)
			r.Members = append(r.Members, roster.Member{Host: host, Since: now - 30*day, Until: now - 29*day})
			r.Removals = append(r.Removals, roster.Removal{Host: host, After: now - 29*day, Left: true})
		}
		must.Eventually(t, "the roster", func() error { _, err := c.Amend(t.Context(), r); return err })
		must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, now, seal.Manifest{Cluster: "us", Roster: r}.Encode())))
		must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), c, now-10*day); return err })

		for _, want := range []int{500, 1} {
			time.Sleep(time.Second) // three sweeps
			if got := len(must.Get(c.Roster(t.Context(), 0)).Members); got != want {
				t.Errorf("the roster has %d members, want %d", got, want)
			}
			caughtUp.Store(true)
		}
	})
}

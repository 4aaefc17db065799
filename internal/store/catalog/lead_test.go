package catalog

import (
	"context"
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestARemovalComesAfterAnyStampOfAHostThatHasJustDied(t *testing.T) {
	recordertest.InVirtualTime(t, testARemovalComesAfterAnyStampOfAHostThatHasJustDied)
}

func testARemovalComesAfterAnyStampOfAHostThatHasJustDied(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	var died int64
	must.Eventually(t, "the time", func() (err error) { died, err = us.AgreedNow(t.Context()); return err })
	m := seal.Manifest{Cluster: "us"}.Merge(seal.Manifest{})
	m.Roster = m.Roster.Admit(roster.Applicant{Host: "dead", Incarnation: 1}, died-minute)
	must.Eventually(t, "the roster", func() error { _, err := us.Amend(t.Context(), m.Roster); return err })
	must.Eventually(t, "the manifest", func() error {
		return us.Put(t.Context(), client.Note(client.TopicManifests, died, m.Encode()))
	})

	c := must.Get(Open(f.Config))
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	defer func() { cancel(); <-ended }()
	go func() { // no manifest ever shows the removal, so this does not return by itself
		defer close(ended)
		for c.RemoveHost(ctx, "dead") != nil {
			if !client.Sleep(ctx, poll) {
				return
			}
		}
	}()
	var r roster.Roster
	must.Eventually(t, "the removal", func() (err error) {
		if r, err = us.Roster(t.Context(), 0); err == nil && len(r.Removals) == 0 {
			return errors.New("there is none")
		}
		return err
	})
	const clocksDiffer = time.Second
	if after := time.Duration(r.Removals[0].After-died) * time.Microsecond; after < fleettime.MaxAhead-clocksDiffer {
		t.Errorf("time is sealed without the host from %v after its death", after)
	}
}

package inject

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// A voter is a recorder whose etcd has no leader before some time.
type voter struct {
	api.RecorderClient
	elected time.Time
}

func (voter) Clock(context.Context, *api.ClockRequest) (*api.ClockResponse, error) {
	return &api.ClockResponse{Fleet: time.Now().UnixMicro()}, nil
}

func (v voter) Roster(context.Context, *api.RosterRequest) (*api.RosterResponse, error) {
	if time.Now().Before(v.elected) {
		return nil, errors.New("no leader")
	}
	return &api.RosterResponse{Roster: roster.Roster{}.Admit(roster.Applicant{Host: "a"}, 1).Encode()}, nil
}

func TestAClustersHostsAreListedDuringAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := &client.Recorder{RecorderClient: voter{elected: time.Now().Add(3 * time.Second)}}
		if got, _ := members(t.Context(), &client.Cluster{Recorders: []*client.Recorder{only}}); !slices.Equal(got, []string{"a"}) {
			t.Errorf("the hosts are %v", got)
		}
	})
}

// A silent recorder has a roster, and a board on which no receipt appears.
type silent struct {
	voter
	roster roster.Roster
}

func (s silent) Roster(context.Context, *api.RosterRequest) (*api.RosterResponse, error) {
	return &api.RosterResponse{Roster: s.roster.Encode()}, nil
}

func (silent) Post(context.Context, *api.PostRequest) (*api.PostResponse, error) {
	return &api.PostResponse{}, nil
}

func (silent) Watch(ctx context.Context, _ *api.WatchRequest) (*api.WatchResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAFencedHostIsUnreached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := roster.Roster{}.Join("fenced", 1).Join("removed", 1).Fence("fenced", 10).Fence("removed", 10).Dismiss("removed", 20).Declare("declared", nil, 30)
		only := &client.Recorder{RecorderClient: silent{roster: hosts}}
		c := Controller{fleet: &client.Fleet{Clusters: []*client.Cluster{{Recorders: []*client.Recorder{only}}}}}
		began := time.Now()
		reach, err := c.spread(t.Context(), board.Cleared, fault.Bulletin{}, 0, 0, func(fault.Receipt) bool { return true })
		if err != nil || !slices.Equal(reach.Unreached, []string{"fenced"}) || time.Since(began) >= replyTimeout {
			t.Errorf("after %v, the reach is %+v: %v", time.Since(began), reach, err)
		}
	})
}

func TestOneReceiptConfirmsOneOfTwoHostsWithAName(t *testing.T) {
	hosts, receipts := []string{"a", "a"}, func() map[string][]byte { return map[string][]byte{"a": []byte("{}")} }
	faults, modes := tally(hosts, receipts(), func(fault.Receipt) bool { return true }), tallyModes(&mode.Order{Host: "*"}, hosts, receipts())
	if faults.Hosts != 1 || len(faults.Unreached) != 1 || modes.Hosts != 1 || len(modes.Unreached) != 1 {
		t.Errorf("a fault's reach is %+v, and a mode's %+v", faults, modes)
	}
}

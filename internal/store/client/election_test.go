package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/roster"
)

// A voter is a recorder whose etcd has no leader before some time, or one that is down.
type voter struct {
	api.RecorderClient
	elected time.Time
	down    bool
}

func (v voter) Clock(context.Context, *api.ClockRequest) (*api.ClockResponse, error) {
	if v.down {
		return nil, connect.NewError(connect.CodeUnavailable, "connection refused")
	}
	return &api.ClockResponse{Fleet: time.Now().UnixMicro()}, nil
}

func (v voter) Roster(context.Context, *api.RosterRequest) (*api.RosterResponse, error) {
	if v.down || time.Now().Before(v.elected) {
		return nil, connect.NewError(connect.CodeUnavailable, "no leader")
	}
	return &api.RosterResponse{Roster: roster.Roster{}.Encode()}, nil
}

func TestAnOperatorsCallsOutlastAnElection(t *testing.T) {
	calls := map[string]func(context.Context, *Cluster) (roster.Roster, error){
		"Declare": func(ctx context.Context, c *Cluster) (roster.Roster, error) { return c.Declare(ctx, "a") },
		"Remove":  func(ctx context.Context, c *Cluster) (roster.Roster, error) { return c.Remove(ctx, "a") },
		"NamePeer": func(ctx context.Context, c *Cluster) (roster.Roster, error) {
			return c.NamePeer(ctx, "a", "10.0.0.1", false)
		},
		"AwaitRoster": func(ctx context.Context, c *Cluster) (roster.Roster, error) { return c.AwaitRoster(ctx) },
	}
	for name, call := range calls {
		for _, row := range []struct {
			down           int
			election, ends time.Duration
			want           error
		}{
			{1, 3 * time.Second, 4 * time.Second, nil},
			{1, time.Hour, rosterTimeout + time.Second, ErrNoQuorum},
			{2, time.Hour, 0, ErrNoQuorum},
		} {
			synctest.Test(t, func(t *testing.T) {
				c, began := new(Cluster), time.Now()
				for i := range 3 {
					c.Recorders = append(c.Recorders, &Recorder{RecorderClient: voter{elected: began.Add(row.election), down: i < row.down}})
				}
				if _, err := call(t.Context(), c); !errors.Is(err, row.want) || time.Since(began) > row.ends {
					t.Errorf("with %d down and an election of %v, %s gave %v after %v", row.down, row.election, name, err, time.Since(began))
				}
			})
		}
	}
}

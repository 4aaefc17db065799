package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

func TestAnAgentStatesTimeOnlyAsFarAsItsClustersCensus(t *testing.T) {
	f := start(t, "us")
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- agent.Run(ctx, agent.Options{
			Config: f.Config, Host: "node", Cluster: "us", Dir: f.Dir("node"), HostDir: f.Dir("node.host"), Log: slog.New(slog.DiscardHandler),
			Inventory: inventory.Announced("platform"), AwaitsCensus: true,
		})
	}()
	defer func() { stop(); must.Do(t, <-ended) }()
	var latest *format.Summary
	await := func(what string, ok func() bool) {
		must.Eventually(t, what, func() error {
			listing, err := f.us.Last(ctx, client.TopicSummaries, math.MaxInt64, 1)
			if err != nil || len(listing.Entries) == 0 {
				return errors.Join(errors.New("there is no summary"), err)
			}
			if latest = must.Get(format.ParseSummary(listing.Entries[0].Summary)); !ok() {
				return fmt.Errorf("at %d the statement is %+v", latest.Time, latest.Statement)
			}
			return nil
		})
	}
	await("two seconds that are promised and not stated", func() bool { return latest.Time-latest.Statement.Through > 2_000_000 })

	now, through := must.Get(f.us.AgreedNow(ctx)), latest.Time
	census := must.Get(json.Marshal(inventory.Census{Through: through}))
	must.Do(t, f.Dial(config.RoleClient).Cluster("us").Post(ctx, &api.Notice{Key: board.Census + "us", Value: census, Posted: now, Expires: math.MaxInt64}))
	await("a statement of just that time", func() bool {
		return latest.Time > through+2_000_000 && max(latest.Statement.Through-through, through-latest.Statement.Through) < 500_000
	})
}

package profile

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// A Run is a stretch of load.
type Run struct {
	Length time.Duration
	Faults bool
	// LoseHostOf names a service. Only hosts that run it vanish; if it is empty, any does.
	LoseHostOf string
	Seed       uint64 // the same seed gives the same run, so a fleet must not see one twice
}

// Reports are what larkspur-load printed in a run, as JSON.
type Reports struct {
	Customers []byte // nil on a member that has none
	Bursts    [][]byte
}

// Drive returns once a run's requests and faults have all ended. It fails if a customer got a wrong answer.
func (f *Fleet) Drive(ctx context.Context, run Run) (seen Reports, err error) {
	var group errgroup.Group
	group.Go(func() error { return harness.SleepUntil(ctx, time.Now().Add(run.Length)) }) // other members' customers may be the only ones
	if share := cmp.Or(f.Traffic, 1) * f.layout.shareOfCustomers(f.Team.Me); share > 0 {
		group.Go(func() error {
			report, err := harness.Execute(f.Load(ctx, "-for", run.Length.String(), "-share", fmt.Sprint(share), "-seed", fmt.Sprint(run.Seed+uint64(f.Team.Me)<<32)))
			seen.Customers = report.Stdout
			return err
		})
	}
	group.Go(func() (err error) {
		seen.Bursts, err = f.bursts(ctx, run.Seed, run.Length)
		return err
	})
	group.Go(func() error { return f.sendWideRequests(ctx, run) })
	if run.Faults {
		group.Go(func() error { return f.faults(ctx, run) })
	}
	err = group.Wait()
	return seen, err
}

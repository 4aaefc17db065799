package profile

import (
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
	Seed   uint64 // the same seed gives the same run, so a fleet must not see one twice
}

// Reports are what larkspur-load printed in a run, as JSON.
type Reports struct {
	Customers []byte
	Bursts    [][]byte
}

// Drive returns once a run's requests and faults have all ended. It fails if a customer got a wrong answer.
func (f *Fleet) Drive(ctx context.Context, run Run) (seen Reports, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		report, err := harness.Execute(f.Load(ctx, "-for", run.Length.String(), "-seed", fmt.Sprint(run.Seed)))
		seen.Customers = report.Stdout
		return err
	})
	group.Go(func() (err error) {
		seen.Bursts, err = f.bursts(ctx, run.Seed, run.Length)
		return err
	})
	if run.Faults {
		group.Go(func() error { return f.faults(ctx, run.Seed, run.Length) })
	}
	err = group.Wait()
	return seen, err
}

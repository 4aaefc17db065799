package profile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// A process that computes averages 0.2 of a core: 0.16 for the customers, and 0.04 in bursts of 1 to 4 cores.
const (
	steadyCores = 0.16
	burstEvery  = 2 * time.Minute
	burstLength = 2 * time.Second
	meanHandler = 15 * time.Millisecond
)

// bursts sends bursts of batch work to the processes that compute, for some time, and returns the load's report
// on each. The same seed gives the same bursts.
func (f *Fleet) bursts(ctx context.Context, seed uint64, length time.Duration) (reports [][]byte, err error) {
	var mu sync.Mutex
	random, start := rand.New(rand.NewPCG(seed, 0)), time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range f.layout.Processes {
		if !p.computes || f.Compute == 0 {
			continue
		}
		random := rand.New(rand.NewPCG(seed, random.Uint64()))
		if !f.owns(p.listener().Addr()) {
			continue
		}
		group.Go(func() error {
			for period := time.Duration(0); ; period += burstEvery {
				at, cores := period+time.Duration(random.Int64N(int64(burstEvery))), f.Compute*(1+3*random.Float64())
				if at+burstLength > length {
					return nil
				}
				if err := harness.SleepUntil(ctx, start.Add(at)); err != nil {
					return err
				}
				report, err := harness.Execute(f.Load(ctx, "-desk", p.listensAt(), "-customer", "batch",
					"-rate", fmt.Sprint(cores/meanHandler.Seconds()), "-for", burstLength.String()))
				if err != nil {
					return err
				}
				mu.Lock()
				reports = append(reports, report.Stdout)
				mu.Unlock()
			}
		})
	}
	err = group.Wait()
	return reports, err
}

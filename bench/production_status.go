package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"reprise.dev/reprise/test/harness"
)

// watchStatus asks for the status again and again until a time, and adds how long that took and what it reported.
//
// The seal's lag is that of the whole fleet, so it grows while any one process is not exact. The stored lag is that of
// the slowest host, and is how long a partial window must wait.
func (b *productionBench) watchStatus(ctx context.Context, until time.Time) (failures error) {
	var took, sealed, stored []float64
	for next := time.Now(); next.Before(until) && harness.SleepUntil(ctx, next) == nil; {
		next = time.Now().Add(b.statusEvery)
		var status struct {
			Now           time.Time
			SealedThrough time.Time `json:"sealed_through"`
			Clusters      []struct {
				Hosts []struct {
					StoredThrough time.Time `json:"stored_through"`
				}
			}
		}
		res, err := b.ask(ctx, &status, "status")
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		var slowest time.Duration
		for _, cluster := range status.Clusters {
			if len(cluster.Hosts) == 0 { // it is out of reach
				slowest = max(slowest, status.Now.Sub(status.SealedThrough))
			}
			for _, host := range cluster.Hosts {
				slowest = max(slowest, status.Now.Sub(host.StoredThrough))
			}
		}
		lag := status.Now.Sub(status.SealedThrough).Seconds()
		log.Printf("the seal lags by %.1f s, and the slowest host by %.1f", lag, slowest.Seconds())
		took, sealed, stored = append(took, res.Wall.Seconds()), append(sealed, lag), append(stored, slowest.Seconds())
	}
	b.figures.addPercentiles("status", took)
	b.figures.addPercentiles("seal lag", sealed)
	b.figures.addPercentiles("stored lag", stored)
	return failures
}

func (fs *figures) addPercentiles(name string, seconds []float64) {
	if len(seconds) == 0 {
		return
	}
	slices.Sort(seconds)
	fs.add(name+" at p50, s", median(seconds))
	fs.add(name+" at p99, s", seconds[len(seconds)*99/100])
}

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A stepBench gives a lightly loaded HTTP service, with default settings, a sudden load from outside.
type stepBench struct {
	*rig
	cores   string
	senders int
	length  time.Duration
}

// A loadResult is what came of one load.
type loadResult struct {
	latency
	levelShares
	perSecond, micros float64 // requests; and the service's CPU time for each
}

const flatOutRow = "flat out"

func stepBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b stepBench
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	only := flags.String("only", "", "run only the loads whose names match this regular expression")
	capacity := flags.Float64("capacity", 0, "the requests a second that the steps are shares of (default: what stock Go serves flat out)")
	flags.StringVar(&b.cores, "cores", "4", "the service's GOMAXPROCS")
	flags.IntVar(&b.senders, "senders", 2, "how many threads send; each fills a core")
	flags.DurationVar(&b.length, "for", 3*time.Second, "the length of each load but a step, which lasts a second")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		chosen, err := regexp.Compile(*only)
		for i := 0; i < *runs && err == nil; i++ {
			log.Printf("run %d of %d", i+1, *runs)
			err = b.round(ctx, f, chosen, *capacity)
		}
		return err
	}
}

func (b *stepBench) round(ctx context.Context, f *figures, chosen *regexp.Regexp, capacity float64) error {
	if chosen.MatchString(flatOutRow) || capacity == 0 {
		stock, recorded, err := b.compare(ctx, f, flatOutRow, load{length: time.Second}, load{length: b.length})
		if err != nil {
			return err
		}
		f.add(flatOutRow+": stock, requests a second", stock.perSecond)
		f.add(flatOutRow+": recorded, % of stock", 100*recorded.perSecond/stock.perSecond).AtLeast = 85
		if capacity == 0 {
			capacity = stock.perSecond
		}
	}
	rows := []struct {
		name   string
		load   load
		target float64 // added at p99, in ms
	}{
		{"step to 30%", load{length: time.Second, rate: 0.3 * capacity}, 2},
		{"step to 50%", load{length: time.Second, rate: 0.5 * capacity}, 2},
		{"step to 80%", load{length: time.Second, rate: 0.8 * capacity}, 20},
		{"computing, 600 a second", load{length: b.length, rate: 600, computing: 0.1}, 2},
		{"computing, 1,500 a second", load{length: b.length, rate: 1500, computing: 0.1}, 2},
		{"computing, 6,000 a second", load{length: b.length, rate: 6000, computing: 0.1}, 2},
		{"8,000 connections", load{length: 3 * time.Second, rate: 8000 / 3, dials: true}, 2},
	}
	for _, row := range rows {
		if !chosen.MatchString(row.name) {
			continue
		}
		// A process takes any queue in its first seconds for a backlog.
		stock, recorded, err := b.compare(ctx, f, row.name, load{length: 2500 * time.Millisecond, rate: 500}, row.load)
		if err != nil {
			return err
		}
		f.add(row.name+": added at p99, ms", recorded.P99-stock.P99).AtMost = row.target
	}
	return nil
}

func (b *stepBench) compare(ctx context.Context, f *figures, name string, before, measured load) (stock, recorded loadResult, err error) {
	if stock, err = b.measure(ctx, false, before, measured); err == nil {
		recorded, err = b.measure(ctx, true, before, measured)
	}
	if err != nil {
		return stock, recorded, fmt.Errorf("%s: %w", name, err)
	}
	f.addLatency(name+": stock ", stock.latency)
	f.addLatency(name+": recorded ", recorded.latency)
	f.add(name+": stock CPU, us", stock.micros)
	f.add(name+": recorded CPU, us", recorded.micros)
	f.addLevels(name+": ", recorded.levelShares)
	return stock, recorded, nil
}

func (b *stepBench) measure(ctx context.Context, recorded bool, before, measured load) (o loadResult, err error) {
	d, err := b.startEchoOn(ctx, b.cores, recorded)
	defer d.stop()
	if err != nil {
		return o, err
	}
	senders := make([]*sender, b.senders)
	for i := range senders {
		senders[i], err = newSender(netip.MustParseAddrPort(d.address), 256/b.senders)
		defer senders[i].close()
		if err != nil {
			return o, err
		}
	}
	if measured.rate == 0 { // a flood is left at once only after the start
		_, err = sendAll(senders, load{length: 2 * time.Second, rate: 500})
	}
	if _, failed := sendAll(senders, before); err != nil || failed != nil {
		return o, errors.Join(err, failed)
	}
	pids, finish := []int{d.services[0].Pid}, func() (levelShares, error) { return levelShares{}, nil }
	if recorded {
		finish = watchLevels(ctx, 10*time.Millisecond, pids)
	}
	var took []float64
	cpu, err := cpuDuring(func() (err error) {
		took, err = sendAll(senders, measured)
		return err
	}, pids)
	levels, failed := finish()
	if err := errors.Join(err, failed); err != nil {
		return o, err
	}
	return loadResult{percentiles(took), levels, float64(len(took)) / measured.length.Seconds(), microsEach(cpu[0], len(took))}, nil
}

// sendAll shares a load among the senders.
func sendAll(senders []*sender, l load) ([]float64, error) {
	l.rate /= float64(len(senders))
	took := make([][]float64, len(senders))
	var sending errgroup.Group
	for i, s := range senders {
		sending.Go(func() (err error) {
			took[i], err = s.send(l)
			return err
		})
	}
	err := sending.Wait()
	return slices.Concat(took...), err
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"reprise.dev/reprise/examples/production/profile"
)

// A phase is what a fleet, or one computer's part of it, did in a stretch of load.
type phase struct {
	span
	Requests, Errors, BurstErrors int
	P50, P99                      []float64 // of each computer's customers, in ms
	BurstP99                      []float64 // of each burst, in ms
	CPU                           map[profile.Kind]time.Duration
	Busy, Stolen                  float64 // cores, for any purpose
	Busiest                       float64 // the largest share of one computer's cores that were busy or stolen
	StoredBefore                  float64 // bytes on the recorders' disks
}

var measuredKinds = []profile.Kind{profile.Service, profile.Agent, profile.Recorder}

func (p *phase) add(part phase) {
	p.span = part.span
	p.Requests += part.Requests
	p.Errors += part.Errors
	p.BurstErrors += part.BurstErrors
	p.P50, p.P99, p.BurstP99 = append(p.P50, part.P50...), append(p.P99, part.P99...), append(p.BurstP99, part.BurstP99...)
	for kind, used := range part.CPU {
		p.CPU[kind] += used
	}
	p.Busy += part.Busy
	p.Stolen += part.Stolen
	p.Busiest = max(p.Busiest, part.Busiest)
	p.StoredBefore += part.StoredBefore
}

// micros is the CPU that a kind of node used for each request.
func (p *phase) micros(kind profile.Kind) float64 { return microsEach(p.CPU[kind], p.Requests) }

// measure drives the whole team's fleet. A wrong answer to a customer, or a fault that cannot be dealt, fails the
// benchmark only in the end.
func (b *productionBench) measure(ctx context.Context, run profile.Run) (phase, error) {
	whole := phase{CPU: map[profile.Kind]time.Duration{}}
	stored := b.onDisk(profile.Recorder)
	from, err := b.fleet.Team.Meet(ctx)
	if err != nil {
		return whole, err
	}
	own, err := b.measureHere(ctx, run)
	if err != nil && ctx.Err() == nil {
		b.fail(err)
	}
	own.span, own.StoredBefore = span{from, from.Add(run.Length)}, stored
	parts, err := profile.Gather(ctx, b.fleet.Team, own)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return whole, err
	}
	for _, part := range parts {
		whole.add(part)
	}
	if whole.Errors == whole.Requests {
		return whole, fmt.Errorf("none of %d requests was answered", whole.Requests)
	}
	log.Printf("%s for %v: %d of %d requests unanswered, p50 %.0f ms, p99 %.0f ms, %.0f cores busy, and the busiest computer at %.0f%%",
		b.fleet.Build, run.Length, whole.Errors, whole.Requests, median(whole.P50), median(whole.P99), whole.Busy, 100*whole.Busiest)
	return whole, nil
}

// measureHere returns what it could measure, even with an error.
func (b *productionBench) measureHere(ctx context.Context, run profile.Run) (p phase, _ error) {
	began, nodesBefore := time.Now(), b.cpu()
	before, beforeErr := machineCPU()
	seen, driveErr := b.fleet.Drive(ctx, run)
	after, afterErr := machineCPU()
	failures, seconds := []error{driveErr, beforeErr, afterErr}, time.Since(began).Seconds()

	p.CPU = b.cpu()
	for kind, used := range nodesBefore {
		p.CPU[kind] -= used
	}
	p.Busy, p.Stolen = (busy(after)-busy(before))/seconds, (after.Steal-before.Steal)/seconds
	p.Busiest = (p.Busy + p.Stolen) / float64(runtime.NumCPU())
	if seen.Customers != nil {
		var customers traffic
		failures = append(failures, json.Unmarshal(seen.Customers, &customers))
		p.Requests, p.Errors, p.P50, p.P99 = customers.Requests, customers.Errors, []float64{customers.Latency.P50}, []float64{customers.Latency.P99}
	}
	for _, report := range seen.Bursts {
		var burst traffic
		failures = append(failures, json.Unmarshal(report, &burst))
		p.BurstP99, p.BurstErrors = append(p.BurstP99, burst.Latency.P99), p.BurstErrors+burst.Errors
	}
	return p, errors.Join(failures...)
}

func (b *productionBench) cpu() map[profile.Kind]time.Duration {
	used := map[profile.Kind]time.Duration{}
	for _, kind := range measuredKinds {
		for _, n := range b.fleet.Nodes(kind) {
			used[kind] += n.CPU()
		}
	}
	return used
}

// compare takes the median of the computers' percentiles, since the customers of each call every gateway.
func (b *productionBench) compare(stock, recorded phase) {
	added := func(name string, stock, recorded float64) *figure {
		b.figures.add("stock "+name, stock)
		return b.figures.add("added "+name, recorded-stock)
	}
	added("p50, ms", median(stock.P50), median(recorded.P50))
	added("p99, ms", median(stock.P99), median(recorded.P99))
	// Percentiles count only the answered requests, so they would flatter a run that answered fewer.
	if stock.BurstP99 != nil && recorded.BurstP99 != nil && recorded.BurstErrors <= stock.BurstErrors {
		added("p99 of the median burst, ms", median(stock.BurstP99), median(recorded.BurstP99))
		added("p99 of the worst burst, ms", slices.Max(stock.BurstP99), slices.Max(recorded.BurstP99)).AtMost = 2
	}
	added("unanswered requests", float64(stock.Errors+stock.BurstErrors), float64(recorded.Errors+recorded.BurstErrors))
	added("services' CPU, µs a request", stock.micros(profile.Service), recorded.micros(profile.Service))
	b.figures.add("agents' CPU, µs a request", recorded.micros(profile.Agent))
	b.figures.add("recorders' CPU, µs a request", recorded.micros(profile.Recorder))
}

// addStorm adds what the time under faults cost, once it has settled.
func (b *productionBench) addStorm(ctx context.Context, storm phase) error {
	if _, err := b.fleet.Team.Meet(ctx); err != nil {
		return err
	}
	parts, err := profile.Gather(ctx, b.fleet.Team, [2]float64{b.onDisk(profile.Recorder), b.onDisk(profile.Agent)})
	var recorders, agents float64
	for _, part := range parts {
		recorders, agents = recorders+part[0], agents+part[1]
	}
	seconds, processes := storm.length().Seconds(), float64(b.fleet.Processes)
	b.figures.add("requests under faults", float64(storm.Requests))
	b.figures.add("unanswered under faults, %", 100*float64(storm.Errors)/float64(storm.Requests))
	for _, kind := range measuredKinds {
		b.figures.add(fmt.Sprintf("%ss' CPU under faults, cores", kind), storm.CPU[kind].Seconds()/seconds)
	}
	if b.team != "" {
		b.figures.add("all CPU under faults, cores", storm.Busy)
		b.figures.add("stolen under faults, cores", storm.Stolen)
		b.figures.add("the busiest computer under faults, %", 100*storm.Busiest)
	}
	b.figures.add("recorders' disks, kB a process-second", (recorders-storm.StoredBefore)/1e3/seconds/processes)
	b.figures.add("agents' disks at the end, MB a process", agents/1e6/processes)
	return err
}

// onDisk is the bytes in the data folders of a kind of node.
func (b *productionBench) onDisk(kind profile.Kind) (size float64) {
	for _, n := range b.fleet.Nodes(kind) {
		// Files, and the folders of lost hosts, may go at any time. What has gone takes no space.
		_ = fs.WalkDir(os.DirFS(b.fleet.Dir), "data/"+n.Name, func(_ string, e fs.DirEntry, err error) error {
			if err != nil {
				return nil
			}
			if info, err := e.Info(); err == nil {
				size += 512 * float64(info.Sys().(*syscall.Stat_t).Blocks)
			}
			return nil
		})
	}
	return size
}

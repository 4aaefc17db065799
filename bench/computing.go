package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"reprise.dev/reprise/test/harness"
)

// A computingBench holds services that need much of a core, or more than one, to the promise of 2 ms.
type computingBench struct {
	*rig
	phase    time.Duration
	scrutiny string
	puts     float64
	offload  bool
}

// A workload starts one build of a service, and returns it with what sends it traffic for one phase.
type workload struct {
	name  string
	start func(ctx context.Context, recorded bool) (*loneDesk, func() (traffic, error), error)
}

func computingBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b computingBench
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	only := flags.String("only", "", "run only the workloads whose names contain this")
	flags.DurationVar(&b.phase, "phase", 10*time.Second, "the length of each of the two phases: as the load begins, and as it goes on")
	flags.StringVar(&b.scrutiny, "scrutiny", "100", "how much the desk computes for each RPC, in units of about 50 µs")
	flags.Float64Var(&b.puts, "puts", 0, "how many puts a second etcd is sent; 0 for half of what its stock build takes")
	flags.BoolVar(&b.offload, "offload", true, "the config's setting of that name")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for _, s := range []workload{
			{"a fifth of a core", b.desk(40)}, {"half a core", b.desk(100)}, {"two cores", b.desk(400)}, {"four cores", b.desk(800)}, {"etcd", b.etcd(f)},
		} {
			for i := 0; i < *runs && strings.Contains(s.name, *only); i++ {
				log.Printf("%s: run %d of %d", s.name, i+1, *runs)
				if err := b.compare(ctx, f, s); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

var computingPhases = [2]string{"it begins", "it goes on"}

func (b *computingBench) compare(ctx context.Context, f *figures, s workload) error {
	stock, _, err := b.measure(ctx, s, false)
	if err != nil {
		return err
	}
	recorded, exact, err := b.measure(ctx, s, true)
	if err != nil {
		return err
	}
	for i, phase := range computingPhases {
		prefix := s.name + ", " + phase + ": "
		f.add(prefix+"stock p99, ms", stock[i].Latency.P99)
		f.add(prefix+"added at p99, ms", recorded[i].Latency.P99-stock[i].Latency.P99).AtMost = 2
		f.add(prefix+"more failed than stock", float64(recorded[i].Errors-stock[i].Errors))
		f.add(prefix+"time exact, %", 100*exact[i])
	}
	return nil
}

// measure also returns the share of each phase in which every process was exact.
func (b *computingBench) measure(ctx context.Context, s workload, recorded bool) (seen [2]traffic, exact [2]float64, err error) {
	d, send, err := s.start(ctx, recorded)
	defer d.stop()
	for i := 0; i < len(seen) && err == nil; i++ {
		finish := sampleEvery(ctx, 100*time.Millisecond, func() (float64, error) {
			for _, service := range d.services {
				if ring, err := ringOf(service.Pid); !recorded || err != nil || !ring.Exact() {
					return 0, nil
				}
			}
			return 1, nil
		})
		seen[i], err = send()
		samples, failed := finish()
		for _, sample := range samples {
			exact[i] += sample / float64(len(samples))
		}
		err = errors.Join(err, failed)
	}
	return seen, exact, err
}

func (b *computingBench) desk(rate int) func(context.Context, bool) (*loneDesk, func() (traffic, error), error) {
	return func(ctx context.Context, recorded bool) (*loneDesk, func() (traffic, error), error) {
		d, err := b.startDesk(ctx, recorded, object{"offload": b.offload}, "-scrutiny", b.scrutiny)
		if err == nil {
			_, err = d.call(ctx, time.Second, 10)
		}
		return d, func() (traffic, error) { return d.call(ctx, b.phase, rate) }, err
	}
}

// etcd sends a cluster of three half the puts that its stock build can take from 64 callers.
func (b *computingBench) etcd(f *figures) func(context.Context, bool) (*loneDesk, func() (traffic, error), error) {
	rate := b.puts
	return func(ctx context.Context, recorded bool) (*loneDesk, func() (traffic, error), error) {
		d, err := b.startEtcd(ctx, recorded)
		if err == nil && rate == 0 {
			rate, err = etcdCapacity(ctx, d.address)
			rate /= 2
			f.add("etcd: puts a second", rate)
			// What follows must begin with an empty store, as every later run does.
			if d.stop(); err == nil {
				d, err = b.startEtcd(ctx, recorded)
			}
		}
		return d, func() (traffic, error) { return etcdLoad(ctx, d.address, b.phase, rate) }, err
	}
}

func (b *computingBench) startEtcd(ctx context.Context, recorded bool) (*loneDesk, error) {
	binary, builder := filepath.Join(b.dir, "etcd"), "go"
	if recorded {
		binary, builder = binary+"-recorded", b.reprise
	}
	data, err := os.MkdirTemp(b.dir, "etcd-")
	if _, missing := os.Stat(binary); missing != nil {
		err = errors.Join(err, harness.Build(ctx, []string{".", builder, "build", "-o", binary, "./bench/etcd"}))
	}
	ip := loopback()
	var members []object
	for _, n := range []string{"0", "1", "2"} {
		members = append(members, object{
			"name": "etcd-" + n, "host": "us-1", "record": recorded, "command": []string{binary, n, filepath.Join(data, n), ip},
		})
	}
	d, failed := b.startHost(ctx, ip+":7000", object{"offload": b.offload}, members...)
	return d, errors.Join(err, failed)
}

// dialEtcd returns once the cluster has a leader.
func dialEtcd(ctx context.Context, address string) (client *clientv3.Client, put func() error, err error) {
	if client, err = clientv3.New(clientv3.Config{Endpoints: []string{address}}); err != nil {
		return nil, nil, err
	}
	value := strings.Repeat("v", 256)
	put = func() error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := client.Put(ctx, strconv.Itoa(rand.IntN(100_000)), value)
		return err
	}
	for range 10 {
		if err = put(); err == nil {
			return client, put, nil
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("etcd takes no puts: %w", err), client.Close())
}

func etcdCapacity(ctx context.Context, address string) (perSecond float64, err error) {
	const callers, length = 64, 3 * time.Second
	client, put, err := dialEtcd(ctx, address)
	if err != nil {
		return 0, err
	}
	var served atomic.Int64
	var calling sync.WaitGroup
	end := time.Now().Add(length)
	for range callers {
		calling.Go(func() {
			for time.Now().Before(end) && put() == nil {
				served.Add(1)
			}
		})
	}
	calling.Wait()
	return float64(served.Load()) / length.Seconds(), client.Close()
}

// etcdLoad sends puts at even intervals, whatever becomes of them. Latency counts from when each was due.
func etcdLoad(ctx context.Context, address string, length time.Duration, rate float64) (traffic, error) {
	client, put, err := dialEtcd(ctx, address)
	if err != nil {
		return traffic{}, err
	}
	took := make([]float64, max(int(rate*length.Seconds()), 1))
	var failed atomic.Int64
	var calling sync.WaitGroup
	began := time.Now()
	for i := range took {
		due := began.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		calling.Go(func() {
			if err := put(); err != nil && failed.Add(1) == 1 {
				log.Printf("the first put that failed, %v into the phase: %v", due.Sub(began), err)
			}
			took[i] = time.Since(due).Seconds() * 1000
		})
	}
	calling.Wait()
	slices.Sort(took)
	return traffic{Requests: len(took), Errors: int(failed.Load()), Latency: latency{P99: took[len(took)*99/100]}}, client.Close()
}

package main

import (
	"context"
	"encoding/json"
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
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/test/harness"
)

// A spread is one machine's view of a run on many. They are all given the same flags but for -me,
// and agree on what to do when by their clocks alone, so any way of starting a command will do.
type spread struct {
	*fleet
	from   time.Time
	length time.Duration
	out    string
}

func (s *spread) declare(flags *flag.FlagSet) {
	s.fleet = new(fleet)
	flags.StringVar(&s.machine, "me", "", "this machine's `address`")
	flags.StringVar(&s.home, "dir", "/var/tmp/reprise-scale", "the `folder` for this machine's part of the fleet")
	flags.StringVar(&s.out, "out", ".", "the `folder` for the machines' accounts")
	flags.TextVar(&s.from, "from", time.Time{}, "the `time` at which the window begins, like 2027-01-04T10:00:10Z")
	flags.DurationVar(&s.length, "for", 20*time.Minute, "the window's length")
}

func (s *spread) to() time.Time { return s.from.Add(s.length) }

// A scaleRecord plays one machine's part in recording a window.
type scaleRecord struct {
	spread
	machines, recorders, customers, keys string
	warmUp, restartEvery, injectEvery    time.Duration
	hosts                                int
	share                                float64
	account                              account
}

func scaleRecordBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b scaleRecord
	b.declare(flags)
	flags.IntVar(&b.processes, "processes", 2400, "the fleet's size")
	flags.IntVar(&b.hosts, "hosts", 0, "how many agents (default: one for 50 processes)")
	flags.Float64Var(&b.share, "load", 1.07, "the `share` of the usual load; the default makes 75 deliveries a second in each process, even under faults")
	flags.StringVar(&b.machines, "machines", "", "the `addresses` of the services' machines, with commas between, in us, eu and ap in turn")
	flags.StringVar(&b.recorders, "recorders", "", "those of the recorders' machines, likewise")
	flags.StringVar(&b.customers, "customers", "", "those of the three that send the load, likewise; the first also injects faults")
	flags.StringVar(&b.keys, "keys", "", "the `folder` that 'reprise keys' made")
	flags.DurationVar(&b.warmUp, "warm-up", 30*time.Second, "how long before the window the load begins")
	flags.DurationVar(&b.restartEvery, "restart-every", 2*time.Minute, "each machine kills or redeploys one of its services at least this often")
	flags.DurationVar(&b.injectEvery, "inject-every", 20*time.Second, "a fault is injected at least this often")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		if time.Until(b.from) < b.warmUp {
			return errors.New("give a -from that leaves time to start the fleet and to warm it up")
		}
		if err := b.start(ctx); err != nil {
			return err
		}
		err := b.live(ctx, f)
		b.account.Figures = f.all
		return errors.Join(err, b.account.save(b.out, "record-"+b.machine))
	}
}

// start brings up this machine's part. It runs from copies, since the recorders outlive the benchmark.
func (b *scaleRecord) start(ctx context.Context) error {
	programs := filepath.Join(b.home, "programs")
	if err := os.CopyFS(programs, os.DirFS(b.dir)); err != nil {
		return fmt.Errorf("give a -dir that is new: %w", err)
	}
	for _, program := range []*string{&b.reprise, &b.recorded[0], &b.recorded[1]} {
		*program = filepath.Join(programs, filepath.Base(*program))
	}
	res, err := harness.Execute(harness.Command(ctx, b.generator, "-processes", strconv.Itoa(b.processes), "-bin", b.home, "-simulate=false",
		"-hosts", strconv.Itoa(b.hosts), "-machines", b.machines, "-recorders", b.recorders, "-onlookers", b.customers))
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(b.topology(), res.Stdout, 0o600), b.install(b.recorded[0])); err != nil {
		return err
	}
	_, err = b.ask(ctx, nil, "up", b.topology(), "--dir", b.standin(), "--machine", b.machine, "--keys", b.keys)
	return err
}

// live does whatever falls to this machine until the window has ended. No part's failure stops another.
func (b *scaleRecord) live(ctx context.Context, f *figures) error {
	services, err := b.nodes(ctx, "service")
	if err != nil {
		return err
	}
	var parts errgroup.Group
	var seen traffic
	var injected, restarts int
	var stored [2]float64
	region := slices.Index(strings.Split(b.customers, ","), b.machine) + 1
	during := func(from time.Time, part func() error) {
		parts.Go(func() error {
			if err := harness.SleepUntil(ctx, from); err != nil {
				return err
			}
			return part()
		})
	}
	if region > 0 {
		during(b.from.Add(-b.warmUp), func() (err error) {
			seen, err = b.load(ctx, b.warmUp+b.length+time.Second, "-topology", b.topology(), "-region", strconv.Itoa(region),
				"-rate", fmt.Sprint(b.share*arrivalsPerProcess*float64(b.processes)/3))
			return err
		})
	}
	if region == 1 {
		during(b.from, func() (err error) {
			injected, err = b.inject(ctx, publishedSeed, b.injectEvery, b.to())
			return err
		})
		during(b.from, func() error { return b.watchSeal(ctx) })
		during(b.from, func() error { return b.stored(ctx, &stored[0]) })
		during(b.to(), func() error { return b.stored(ctx, &stored[1]) })
	}
	if len(services) > 0 {
		during(b.from, func() (err error) {
			restarts, err = b.restart(ctx)
			return err
		})
	}
	during(b.from, func() error { return b.meter(ctx, f, "", b.to()) })
	err = parts.Wait()

	if region > 0 {
		f.add("requests", float64(seen.Requests))
		f.add("unanswered requests", float64(seen.Errors))
		f.add("double bookings", float64(len(seen.DoubleBookings)))
		f.addLatency("", seen.Latency)
		b.account.NearMisses = slices.DeleteFunc(seen.NearMisses, func(miss json.RawMessage) bool { return !sampled.Match(miss) })
	}
	if region == 1 {
		f.add("injected faults", float64(injected))
		f.add("stored during the window, one copy, MB", (stored[1]-stored[0])/1e6)
	}
	if len(services) > 0 {
		f.add("services killed or redeployed", float64(restarts))
		err = errors.Join(err, b.addStalls(ctx, f))
		time.Sleep(stragglers)
		b.down()
		b.account.Lines = tally{}
		for _, s := range services {
			err = errors.Join(err, b.account.Lines.add(s.Name, s.Stdout))
		}
		lines, failure := printed(services, sampled)
		b.account.Sampled, err = lines, errors.Join(err, failure)
	}
	return err
}

// restart kills this machine's services, and stops them for a new version, by turns.
func (b *scaleRecord) restart(ctx context.Context) (count int, err error) {
	for ; ; count++ {
		next := time.Now().Add(rand.N(b.restartEvery))
		if next.After(b.to()) {
			return count, nil
		}
		if err := harness.SleepUntil(ctx, next); err != nil {
			return count, err
		}
		services, err := b.nodes(ctx, "service")
		if err != nil {
			return count, err
		}
		services = slices.DeleteFunc(services, func(n node) bool { return !n.Running })
		victim, signal := services[rand.N(len(services))], syscall.SIGKILL
		if count%2 == 1 {
			if signal = syscall.SIGTERM; b.install(b.recorded[(count/2+1)%2]) != nil {
				return count, errors.New("the other version cannot be installed")
			}
		}
		log.Printf("%s: %v", victim.Name, signal)
		_ = syscall.Kill(victim.Pid, signal) // an injected crash may have been first
	}
}

// addStalls adds what the services that are running have counted of their own stalls, since they began.
func (b *scaleRecord) addStalls(ctx context.Context, f *figures) error {
	services, err := b.nodes(ctx, "service")
	var all [abi.StallCauses]abi.Stalls
	for _, s := range services {
		vitals, _ := vitalsOf(s.Pid) // it may have just been killed
		for cause, one := range vitals.Stalls {
			sum := &all[cause]
			sum.Count, sum.Over, sum.Longest = sum.Count+one.Count, sum.Over+one.Over, max(sum.Longest, one.Longest)
		}
	}
	for cause, sum := range all {
		name := fmt.Sprint("stalls by ", abi.StallCause(cause))
		f.add(name, float64(sum.Count))
		f.add(name+", over 2 ms", float64(sum.Over))
		f.add(name+", longest, ms", float64(sum.Longest)/1e6)
	}
	return err
}

// watchSeal asks again and again how far the seal lags.
func (b *scaleRecord) watchSeal(ctx context.Context) error {
	for time.Now().Before(b.to()) {
		next := time.Now().Add(2 * time.Second)
		if lag, err := b.sealLag(ctx); err != nil {
			log.Print(err)
		} else {
			b.account.Lags = append(b.account.Lags, [2]float64{time.Since(b.from).Seconds(), lag})
		}
		if err := harness.SleepUntil(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// stored adds up the bytes that the fullest recorder of each cluster holds.
func (b *scaleRecord) stored(ctx context.Context, total *float64) error {
	var status struct {
		Clusters []struct {
			Recorders []struct {
				Bytes float64 `json:"stored_bytes"`
			}
		}
	}
	_, err := b.ask(ctx, &status, "status", "--config", b.config())
	for _, c := range status.Clusters {
		var most float64
		for _, r := range c.Recorders {
			most = max(most, r.Bytes)
		}
		*total += most
	}
	return err
}

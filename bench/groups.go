package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/test/harness"
)

// A syntheticFleet is real recorders, and synthetic hosts.
type syntheticFleet struct {
	*rig
	home      string
	recorders []*exec.Cmd
	sealer    int // the place there of the one that seals the present
	hosts     []*syntheticHost
	cleanups  []func()
}

// groupsBenchmark measures how much one cluster can store, by how many groups it has. Each recorder has one core to itself.
func groupsBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	sizes := flags.String("groups", "1,2,4", "how many groups; each takes three of the machine's last cores, and its hosts about as many more")
	each := flags.Int("hosts", 48, "how many hosts to a group, each of which ships as fast as it can")
	runs := flags.Int("runs", 3, "how many times to run each")
	length := flags.Duration("for", 8*time.Second, "how long to measure")
	in := flags.String("in", "/dev/shm", "the `folder` for the recorders' data; on one disk they would share its limit")
	return func(ctx context.Context, r *rig, f *figures) error {
		flushes, err := r.recordFlushes(ctx, syntheticProcesses)
		for range *runs {
			for size := range strings.SplitSeq(*sizes, ",") {
				groups, malformed := strconv.Atoi(size)
				if err = errors.Join(err, malformed); err != nil {
					return err
				}
				s := &syntheticFleet{rig: r}
				if err = s.start(ctx, *in, fleetShape{clusters: 1, groups: groups, hosts: groups * *each, processes: syntheticProcesses, pinned: true}, flushes); err == nil {
					err = s.saturate(ctx, f, fmt.Sprintf("%d groups: ", groups), *length)
				}
				s.stop()
			}
		}
		return err
	}
}

// statusBenchmark measures the recorders and `reprise status` under a large fleet, whose hosts flush once a second.
func statusBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	shape := fleetShape{clusters: 3}
	flags.IntVar(&shape.hosts, "hosts", 1000, "how many, each with a clock of its own")
	flags.IntVar(&shape.processes, "processes", syntheticProcesses, "how many on each host")
	// This is off so that the figures are those of a sound fleet. See journal/node-costs.md.
	kill := flags.Bool("kill", false, "kill the recorder that seals, once the CPU has been measured")
	flags.IntVar(&shape.groups, "groups", 1, "how many groups each of three clusters has")
	length := flags.Duration("for", time.Minute, "how long to measure, after as long again")
	in := flags.String("in", "", "the `folder` for the recorders' data")
	bucket := &farBucket{objects: map[string][]byte{}}
	flags.DurationVar(&bucket.roundTrip, "archive", 0, "copy to a mock bucket that is so far away")
	return func(ctx context.Context, r *rig, f *figures) error {
		if bucket.roundTrip > 0 {
			server := httptest.NewServer(bucket)
			defer server.Close()
			shape.archive = "s3://bucket?region=none&anonymous=true&use_path_style=true&endpoint=" + server.URL
		}
		flushes, err := r.recordFlushes(ctx, shape.processes)
		if err != nil {
			return err
		}
		s := &syntheticFleet{rig: r}
		defer s.stop()
		if err := s.start(ctx, *in, shape, flushes); err != nil {
			return err
		}
		return s.keepPace(ctx, f, *length, *kill)
	}
}

type fleetShape struct {
	clusters, groups, hosts, processes int
	pinned                             bool
	archive                            string
}

func (s *syntheticFleet) config() string { return filepath.Join(s.home, "config.yaml") }

// start starts the recorders, and returns once every host has joined.
func (s *syntheticFleet) start(ctx context.Context, in string, shape fleetShape, flushes []flush) (err error) {
	if s.home, err = os.MkdirTemp(in, "reprise-bench-"); err != nil {
		return err
	}
	cfg := &config.Config{Recording: config.DefaultRecording(), Keys: config.Keys(filepath.Join(s.home, "keys"))}
	cfg.Archive = shape.archive
	var names []string
	ip := loopback()
	three := func() (listed []config.Recorder) {
		for range 3 {
			names = append(names, fmt.Sprint("recorder-", len(names)))
			listed = append(listed, config.Recorder{Name: names[len(names)-1], Address: fmt.Sprint(ip, ":", 7400+len(names))})
		}
		return listed
	}
	for _, name := range []string{"us", "eu", "ap"}[:shape.clusters] {
		cluster := config.Cluster{Name: name, Recorders: three()}
		for i := 2; i <= shape.groups; i++ {
			cluster.Groups = append(cluster.Groups, config.Group{Name: fmt.Sprint(name, "-group-", i), Recorders: three()})
		}
		cfg.Clusters = append(cfg.Clusters, cluster)
	}
	if err := errors.Join(cfg.Keys.Generate(), cfg.Save(s.config())); err != nil {
		return err
	}
	if shape.groups > 1 {
		s.sealer = len(cfg.Clusters[0].Recorders)
	}
	for i, name := range names {
		args := []string{s.reprise, "recorder", "--config", s.config(), "--name", name, "--data-dir", filepath.Join(s.home, name)}
		if shape.pinned {
			args = append([]string{"taskset", "--cpu-list", strconv.Itoa(runtime.NumCPU() - 1 - i)}, args...)
		}
		cmd := harness.Command(ctx, args[0], args[1:]...)
		if err := cmd.Start(); err != nil {
			return err
		}
		s.recorders = append(s.recorders, cmd)
	}
	for i := range shape.hosts {
		name, cluster := fmt.Sprint("host-", i), cfg.Clusters[i%shape.clusters].Name
		fleet, err := client.DialAgent(cfg, name, cluster)
		if err != nil {
			return err
		}
		s.cleanups = append(s.cleanups, fleet.Close)
		s.hosts = append(s.hosts, &syntheticHost{
			name: name, number: i, of: shape.hosts, processes: shape.processes, group: fleet.Cluster(cluster).GroupOf(name), flushes: flushes, epoch: cfg.CheckpointEvery.Microseconds(),
		})
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	s.eachHost(func(h *syntheticHost) {
		for h.join(ctx) != nil && ctx.Err() == nil {
			client.Pause(ctx)
		}
	})
	return ctx.Err()
}

func (s *syntheticFleet) stop() {
	for _, cleanup := range s.cleanups {
		cleanup()
	}
	for _, cmd := range s.recorders {
		_, _ = cmd.Process.Kill(), cmd.Wait() // it may have ended already
	}
	s.remove(s.home)
}

func (s *syntheticFleet) eachHost(do func(*syntheticHost)) {
	var all sync.WaitGroup
	for _, h := range s.hosts {
		all.Go(func() { do(h) })
	}
	all.Wait()
}

func (s *syntheticFleet) recordersCPU() (total time.Duration) {
	for _, cmd := range s.recorders {
		used, _ := cpuOf(cmd.Process.Pid) // one that has ended fails the seal
		total += used
	}
	return total
}

// A fleetStatus is what `reprise status` says.
type fleetStatus struct {
	SealedThrough time.Time `json:"sealed_through"`
	Clusters      []struct {
		Archive *struct {
			CopiedThrough time.Time `json:"copied_through"`
			Gaps          []any
		}
	}
}

func (s *syntheticFleet) status(ctx context.Context) (status fleetStatus, res harness.Result, err error) {
	res, err = s.ask(ctx, &status, "status", "--config", s.config())
	return status, res, err
}

// saturate has every host ship as fast as it can. What was shipped counts only once it is all sealed.
func (s *syntheticFleet) saturate(ctx context.Context, f *figures, prefix string, length time.Duration) error {
	var flushes, bytes atomic.Int64
	began, before := time.Now(), s.recordersCPU()
	s.eachHost(func(h *syntheticHost) {
		for h.promised < began.Add(length).UnixMicro() && ctx.Err() == nil {
			size, err := h.ship(ctx, h.promised, max(h.promised+1, time.Now().UnixMicro()))
			if err != nil {
				client.Pause(ctx)
				continue
			}
			flushes.Add(1)
			bytes.Add(int64(size))
		}
	})
	took, used := time.Since(began).Seconds(), s.recordersCPU()-before
	for status := (fleetStatus{}); status.SealedThrough.Before(began.Add(length)); {
		var err error
		if status, _, err = s.status(ctx); err != nil || time.Since(began) > length+time.Minute {
			return errors.Join(errors.New("what was shipped is not sealed"), err)
		}
	}
	f.add(prefix+"flushes a second", float64(flushes.Load())/took)
	f.add(prefix+"one copy, MB/s", float64(bytes.Load())/1e6/took)
	f.add(prefix+"recorders' CPU, cores", used.Seconds()/took)
	return nil
}

// keepPace has every host flush once a second, and asks for the status meanwhile.
func (s *syntheticFleet) keepPace(ctx context.Context, f *figures, length time.Duration, kill bool) error {
	running, stop := context.WithCancel(ctx)
	var shipped atomic.Int64
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer stop()
	began := time.Now().Add(5 * time.Second).Truncate(time.Second)
	for _, h := range s.hosts {
		clock := fleettime.Config{Name: h.name, Kernel: uint64(h.number + 1), File: filepath.Join(s.home, h.name)}
		for _, r := range h.group.Recorders {
			clock.Sources = append(clock.Sources, r.ReadClock)
		}
		h.clock = fleettime.New(clock)
		hosts.Go(func() { h.clock.Run(running) })
		hosts.Go(func() {
			phase := time.Duration(h.number) * time.Second / time.Duration(h.of)
			for at := began; harness.SleepUntil(running, at.Add(time.Second+phase)) == nil; {
				if size, err := h.ship(running, at.UnixMicro(), at.Add(time.Second).UnixMicro()); err == nil {
					shipped.Add(int64(size))
					at = at.Add(time.Second)
				} else {
					client.Pause(running)
				}
			}
		})
	}
	log.Printf("%d hosts have joined; the config is %s", len(s.hosts), s.config())
	if err := harness.SleepUntil(ctx, began.Add(length/2)); err != nil {
		return err
	}
	before := s.recordersCPU()
	shipped.Store(0)
	if err := harness.SleepUntil(ctx, began.Add(length)); err != nil {
		return err
	}
	f.add("recorders' CPU for each host, % of a core", 100*(s.recordersCPU()-before).Seconds()/(length/2).Seconds()/float64(len(s.hosts)))
	f.add("one copy, MB/s", float64(shipped.Load())/1e6/(length/2).Seconds())
	if kill {
		if err := s.recorders[s.sealer].Process.Kill(); err != nil {
			return err
		}
	}
	var lags []float64
	for len(lags) == 0 || time.Since(began) < 2*length {
		status, res, err := s.status(ctx)
		if err != nil || status.SealedThrough.Before(began) {
			return errors.Join(fmt.Errorf("nothing is sealed: %.500s", res.Stdout), err)
		}
		f.add("status, s", res.Wall.Seconds()).AtMost = 0.5
		f.add("status's CPU, s", res.CPU.Seconds())
		lags = append(lags, time.Since(status.SealedThrough).Seconds())
		f.add("seal lag, s", lags[len(lags)-1])
		for _, c := range status.Clusters {
			if c.Archive != nil {
				f.add("archive's lag, s", time.Since(c.Archive.CopiedThrough).Seconds())
				f.add("archive's gaps", float64(len(c.Archive.Gaps)))
			}
		}
		client.Sleep(ctx, length/12)
	}
	f.addLags(lags)
	return nil
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// A replayBench records one window, and measures its replay against what it cost live.
type replayBench struct {
	*rig
	processes, largeHeaps, epochs, runs, parts int
	share                                      float64
	epoch                                      time.Duration
	home                                       string
}

// A liveCost is what a window's services used as they were recorded.
type liveCost struct{ CPUSeconds, MB float64 }

func replayBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b replayBench
	flags.IntVar(&b.processes, "processes", 120, "the fleet's size")
	flags.IntVar(&b.largeHeaps, "large-heaps", 0, "how many of its processes have a heap of 256 MB")
	flags.Float64Var(&b.share, "load", 1, "the `share` of 75 messages a second to send for each process")
	flags.DurationVar(&b.epoch, "checkpoint-every", 30*time.Second, "the length of an epoch")
	flags.IntVar(&b.epochs, "epochs", 2, "the window's length, in epochs")
	flags.IntVar(&b.runs, "runs", 3, "how many times to replay it")
	flags.IntVar(&b.parts, "parts", 1, "also replay it in this many parts, one after another, and merge them")
	flags.StringVar(&b.home, "dir", "", "keep the window in this `folder`, and record none if one is there")
	return func(ctx context.Context, r *rig, f *figures) error {
		if b.rig = r; b.home == "" {
			b.home = r.dir
		}
		text, err := os.ReadFile(b.in("live.json"))
		if os.IsNotExist(err) {
			text, err = b.record(ctx)
		}
		var live liveCost
		if err != nil {
			return err
		} else if err := json.Unmarshal(text, &live); err != nil {
			return err
		}
		f.add("live CPU, s", live.CPUSeconds)
		f.add("live memory, MB", live.MB)
		for range b.runs {
			if err := b.measure(ctx, f, live); err != nil {
				return err
			}
		}
		return nil
	}
}

func (b *replayBench) in(name string) string { return filepath.Join(b.home, name) }

// record leaves a window and its liveCost, and returns the latter's JSON.
func (b *replayBench) record(ctx context.Context) ([]byte, error) {
	fl, err := b.newFleet(ctx, b.recorded[0], b.processes, "-checkpoint-every", b.epoch.String(), "-large-heaps", strconv.Itoa(b.largeHeaps))
	if err != nil {
		return nil, err
	}
	defer b.remove(fl.home)
	defer fl.down()
	if err := errors.Join(os.MkdirAll(b.home, 0o700), fl.up(ctx)); err != nil {
		return nil, err
	}
	services, err := fl.nodes(ctx, "service")
	if err != nil {
		return nil, err
	}
	pids, length := pidsOf(services), time.Duration(b.epochs)*b.epoch
	log.Printf("recording %d processes for %v", b.processes, length)
	start, err := fl.warmUntilEpoch(ctx, b.epoch, b.share)
	if err != nil {
		return nil, err
	}
	cpu, err := cpuDuring(func() error {
		_, err := fl.drive(ctx, length-stragglers, b.share)
		return err
	}, pids)
	if err != nil {
		return nil, err
	}
	live := liveCost{CPUSeconds: cpu[0].Seconds()}
	for _, pid := range pids {
		live.MB += privateMemory(pid)
	}
	if _, _, err := fl.pull(ctx, start.Add(b.epoch/4), start.Add(length-2*time.Second), 2*time.Minute, b.in("window")); err != nil {
		return nil, err
	}
	fl.down()
	log.Print("holding the replay's output against the live run's")
	if _, err := fl.replay(ctx, b.in("window"), services); err != nil {
		return nil, err
	}
	text, err := json.Marshal(live)
	return text, errors.Join(err, os.WriteFile(b.in("live.json"), text, 0o600))
}

// A replayed is the answer of "reprise replay".
type replayed struct {
	Deliveries     float64         `json:"deliveries"`
	Processes      json.RawMessage `json:"processes"`
	Turns          float64         `json:"turns"`
	ServiceSeconds float64         `json:"service_seconds"`
}

func (b *replayBench) measure(ctx context.Context, f *figures, live liveCost) error {
	var whole replayed
	finish := sampleEvery(ctx, time.Second, memoryOfDescendants)
	res, err := b.ask(ctx, &whole, "replay", b.in("window"))
	memory, _ := finish() // a replay that was too quick for a sample has no figure
	if err != nil {
		return err
	}
	log.Printf("replayed in %v", res.Wall)
	f.add("messages", whole.Deliveries)
	f.add("replay, s", res.Wall.Seconds())
	f.add("replay, messages/s", whole.Deliveries/res.Wall.Seconds()).AtLeast = 216e6 / 300
	f.add("replay CPU, us/message", res.CPU.Seconds()*1e6/whole.Deliveries)
	if whole.Turns > 0 { // earlier versions do not say
		f.add("of which the services' own code", whole.ServiceSeconds*1e6/whole.Deliveries)
		f.add("turns/message", whole.Turns/whole.Deliveries)
	}
	f.add("replay CPU / live", res.CPU.Seconds()/live.CPUSeconds).AtMost = 0.25
	if memory != nil {
		f.add("replay memory / live", slices.Max(memory)/live.MB).AtMost = 1.5
	}
	if b.parts == 1 {
		return nil
	}

	var slowest time.Duration
	merge := []string{"merge"}
	for i := range b.parts {
		verdict := filepath.Join(b.dir, fmt.Sprint("verdict-", i))
		part, err := b.ask(ctx, nil, "replay", b.in("window"), "--part", fmt.Sprintf("%d/%d", i+1, b.parts), "--verdict", verdict)
		if err != nil {
			return err
		}
		slowest, merge = max(slowest, part.Wall), append(merge, verdict)
	}
	var merged replayed
	if _, err := b.ask(ctx, &merged, merge...); err != nil {
		return err
	}
	if !slices.Equal(merged.Processes, whole.Processes) {
		return errors.New("the merged parts do not say what the whole replay said")
	}
	f.add("the whole's time / the slowest part's", res.Wall.Seconds()/slowest.Seconds()).AtLeast = 0.75 * float64(b.parts)
	return nil
}

// memoryOfDescendants is the private memory of all that this program has started, in MB.
func memoryOfDescendants() (total float64, err error) {
	all, err := procfs.AllProcs()
	children := map[int][]int{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	for queue := children[os.Getpid()]; len(queue) > 0; queue = append(queue[1:], children[queue[0]]...) {
		total += privateMemory(queue[0])
	}
	return total, err
}

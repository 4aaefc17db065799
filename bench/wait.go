package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/harness"
)

// A waitBench records a window, and times what an engineer then asks of it.
type waitBench struct {
	*fleet
	figures  *figures
	only     string
	runs     int
	pairs    int
	looks    int
	epoch    time.Duration
	linkMbit float64
	services []node
	seen     traffic
	from, to time.Time
	window   string
}

// A waitRow is a question that is timed. Those that are live need the recorders.
type waitRow struct {
	name string
	live bool
	time func(*waitBench, context.Context) error
}

var waitRows = []waitRow{
	{"cold", true, (*waitBench).timeCold},
	{"pull", true, (*waitBench).timePull},
	{"link", true, (*waitBench).timeThinPull},
	{"open", true, (*waitBench).timeOpen},
	{"memory", true, (*waitBench).measureMemory},
	{"check", false, (*waitBench).timeCheck},
	{"why", false, (*waitBench).timeWhy},
	{"state", false, (*waitBench).timeState},
	{"rerun", false, (*waitBench).timeRerun},
}

// rowsOnRequest run only if -rows names them, since earlier versions lack the one and the other takes minutes.
var rowsOnRequest = []string{"open", "memory"}

func (b *waitBench) declare(flags *flag.FlagSet) {
	flags.StringVar(&b.only, "rows", "", "time only these `rows`, such as cold,why")
	flags.IntVar(&b.runs, "runs", 3, "how many times to ask each question")
	flags.IntVar(&b.pairs, "pairs", 30, "how many pairs of events to ask why about")
	flags.IntVar(&b.looks, "looks", 30, "how many events to ask for the state at")
}

func waitBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b waitBench
	processes := flags.Int("processes", 120, "the fleet's size")
	epochs := flags.Int("epochs", 3, "the window's length")
	share := flags.Float64("load", 1, "the `share` of 75 messages a second to send for each process")
	simulate := flags.Bool("simulate", true, "give the fleet long links and skewed clocks")
	flags.StringVar(&b.window, "window", "", "record nothing, and time the rows that need no recorders on the window in this `folder`")
	flags.DurationVar(&b.epoch, "checkpoint-every", time.Minute, "the length of an epoch")
	b.declare(flags)
	flags.Float64Var(&b.linkMbit, "link", 100, "the speed of a thin link to pull over, in Mbit/s")
	return func(ctx context.Context, r *rig, f *figures) (err error) {
		b.figures = f
		if b.window != "" {
			var w struct { // as every version has it
				From, To  int64
				Processes []struct{}
			}
			text, err := os.ReadFile(filepath.Join(b.window, "manifest.json"))
			if err = cmp.Or(err, json.Unmarshal(text, &w)); err != nil {
				return err
			}
			b.fleet, b.from, b.to = &fleet{rig: r, home: r.dir, processes: len(w.Processes)}, window.Time(w.From), window.Time(w.To)
			return b.timeRows(ctx, false)
		}
		b.fleet, err = r.newFleet(ctx, r.recorded[0], *processes, "-checkpoint-every", b.epoch.String(), fmt.Sprint("-simulate=", *simulate))
		if err != nil {
			return err
		}
		defer b.down()
		if err := b.record(ctx, time.Duration(*epochs)*b.epoch, *share); err != nil {
			return err
		}
		if err := b.timeRows(ctx, true); err != nil {
			return err
		}
		if err := b.pullOnce(ctx); err != nil {
			return err
		}
		b.down()
		return b.timeRows(ctx, false)
	}
}

// pullOnce fetches the window, unless a row has.
func (b *waitBench) pullOnce(ctx context.Context) error {
	_, err := os.Stat(b.window)
	if err != nil {
		_, _, err = b.pullWindow(ctx)
	}
	return err
}

func (b *waitBench) pullWindow(ctx context.Context) (harness.Result, float64, error) {
	return b.pull(ctx, b.from, b.to, time.Minute, b.window)
}

func (b *waitBench) timeRows(ctx context.Context, live bool) error {
	for _, row := range waitRows {
		isAsked := b.only == "" && !slices.Contains(rowsOnRequest, row.name) || slices.Contains(strings.Split(b.only, ","), row.name)
		if row.live != live || !isAsked {
			continue
		}
		log.Print("timing ", row.name)
		if err := row.time(b, ctx); err != nil {
			return fmt.Errorf("%s: %w", row.name, err)
		}
	}
	return nil
}

func (b *waitBench) record(ctx context.Context, length time.Duration, share float64) (err error) {
	log.Printf("recording %d processes for %v", b.processes, length)
	if err := b.up(ctx); err != nil {
		return err
	}
	if b.services, err = b.nodes(ctx, "service"); err != nil {
		return err
	}
	b.from, b.window = time.Now(), filepath.Join(b.home, "window")
	if b.seen, err = b.drive(ctx, length, share); err != nil {
		return err
	}
	b.to = time.Now()
	b.figures.add("unanswered requests", float64(b.seen.Errors))
	// The questions are about the past, so the wait for its seal is no part of them.
	return harness.SleepUntil(ctx, b.to.Add(2*stragglers))
}

// A story is a shipment that two orders were sent for.
type story struct {
	Shipment string
	First    struct{ Sent time.Time }
}

// pickStory returns one at random.
func (b *waitBench) pickStory() (s story, err error) {
	all := slices.Concat(b.seen.NearMisses, b.seen.DoubleBookings)
	if len(all) == 0 {
		return s, errors.New("no shipment was contested; record for longer")
	}
	return s, json.Unmarshal(all[rand.IntN(len(all))], &s)
}

// A said is an event as "reprise history" and "reprise find" list it.
type said struct{ ID, Process, Kind, Text string }

// timeCold asks for a shipment's history, with nothing pulled and a time that is up to 15 s out.
func (b *waitBench) timeCold(ctx context.Context) error {
	for range b.runs {
		s, err := b.pickStory()
		if err != nil {
			return err
		}
		blur := b.epoch / 4
		around, dir := s.First.Sent.Add(rand.N(2*blur)-blur), filepath.Join(b.home, "cold")
		events, res, err := b.history(ctx, s.Shipment, around, dir)
		if err != nil {
			return err
		}
		if err := errors.Join(b.told(s.Shipment, outputs(events)), os.RemoveAll(dir)); err != nil {
			return err
		}
		b.figures.add("cold history, s", res.Wall.Seconds()).AtMost = 120
		b.figures.add("cold history, CPU s", res.CPU.Seconds())
		log.Printf("the cold history of %s took %v", s.Shipment, res.Wall)
	}
	return nil
}

func (b *waitBench) history(ctx context.Context, text string, around time.Time, dir string) ([]said, harness.Result, error) {
	var history struct{ Events []said }
	res, err := b.ask(ctx, &history, "history", text, "--around", around.Format(time.RFC3339Nano), "-o", dir, "--config", b.config())
	if err == nil || !strings.Contains(err.Error(), "unknown command") {
		return history.Events, res, err
	}
	// A version without that command pulls what is sure to hold it, and searches all of that.
	reach := b.epoch/4 + 2*stragglers
	pull, _, err := b.pull(ctx, around.Add(-reach), slices.MinFunc([]time.Time{around.Add(reach), time.Now()}, time.Time.Compare), time.Minute, dir)
	if err != nil {
		return nil, pull, err
	}
	events, find, err := askList[said](ctx, b.rig, "find", dir, text)
	return events, harness.Result{Wall: pull.Wall + find.Wall, CPU: pull.CPU + find.CPU}, err
}

// outputs returns the lines that were printed among some events, each after its process's name.
func outputs(events []said) (lines []string) {
	for _, e := range events {
		if e.Kind == "output" {
			lines = append(lines, e.Process+": "+e.Text)
		}
	}
	return lines
}

// printed is outputs for the lines that services printed live, and that match a pattern.
func printed(services []node, pattern *regexp.Regexp) (lines []string, err error) {
	for _, s := range services {
		text, err := os.ReadFile(s.Stdout)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			if pattern.Match(line) {
				lines = append(lines, s.Name+": "+string(line))
			}
		}
	}
	return lines, nil
}

// told holds the lines of output in a shipment's history against what was printed live.
func (b *waitBench) told(shipment string, told []string) error {
	live, err := printed(b.services, regexp.MustCompile(regexp.QuoteMeta(shipment)))
	return cmp.Or(err, sameStory(shipment, told, live))
}

// sameStory checks that a history has just those of the live lines that are about its shipment.
func sameStory(shipment string, told, live []string) error {
	live = slices.DeleteFunc(slices.Sorted(slices.Values(live)), func(line string) bool { return !strings.Contains(line, shipment) })
	if slices.Sort(told); len(live) == 0 || !slices.Equal(live, told) {
		return fmt.Errorf("of %s, the history has %q, and the services printed %q", shipment, told, live)
	}
	return nil
}

func (b *waitBench) timeCheck(ctx context.Context) error {
	for i := range b.runs {
		var t struct{ Events, Deliveries float64 }
		res, err := b.ask(ctx, &t, "check", b.window)
		if err != nil {
			return err
		}
		// Each request that was answered is delivered to a gateway at the least.
		if answered := float64(b.seen.Requests - b.seen.Errors); t.Deliveries < answered {
			return fmt.Errorf("it counts %v deliveries, and %v requests were answered", t.Deliveries, answered)
		}
		if i == 0 {
			b.figures.add("messages, millions", t.Deliveries/1e6)
			b.figures.add("events, millions", t.Events/1e6)
		}
		b.figures.add("check, s", res.Wall.Seconds()).AtMost = 60
		b.figures.add("check, CPU ns/event", res.CPU.Seconds()*1e9/t.Events)
		b.figures.add("check, peak MB", res.Memory/1e6)
	}
	return nil
}

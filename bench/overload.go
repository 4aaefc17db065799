package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/harness"
)

// overloadBenchmark delays a message by 1 µs in a fleet that has one core, and counts what comes out
// otherwise. All of that is the model's doing.
func overloadBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	processes := flags.Int("processes", 36, "the fleet's size")
	share := flags.Float64("load", 3.7, "the `share` of 75 messages a second to send for each process")
	core := flags.String("core", "0", "the one that all services run on")
	dir := flags.String("window", "", "keep the window in this `folder`; if one is there already, record nothing")
	return func(ctx context.Context, r *rig, f *figures) error {
		if *dir == "" {
			*dir = filepath.Join(r.dir, "window")
		}
		if _, err := os.Stat(*dir); err != nil {
			if err := r.recordOnOneCore(ctx, f, *processes, *share, *core, *dir); err != nil {
				return err
			}
		}
		var w struct{ From int64 }
		text, err := os.ReadFile(filepath.Join(*dir, "manifest.json"))
		if err = errors.Join(err, json.Unmarshal(text, &w)); err != nil {
			return err
		}
		for _, after := range []time.Duration{1000, 2000, 3000} {
			if err := r.nudge(ctx, f, *dir, window.Time(w.From).Add(after*time.Millisecond)); err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *rig) recordOnOneCore(ctx context.Context, f *figures, processes int, share float64, core, dir string) error {
	fl, err := r.newFleet(ctx, r.recorded[0], processes, "-checkpoint-every", "10s")
	if err != nil {
		return err
	}
	defer fl.down()
	if err := fl.up(ctx); err != nil {
		return err
	}
	services, err := fl.nodes(ctx, "service")
	if err != nil {
		return err
	}
	if _, err := fl.drive(ctx, warmUp, 1); err != nil {
		return err
	}
	for _, s := range services {
		if _, err := harness.Execute(harness.Command(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", core, fmt.Sprint(s.Pid))); err != nil {
			return err
		}
	}
	from := time.Now()
	seen, err := fl.drive(ctx, 14*time.Second, share)
	if err != nil {
		return err
	}
	f.add("requests", float64(seen.Requests))
	f.add("unanswered requests", float64(seen.Errors))
	f.addLatency("", seen.Latency)
	_, _, err = fl.pull(ctx, from, time.Now(), time.Minute, dir)
	return err
}

var doubleBooking = regexp.MustCompile(`DOUBLE BOOKING" shipment=(\S+)`)

// nudge reruns a window for 8 s, with a negligible change at a time.
func (r *rig) nudge(ctx context.Context, f *figures, dir string, at time.Time) error {
	events, _, err := askList[said](ctx, r, "events", dir, "--kind", "deliver", "--process", "booking-*", "--from", at.Format(time.RFC3339Nano))
	if err != nil || len(events) == 0 {
		return errors.Join(err, fmt.Errorf("no message is delivered after %v", at))
	}
	derived := filepath.Join(r.dir, "derived")
	defer os.RemoveAll(derived)
	if _, err := r.ask(ctx, nil, "rerun", dir, "--delay", events[0].ID+"=1us", "--for", "8s", "-o", derived); err != nil {
		return err
	}
	type message struct {
		Time time.Time
		Body string
	}
	var diff struct {
		Output, Replies struct {
			Gone, New []message
			Changed   []struct{ Was, Is message } // nearly all, since their paperwork is random
		}
	}
	if _, err := r.ask(ctx, &diff, "diff", dir, derived); err != nil {
		return err
	}
	var shifts []float64
	for _, reply := range diff.Replies.Changed {
		shifts = append(shifts, reply.Is.Time.Sub(reply.Was.Time).Seconds()*1000)
	}
	if slices.Sort(shifts); len(shifts) == 0 {
		return errors.New("no reply differs, so none has a shift")
	}
	alarms := map[string]int{} // for each shipment, how many more in the rerun
	for side, lines := range [][]message{diff.Output.Gone, diff.Output.New} {
		for _, line := range lines {
			if m := doubleBooking.FindStringSubmatch(line.Body); m != nil {
				alarms[m[1]] += 2*side - 1
			}
		}
	}
	flipped := 0.0
	for _, more := range alarms {
		if more != 0 {
			flipped++
		}
	}
	f.add("replies in both runs", float64(len(shifts)))
	f.add("replies only in the recording", float64(len(diff.Replies.Gone)))
	f.add("replies only in the rerun", float64(len(diff.Replies.New)))
	f.add("double bookings in only one", flipped)
	for _, percent := range []int{10, 50, 90} {
		f.add(fmt.Sprintf("a reply's shift, p%d, ms", percent), shifts[len(shifts)*percent/100])
	}
	return nil
}

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/test/harness"
)

// scaleReplayBenchmark pulls, checks and replays one part of the window that scale-record made.
func scaleReplayBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var s spread
	s.declare(flags)
	part := flags.String("part", "1/1", "which part of the window, of how many")
	return func(ctx context.Context, r *rig, f *figures) error {
		s.rig = r
		name := "part-" + strings.ReplaceAll(*part, "/", "-of-")
		window, logs := filepath.Join(s.home, name), filepath.Join(s.home, name+".logs")
		var pulled struct{ Bytes float64 }
		var t totals
		var failures error
		for _, step := range []struct {
			answer any
			args   []string
		}{
			{&pulled, []string{"pull", "--config", s.config(), "-o", window, "--part", *part,
				"--from", s.from.Format(time.RFC3339), "--to", s.to().Format(time.RFC3339)}},
			{&t, []string{"check", window}},
			{nil, []string{"replay", window, "--part", *part, "--logs", logs, "--verdict", filepath.Join(s.out, name+".verdict")}},
		} {
			var res harness.Result
			memory, err := memoryDuring(ctx, func() (err error) {
				res, err = r.ask(ctx, step.answer, step.args...)
				return err
			})
			if failures = errors.Join(failures, err); err != nil {
				continue // a window that fails its check may still show something by its replay
			}
			log.Printf("%s took %v", step.args[0], res.Wall)
			f.add(step.args[0]+", s", res.Wall.Seconds())
			f.add(step.args[0]+", CPU s", res.CPU.Seconds())
			f.add(step.args[0]+", memory, MB", memory)
		}
		f.add("pulled, MB", pulled.Bytes/1e6)
		f.add("messages", float64(t.Deliveries))
		f.add("log, MB", t.LogBytes/1e6)
		f.add("payloads, MB", t.PayloadBytes/1e6)
		f.add("checkpoints, with the closing ones and the bases of both, MB", t.CheckpointBytes/1e6)

		a := account{Figures: f.all, Lines: tally{}}
		outputs, err := filepath.Glob(filepath.Join(logs, "*.out"))
		for _, path := range outputs {
			err = errors.Join(err, a.Lines.add(strings.TrimSuffix(filepath.Base(path), ".out"), path))
		}
		return errors.Join(failures, err, a.save(s.out, "replay-"+name))
	}
}

// scaleReportBenchmark adds up the machines' accounts, and holds what the replays printed against
// what was printed live.
func scaleReportBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var s spread
	s.declare(flags)
	plot := flags.String("plot", "", "draw the seal's lag in this SVG `file`")
	return func(_ context.Context, _ *rig, f *figures) error {
		var each figures
		var lines []string
		var histories []telling
		live, replayed := tally{}, tally{}
		err := filepath.WalkDir(s.out, func(path string, e fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".account" {
				return err
			}
			a, err := readAccount(path)
			if err != nil {
				return err
			}
			lines, histories = append(lines, a.Sampled...), append(histories, a.Histories...)
			for _, one := range a.Figures {
				each.add(one.Name, one.Median)
			}
			for _, lag := range a.Lags {
				each.add("seal lag, s", lag[1])
			}
			if *plot != "" && a.Lags != nil {
				err = plotLags(*plot, a.Lags, s.length)
			}
			if strings.HasPrefix(e.Name(), "record-") {
				live.merge(a.Lines)
			} else {
				replayed.merge(a.Lines)
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, one := range each.all {
			var sum float64
			for _, v := range one.Runs {
				sum += v
			}
			f.add(fmt.Sprintf("%s: least, median, most and sum of %d", one.Name, len(one.Runs)), slices.Min(one.Runs))
			last := f.all[len(f.all)-1]
			last.Runs, last.Median = append(last.Runs, one.Median, slices.Max(one.Runs), sum), one.Median
		}
		for _, h := range histories {
			if err := sameStory(h.Shipment, h.Lines, lines); err != nil {
				return err
			}
		}
		f.add("histories, held against what was printed live", float64(len(histories)))
		if len(replayed) == 0 {
			log.Print("no part has been replayed, so nothing is checked")
			return nil
		}
		compared, differences := live.compare(replayed, s.from, s.to())
		f.add("lines printed live, and held against the replay", float64(compared))
		if len(differences) > 0 {
			return fmt.Errorf("the replay printed something else in %d stretches:\n%s", len(differences), strings.Join(differences[:min(20, len(differences))], "\n"))
		}
		return nil
	}
}

package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"path/filepath"
	"strings"
	"time"
)

// scaleWaitBenchmark times the rows of the wait benchmark on the recording that scale-record made,
// or on any stretch of it. Its histories are checked by scale-report.
func scaleWaitBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var s spread
	var b waitBench
	s.declare(flags)
	b.declare(flags)
	flags.IntVar(&s.processes, "processes", 2400, "the fleet's size")
	flags.StringVar(&b.window, "window", "", "the `folder` to pull the window into, unless it is there (default: one in -dir)")
	flags.StringVar(&b.part, "part", "", "pull only this `part`, such as 1/4, which will do for the rows pull and check")
	return func(ctx context.Context, r *rig, f *figures) error {
		if b.only == "" {
			return errors.New("choose -rows: cold, on a customers' machine; or any of pull, check, why, state and rerun")
		}
		s.rig = r
		b.fleet, b.figures, b.from, b.to, b.epoch = s.fleet, f, s.from, s.to(), time.Minute
		b.window = cmp.Or(b.window, filepath.Join(s.home, "window"))
		var a account
		b.told = func(shipment string, lines []string) error {
			a.Histories = append(a.Histories, telling{shipment, lines})
			return nil
		}
		if strings.Contains(b.only, "cold") {
			recorded, err := readAccount(accountPath(s.out, "record-"+s.machine))
			if err != nil {
				return err
			}
			b.seen.NearMisses = recorded.NearMisses
		}
		err := b.timeRows(ctx, true)
		if err == nil && b.only != "cold" {
			if err = b.pullOnce(ctx); err == nil {
				err = b.timeRows(ctx, false)
			}
		}
		return errors.Join(err, a.save(s.out, "wait-"+b.only+"-"+s.machine))
	}
}

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"reprise.dev/reprise/test/harness"
)

// timeOpen opens the whole window, once its last epoch's plan has been stored. A selection of every process does the same from
// the summaries, since no plan of one is stored.
func (b *waitBench) timeOpen(ctx context.Context) error {
	const planning = 25 * time.Second // from an epoch's end
	if err := harness.SleepUntil(ctx, b.to.Truncate(b.epoch).Add(b.epoch+planning)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	link, config, err := b.overThinLink(ctx)
	if err != nil {
		return err
	}
	dir := filepath.Join(b.home, "opened")
	for range b.runs {
		for name, flags := range map[string][]string{"open": nil, "open from summaries": {"--process", "*"}} {
			var opened struct{ From, To time.Time }
			before := link.carried.Load()
			res, err := b.ask(ctx, &opened, append([]string{"open", "--config", config, "-o", dir, "--wait", "1m",
				"--from", b.from.Format(time.RFC3339Nano), "--to", b.to.Format(time.RFC3339Nano)}, flags...)...)
			if err != nil {
				return err
			}
			if !opened.To.Equal(b.to.Truncate(time.Microsecond)) {
				return fmt.Errorf("it was asked to end at %v, and ends at %v", b.to, opened.To)
			}
			b.figures.add(name+", s", res.Wall.Seconds()).AtMost = 3
			b.figures.add(name+", CPU s", res.CPU.Seconds())
			b.figures.add(name+", MB fetched", float64(link.carried.Load()-before)/1e6).AtMost = 20
			if err := os.RemoveAll(dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureMemory pulls, checks and replays the window's first half, and then all of it. Each figure is that of the command's own process.
func (b *waitBench) measureMemory(ctx context.Context) error {
	dir := filepath.Join(b.home, "measured")
	defer b.remove(dir)
	for name, to := range map[string]time.Time{"half": b.from.Add(b.to.Sub(b.from) / 2), "whole": b.to} {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		res, _, err := b.pull(ctx, b.from, to, time.Minute, dir)
		if err != nil {
			return err
		}
		b.figures.add("pull of the "+name+", peak MB", res.Memory/1e6)
		for _, command := range []string{"check", "replay"} {
			if res, err = b.ask(ctx, nil, command, dir); err != nil {
				return err
			}
			b.figures.add(command+" of the "+name+", peak MB", res.Memory/1e6)
		}
	}
	return nil
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/harness"
)

// A verdict is a line of "reprise windows".
type verdict struct {
	span
	State  string
	Absent []string
}

func (a *audit) verdicts(ctx context.Context) ([]verdict, error) {
	res, err := a.ask(ctx, nil, "windows")
	if err != nil {
		return nil, err
	}
	all, err := harness.List[verdict](res.Stdout)
	for i := range all {
		all[i].span = all[i].intersect(a.Run)
	}
	return slices.DeleteFunc(all, func(v verdict) bool { return v.length() == 0 }), err
}

// awaitVerdict returns once none of the run is open, or after the time that it has to settle.
func (a *audit) awaitVerdict(ctx context.Context) error {
	for deadline := time.Now().Add(settle); time.Now().Before(deadline); time.Sleep(time.Second / 2) {
		all, err := a.verdicts(ctx)
		if err != nil || !slices.ContainsFunc(all, func(v verdict) bool { return v.State == "open" }) {
			return err
		}
	}
	return nil
}

// A pull is a window to ask for.
type pull struct {
	span
	more    []string // flags
	lacking gaps     // what is known beforehand
}

// planPulls returns the pulls that get the most of a run. A release with no --partial gets the time that is
// sealed, and the time that lacks only whole hosts.
func (a *audit) planPulls(ctx context.Context) (pulls []pull, err error) {
	add := func(p pull) {
		for _, p.span = range p.divide(a.window, a.Epoch) {
			pulls = append(pulls, p)
		}
	}
	if a.Engineer.Has(ctx, "pull", "--partial") {
		add(pull{span: a.Run, more: []string{"--partial"}})
		return pulls, nil
	}
	all, err := a.verdicts(ctx)
	for _, v := range all {
		if v.State != "sealed" && v.State != "partial" {
			continue
		}
		p := pull{span: v.span}
		for _, host := range v.Absent {
			p.more, p.lacking = append(p.more, "--accept-absent", host), append(p.lacking, gap{span: v.span, Host: host, Level: missingLevel})
		}
		add(p)
	}
	return pulls, err
}

// An auditedWindow is what one window held, and what its replay printed and cost.
type auditedWindow struct {
	span
	Lacking gaps
	Totals  totals
	CPU     time.Duration
	Logs    string     // the folder of its replay's output, if that succeeded
	Printed lineRanges // nil until that has been compared with the live output
	Wrong   []string
	Tasks   json.RawMessage // the replay's account of its workers, if it had any
}

// replayAll pulls, replays and checks a part of the run's windows, or opens them if there are workers.
// It passes them to save after each of those steps.
func (a *audit) replayAll(ctx context.Context, part window.Share, save func([]auditedWindow) error) (windows []auditedWindow, err error) {
	pulls, err := a.planPulls(ctx)
	if err != nil {
		return nil, err
	}
	fetch := "pull"
	if a.Workers > 0 {
		fetch = "open"
	}
	for i := part.Index - 1; i < len(pulls) && ctx.Err() == nil; i += part.Of {
		p, dir := pulls[i], filepath.Join(a.rig.dir, fmt.Sprint("window-", i))
		var pulled struct{ Missing gaps }
		res, err := a.ask(ctx, &pulled, slices.Concat([]string{fetch, "-o", dir}, p.flags(), p.more)...)
		if err != nil {
			a.noAnswer(dir, err)
			continue
		}
		a.figures.add(fetch+", s", res.Wall.Seconds())
		windows = append(windows, auditedWindow{span: p.span, Lacking: slices.Concat(p.lacking, pulled.Missing)})
		if err := save(windows); err != nil {
			return nil, err
		}
		w := &windows[len(windows)-1]
		for _, step := range []func(context.Context, string, *auditedWindow) error{a.replayOne, a.checkOne} {
			if err := step(ctx, dir, w); err != nil && ctx.Err() == nil {
				a.wrongIn(w, err)
			}
			if err := save(windows); err != nil {
				return nil, err
			}
		}
		a.rig.remove(dir)
	}
	return windows, ctx.Err()
}

// checkOne checks the window in a folder.
func (a *audit) checkOne(ctx context.Context, dir string, w *auditedWindow) error {
	check, err := a.ask(ctx, &w.Totals, "check", dir)
	if err != nil {
		return err
	}
	a.figures.add("check, s", check.Wall.Seconds())
	return nil
}

// replayOne replays the window in a folder.
func (a *audit) replayOne(ctx context.Context, dir string, w *auditedWindow) error {
	logs := filepath.Join(a.Logs, "..", filepath.Base(dir)+".logs")
	var replay harness.Result
	memory, err := memoryDuring(ctx, func() (err error) {
		replay, err = a.ask(ctx, &struct{ Tasks *json.RawMessage }{&w.Tasks}, "replay", dir, "--logs", logs)
		return err
	})
	if err != nil {
		return err
	}
	a.figures.add("replay, s", replay.Wall.Seconds())
	a.figures.add("replay's memory, MB", memory)
	w.CPU, w.Logs = replay.CPU, logs
	return nil
}

// compareOutput holds what a window's replay printed against what was printed live.
func (a *audit) compareOutput(w *auditedWindow) error {
	if w.Logs == "" {
		return nil
	}
	truth, err := a.readLogs(w.widened(time.Minute))
	if err != nil {
		return err
	}
	for name, live := range truth.byProcess {
		output, outputErr := readIfThere(filepath.Join(w.Logs, name+".out"))
		unconfirmed, unconfirmedErr := readIfThere(filepath.Join(w.Logs, name+".unconfirmed"))
		for _, l := range live { // a process that was killed as it printed has that line quoted apart
			l.replayed = unconfirmed != "" && strings.Contains(unconfirmed, strconv.Quote(l.text))
		}
		if err := errors.Join(outputErr, unconfirmedErr, matchReplay(live, output, w.span, w.Lacking)); err != nil {
			a.wrongIn(w, fmt.Errorf("%s in %s: %w", name, w.Logs, err))
		}
	}
	w.Printed = truth.marked()
	return nil
}

func (a *audit) wrongIn(w *auditedWindow, err error) {
	a.wrongAnswer("%w", err)
	w.Wrong = append(w.Wrong, err.Error())
}

func readIfThere(path string) (string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

// A verdict is a line of "reprise windows".
type verdict struct {
	span
	State  string
	Absent []string
}

func (b *productionBench) verdicts(ctx context.Context, within span) ([]verdict, error) {
	res, err := b.ask(ctx, nil, "windows")
	if err != nil {
		return nil, err
	}
	all, err := harness.List[verdict](res.Stdout)
	for i := range all {
		all[i].span = all[i].intersect(within)
	}
	return slices.DeleteFunc(all, func(v verdict) bool { return v.length() == 0 }), err
}

// awaitVerdict returns once none of the run is open, or after the time that it has to settle.
func (b *productionBench) awaitVerdict(ctx context.Context, run span) error {
	for deadline := time.Now().Add(settle); time.Now().Before(deadline); time.Sleep(time.Second / 2) {
		all, err := b.verdicts(ctx, run)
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
func (b *productionBench) planPulls(ctx context.Context, run span) (pulls []pull, err error) {
	add := func(p pull) {
		for whole := p.span; whole.length() > 0; whole.From = whole.From.Add(b.window) {
			p.span = span{whole.From, whole.From.Add(b.window - time.Microsecond)}.intersect(whole)
			pulls = append(pulls, p)
		}
	}
	if b.fleet.Has(ctx, "pull", "--partial") {
		add(pull{span: run, more: []string{"--partial"}})
		return pulls, nil
	}
	all, err := b.verdicts(ctx, run)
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

// replayAll pulls, checks and replays all that there is of a run, and returns what it lacks.
func (b *productionBench) replayAll(ctx context.Context, run span, truth *liveLogs) (lacking gaps, err error) {
	pulls, err := b.planPulls(ctx, run)
	if err != nil {
		return nil, err
	}
	var sum windowTotals
	unpulled := run
	for i, p := range pulls {
		window := filepath.Join(b.fleet.Dir, fmt.Sprint("window-", i))
		r, err := b.replayOne(ctx, p, window, truth)
		b.rig.remove(window)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case outcome(err) == "unsealed":
			log.Print(err)
			continue
		case err != nil:
			b.wrongAnswer("%w", err)
			continue
		}
		lacking = slices.Concat(lacking, r.lacking, gaps{{span: span{unpulled.From, p.From}, Level: missingLevel}})
		unpulled.From = p.To
		sum.add(r)
	}
	b.figures.add("time that can be pulled, %", 100*sum.length.Seconds()/run.length().Seconds()).AtLeast = 99.99
	if messages := float64(sum.Deliveries); messages > 0 {
		b.figures.add("log, B a message", sum.LogBytes/messages)
		b.figures.add("payloads, B a message", sum.PayloadBytes/messages)
		b.figures.add("checkpoints, B a message", sum.CheckpointBytes/messages)
		b.figures.add("replay's CPU, µs a message", microsEach(sum.cpu, sum.Deliveries))
	}
	return append(lacking, gap{span: unpulled, Level: missingLevel}), nil
}

// windowTotals are what some windows held, and what their replay cost.
type windowTotals struct {
	totals
	length, cpu time.Duration
	lacking     gaps
}

func (r *windowTotals) add(more windowTotals) {
	r.Deliveries += more.Deliveries
	r.LogBytes += more.LogBytes
	r.PayloadBytes += more.PayloadBytes
	r.CheckpointBytes += more.CheckpointBytes
	r.length += more.length
	r.cpu += more.cpu
}

func (b *productionBench) replayOne(ctx context.Context, p pull, window string, truth *liveLogs) (r windowTotals, err error) {
	var pulled struct{ Missing gaps }
	if _, err := b.ask(ctx, &pulled, slices.Concat([]string{"pull", "-o", window}, p.flags(), p.more)...); err != nil {
		return r, err
	}
	if _, err := b.ask(ctx, &r.totals, "check", window); err != nil {
		return r, err
	}
	logs := window + ".logs"
	replay, err := b.ask(ctx, nil, "replay", window, "--logs", logs)
	if err != nil {
		return r, err
	}
	r.length, r.cpu, r.lacking = p.length(), replay.CPU, slices.Concat(p.lacking, pulled.Missing)
	for name, live := range truth.byProcess {
		output, outputErr := readIfThere(filepath.Join(logs, name+".out"))
		unconfirmed, unconfirmedErr := readIfThere(filepath.Join(logs, name+".unconfirmed"))
		if err := errors.Join(outputErr, unconfirmedErr); err != nil {
			return r, err
		}
		for _, l := range live { // a process that was killed as it printed has that line quoted apart
			l.replayed = l.replayed || strings.Contains(unconfirmed, strconv.Quote(l.text))
		}
		if err := matchReplay(live, output, p.span, r.lacking); err != nil {
			b.wrongAnswer("%s of %s: %w", name, window, err)
		}
	}
	return r, nil
}

func readIfThere(path string) (string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// addLevels adds the share of the time that processes ran for which the windows have them at each level.
func (b *productionBench) addLevels(run span, lacking gaps) {
	lostAt := map[string]time.Time{}
	for _, loss := range b.fleet.Losses() {
		lostAt[loss.Host] = loss.At
	}
	var lived, missing, inexact, longestTail time.Duration
	for _, n := range b.fleet.Nodes(profile.Service) {
		absent, degraded := lacking.of(n, missingLevel), lacking.of(n, missingLevel, messagesLevel)
		if at, lost := lostAt[n.Host]; lost {
			if i := slices.IndexFunc(absent, func(s span) bool { return s.widened(blur).holds(at) }); i >= 0 {
				longestTail = max(longestTail, at.Sub(absent[i].From))
			}
			continue
		}
		for _, life := range n.Lives() {
			if life.To.IsZero() {
				life.To = run.To
			}
			ran := span(life).intersect(run)
			lived += ran.length()
			missing += absent.lengthWithin(ran)
			inexact += degraded.lengthWithin(ran)
		}
	}
	share := func(d time.Duration) float64 { return 100 * d.Seconds() / lived.Seconds() }
	b.figures.add("process-seconds exact, %", share(lived-inexact)).AtLeast = 99
	b.figures.add("process-seconds at messages, %", share(inexact-missing))
	b.figures.add("process-seconds missing, %", share(missing)).AtMost = 0.1
	if len(lostAt) > 0 {
		b.figures.add("missing before a host's loss, s", longestTail.Seconds()).AtMost = 2
	}
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"reprise.dev/reprise/test/harness"
)

// A stop is what "reprise state" and "reprise step" say of an event.
type stop struct {
	Event  said
	Digest string `json:"state_digest"`
	Error  string
}

// timeState looks at random events of the window's middle epoch, and steps about the first few.
// The first look replays that epoch, and is timed apart.
func (b *waitBench) timeState(ctx context.Context) error {
	middle := b.from.Add(b.to.Sub(b.from) / 2)
	from, to := middle.Truncate(b.epoch).Add(b.epoch/10), middle.Truncate(b.epoch).Add(b.epoch)
	from, to = slices.MaxFunc([]time.Time{from, b.from}, time.Time.Compare), slices.MinFunc([]time.Time{to, b.to}, time.Time.Compare)
	var looks, forward, back []float64
	for i := range b.looks + 1 {
		event, err := b.pickEvent(ctx, from.Add(rand.N(to.Sub(from)*19/20)))
		if err != nil {
			return err
		}
		var at stop
		res, err := b.ask(ctx, &at, "state", b.window, event)
		if err != nil {
			return err
		}
		if i == 0 {
			b.figures.add("state, first in its epoch, s", res.Wall.Seconds())
			continue
		}
		if looks = append(looks, res.Wall.Seconds()); i <= b.runs {
			there, home, err := b.stroll(ctx, at)
			if err != nil {
				return err
			}
			forward, back = append(forward, there...), append(back, home...)
		}
	}
	b.figures.add("state, median, s", median(looks))
	b.figures.add(fmt.Sprintf("state, longest of %d, s", len(looks)), slices.Max(looks)).AtMost = 5
	b.figures.add("step forward, median, ms", median(forward))
	b.figures.add("step forward, longest, ms", slices.Max(forward)).AtMost = 200
	b.figures.add("step back, median, ms", median(back))
	b.figures.add("step back, longest, ms", slices.Max(back)).AtMost = 200
	return nil
}

// stroll steps back from an event and forward again, and returns each step's milliseconds. Every
// event must have the same state both ways, and the first the state that it had when asked directly.
func (b *waitBench) stroll(ctx context.Context, start stop) (forward, back []float64, err error) {
	const steps = 10
	cmd := harness.Command(ctx, b.reprise, "step", b.window, start.Event.ID, "--json")
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, in.Close(), cmd.Wait()) }()
	answers := json.NewDecoder(out)
	step := func(line string, took *[]float64) (at stop) {
		began := time.Now()
		_, _ = fmt.Fprint(in, line) // if it has gone, there will be no answer
		if failed := answers.Decode(&at); failed != nil || at.Error != "" {
			err = fmt.Errorf("stepping from %s: %v %s", start.Event.ID, failed, at.Error)
		}
		*took = append(*took, time.Since(began).Seconds()*1e3)
		return at
	}
	path := []stop{step("", new([]float64))}
	for range steps {
		path = append(path, step("back\n", &back))
	}
	path[0] = start
	for _, want := range slices.Backward(path[:steps]) {
		if got := step("next\n", &forward); err == nil && got != want {
			err = fmt.Errorf("going forward gives %+v, where it was %+v", got, want)
		}
	}
	return forward, back, err
}

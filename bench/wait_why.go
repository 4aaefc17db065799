package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// pickEvent returns the id of a message that was sent or delivered just after some time.
func (b *waitBench) pickEvent(ctx context.Context, at time.Time) (string, error) {
	for length := 5 * time.Millisecond; length < time.Minute; length *= 4 {
		events, _, err := askList[said](ctx, b.rig, "events", b.window, "--kind", "send,deliver",
			"--from", at.Format(time.RFC3339Nano), "--to", at.Add(length).Format(time.RFC3339Nano))
		if err != nil {
			return "", err
		} else if len(events) > 0 {
			return events[rand.IntN(len(events))].ID, nil
		}
	}
	return "", fmt.Errorf("the window has no message after %v", at)
}

// timeWhy asks about pairs of events: by turns up to 100 ms apart, up to 3 s, and as far as can be.
func (b *waitBench) timeWhy(ctx context.Context) error {
	twin, err := window.Open(b.window)
	if err != nil {
		log.Print("another version wrote this window, so why is checked only against itself")
	}
	length := b.to.Sub(b.from) - stragglers
	var took []float64
	relations := map[string]float64{}
	for i := range b.pairs {
		gap := []time.Duration{rand.N(100 * time.Millisecond), rand.N(3 * time.Second), length - rand.N(length/4)}[i%3]
		start := b.from.Add(rand.N(max(length-gap, 1)))
		first, err := b.pickEvent(ctx, start)
		if err != nil {
			return err
		}
		second, err := b.pickEvent(ctx, start.Add(gap))
		if err != nil {
			return err
		}
		var there, back struct{ Relation string }
		res, err := b.ask(ctx, &there, "why", b.window, first, second)
		if err != nil {
			return err
		}
		if twin != nil {
			err = checkWhy(inspect.New(twin), first, second, there.Relation)
		} else if _, err = b.ask(ctx, &back, "why", b.window, second, first); err == nil && (there.Relation == "before") != (back.Relation == "after") {
			err = fmt.Errorf("%s is %s %s, which is %s it", first, there.Relation, second, back.Relation)
		}
		if err != nil {
			return err
		}
		took = append(took, res.Wall.Seconds())
		relations[there.Relation]++
	}
	b.figures.add("why, median, s", median(took))
	b.figures.add("why, longest, s", slices.Max(took)).AtMost = 1
	b.figures.add("pairs in order", relations["before"]+relations["after"])
	b.figures.add("pairs concurrent", relations["concurrent"])
	b.figures.add("pairs unknown", relations["unknown"])
	return nil
}

// checkWhy finds out the slow way whether one event leads to another: forwards, through every read
// between them, and with no help from the tables.
func checkWhy(in *inspect.Inspector, first, second, relation string) error {
	var ends [2]causal.Stamp
	for i, text := range []string{first, second} {
		id, err := format.ParseEventID(text)
		if err != nil {
			return err
		}
		e, err := in.Event(id)
		if err != nil {
			return err
		}
		ends[i] = e.Stamp()
	}
	ordered := string(causal.Before)
	if order := causal.Compare(ends[0], ends[1]); order > 0 {
		ordered, ends[0], ends[1] = string(causal.After), ends[1], ends[0]
	} else if order == 0 {
		ordered = string(causal.Same)
	}
	scan := inspect.Scan{Window: in.Window, Processes: in.Processes, Keep: func(_ *window.Segment, r *abi.Record) bool {
		return r.Kind == abi.Read && r.Flags&abi.Tagged != 0
	}}
	_, leads := causal.Chain(func(yield func(causal.Step) bool) {
		for s, r := range scan.Records(ends[0].Time, ends[1].Time) {
			step := causal.Step{Kind: causal.Hear, From: causal.ID{Process: r.Peer, Seq: r.Sent}}
			if step.ID = (causal.ID{Process: uint64(s.Process.ID), Seq: r.Seq}); !yield(step) {
				return
			}
		}
	}, ends[0].ID, ends[1].ID, nil)
	if apart := relation == "concurrent" || relation == "unknown"; scan.Err == nil && (leads && relation != ordered || !leads && !apart) {
		return fmt.Errorf("%s is said to be %s %s, and a chain between them is %v", first, relation, second, leads)
	}
	return scan.Err
}

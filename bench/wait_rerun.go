package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// followed is how long a rerun follows its change.
const followed = 10 * time.Second

// timeRerun delays one message and asks what came of it. The message is late in its epoch, which is
// the worst case: the run-up is longest, and every process checkpoints while the change is followed.
func (b *waitBench) timeRerun(ctx context.Context) error {
	latest := b.to.Add(-followed)
	at := latest.Truncate(b.epoch).Add(-time.Second)
	if at.Before(b.from) {
		at = latest
	}
	events, _, err := askList[said](ctx, b.rig, "events", b.window, "--kind", "deliver", "--process", "booking-*",
		"--from", at.Format(time.RFC3339Nano), "--to", at.Add(time.Second/2).Format(time.RFC3339Nano))
	if err != nil || len(events) == 0 {
		return errors.Join(err, fmt.Errorf("no message is delivered at %v", at))
	}
	event, derived := events[0].ID, filepath.Join(b.home, "derived")
	log.Print("delaying ", event)
	b.figures.add("rerun's run-up, s", at.Sub(at.Truncate(b.epoch)).Seconds())

	var hashes []string
	for range b.runs {
		if err := errors.Join(os.RemoveAll(derived), b.rerun(ctx, event, derived)); err != nil {
			return err
		}
		hash, err := os.ReadFile(filepath.Join(derived, "manifest.b3"))
		if hashes = append(hashes, string(hash)); err != nil || hashes[0] != string(hash) {
			return errors.Join(err, errors.New("the same rerun gave two windows"))
		}
	}
	log.Print("checking and replaying the derived window")
	for _, command := range []string{"check", "replay"} {
		if _, err := b.ask(ctx, nil, command, derived); err != nil {
			return err
		}
	}
	return os.RemoveAll(derived)
}

// A firstDifference is the field that is common to the JSON of "reprise rerun" and "reprise diff".
type firstDifference struct {
	FirstDifference string `json:"first_difference"`
}

func (b *waitBench) rerun(ctx context.Context, event, derived string) error {
	var outcome struct {
		firstDifference
		Departures, Unanswered []json.RawMessage
		Writes, Overtaken      float64
	}
	finish := sampleEvery(ctx, 2*time.Second, memoryOfDescendants)
	rerun, err := b.ask(ctx, &outcome, "rerun", b.window, "--delay", event+"=200ms", "--for", followed.String(), "-o", derived)
	memory, _ := finish() // a rerun that was too quick for a sample has no figure
	if err != nil {
		return err
	}
	log.Printf("rerun in %v", rerun.Wall)
	var diff struct {
		firstDifference
		Replies struct {
			Gone, Changed []json.RawMessage
			Retimed       int
		}
	}
	compare, err := b.ask(ctx, &diff, "diff", b.window, derived)
	if err != nil {
		return err
	}
	if outcome.FirstDifference != event || diff.FirstDifference != event {
		return fmt.Errorf("%s was delayed, and the runs are said to part at %s and at %s", event, outcome.FirstDifference, diff.FirstDifference)
	}
	// Only the replies that fall about the end should be in one run and not the other.
	if r := diff.Replies; len(r.Gone)*20 > len(r.Changed)+r.Retimed {
		return fmt.Errorf("%d replies are gone, and only %d others differ: the fleet did not carry on", len(r.Gone), len(r.Changed)+r.Retimed)
	}
	b.figures.add("rerun, s", rerun.Wall.Seconds())
	b.figures.add("rerun, CPU s", rerun.CPU.Seconds())
	b.figures.add("diff, s", compare.Wall.Seconds())
	b.figures.add("rerun and diff, s", (rerun.Wall + compare.Wall).Seconds()).AtMost = 120
	b.figures.add("processes that the change reached", float64(len(outcome.Departures)))
	b.figures.add("doubts left unanswered", float64(len(outcome.Unanswered)))
	if outcome.Writes > 0 { // earlier versions do not say
		b.figures.add("writes seen late, %", 100*outcome.Overtaken/outcome.Writes)
	}
	if memory != nil {
		b.figures.add("rerun's memory, MB a process", slices.Max(memory)/float64(b.processes))
	}
	return nil
}

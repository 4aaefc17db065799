package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/test/harness"
)

const (
	symptom = "DOUBLE BOOKING"
	// margin is how long after the first order was booked the rival arrives, in a rerun.
	margin = 500 * time.Millisecond
	// longestDelay is short of the gateway's timeout, after which a retry would overtake the delayed order.
	longestDelay = 3 * time.Second
)

// An incident is a double booking, as the services logged it.
type incident struct {
	shipment string
	lines    []*liveLine
	alarm    *liveLine
	inexact  time.Duration // of its processes, about that time
}

// incidents lists a run's double bookings, those that are best recorded first. So each release is timed at its best.
func incidents(run span, truth *liveLogs, lacking gaps) (all []incident) {
	for id, lines := range truth.byShipment {
		alarm := slices.IndexFunc(lines, func(l *liveLine) bool { return strings.Contains(l.text, symptom) })
		if alarm < 0 || !run.widened(-stragglers).holds(lines[alarm].at) {
			continue
		}
		in := incident{shipment: id, lines: lines, alarm: lines[alarm]}
		about := span{lines[0].at, in.alarm.at}.widened(stragglers)
		for _, l := range lines {
			in.inexact = max(in.inexact, lacking.of(l.node, missingLevel, messagesLevel).lengthWithin(about))
		}
		all = append(all, in)
	}
	// A sampled shipment has more lines, so more of its history can be checked.
	slices.SortFunc(all, func(a, b incident) int {
		return cmp.Or(cmp.Compare(a.inexact, b.inexact), cmp.Compare(a.length().Truncate(time.Second), b.length().Truncate(time.Second)),
			len(b.lines)-len(a.lines), strings.Compare(a.shipment, b.shipment))
	})
	return all
}

func (in incident) length() time.Duration { return in.alarm.at.Sub(in.lines[0].at) }

// A historyEvent is an event as "reprise history" lists it.
type historyEvent struct {
	said
	Time         time.Time
	Method, Body string
	Reply        bool
	SentAt       string `json:"sent_at"`
}

type history struct {
	span
	Missing gaps
	Events  []historyEvent
}

// timeWaits asks about some double bookings as an engineer would, with nothing pulled.
func (b *productionBench) timeWaits(ctx context.Context, run span, truth *liveLogs, lacking gaps) error {
	all := incidents(run, truth, lacking)
	if len(all) < b.stories {
		return fmt.Errorf("there were only %d double bookings; record for longer", len(all))
	}
	count := map[string]float64{}
	for i, in := range all[:b.stories] {
		window := filepath.Join(b.fleet.Dir, fmt.Sprint("story-", i))
		if err := b.investigate(ctx, in, window, count); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			log.Printf("no answer on %s: %v", in.shipment, err)
			if o := outcome(err); o == "diverged" || o == "damaged" {
				b.wrongAnswer("%s: %w", in.shipment, err)
			}
		}
		b.rig.remove(window)
		b.rig.remove(window + ".rerun")
	}
	for _, name := range []string{"histories given", "states given", "reruns made", "reruns that show the cure"} {
		b.figures.add(fmt.Sprintf("%s, of %d", name, b.stories), count[name])
	}
	return nil
}

func (b *productionBench) investigate(ctx context.Context, in incident, window string, count map[string]float64) error {
	// The engineer knows the time only to a quarter of an epoch.
	around := in.lines[0].at.Add(-b.fleet.CheckpointEvery / 4).Format(time.RFC3339Nano)
	log.Printf("asking about %s, around %s", in.shipment, around)
	var h history
	res, err := b.ask(ctx, &h, "history", in.shipment, "--around", around, "-o", window)
	if err != nil {
		return err
	}
	count["histories given"]++
	b.figures.add("history, s", res.Wall.Seconds()).AtMost = 10
	if err := h.check(in.lines); err != nil {
		b.wrongAnswer("the history of %s %w", in.shipment, err)
	}
	alarm := slices.IndexFunc(h.Events, func(e historyEvent) bool { return e.Text == in.alarm.text })
	if alarm < 0 {
		return fmt.Errorf("its history does not reach %q", symptom)
	}

	var state struct{ Value string }
	if res, err = b.ask(ctx, &state, "state", window, h.Events[alarm].ID, "--print", "e.Shipment"); err != nil {
		return err
	}
	count["states given"]++
	b.figures.add("first state, s", res.Wall.Seconds()).AtMost = 2
	if state.Value != strconv.Quote(in.shipment) {
		b.wrongAnswer("at %s the ledger's entry is for %s, and state says %s", h.Events[alarm].ID, in.shipment, state.Value)
	}

	delay, err := h.cure(in.alarm)
	if err != nil {
		return err
	}
	verdict, took, err := b.rerun(ctx, window, in.shipment, delay)
	if err != nil {
		return err
	}
	count["reruns made"]++
	b.figures.add("rerun, s", took.Seconds()).AtMost = 10
	switch verdict {
	case "cured":
		count["reruns that show the cure"]++
	case "inconclusive":
	default:
		b.wrongAnswer("--delay %s cures %s, and the rerun's outcome is: %s", delay, in.shipment, verdict)
	}
	return nil
}

// check holds a history against the lines that were printed live about its shipment.
func (h history) check(live []*liveLine) error {
	place := map[string]int{}
	for i, e := range h.Events {
		if _, twice := place[e.ID]; twice {
			return fmt.Errorf("lists %s twice", e.ID)
		}
		place[e.ID] = i
	}
	unlisted := slices.Clone(live)
	requests := map[string]int{} // delivered to each process, less those that it has logged
	for i, e := range h.Events {
		if place[e.SentAt] > i {
			return fmt.Errorf("lists %s before its send", e.ID)
		}
		if e.Kind == "deliver" && !e.Reply {
			requests[e.Process]++
		}
		if e.Kind != "output" || !strings.Contains(e.Text, shipmentID.FindString(live[0].text)) {
			continue
		}
		j := slices.IndexFunc(unlisted, func(l *liveLine) bool { return l.node.Name == e.Process && l.text == e.Text })
		if j < 0 {
			return fmt.Errorf("has %s print %q, which it did not", e.Process, e.Text)
		}
		if strings.Contains(e.Text, "msg=served") {
			requests[e.Process]--
			if requests[e.Process] < 0 && h.Missing.of(unlisted[j].node, missingLevel) == nil {
				return fmt.Errorf("lacks the delivery of the request that %s served", e.ID)
			}
		}
		unlisted = slices.Delete(unlisted, j, j+1)
	}
	for _, l := range unlisted {
		if l.claimed(h.span, h.Missing) {
			return fmt.Errorf("lacks %s's line %q, which is in no gap", l.node.Name, l.text)
		}
	}
	return nil
}

// cure returns a value for --delay that must cure the double booking: the order that the ledger saw second
// reaches its booking process only after the other order was booked, and so finds its row.
func (h history) cure(alarm *liveLine) (string, error) {
	_, rival, _ := strings.Cut(strings.TrimSpace(alarm.text), " from=")
	orders := slices.DeleteFunc(slices.Clone(h.Events), func(e historyEvent) bool {
		return e.Process != rival || e.Kind != "deliver" || e.Method != "/larkspur.Booking/Book"
	})
	booked := slices.IndexFunc(h.Events, func(e historyEvent) bool { return e.Process != rival && strings.Contains(e.Text, "msg=booked") })
	if len(orders) != 1 || booked < 0 {
		return "", fmt.Errorf("no one delay is sure to cure it: the rival's order came %d times", len(orders))
	}
	delay := max(0, h.Events[booked].Time.Sub(orders[0].Time)) + margin
	if delay > longestDelay {
		return "", fmt.Errorf("no one delay is sure to cure it: the first order took %v", delay-margin)
	}
	return fmt.Sprint(orders[0].ID, "=", delay), nil
}

// rerun returns the verdict on a delay. With a release that gives none, the engineer searches the new window for the symptom.
func (b *productionBench) rerun(ctx context.Context, window, shipment, delay string) (verdict string, took time.Duration, err error) {
	args := []string{"rerun", window, "--delay", delay, "--for", (longestDelay + 2*time.Second).String(), "-o", window + ".rerun"}
	if b.fleet.Has(ctx, "rerun", "--symptom") {
		args = append(args, "--symptom", symptom, "--about", shipment)
	}
	if b.fleet.Has(ctx, "rerun", "--scratch") {
		args = append(args, "--scratch", b.fleet.Scratch())
	}
	var answer struct{ Verdict, Reason string }
	rerun, err := b.ask(ctx, &answer, args...)
	if err != nil || answer.Verdict != "" {
		log.Printf("--delay %s: %s: %s", delay, answer.Verdict, answer.Reason)
		return answer.Verdict, rerun.Wall, err
	}
	find, err := b.ask(ctx, nil, "find", window+".rerun", shipment)
	if err != nil {
		return "", 0, err
	}
	events, err := harness.List[said](find.Stdout)
	printed := strings.Join(outputs(events), "")
	switch {
	case strings.Contains(printed, symptom):
		verdict = "persists"
	case strings.Contains(printed, "msg=refused"):
		verdict = "cured"
	default:
		verdict = "inconclusive"
	}
	return verdict, rerun.Wall + find.Wall, err
}

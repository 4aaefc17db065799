package main

import (
	"cmp"
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/examples/production/profile"
)

// A storyChoice says which double bookings an audit asks about, and what it asks.
type storyChoice struct {
	from, to  time.Duration // since the faults began
	spread    bool
	lostHost  bool
	shipments []string
	skipped   []string
	atOnce    int
}

// The commands that follow a story's history.
var storySteps = []string{"state", "trace", "rerun", "later", "explain", "confirm"}

func (c *storyChoice) declare(flags *flag.FlagSet) {
	flags.DurationVar(&c.from, "from", 0, "ask only about what happened from this long after the faults began; the calm time before them is below 0")
	flags.DurationVar(&c.to, "to", 0, "and until this long after they began (default: their end; with a -from below 0, their beginning)")
	flags.BoolVar(&c.spread, "spread", false, "take one of the -stories from each equal part of that time (default: the shortest stories of it all)")
	flags.BoolVar(&c.lostHost, "lost-host", false, "take only stories that passed through a host which vanished later")
	flags.IntVar(&c.atOnce, "at-once", 1, "how many of the -stories to ask about at once")
	flags.Func("shipment", "ask about the double booking of this `id`, in place of the -stories; it may be repeated", func(id string) error {
		c.shipments = append(c.shipments, id)
		return nil
	})
	flags.Func("skip", "the `steps` to leave out of each story, with commas between: "+strings.Join(storySteps, ", "), func(list string) error {
		c.skipped = strings.Split(list, ",")
		if i := slices.IndexFunc(c.skipped, func(step string) bool { return !slices.Contains(storySteps, step) }); i >= 0 {
			return fmt.Errorf("there is no step %q", c.skipped[i])
		}
		return nil
	})
}

func (c *storyChoice) asks(step string) bool { return !slices.Contains(c.skipped, step) }

// within returns the time to ask about, given that of the faults.
func (c *storyChoice) within(faults span) span {
	if c.to != 0 || c.from < 0 {
		faults.To = faults.From.Add(c.to)
	}
	return span{faults.From.Add(c.from), faults.To}
}

// of returns at most n of the incidents of some time, which are in order of preference.
func (c *storyChoice) of(all []incident, within span, losses []profile.Loss, n int) (chosen []incident) {
	if c.lostHost {
		all = slices.DeleteFunc(slices.Clone(all), func(in incident) bool { return !slices.ContainsFunc(losses, in.passedThrough) })
	}
	if c.shipments != nil {
		return slices.DeleteFunc(all, func(in incident) bool { return !slices.Contains(c.shipments, in.shipment) })
	}
	if !c.spread {
		return all[:min(n, len(all))]
	}
	within = within.widened(-stragglers)
	for part := range time.Duration(n) {
		isInPart := func(in incident) bool {
			return in.alarm.at.Sub(within.From)*time.Duration(n)/(within.length()+1) == part
		}
		if i := slices.IndexFunc(all, isInPart); i >= 0 {
			chosen = append(chosen, all[i])
		}
	}
	return chosen
}

// An incident is a double booking, as the services logged it.
type incident struct {
	shipment string
	lines    []*liveLine
	alarm    *liveLine
	inexact  time.Duration // of its processes, about that time
}

// incidents lists a run's double bookings, those that are best recorded first. So each release is timed at its best.
func incidents(run span, truth *liveLogs, lacking gaps, seed uint64) (all []incident) {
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
	// A sampled shipment has more lines, so more of its history can be checked. Ids rise with time, so they must not break ties.
	draw := func(id string) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, id, seed)) }
	slices.SortFunc(all, func(a, b incident) int {
		return cmp.Or(cmp.Compare(a.inexact, b.inexact), cmp.Compare(a.length().Truncate(time.Second), b.length().Truncate(time.Second)),
			len(b.lines)-len(a.lines), cmp.Compare(draw(a.shipment), draw(b.shipment)))
	})
	return all
}

// passedThrough reports whether a host had a part in the incident, which was over well before it vanished.
func (in incident) passedThrough(loss profile.Loss) bool {
	return in.alarm.at.Add(stragglers).Before(loss.At) && slices.ContainsFunc(in.lines, func(l *liveLine) bool { return l.node.Host == loss.Host })
}

func (in incident) length() time.Duration { return in.alarm.at.Sub(in.lines[0].at) }

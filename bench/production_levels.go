package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// addLevels adds how much of the run some windows hold, and returns what they lack.
func (a *audit) addLevels(windows []auditedWindow) (lacking gaps, err error) {
	truth, err := a.readLogs(span{To: time.Now()})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(windows, func(v, w auditedWindow) int { return v.From.Compare(w.From) })
	var sum totals
	var pulled, checked, verified, cpu time.Duration
	var deliveriesReplayed int
	unpulled := a.Run
	for _, w := range windows {
		lacking = slices.Concat(lacking, w.Lacking, gaps{{span: span{unpulled.From, w.From}, Level: missingLevel}})
		unpulled.From = w.To.Add(time.Microsecond)
		pulled += w.intersect(a.Run).length()
		if w.Totals.Deliveries > 0 {
			checked += w.length()
			sum.add(w.Totals)
		}
		if w.Printed != nil {
			verified, cpu, deliveriesReplayed = verified+w.intersect(a.Run).length(), cpu+w.CPU, deliveriesReplayed+w.Totals.Deliveries
		}
		if err := truth.mark(w.Printed); err != nil {
			a.wrongAnswer("%w", err)
		}
	}
	a.figures.add("time that can be pulled, %", 100*pulled.Seconds()/a.Run.length().Seconds()).AtLeast = 99.99
	a.figures.add("time that was replayed, %", 100*verified.Seconds()/a.Run.length().Seconds()).AtLeast = 99.99
	if messages := float64(sum.Deliveries); messages > 0 {
		a.figures.add("messages a second", messages/checked.Seconds())
		a.figures.add("log, B a message", sum.LogBytes/messages)
		a.figures.add("payloads, B a message", sum.PayloadBytes/messages)
		a.figures.add("checkpoints, B a message", sum.CheckpointBytes/messages)
	}
	if deliveriesReplayed > 0 && a.Workers == 0 { // it counts only the command's own
		a.figures.add("replay's CPU, µs a message", microsEach(cpu, deliveriesReplayed))
	}
	lacking = append(lacking, gap{span: unpulled, Level: missingLevel})
	a.addProcessSeconds(lacking)
	a.addHistories(truth)
	return lacking, nil
}

func (t *totals) add(more totals) {
	t.Deliveries += more.Deliveries
	t.LogBytes += more.LogBytes
	t.PayloadBytes += more.PayloadBytes
	t.CheckpointBytes += more.CheckpointBytes
}

// addProcessSeconds adds the share of the time that processes ran for which the windows have them at each level.
func (a *audit) addProcessSeconds(lacking gaps) {
	lostAt := map[string]time.Time{}
	for _, loss := range a.Losses {
		lostAt[loss.Host] = loss.At
	}
	causes := map[string]time.Duration{}
	var lived, missing, inexact, longestTail time.Duration
	for _, n := range a.Services {
		absent, degraded := lacking.of(n, missingLevel), lacking.of(n, missingLevel, messagesLevel)
		if at, lost := lostAt[n.Host]; lost {
			if i := slices.IndexFunc(absent, func(s span) bool { return s.widened(blur).holds(at) }); i >= 0 {
				longestTail = max(longestTail, at.Sub(absent[i].From))
			}
			continue
		}
		for _, g := range lacking {
			if lost := (gaps{g}).of(n, missingLevel).lengthWithin(a.Run); lost > 0 && g.Cause != "" {
				causes[g.Cause] += lost
			}
		}
		for _, life := range n.Lives {
			if life.To.IsZero() {
				life.To = a.Run.To
			}
			ran := span(life).intersect(a.Run)
			lived += ran.length()
			missing += absent.lengthWithin(ran)
			inexact += degraded.lengthWithin(ran)
		}
	}
	share := func(d time.Duration) float64 { return 100 * d.Seconds() / lived.Seconds() }
	a.figures.add("process-seconds exact, %", share(lived-inexact)).AtLeast = 99
	a.figures.add("process-seconds at messages, %", share(inexact-missing))
	a.figures.add("process-seconds missing, %", share(missing)).AtMost = 0.1
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		a.figures.add("process-seconds missing because "+cause, causes[cause].Seconds())
	}
	if len(lostAt) > 0 {
		a.figures.add("missing before a host's loss, s", longestTail.Seconds()).AtMost = 2
	}
}

// sampledIn lists the run's shipments that were logged at every hop, in order.
func sampledIn(within span, truth *liveLogs) (ids []string) {
	inside := within.widened(-blur)
	for id, lines := range truth.byShipment {
		if strings.HasSuffix(id, "0") && inside.holds(lines[0].at) && inside.holds(lines[len(lines)-1].at) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// addHistories adds the share of the sampled shipments of which every line, at every hop, was replayed.
func (a *audit) addHistories(truth *liveLogs) {
	sampled, whole := sampledIn(a.Run, truth), 0.0
	for _, id := range sampled {
		if !slices.ContainsFunc(truth.byShipment[id], func(l *liveLine) bool { return !l.replayed }) {
			whole++
		}
	}
	a.figures.add("sampled requests", float64(len(sampled)))
	a.figures.add("with their whole history, %", 100*whole/float64(max(len(sampled), 1))).AtLeast = 99
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/examples/production/profile"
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

// choose returns the live lines of the requests and the double bookings to ask about.
func (a *audit) choose(lacking gaps) (requests [][]*liveLine, doubleBookings []incident, err error) {
	truth, err := a.readLogs(span{To: time.Now()})
	if err != nil {
		return nil, nil, err
	}
	sampled, all := a.sampled(truth), incidents(a.Run, truth, lacking, a.seed)
	wide := slices.DeleteFunc(slices.Clone(sampled), func(id string) bool { return !isWide(truth.byShipment[id]) })
	if len(sampled) < a.histories || len(all) < a.stories {
		return nil, nil, fmt.Errorf("there were only %d sampled requests and %d double bookings; record for longer", len(sampled), len(all))
	}
	for _, i := range rand.New(rand.NewPCG(a.seed, 0)).Perm(len(sampled))[:a.histories] {
		requests = append(requests, truth.byShipment[sampled[i]])
	}
	if len(wide) < a.wide {
		return nil, nil, fmt.Errorf("there were only %d sampled wide requests; record for longer, with -shapes", len(wide))
	}
	for _, id := range wide[:a.wide] {
		requests = append(requests, truth.byShipment[id])
	}
	return requests, all[:a.stories], nil
}

func isWide(request []*liveLine) bool {
	return slices.ContainsFunc(request, func(l *liveLine) bool { return l.node.Name == profile.Surveyor })
}

// timeWaits asks about some requests and double bookings as an engineer would, with nothing pulled.
func (a *audit) timeWaits(ctx context.Context, lacking gaps) error {
	requests, doubleBookings, err := a.choose(lacking)
	if err != nil {
		return err
	}
	debug.FreeOSMemory() // a large fleet's logs take gigabytes
	for i, lines := range requests {
		window := filepath.Join(a.rig.dir, fmt.Sprint("request-", i))
		figure := "history of a random request"
		if isWide(lines) {
			figure = "history of a wide request"
		}
		if _, err := a.timeHistory(ctx, figure, lines, window); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			a.noAnswer(shipmentID.FindString(lines[0].text), err)
		}
		a.rig.remove(window)
	}
	count := map[string]float64{}
	for i, in := range doubleBookings {
		window := filepath.Join(a.rig.dir, fmt.Sprint("story-", i))
		if err := a.investigate(ctx, in, window, count); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			a.noAnswer(in.shipment, err)
		}
		a.rig.remove(window)
		a.rig.remove(window + ".rerun")
	}
	for _, name := range []string{"histories given", "states given", "scoped reruns that show the cure", "later scoped reruns that show the cure", "reruns that show the cure", "explanations that name the race"} {
		a.figures.add(fmt.Sprintf("%s, of %d", name, a.stories), count[name])
	}
	return nil
}

// noAnswer takes the error that ended an investigation. A command may refuse time that is not sealed, and must not fail in any other way.
func (a *audit) noAnswer(subject string, err error) {
	log.Printf("no answer on %s: %v", subject, err)
	_, exited := errors.AsType[*exec.ExitError](err)
	switch o := outcome(err); {
	case o == "diverged" || o == "damaged":
		a.wrongAnswer("%s: %w", subject, err)
	case exited && o != "unsealed":
		a.fail(fmt.Errorf("%s: %w", subject, err))
	}
}

// timeHistory times and checks the history of the shipment that some live lines are about.
func (a *audit) timeHistory(ctx context.Context, figure string, lines []*liveLine, window string) (h history, err error) {
	shipment, around := shipmentID.FindString(lines[0].text), lines[0].at.Add(-cmp.Or(a.offBy, a.Epoch/4)).Format(time.RFC3339Nano)
	log.Printf("asking about %s, around %s", shipment, around)
	var res harness.Result
	memory, err := memoryDuring(ctx, func() (err error) {
		res, err = a.ask(ctx, &h, "history", shipment, "--around", around, "-o", window)
		return err
	})
	if err != nil {
		return h, err
	}
	a.figures.add(figure+", s", res.Wall.Seconds()).AtMost = 10
	a.figures.add(figure+", memory, MB", memory).AtMost = 2000
	if err := h.check(lines); err != nil {
		a.wrongAnswer("the history of %s %w", shipment, err)
	}
	return h, nil
}

func (a *audit) investigate(ctx context.Context, in incident, window string, count map[string]float64) error {
	h, err := a.timeHistory(ctx, "history", in.lines, window)
	if err != nil {
		return err
	}
	count["histories given"]++
	alarm := slices.IndexFunc(h.Events, func(e historyEvent) bool { return e.Text == in.alarm.text })
	if alarm < 0 {
		return fmt.Errorf("its history does not reach %q", symptom)
	}

	var state struct{ Value string }
	res, err := a.ask(ctx, &state, "state", window, h.Events[alarm].ID, "--print", "e.Shipment")
	if err != nil {
		return err
	}
	count["states given"]++
	a.figures.add("first state, s", res.Wall.Seconds()).AtMost = 2
	if state.Value != strconv.Quote(in.shipment) {
		a.wrongAnswer("at %s the ledger's entry is for %s, and state says %s", h.Events[alarm].ID, in.shipment, state.Value)
	}

	if a.Engineer.Has(ctx, "trace", "EVENT") {
		var t trace
		if res, err = a.ask(ctx, &t, "trace", window, h.Events[alarm].ID); err != nil {
			return err
		}
		a.figures.add("trace, s", res.Wall.Seconds())
		if err := t.check(in, h); err != nil {
			a.wrongAnswer("the trace of %s %w", h.Events[alarm].ID, err)
		}
	}

	delay, err := h.cure(in.alarm)
	if err != nil {
		return err
	}
	if !a.Engineer.Has(ctx, "rerun", "--traffic") {
		return a.timeRerun(ctx, "rerun", count, window, in.shipment, delay)
	}
	if err := a.timeRerun(ctx, "scoped rerun", count, window, in.shipment, delay, "--traffic", "story"); err != nil {
		return err
	}
	event, by, _ := strings.Cut(delay, "=")
	if err := a.timeRerun(ctx, "later scoped rerun", count, window, in.shipment, event+"="+by+"100ms", "--traffic", "story"); err != nil { // the parts of a duration add up
		return err
	}
	if err := a.timeExplain(ctx, count, window, in.shipment); err != nil {
		return err
	}
	if a.Team != nil {
		return nil // a fleet that needs several computers is too large to rerun whole on one
	}
	return a.timeRerun(ctx, "rerun", count, window, in.shipment, delay, "--traffic", "all")
}

// timeRerun times one kind of rerun, with a delay that must cure a double booking.
func (a *audit) timeRerun(ctx context.Context, kind string, count map[string]float64, window, shipment, delay string, flags ...string) error {
	verdict, took, err := a.rerun(ctx, window, shipment, delay, flags)
	if err != nil {
		return err
	}
	a.figures.add(kind+", s", took.Seconds()).AtMost = map[string]float64{"scoped rerun": 15, "later scoped rerun": 3, "rerun": 90}[kind]
	switch verdict {
	case "cured":
		count[kind+"s that show the cure"]++
	case "inconclusive":
	default:
		a.wrongAnswer("--delay %s cures %s, and the %s's outcome is: %s", delay, shipment, kind, verdict)
	}
	return nil
}

// An explanation is what "reprise explain" prints.
type explanation struct {
	Conclusion string
	Causes     []struct{ Summary, Message string }
}

// timeExplain times the search for the cause, before its confirmation.
func (a *audit) timeExplain(ctx context.Context, count map[string]float64, window, shipment string) error {
	var x explanation
	res, err := a.ask(ctx, &x, "explain", window, "--symptom", symptom, "--about", shipment, "--scratch", a.Engineer.Scratch, "--traffic", "story")
	if err != nil {
		return err
	}
	log.Printf("explain: %+v", x)
	a.figures.add("explain before its confirmation, s", res.Wall.Seconds()).AtMost = 40
	if err := x.check(); err != nil {
		a.wrongAnswer("the explanation of %s %w", shipment, err)
	} else if len(x.Causes) > 0 && strings.Contains(x.Causes[0].Summary, "the same row of bookings") {
		count["explanations that name the race"]++
	}
	return nil
}

// check holds an explanation against the bug. Both orders are decided before any service behind booking is called.
func (x explanation) check() error {
	if strings.HasPrefix(x.Conclusion, "No change of timing") {
		return errors.New("rules out timing")
	}
	for _, c := range x.Causes {
		if !strings.HasPrefix(c.Message, "booking-") && !strings.HasPrefix(c.Message, "gateway-") {
			return fmt.Errorf("blames %s, which comes after the race", c.Message)
		}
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

// A trace is what "reprise trace" prints.
type trace struct {
	Spans   []struct{ Process string }
	Missing []struct{}
}

// check holds the trace of an incident's alarm against its checked history. Every hop of an order names its shipment.
func (t trace) check(in incident, h history) error {
	reached := false
	for _, s := range t.Spans {
		reached = reached || s.Process == rivalOf(in.alarm)
		if !slices.ContainsFunc(h.Events, func(e historyEvent) bool { return e.Process == s.Process }) {
			return fmt.Errorf("reaches %s, which never saw the shipment", s.Process)
		}
	}
	if !reached && len(t.Missing) == 0 {
		return fmt.Errorf("lacks %s, which took the order", rivalOf(in.alarm))
	}
	return nil
}

// rivalOf names the booking process whose order the ledger saw second.
func rivalOf(alarm *liveLine) string {
	_, rival, _ := strings.Cut(strings.TrimSpace(alarm.text), " from=")
	return rival
}

// cure returns a value for --delay that must cure the double booking: the order that the ledger saw second
// reaches its booking process only after the other order was booked, and so finds its row.
func (h history) cure(alarm *liveLine) (string, error) {
	rival := rivalOf(alarm)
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
func (a *audit) rerun(ctx context.Context, window, shipment, delay string, flags []string) (verdict string, took time.Duration, err error) {
	args := []string{"rerun", window, "--delay", delay, "--for", (longestDelay + 2*time.Second).String(), "-o", window + ".rerun"}
	if a.Engineer.Has(ctx, "rerun", "--symptom") {
		args = append(args, "--symptom", symptom, "--about", shipment)
	}
	if a.Engineer.Has(ctx, "rerun", "--scratch") {
		args = append(args, "--scratch", a.Engineer.Scratch)
	}
	var answer struct{ Verdict, Reason string }
	rerun, err := a.ask(ctx, &answer, append(args, flags...)...)
	if err != nil || answer.Verdict != "" {
		log.Printf("--delay %s: %s: %s", delay, answer.Verdict, answer.Reason)
		return answer.Verdict, rerun.Wall, err
	}
	find, err := a.ask(ctx, nil, "find", window+".rerun", shipment)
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

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	within := a.choice.within(a.Run)
	truth, err := a.readLogs(within.widened(time.Minute))
	if err != nil {
		return nil, nil, err
	}
	sampled, all := sampledIn(within, truth), incidents(within, truth, lacking, a.seed)
	doubleBookings = a.choice.of(all, within, a.Losses, a.stories)
	log.Printf("that time has %d double bookings, of which %d are to be asked about", len(all), len(doubleBookings))
	wide := slices.DeleteFunc(slices.Clone(sampled), func(id string) bool { return !isWide(truth.byShipment[id]) })
	if len(sampled) < a.histories || len(doubleBookings) == 0 && a.stories > 0 {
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
	return requests, doubleBookings, nil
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
	return a.timeStories(ctx, doubleBookings)
}

// timeStories gives each story an audit of its own, which logs its figures as it gets them.
func (a *audit) timeStories(ctx context.Context, doubleBookings []incident) error {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(max(1, a.choice.atOnce))
	blank, total := *a, map[string]float64{}
	blank.wrong, blank.failed = nil, nil
	for i, in := range doubleBookings {
		asking.Go(func() error {
			story, count, window := blank, map[string]float64{}, filepath.Join(a.rig.dir, fmt.Sprint("story-", i))
			story.subject = fmt.Sprintf("story %d: ", i)
			story.figures = &figures{logged: story.subject + "FIGURE "}
			log.Printf("%s%s, at %.0f s", story.subject, in.shipment, in.alarm.at.Sub(a.Run.From).Seconds())
			if err := story.investigate(ctx, in, window, count); err != nil && ctx.Err() == nil {
				story.noAnswer(in.shipment, err)
			}
			a.rig.remove(window)
			a.rig.remove(window + ".rerun")
			mu.Lock()
			defer mu.Unlock()
			a.figures.merge(story.figures)
			a.wrong, a.failed = append(a.wrong, story.wrong...), append(a.failed, story.failed...)
			for name, n := range count {
				total[name] += n
			}
			return ctx.Err()
		})
	}
	err := asking.Wait()
	for _, name := range []string{"histories given", "states given", "scoped reruns that show the cure", "later scoped reruns that show the cure", "reruns that show the cure", "explanations that name the race"} {
		a.figures.add(fmt.Sprintf("%s, of %d", name, len(doubleBookings)), total[name])
	}
	return err
}

// noAnswer takes the error that ended an investigation. A command may refuse time that is not sealed, and must not fail in any other way.
func (a *audit) noAnswer(subject string, err error) {
	log.Printf("%sno answer on %s: %.2000v", a.subject, subject, err)
	_, exited := errors.AsType[*exec.ExitError](err)
	switch o := outcome(err); {
	case o == "diverged" || o == "damaged":
		a.wrongAnswer("%s: %w", subject, err)
	case exited && o != "unsealed", errors.Is(err, errStopped):
		a.fail(fmt.Errorf("%s: %w", subject, err))
	}
}

// timeHistory times and checks the history of the shipment that some live lines are about.
func (a *audit) timeHistory(ctx context.Context, figure string, lines []*liveLine, window string) (h history, err error) {
	shipment, around := shipmentID.FindString(lines[0].text), lines[0].at.Add(-cmp.Or(a.offBy, a.Epoch/4)).Format(time.RFC3339Nano)
	log.Printf("%sasking about %s, around %s", a.subject, shipment, around)
	var res harness.Result
	memory, err := memoryDuring(ctx, func() (err error) {
		res, err = a.ask(ctx, &h, "history", shipment, "--around", around, "-o", window)
		return err
	})
	if err != nil {
		return h, err
	}
	a.figures.add(figure+", s", res.Wall.Seconds()).AtMost = 10
	if a.choice.atOnce <= 1 { // it is the whole machine's
		a.figures.add(figure+", memory, MB", memory).AtMost = 2000
	}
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

	// No step needs the one before it, so one that fails or is stopped costs only its own figure.
	step := func(name string, ask func() error) {
		if !a.choice.asks(name) || ctx.Err() != nil {
			return
		}
		if err := ask(); err != nil && ctx.Err() == nil {
			a.noAnswer(in.shipment, err)
		}
	}
	step("state", func() error { return a.timeState(ctx, count, window, in.shipment, h.Events[alarm].ID) })
	if a.Engineer.Has(ctx, "trace", "EVENT") {
		step("trace", func() error { return a.timeTrace(ctx, window, in, h, h.Events[alarm].ID) })
	}
	delay, err := h.cure(in.alarm)
	if err != nil {
		return err
	}
	if !a.Engineer.Has(ctx, "rerun", "--traffic") {
		step("rerun", func() error { return a.timeRerun(ctx, "rerun", count, window, in.shipment, delay) })
		return nil
	}
	step("rerun", func() error {
		return a.timeRerun(ctx, "scoped rerun", count, window, in.shipment, delay, "--traffic", "story")
	})
	step("later", func() error { // the parts of a duration add up
		return a.timeRerun(ctx, "later scoped rerun", count, window, in.shipment, delay+"100ms", "--traffic", "story")
	})
	step("explain", func() error { return a.timeExplain(ctx, count, window, in.shipment) })
	if a.Team == nil { // a fleet that needs several computers is too large to rerun whole on one
		step("confirm", func() error { return a.timeRerun(ctx, "rerun", count, window, in.shipment, delay, "--traffic", "all") })
	}
	return nil
}

func (a *audit) timeState(ctx context.Context, count map[string]float64, window, shipment, alarm string) error {
	var state struct{ Value string }
	res, err := a.ask(ctx, &state, "state", window, alarm, "--print", "e.Shipment")
	if err != nil {
		return err
	}
	count["states given"]++
	a.figures.add("first state, s", res.Wall.Seconds()).AtMost = 2
	if state.Value != strconv.Quote(shipment) {
		a.wrongAnswer("at %s the ledger's entry is for %s, and state says %s", alarm, shipment, state.Value)
	}
	return nil
}

func (a *audit) timeTrace(ctx context.Context, window string, in incident, h history, alarm string) error {
	var t trace
	res, err := a.ask(ctx, &t, "trace", window, alarm)
	if err != nil {
		return err
	}
	a.figures.add("trace, s", res.Wall.Seconds())
	if err := t.check(in, h); err != nil {
		a.wrongAnswer("the trace of %s %w", alarm, err)
	}
	return nil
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
	log.Printf("%sexplain: %+v", a.subject, x)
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
		log.Printf("%s--delay %s: %s: %s", a.subject, delay, answer.Verdict, answer.Reason)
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

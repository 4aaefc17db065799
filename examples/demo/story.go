package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The story's folders.
const (
	fleet    = "fleet"
	opened   = "opened"
	original = "incident"
	changed  = "what-if"
	logs     = "logs"
	fixed    = "fixed"
)

const (
	alarm   = "DOUBLE BOOKING"       // what the ledger prints
	tooLate = "notice came too late" // what a region prints when it has already booked
)

// A story holds what the engineer has learned so far.
type story struct {
	*terminal
	running bool // whether a fleet may be up

	onWorkers    replayed
	shipment     string
	first, rival order
	// The first order enters the fleet, the rival's reaches its region, and then the notice does.
	firstOrder, rivalOrder, lateNotice event
}

// An order is what a customer saw of one booking.
type order struct {
	Order          string
	Sent, Answered time.Time
	DecidedBy      string `json:"decided_by"`
}

type event struct {
	ID, Process, Kind, Peer, Method, Text, Body string
	Time                                        time.Time
	Reply                                       bool
}

// errUndecided means that the race was too close, or the machine too busy, for a rerun to give a verdict.
var errUndecided = errors.New("this recording cannot decide it")

// maxRecordings bounds how often the story begins again for that.
const maxRecordings = 4

// tellToTheCure tells the story, and begins again with a new fleet if its recording allows no verdict.
func (s *story) tellToTheCure(ctx context.Context) error {
	for recording := 1; ; recording++ {
		err := s.tell(ctx)
		if !errors.Is(err, errUndecided) || recording == maxRecordings {
			return err
		}
		say("That race was too close, or this machine too busy, for a verdict. Reprise does not guess, so record another.")
		for _, folder := range []string{fleet, opened, original, changed, logs} {
			if err := os.RemoveAll(filepath.Join(s.dir, folder)); err != nil {
				return err
			}
		}
		*s = story{terminal: s.terminal}
	}
}

func (s *story) tell(ctx context.Context) error {
	for i, chapter := range []struct {
		title string
		tell  func(context.Context) error
	}{
		{"Start a fleet", s.startFleet},
		{"Get paged", s.getPaged},
		{"Have the workers verify the window", s.open},
		{"Pull the window", s.pull},
		{"Replay it", s.replay},
		{"Find the shipment", s.find},
		{"Ask why", s.why},
		{"Rerun it with one message late", s.rerun},
		{"Let Reprise find the race", s.explain},
		{"Try the fix", s.tryFix},
	} {
		say("== %d. %s ==", i+1, chapter.title)
		if err := chapter.tell(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *story) startFleet(ctx context.Context) error {
	say("Larkspur books freight in three regions, 40 to 90 ms apart, whose clocks disagree by 200 ms.\n" +
		"Its twelve processes are ordinary Go, built with `reprise build`.")
	// A loopback address of its own keeps the demo clear of whatever else is listening.
	base := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	if err := s.save(ctx, "topology.yaml", "larkspur-topology", "-checkpoint-every", "5s", "-workers", "1", "-base", base, "-bin", s.bin); err != nil {
		return err
	}
	s.running = true
	if err := s.show(ctx, whole, "up", "topology.yaml", "--dir", fleet); err != nil {
		return err
	}
	// The story's window must not begin before the recording does.
	return s.waitForSeal(ctx)
}

func (s *story) waitForSeal(ctx context.Context) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second / 4) {
		spans, err := ask[span](ctx, s.terminal, "windows")
		if err != nil {
			return err
		}
		if slices.ContainsFunc(spans, func(s span) bool { return s.State == "sealed" && s.To.Sub(s.From) > margin }) {
			return s.show(ctx, whole, "status")
		}
	}
	return errors.New("nothing was sealed in the fleet's first minute")
}

type span struct {
	From, To time.Time
	State    string
}

// margin is how far the window reaches beyond what the customers saw.
const margin = time.Second

func (s *story) stopFleet(ctx context.Context) error {
	err := s.show(ctx, whole, "down", "--dir", fleet)
	s.running = err != nil
	return err
}

func (s *story) getPaged(ctx context.Context) error {
	say("Customers come and go, until two of them are both promised the same shipment. Nothing forces this; it is a real race.")
	if err := s.save(ctx, "customers.json", "larkspur-load", "-rate", "8", "-contested", "0.8", "-until-race", "-for", "90s"); err != nil {
		return err
	}
	var report struct {
		Requests       int
		DoubleBookings []struct {
			Shipment     string
			First, Rival order
		} `json:"double_bookings"`
	}
	saved, err := s.read("customers.json")
	if err := errors.Join(err, json.Unmarshal(saved, &report)); err != nil {
		return err
	}
	if len(report.DoubleBookings) == 0 {
		return fmt.Errorf("there was no double booking in %d requests", report.Requests)
	}
	race := report.DoubleBookings[0]
	s.shipment, s.first, s.rival = race.Shipment, race.First, race.Rival
	say("Among %d requests, %s was confirmed by %s and also by %s.", report.Requests, s.shipment, s.first.DecidedBy, s.rival.DecidedBy)
	return nil
}

// fetch runs open or pull, for the seconds around the incident.
func (s *story) fetch(ctx context.Context, command, folder string) error {
	from := s.first.Sent.Add(-margin)
	to := slices.MaxFunc([]time.Time{s.first.Answered, s.rival.Answered}, time.Time.Compare).Add(3 * margin)
	const layout = "2006-01-02T15:04:05.000Z"
	return s.show(ctx, whole, command, "--from", from.UTC().Format(layout), "--to", to.UTC().Format(layout), "--wait", "60s", "-o", folder)
}

func (s *story) pull(ctx context.Context) error {
	say("A small window can also be taken away. After that the fleet is not needed.")
	if err := s.fetch(ctx, "pull", original); err != nil {
		return err
	}
	if err := s.stopFleet(ctx); err != nil {
		return err
	}
	return s.show(ctx, holding("intact", "deliveries"), "check", original)
}

func (s *story) replay(ctx context.Context) error {
	say("The window stores no log line, and few of the messages. The real code runs again, and makes them again.")
	if err := s.show(ctx, holding("PROCESS", "booking-", "ledger-", "Exact"), "replay", original, "--logs", logs); err != nil {
		return err
	}
	replayed, err := filepath.Glob(filepath.Join(s.dir, logs, "*.out"))
	if err != nil {
		return err
	}
	lines, alarmed := 0, false
	for _, path := range replayed {
		name := filepath.Base(path)
		again, againErr := s.read("logs/" + name)
		live, liveErr := s.read(fleet + "/logs/" + name)
		if err := errors.Join(againErr, liveErr); err != nil {
			return err
		}
		if !bytes.Contains(live, again) {
			return fmt.Errorf("logs/%s is not what was printed live", name)
		}
		lines += bytes.Count(again, []byte("\n"))
		alarmed = alarmed || bytes.Contains(again, []byte(alarm+`" shipment=`+s.shipment))
	}
	if !alarmed {
		return errors.New("the replayed ledger did not raise its alarm")
	}
	say("The %d lines in logs/ are the live ones, byte for byte, and the ledger's alarm is among them.", lines)
	return s.agreeWithWorkers(ctx)
}

func (s *story) find(ctx context.Context) error {
	search := []string{"find", original, s.shipment}
	events, err := ask[event](ctx, s.terminal, search...)
	if err != nil {
		return err
	}
	var missing []error
	earliest := func(what string, wanted func(event) bool) event {
		if i := slices.IndexFunc(events, wanted); i >= 0 {
			return events[i]
		}
		missing = append(missing, fmt.Errorf("find does not list %s", what))
		return event{}
	}
	arrival := func(e event, method string, o order) bool {
		return e.Kind == "deliver" && !e.Reply && e.Method == method && strings.Contains(e.Body, o.Order)
	}
	s.firstOrder = earliest("the first order", func(e event) bool { return arrival(e, "POST /book", s.first) })
	s.rivalOrder = earliest("the rival's order", func(e event) bool { return arrival(e, "/larkspur.Booking/Book", s.rival) })
	s.lateNotice = earliest("the late notice", func(e event) bool {
		return e.Process == s.rival.DecidedBy && strings.Contains(e.Text, tooLate)
	})
	booked := earliest("the first booking", func(e event) bool { return arrival(e, "/larkspur.Booking/Book", s.first) })
	sent := earliest("the notice's send", func(e event) bool {
		return e.Kind == "send" && !e.Reply && e.Process == s.first.DecidedBy && e.Peer == s.rival.DecidedBy
	})
	heard := earliest("the notice's delivery", func(e event) bool {
		return e.Process == s.rival.DecidedBy && arrival(e, "/larkspur.Booking/Announce", s.first)
	})
	raised := earliest("the alarm", func(e event) bool { return strings.Contains(e.Text, alarm) })
	if err := errors.Join(missing...); err != nil {
		return err
	}

	say("%d events mention the shipment. These tell the tale:", len(events))
	var rows []string
	for _, e := range []event{s.firstOrder, booked, sent, s.rivalOrder, heard, s.lateNotice, raised} {
		rows = append(rows, "  "+e.ID+" ") // in an event's own line, and not in a link to it
	}
	only := func(lines []string) []string {
		return slices.DeleteFunc(holding(rows...)(lines), func(line string) bool { return line == "..." })
	}
	return s.show(ctx, only, search...)
}

func (s *story) why(ctx context.Context) error {
	say("A region books on its own say, and then tells the others. This is the road that the news took:")
	question := []string{"why", original, s.firstOrder.ID, s.lateNotice.ID}
	answers, err := ask[struct{ Relation string }](ctx, s.terminal, question...)
	if err != nil {
		return err
	}
	if len(answers) != 1 || answers[0].Relation != "before" {
		return fmt.Errorf("the first order did not lead to the notice: %v", answers)
	}
	if err := s.show(ctx, whole, question...); err != nil {
		return err
	}

	say("The rival's order had reached %s %v earlier. Stop that process as it hears the news, and see whom it had given the shipment to:", s.rival.DecidedBy, s.lateBy().Round(time.Microsecond))
	look := []string{"state", original, s.lateNotice.ID, "--print", fmt.Sprintf("b.holds.young[%q].order", s.shipment)}
	var held bool
	if err := s.show(ctx, func(lines []string) []string {
		held = slices.ContainsFunc(lines, func(line string) bool { return strings.HasSuffix(line, ` = "`+s.rival.Order+`"`) })
		return lines
	}, look...); err != nil {
		return err
	}
	if !held {
		return fmt.Errorf("%s did not hold the shipment for the rival", s.rival.DecidedBy)
	}
	return nil
}

func (s *story) lateBy() time.Duration { return s.lateNotice.Time.Sub(s.rivalOrder.Time) }

func (s *story) rerun(ctx context.Context) error {
	delay := (s.lateBy() + 150*time.Millisecond).Truncate(50 * time.Millisecond)
	say("If that race is the cause, the double booking should vanish when the rival's order is %v later. Try it:", delay)
	var verdict string
	keep := func(lines []string) []string {
		verdict = strings.Join(lines[:min(1, len(lines))], "")
		return lines
	}
	if err := s.show(ctx, keep, "rerun", original, "--delay", fmt.Sprintf("%s=%v", s.rivalOrder.ID, delay),
		"--symptom", alarm, "--about", s.shipment, "-o", changed); err != nil {
		return err
	}
	if strings.Contains(verdict, "The controls disagree") || strings.Contains(verdict, "overloaded") {
		return fmt.Errorf("%w: %s", errUndecided, verdict)
	}
	if !strings.HasPrefix(verdict, "CURED") {
		return fmt.Errorf("the delay is not found to be a cure: %s", verdict)
	}
	if err := s.show(ctx, holding("runs part", "spread to", "Output:", "shipment="+s.shipment), "diff", original, changed, "--most", "1000"); err != nil {
		return err
	}

	events, err := ask[event](ctx, s.terminal, "find", changed, "shipment="+s.shipment)
	if err != nil {
		return err
	}
	printed := func(text string) bool {
		return slices.ContainsFunc(events, func(e event) bool { return strings.Contains(e.Text, text) })
	}
	refused := printed("msg=refused shipment=" + s.shipment + " order=" + s.rival.Order)
	billed := printed("msg=billed shipment=" + s.shipment + " order=" + s.first.Order)
	if !refused || !billed || printed(alarm) {
		return fmt.Errorf("the rerun did not end the double booking: %+v", events)
	}
	say("The notice came first, the rival was refused, and the ledger billed once. The bug is that race.")
	say("The verdict: %s", verdict)
	return nil
}

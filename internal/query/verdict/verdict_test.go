package verdict

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

var alarmed = Predicate{Symptom: regexp.MustCompile("DOUBLE BOOKING")}

// An entry is an event of a desk's log, at a time in ms. Its text is a method, or what is printed.
type entry struct {
	at   int64
	kind abi.Kind
	fd   int32
	text string
}

// scripted returns the run of a log, and the events of its entries.
func scripted(t *testing.T, entries []entry) (*run, []inspect.Event) {
	return scriptedFor(t, alarmed, entries)
}

func scriptedFor(t *testing.T, p Predicate, entries []entry) (*run, []inspect.Event) {
	b := windowtest.New(t)
	desk := b.Start("desk", 1)
	began := b.Now
	var records []abi.Record
	for _, e := range entries {
		method, _, _ := strings.Cut(e.text, "?")
		r := abi.Record{Kind: e.kind, Op: abi.OpDeliver, FD: e.fd, Time: began + e.at*1000, Data: []byte(method)}
		if e.kind == abi.Send {
			r.Op, r.Flags = abi.OpSend, abi.Reply
		}
		records = append(records, desk.Add(r))
	}
	desk.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: began + 9e6})
	in := inspect.New(b.Window())
	r := newRun(in, began)
	var events []inspect.Event
	for i := range records {
		events = append(events, in.Describe(in.Processes[0].Segments[0], &records[i]))
		r.hear(&inspect.Message{Event: events[i], Body: &entries[i].text}, p)
	}
	return r, events
}

// delayed returns an experiment whose change has delayed the first entry by 100 ms.
func delayed(t *testing.T, about string, was, is []entry) *experiment {
	p := Predicate{alarmed.Symptom, about}
	recorded, events := scriptedFor(t, p, was)
	changed, _ := scriptedFor(t, p, append([]entry{{was[0].at, abi.Fault, was[0].fd, "delay 100ms\n" + was[0].text}}, is...))
	change := rerun.Change{At: never}
	change.AddDelay(events[0].Segment.Process, &events[0].Record, 100*time.Millisecond)
	outcome := &simkernel.Outcome{Holds: []simkernel.Hold{{Delay: change.Delays[0], Fault: events[0].ID.Seq}}}
	return &experiment{Predicate: p, change: change, recorded: recorded, changed: changed, report: &rerun.Report{FirstDifference: new(format.EventID), Outcome: outcome}}
}

// objectionTo returns why such a rerun, with no symptom, is not a cure, or "".
func objectionTo(t *testing.T, was, is []entry) string { return objectionAbout(t, "", was, is) }

func objectionAbout(t *testing.T, about string, was, is []entry) string {
	o, err := delayed(t, about, was, is).objection(Cured)
	if err != nil {
		t.Fatal(err)
	} else if o == nil {
		return ""
	}
	return o.why
}

func TestALineIsMatchedWholeThoughAnotherDescriptorInterruptsIt(t *testing.T) {
	r, _ := scripted(t, []entry{{1, abi.Output, 1, "DOUBLE"}, {2, abi.Output, 2, "a warning\n"}, {3, abi.Output, 1, " BOOKING"}, {4, abi.Output, 1, " of 1A\n"}})
	if len(r.symptoms) != 1 {
		t.Errorf("the line is %d matches", len(r.symptoms))
	}
}

func TestEveryMatchNeedsItsOwnCheckToRunAgain(t *testing.T) {
	const book = "POST /book"
	audit := func(at int64, path string, alarms bool) []entry {
		all := []entry{{at, abi.Deliver, 6, path}, {at + 1, abi.Output, 1, "nothing\n"}, {at + 2, abi.Send, 6, path}}
		if alarms {
			all[1].text = "DOUBLE BOOKING by " + path + "\n"
		}
		return all
	}
	was := append(append([]entry{{10, abi.Deliver, 5, book}, {20, abi.Send, 5, book}}, audit(300, "GET /seats", true)...), audit(400, "GET /halls", true)...)
	is := append([]entry{{110, abi.Deliver, 5, book}, {120, abi.Send, 5, book}}, audit(300, "GET /seats", false)...)
	if why := objectionTo(t, was, is); !strings.Contains(why, "GET /halls raised it") {
		t.Errorf("with only the first check, the objection is %q", why)
	}
	if why := objectionTo(t, was, append(is, audit(400, "GET /halls", false)...)); why != "" {
		t.Errorf("with both checks, the objection is %q", why)
	}
}

// In the rerun the booking also meets a stall of 50 ms.
func TestAnAuditIsKnownByItsRecordedTime(t *testing.T) {
	const book, audit = "POST /book", "GET /audit"
	was := []entry{{10, abi.Deliver, 5, book}, {20, abi.Send, 5, book}, {30, abi.Deliver, 6, audit}, {31, abi.Output, 1, "DOUBLE BOOKING\n"}, {32, abi.Send, 6, audit}}
	is := []entry{{30, abi.Deliver, 6, audit}, {32, abi.Send, 6, audit}, {110, abi.Deliver, 5, book}, {170, abi.Send, 5, book}}
	if why := objectionTo(t, was, is); !strings.Contains(why, "The alarm never ran") {
		t.Errorf("the objection is %q", why)
	}
}

// The read came before its data, and now comes after.
func TestAReadThatIsItselfDelayedHasRun(t *testing.T) {
	const read = "GET /seat"
	was := []entry{{10, abi.Deliver, 5, read}, {11, abi.Output, 1, "DOUBLE BOOKING\n"}, {12, abi.Send, 5, read}}
	if why := objectionTo(t, was, []entry{{110, abi.Deliver, 5, read}, {112, abi.Send, 5, read}}); why != "" {
		t.Errorf("the objection is %q", why)
	}
}

func TestABuildThatRefusesACallOfTheStoryIsNoCure(t *testing.T) {
	const book = "POST /book"
	recorded, events := scripted(t, []entry{{700, abi.Deliver, 5, book}, {701, abi.Output, 1, "DOUBLE BOOKING\n"}, {702, abi.Send, 5, book}})
	changed, _ := scripted(t, []entry{{700, abi.Deliver, 5, book}, {702, abi.Send, 5, book}})
	for refusal, objects := range map[int64]bool{recorded.from + 1000: false, events[0].Record.Time + 500: true} {
		report := &rerun.Report{FirstDifference: new(format.EventID), Outcome: &simkernel.Outcome{Refusals: []int64{refusal}}}
		change := rerun.Change{At: recorded.from, Builds: []rerun.Build{{Service: "ledger"}}}
		o, err := (&experiment{Predicate: alarmed, change: change, recorded: recorded, changed: changed, report: report}).objection(Cured)
		if err != nil || (o != nil) != objects {
			t.Errorf("with a refusal after %d µs, the objection is %v, %v", refusal-recorded.from, o, err)
		}
	}
}

func TestAChangeWithNoEffectMayStillRestOnAGuess(t *testing.T) {
	r, _ := scripted(t, []entry{{10, abi.Deliver, 5, "GET /"}, {12, abi.Send, 5, "GET /"}})
	report := &rerun.Report{Outcome: &simkernel.Outcome{Guesses: make([]simkernel.Guess, 1)}}
	if o, err := (&experiment{Predicate: alarmed, recorded: r, changed: r, report: report}).objection(Absent); err != nil || o == nil {
		t.Errorf("the objection is %v, %v", o, err)
	}
}

// A queue is a tracer for which every read is of a record.
type queue struct{}

func (queue) Starter(*window.Segment, uint64) (uint64, bool)           { return 0, false }
func (queue) Unfinished(*window.Segment, uint64) []trace.Work          { return nil }
func (queue) Sleeper(*window.Segment, uint64) trace.Sleeper            { return trace.Sleeper{} }
func (queue) Origin(*window.Segment, uint64) (uint64, bool)            { return 0, false }
func (queue) Producer(*window.Segment, uint64) (*format.EventID, bool) { return nil, true }

func TestAJobFromAQueueDoesNotComeOfItsWorkersSleep(t *testing.T) {
	l := &logReader{
		timeline: &timeline{steps: map[format.ProcessID][]*step{}}, tracer: queue{}, process: new(window.Process),
		dialled: map[int32]bool{3: true}, lastWrite: map[int32]*step{}, input: &step{kind: timer},
	}
	l.bytes(&abi.Record{Seq: 1, FD: 3}, inspect.Send)
	l.bytes(&abi.Record{Seq: 2, FD: 3}, inspect.Deliver)
	if start := l.input.start(); start.kind == timer {
		t.Error("the job is traced to the timer")
	}
}

// Neither request can be made again.
func TestALikeRequestIsAnAuditUnlessTheDelayedOneMeetsItsEffect(t *testing.T) {
	const rpc = "POST /rpc"
	call := func(at int64, fd int32, says string) []entry {
		return []entry{{at, abi.Deliver, fd, fmt.Sprint(rpc, "?op=", fd)}, {at + 1, abi.Output, 1, says}, {at + 2, abi.Send, fd, rpc}}
	}
	was := append(call(10, 5, "booked at 11\n"), call(30, 6, "DOUBLE BOOKING\n")...)
	for says, controls := range map[string]int{"booked at 111\n": 1, "refused\n": 0} {
		e := delayed(t, "", was, append(call(30, 6, "fine\n"), call(110, 5, says)...))
		if _, err := e.objection(Cured); err != nil || len(e.auditControls()) != controls {
			t.Errorf("the delayed request says %q, and the controls are %+v (%v)", says, e.auditControls(), err)
		}
	}
}

package verdict

import (
	"fmt"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestASymptomIsNotAbsentWhileNewWorkOfTheStoryIsPending(t *testing.T) {
	const order = "POST /order?id=SHP-1"
	retry, expiry := trace.Work{State: work.Running, Function: "main.retry"}, trace.Work{State: work.Armed, Function: "main.expire"}
	for name, c := range map[string]struct {
		was, is []trace.Work
		objects bool
	}{
		"nothing is left":             {},
		"a retry sleeps":              {nil, []trace.Work{retry}, true},
		"a cache's timer is in both":  {[]trace.Work{expiry}, []trace.Work{expiry}, false},
		"a retry beside that":         {[]trace.Work{expiry}, []trace.Work{expiry, retry}, true},
		"a deadline is not cancelled": {nil, []trace.Work{{State: work.Armed, Function: "context.WithDeadlineCause.func2"}}, false},
		"notes were lost":             {nil, []trace.Work{{State: work.Lost}}, true},
	} {
		e := delayed(t, "SHP-1", []entry{{10, abi.Deliver, 5, order}, {20, abi.Send, 5, order}}, []entry{{110, abi.Deliver, 5, order}, {120, abi.Send, 5, order}})
		for r, left := range map[*run][]trace.Work{e.recorded: c.was, e.changed: c.is} {
			line, err := r.readTimeline()
			if err != nil {
				t.Fatal(err)
			}
			for _, w := range left {
				line.pending = append(line.pending, pendingWork{line.calls[0].request, w})
			}
		}
		if o, err := e.objection(Absent); err != nil || (o != nil) != c.objects || o != nil && !strings.Contains(o.why, "has not finished") {
			t.Errorf("%s: the objection is %v, %v", name, o, err)
		}
	}
}

// A story is the calls of one run, each of which holds the story's text.
type story struct {
	*run
	process *window.Process
}

func newStory() story {
	p := &window.Process{Process: format.Process{ID: 1, Name: "desk", Service: "desk"}}
	r := newRun(nil, 0)
	r.timeline = &timeline{steps: map[format.ProcessID][]*step{}}
	return story{r, p}
}

// add makes a call that comes of another, or of none. Its status is "" if it has no reply.
func (s story) add(cause *call, method, status string, serves bool) *call {
	seq := uint64(2 * len(s.timeline.calls))
	c := &call{request: &step{process: s.process, seq: seq, time: int64(seq)}, method: method, serves: serves, delivered: true, answered: never}
	if c.request.call, s.story[c.request.id()] = c, 1; cause != nil {
		c.request.cause, c.peer = cause.request, s.process.ID
	}
	if status != "" {
		c.reply, c.answered = &step{process: s.process, seq: seq + 1}, int64(seq)+1
		s.statuses[c.reply.id()] = status
	}
	s.timeline.calls = append(s.timeline.calls, c)
	return c
}

func silenceOf(was, is story) *silence {
	return &silence{experiment: &experiment{Predicate: Predicate{About: "SHP-1"}, recorded: was.run, changed: is.run, was: was.timeline, is: is.timeline}}
}

func TestAFailureThatIsNotRepeatedMayWaitInMemory(t *testing.T) {
	for name, c := range map[string]struct {
		recorded, answer, loop string
		attempts               []string
		objects                bool
	}{
		"a timeout is swallowed":   {"2", "2", "main.sweep", []string{""}, true},
		"so is a 503":              {"2", "2", "main.sweep", []string{"5"}, true},
		"so is a 408":              {"2", "2", "main.sweep", []string{classOf("408 Request Timeout")}, true},
		"so is an error of gRPC":   {"2", "2", "main.sweep", []string{classOf("Unavailable: no upstream")}, true},
		"a 409 is final":           {"2", "2", "main.sweep", []string{classOf("409 Conflict")}, false},
		"it is reported":           {"2", "5", "main.sweep", []string{""}, true},
		"it is repeated":           {"2", "2", "main.sweep", []string{"", "2"}, false},
		"it failed live too":       {"", "2", "main.sweep", []string{""}, false},
		"only a library has loops": {"2", "2", "database/sql.(*DB).connectionCleaner", []string{""}, false},
	} {
		was, is := newStory(), newStory()
		was.in = &inspect.Inspector{Window: &window.Window{Manifest: new(window.Manifest)}}
		was.add(was.add(nil, "POST /order", "2", true), "POST /post", c.recorded, false)
		order := is.add(nil, "POST /order", c.answer, true)
		for _, status := range c.attempts {
			is.add(order, "POST /post", status, false)
		}
		was.timeline.steps[1] = []*step{{process: was.process, time: 1, kind: timer, sleeper: trace.Sleeper{Function: c.loop}}}
		if o := silenceOf(was, is).mayBeParked(); (o != nil) != c.objects {
			t.Errorf("%s: the objection is %v", name, o)
		}
	}
}

func TestAFixMayKeepTheIncidentsTimeoutAndChangeItsWords(t *testing.T) {
	for name, c := range map[string]struct {
		recorded string   // the status of the first attempt
		served   []string // in the rerun
		objects  bool
	}{
		"both attempts are served": {"", []string{"2", "2"}, false},
		"one never arrives":        {"", []string{"2"}, true},
		"one hangs":                {"", []string{"", "2"}, true},
		"the timeout is new":       {"2", []string{"2", "2"}, true},
	} {
		was, is := newStory(), newStory()
		was.add(was.add(nil, "POST /post", c.recorded, false), "POST /post", "2", true)
		first, second := is.add(nil, "POST /post", "", false), is.add(nil, "POST /post", "2", false)
		is.requests[first.request.id()], is.requests[second.request.id()] = "attempt=1", "attempt=2"
		for i, status := range c.served {
			is.requests[is.add(first, "POST /post", status, true).request.id()] = fmt.Sprint("attempt=", i+1)
		}
		s := silenceOf(was, is)
		s.cured, s.end, s.horizon, s.change.Builds = true, 100, 100, []rerun.Build{{Service: "desk"}}
		if o := s.unfinished(); (o != nil) != c.objects {
			t.Errorf("%s: the objection is %v", name, o)
		}
	}
}

func TestABuildMustFireTheTimerThatRaisedTheSymptom(t *testing.T) {
	count := func(functions ...string) Timers {
		var firings []trace.Sleeper
		for i, f := range functions {
			firings = append(firings, trace.Sleeper{Function: f, ID: uint64(i)}, trace.Sleeper{Function: f, ID: uint64(i)})
		}
		return CountTimers(firings)
	}
	old := count("main.main.func1", "main.main.func2", "main.beat")
	for _, c := range []struct {
		fired Timers
		want  bool
	}{
		{count("main.main.func2", "main.main.func3"), true},
		{count("main.main.func1", "main.sweep", "main.beat"), true},
		{count("main.main.func2", "main.beat"), false},
	} {
		if got := c.fired.Covers(old, "main.main"); got != c.want {
			t.Errorf("%v covers %v: %v", c.fired, old, got)
		}
	}
}

// Two loops that sleep began before the checkpoint, so the recording has no names for them.
func TestABuildMustFireAsManyTimersAsHadNoName(t *testing.T) {
	old := CountTimers([]trace.Sleeper{{ID: 1}, {ID: 2}})
	if both, one := (Timers{"main.sweep": 1, "main.beat": 1}), (Timers{"main.beat": 1}); !both.Covers(old, "") || one.Covers(old, "") {
		t.Errorf("of %v, both cover: %v; one covers: %v", old, both.Covers(old, ""), one.Covers(old, ""))
	}
}

func TestABuildIsNotCuredIfItsRivalsAreSpreadOtherwise(t *testing.T) {
	const buy = "POST /buy?id=SEAT-1"
	race := []entry{{10, abi.Deliver, 5, buy}, {15, abi.Deliver, 6, buy}, {30, abi.Send, 5, buy}, {35, abi.Send, 6, buy}, {36, abi.Output, 1, "DOUBLE BOOKING SEAT-1\n"}}
	for _, apart := range [][2]bool{{false, false}, {true, true}, {true, false}, {false, true}} {
		e := &experiment{Predicate: Predicate{alarmed.Symptom, "SEAT-1"}}
		e.recorded, _ = scriptedFor(t, e.Predicate, race)
		e.changed, _ = scriptedFor(t, e.Predicate, race[:4])
		for i, r := range []*run{e.recorded, e.changed} {
			line, err := r.readTimeline()
			if err != nil {
				t.Fatal(err)
			}
			if second := line.calls[1].request; apart[i] {
				replica := &window.Process{Process: second.process.Process, Segments: second.process.Segments}
				replica.Name = "desk-2"
				r.story[replica.Event(second.seq)], r.requests[replica.Event(second.seq)] = r.story[second.id()], r.requests[second.id()]
				second.process = replica
			}
		}
		e.was, e.is = e.recorded.timeline, e.changed.timeline
		e.change.Builds = []rerun.Build{{Service: e.recorded.in.Processes[0].Service}}
		if o := e.raceWidened(e.recorded); (o != nil) != (apart[0] != apart[1]) {
			t.Errorf("with the rivals apart %v, the objection is %v", apart, o)
		}
	}
}

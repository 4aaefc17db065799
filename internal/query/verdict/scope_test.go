package verdict

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// starters is a tracer that knows only which request started the goroutine of each event.
type starters map[uint64]uint64

func (s starters) Starter(_ *window.Segment, seq uint64) (uint64, bool)   { return s[seq], s[seq] != 0 }
func (starters) Unfinished(*window.Segment, uint64) []trace.Work          { return nil }
func (starters) Sleeper(*window.Segment, uint64) trace.Sleeper            { return trace.Sleeper{} }
func (starters) Origin(*window.Segment, uint64) (uint64, bool)            { return 0, false }
func (starters) Producer(*window.Segment, uint64) (*format.EventID, bool) { return nil, false }

// A request leaves a goroutine to post an entry. Its call hangs, and a timer makes another.
func TestOnlyARetryOfAnotherRequestsCallMayGoNowhere(t *testing.T) {
	const request, first, wakeUp, second, other = 1, 2, 5, 6, 7
	for name, c := range map[string]struct {
		isStorys, isAnswered, wakesOther bool
		starter                          uint64
		says                             string
		harmless                         bool
	}{
		"a retry":                        {starter: request, harmless: true},
		"the story's retry":              {starter: request, isStorys: true},
		"a call with other bytes":        {starter: request, says: "more"},
		"a sweep's call with the same":   {},
		"a poll that has had its answer": {starter: request, isAnswered: true},
		"a retry beside a sweep":         {starter: request, wakesOther: true},
	} {
		p := &window.Process{Process: format.Process{ID: 1}}
		l := &logReader{
			timeline: &timeline{steps: map[format.ProcessID][]*step{}}, process: p, open: map[callKey]*call{},
			tracer: starters{first: request, second: c.starter}, attempts: map[attemptKey]*call{}, requests: map[format.EventID]string{},
		}
		send := func(seq uint64, says string) {
			l.requests[p.Event(seq)] = "entry" + says
			l.message(&abi.Record{Kind: abi.Send, Seq: seq, FD: 4, Stream: seq << 32, Data: []byte("/Post")}, inspect.Send)
		}
		l.message(&abi.Record{Kind: abi.Deliver, Seq: request, FD: 3, Data: []byte("/Book")}, inspect.Deliver)
		send(first, "")
		if c.isAnswered {
			l.message(&abi.Record{Kind: abi.Deliver, Seq: first + 1, FD: 4, Stream: first << 32, Flags: abi.Reply}, inspect.Deliver)
		}
		l.input = l.add(&abi.Record{Seq: wakeUp}, timer, nil)
		send(second, c.says)
		if c.wakesOther {
			send(other, "else")
		}
		work := newWorkSet(&run{timeline: l.timeline})
		delivery := l.at(p, request)
		work.chains.Store(delivery, []*step{delivery})
		work.members[delivery] = c.isStorys
		if harmless, err := work.isOfAnotherRequest(l.at(p, second)); harmless != c.harmless || err != nil {
			t.Errorf("%s: that it is harmless is %v (%v)", name, harmless, err)
		}
	}
}

// In a control, the story's request and a bystander's each call a replica that does not run.
func TestAControlNeedsOnlyWhatItsStoryCalled(t *testing.T) {
	b := windowtest.New(t)
	b.Start("shipper", 1).Add(abi.Record{Kind: abi.Clock})
	in := inspect.New(b.Window())
	p := in.Processes[0]
	l := &logReader{
		timeline: &timeline{in: in, steps: map[format.ProcessID][]*step{}}, process: p, open: map[callKey]*call{},
		tracer: starters{2: 1, 4: 3}, attempts: map[attemptKey]*call{}, requests: map[format.EventID]string{},
	}
	work := newWorkSet(&run{timeline: l.timeline})
	var escapes []simkernel.Escape
	for _, request := range []uint64{1, 3} {
		l.message(&abi.Record{Kind: abi.Deliver, Seq: request, FD: 3, Stream: request << 32, Data: []byte("/Book")}, inspect.Deliver)
		l.message(&abi.Record{Kind: abi.Send, Seq: request + 1, FD: 4, Stream: request << 32, Data: []byte("/Quote")}, inspect.Send)
		delivery := l.at(p, request)
		work.chains.Store(delivery, []*step{delivery})
		work.members[delivery] = request == 1
		escapes = append(escapes, simkernel.Escape{EventID: simkernel.EventID{Life: p.ID, Seq: request + 1}, To: []format.ProcessID{format.ProcessID(10 + request)}})
	}
	if called, err := work.targetsOf(escapes); len(called) != 1 || called[0] != 11 || err != nil {
		t.Errorf("the story needs %v (%v)", called, err)
	}
}

// After a failover, a timer polls another server with the same words.
func TestACallThatTheChangeHasVariedNeedsItsTarget(t *testing.T) {
	const wakeUp, send, at, south = 1, 2, 500_000, 7
	for name, c := range map[string]struct {
		variation uint32
		unchanged simkernel.Escape
		needed    bool
	}{
		"just the recorded call":         {},
		"one that varies with no change": {south, simkernel.Escape{Time: at, Variation: south}, false},
		"one that the change has sent":   {south, simkernel.Escape{Time: at}, true},
		"one that the change has moved":  {south, simkernel.Escape{Time: at / 2, Variation: south}, true},
	} {
		b := windowtest.New(t)
		b.Start("shipper", 1).Add(abi.Record{Kind: abi.Clock})
		in := inspect.New(b.Window())
		p := in.Processes[0]
		l := &logReader{timeline: &timeline{in: in, steps: map[format.ProcessID][]*step{}}, process: p, open: map[callKey]*call{}}
		l.input = l.add(&abi.Record{Seq: wakeUp, Time: at}, timer, nil)
		l.message(&abi.Record{Kind: abi.Send, Seq: send, Time: at, FD: 4, Data: []byte("GET /status")}, inspect.Send)
		c.unchanged.Life = p.ID
		s := &callSorter{
			story: newWorkSet(&run{timeline: l.timeline}), placebo: func() ([]simkernel.Escape, error) { return []simkernel.Escape{c.unchanged}, nil },
			involved: map[format.ProcessID]bool{p.ID: true},
		}
		escape := simkernel.Escape{EventID: simkernel.EventID{Life: p.ID, Seq: send}, Time: at, Answered: true, Variation: c.variation}
		if needed, err := s.needsTarget(escape); needed != c.needed || err != nil {
			t.Errorf("%s: that its target is needed is %v (%v)", name, needed, err)
		}
	}
}

// A timer polls the depot from 500 to 510 ms, and again at 900. The depot does not run, and calls the pricer, which does.
func TestARecordedAnswerIsOutdatedIfItsServerHadAskedTheStorysProcess(t *testing.T) {
	const ms, depot = 1000, 7
	for name, c := range map[string]struct {
		calls    map[int64]string
		outdated bool
	}{
		"in order to answer":       {map[int64]string{505: "once"}, true},
		"by a poll of its own":     {map[int64]string{200: "health", 700: "health"}, true},
		"for ordinary requests":    {map[int64]string{200: "order-1", 700: "order-2"}, false},
		"only before the change":   {map[int64]string{10: "health", 20: "health"}, false},
		"only after its last word": {map[int64]string{950: "health", 960: "health"}, false},
	} {
		p, requests := &window.Process{Process: format.Process{ID: 1}}, map[format.EventID]string{}
		recorded := newWorkSet(&run{timeline: new(timeline)})
		add := func(at int64, made *call) {
			made.request, made.peer = &step{process: p, seq: uint64(at), time: at * ms, call: made}, depot
			recorded.calls = append(recorded.calls, made)
			recorded.chains.Store(made.request.owner(), []*step{{process: p, kind: timer}})
		}
		add(500, &call{answered: 510 * ms})
		for at, words := range c.calls {
			add(at, &call{serves: true})
			requests[p.Event(uint64(at))] = words
		}
		s := &callSorter{involved: map[format.ProcessID]bool{p.ID: true}, answered: map[format.ProcessID]int64{depot: 900 * ms}, strayed: map[format.ProcessID]int64{}}
		err := s.noteDependents(recorded, requests, 100*ms)
		if since, ok := s.strayed[depot]; (ok && since < s.answered[depot]) != c.outdated || err != nil {
			t.Errorf("%s: its answers are in doubt from %v (%v)", name, s.strayed, err)
		}
	}
}

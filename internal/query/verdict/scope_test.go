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

package verdict

import (
	"cmp"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// An Exchange is a request to the outside in the rerun, decoded as a trace has it.
type Exchange struct {
	Event   format.EventID `json:"event"`
	Peer    string         `json:"peer"`
	Request string         `json:"request"`
	Answer  string         `json:"answer,omitempty"` // that the rerun gave it
}

// exchangeOf returns the one that a guess is about, or nil if the guess's event is no part of one.
func (e *experiment) exchangeOf(g simkernel.Guess) *Exchange {
	p := e.changed.in.Process(g.Life)
	if p == nil {
		return nil
	}
	statementAt := func(s *step) *inspect.Message {
		if s.time < e.changed.from { // the rerun was searched only from the change on
			return e.recorded.statements[s.id()]
		}
		return e.changed.statements[s.id()]
	}
	at := e.is.at(p, g.First.Seq)
	if at == nil {
		return nil
	}
	if c := at.call; c != nil && g.IsOfRequest {
		return &Exchange{Event: c.request.id(), Peer: g.Peer, Request: cmp.Or(oneLine(e.changed.requests[c.request.id()]), c.method)}
	}
	own := statementAt(at)
	if own == nil || at.seq != g.First.Seq {
		return nil
	}
	var x *Exchange
	for _, s := range e.is.steps[p.ID] {
		switch m := statementAt(s); {
		case m == nil || m.Record.FD != own.Record.FD:
		case m.Kind == inspect.Send && s.seq <= at.seq:
			x = &Exchange{Event: m.ID, Peer: g.Peer, Request: oneLine(*m.Body)}
		case m.Kind == inspect.Send:
			return x
		case x != nil && s.seq >= at.seq:
			x.Answer = oneLine(*m.Body)
			return x
		}
	}
	return x
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

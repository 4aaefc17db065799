package baseline

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An Extract is what a life said to some outside servers and heard from them, and nothing else of it. It has no pointers, so it can be stored and sent.
type Extract struct {
	Process      format.Process
	First        uint64 // its first event
	From, LastAt int64
	Ends         bool
	Stalls       []Stall
	Conns        []ExtractedConn
	Said         map[uint64][]byte
}

// An ExtractedConn has the fields of an Opening that describe a connection to a server.
type ExtractedConn struct {
	Descriptor                  abi.Descriptor
	Remote                      []byte
	Opened, Closed              uint64
	OpenedAt, ClosedAt, EndedAt int64
	Asks                        [][]abi.Record // by exchange
	Answers                     [][]Input
}

// IsToServer reports whether o is a stream that its process made to an outside server.
func (o *Opening) IsToServer() bool {
	return o.Outside() && o.Dialled() && !o.Refused && o.Type == abi.Stream
}

// Extract returns some of a studied life's connections. Said must have their writes.
func (l *Life) Extract(conns []*Opening) Extract {
	e := Extract{
		Process: l.Process.Process, First: l.Segments[0].First, From: l.Segments[0].From, LastAt: l.LastAt, Ends: l.Ends,
		Stalls: l.Tempo.stalls, Said: map[uint64][]byte{},
	}
	for _, o := range conns {
		c := ExtractedConn{Descriptor: o.Descriptor, Remote: o.Remote, Opened: o.Opened, Closed: o.Closed, OpenedAt: o.OpenedAt, ClosedAt: o.ClosedAt, EndedAt: o.EndedAt}
		for _, x := range o.Exchanges {
			asks, answers := slices.Clone(x.Asks), slices.Clone(x.Answers)
			for i := range asks {
				e.Said[asks[i].Seq], asks[i].Data = l.Said[asks[i].Seq], nil
			}
			for i := range answers {
				answers[i].Data = nil // its Payload has the bytes
			}
			c.Asks, c.Answers = append(c.Asks, asks), append(c.Answers, answers)
		}
		e.Conns = append(e.Conns, c)
	}
	return e
}

// Life returns one that has only the extract's connections, in their order. It has no log, and cannot be run.
func (e *Extract) Life() *Life {
	p := &window.Process{Process: e.Process}
	p.Segments = []*window.Segment{{Process: p, First: e.First, From: e.From, To: e.LastAt}}
	l := &Life{Process: p, Segments: p.Segments, LastAt: e.LastAt, Ends: e.Ends, Said: e.Said, Tempo: Tempo{stalls: e.Stalls}}
	for _, c := range e.Conns {
		o := &Opening{Descriptor: c.Descriptor, Life: l, Remote: c.Remote, Opened: c.Opened, Closed: c.Closed, OpenedAt: c.OpenedAt, ClosedAt: c.ClosedAt, EndedAt: c.EndedAt}
		for i := range min(len(c.Asks), len(c.Answers)) {
			o.Exchanges = append(o.Exchanges, &Exchange{Opening: o, Index: i, Asks: c.Asks[i], Answers: c.Answers[i]})
		}
		l.Openings = append(l.Openings, o)
	}
	return l
}

// KeepOnly makes a studied life forget its requests on all but some connections, so that nobody looks for their bytes.
func (l *Life) KeepOnly(conns []*Opening) {
	maps.DeleteFunc(l.Asks, func(_ uint64, x *Exchange) bool { return !slices.Contains(conns, x.Opening) })
}

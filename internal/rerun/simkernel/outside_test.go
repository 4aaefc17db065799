package simkernel

import (
	"math"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// served has a server reply at some times, in ms, to a client that was recorded asking on one
// connection every 200 ms, and answered 190 ms later. The rerun ends at 900. It returns how many
// requests are said to have waited long, and how many never to have been made.
func served(replies ...int64) (long, unmade int) {
	life := &baseline.Life{Process: &window.Process{}, Segments: []*window.Segment{{}}}
	o := &baseline.Opening{Life: life, Closed: math.MaxUint64}
	o.Type, life.Openings = abi.Stream, []*baseline.Opening{o}
	for i := range int64(8) {
		x := &baseline.Exchange{Answers: []baseline.Input{{Record: abi.Record{Seq: uint64(2*i + 2), Time: i * 200_000, Result: 1}, Payload: []byte("?")}}}
		if i > 0 {
			x.Asks = []abi.Record{{Seq: uint64(2*i + 1), Time: i*200_000 - 10_000}}
		}
		o.Exchanges = append(o.Exchanges, x)
	}
	w := New([]*baseline.Life{life}, []Actor{nil}, nil)
	w.until = 900_000
	p := w.processes[0]
	p.leave(0, "")
	for _, ms := range replies {
		s := p.sockets[0]
		s.take(s.inbox[0], 1, false)
		s.talk.say(nil, &abi.Record{Time: ms * 1000})
	}
	for _, d := range w.conclude().Assumed {
		if strings.Contains(d.Why, "reply is gone") {
			unmade += d.Count
		} else if strings.Contains(d.Why, "a request waited") {
			long += d.Count
		}
	}
	return long, unmade
}

func TestClientsThatFallBehindAreOwnedUpTo(t *testing.T) {
	for _, c := range []struct {
		name         string
		replies      []int64
		long, unmade int
	}{
		{"as recorded", []int64{190, 390, 590, 790}, 0, 0},
		{"a little late", []int64{220, 420, 620, 820}, 0, 0},
		{"late, and caught up", []int64{450, 550, 650, 790}, 2, 0},
		{"pushed past the end", []int64{190, 390, 590, 900}, 0, 1},
		{"ever later", []int64{400, 800}, 2, 2},
		{"never answered", nil, 0, 4},
	} {
		if long, unmade := served(c.replies...); long != c.long || unmade != c.unmade {
			t.Errorf("%s: %d waited long and %d were not made, want %d and %d", c.name, long, unmade, c.long, c.unmade)
		}
	}
}

// Read in one go, the burst could exceed a flow-control window that only a handler's read would widen.
func TestHandlersRunDuringALargeBurstFromAClientOfManyCalls(t *testing.T) {
	life := &baseline.Life{Process: &window.Process{}, Segments: []*window.Segment{{}}}
	o := &baseline.Opening{Life: life, Closed: math.MaxUint64, FreeFrom: 1, Exchanges: []*baseline.Exchange{{}}}
	o.Type, life.Openings = abi.Stream, []*baseline.Opening{o}
	const size = 20 << 10
	for i := range 5 {
		in := baseline.Input{Record: abi.Record{Seq: uint64(i + 2), Time: 1000, Result: size}, Payload: make([]byte, size)}
		o.Exchanges[0].Answers = append(o.Exchanges[0].Answers, in)
	}
	p := New([]*baseline.Life{life}, []Actor{nil}, nil).processes[0]
	p.leave(0, "")
	s := p.sockets[0]
	s.inbox = nil
	s.talk.answer(o.Exchanges[0], 0, 0)
	var turns []bool
	for _, f := range s.inbox {
		turns = append(turns, f.turn)
	}
	if want := []bool{true, false, true, false, true}; !slices.Equal(turns, want) {
		t.Errorf("the reads that wait for the process are %v, want %v", turns, want)
	}
}

// Live, the server read one byte of a pipelined request before it replied to the last. In the rerun it replies first.
func TestAPipelinedRequestIsSentWholeThoughOneByteWasReadAhead(t *testing.T) {
	o := opening(3, abi.Stream)
	o.HTTP1 = true
	for i, text := range []string{"GET /a", "G", "ET /b"} {
		read := abi.Record{Seq: uint64(2*i + 2), Time: int64(i) * ms, Result: int64(len(text))}
		x := &baseline.Exchange{Answers: []baseline.Input{{Record: read, Payload: []byte(text)}}}
		if i > 0 {
			x.Asks = []abi.Record{{Seq: read.Seq - 1, Time: read.Time - 1}}
		}
		o.Exchanges = append(o.Exchanges, x)
	}
	_, ps := changed(lifeOf("a", "h", o))
	p, got := ps[0], ""
	p.leave(0, "")
	for _, op := range []abi.Op{unix.SYS_READ, unix.SYS_WRITE, unix.SYS_WRITE, unix.SYS_READ, unix.SYS_READ} {
		p.sockets[0].paused = false
		if r := p.model(p.last.Time+10*ms, question(op, 3, "a buffer")); op == unix.SYS_READ {
			read, _, _ := abi.NextPiece(r.Data)
			got, p.last.Time = got+string(read), p.last.Time+10*ms
		}
	}
	if got != "GET /aGET /b" {
		t.Errorf("the server reads %q", got)
	}
}

package simkernel

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// An earlier delay makes the process dial late, and the second is of the reply on that new connection.
func TestASecondDelayFindsItsMessageOnANewConnection(t *testing.T) {
	const conn, stream, method, server = 77, 2 << 32, "GET /", "127.0.0.1:80"
	for _, kind := range []abi.Kind{abi.Deliver, abi.Read} {
		dial := opening(5, abi.Stream)
		dial.Traits, dial.Remote, dial.Conn, dial.Opened, dial.OpenedAt, dial.Begun = abi.IsDialled, address(server), conn, 10, ms, []uint64{12}
		client, peer := lifeOf("client", "h", dial), lifeOf("server", "h", listening(server))
		peer.Process.ID = 9
		client.Deliveries = []baseline.Delivery{{Place: baseline.Place{Conn: conn, Stream: stream, Reply: true}, Seq: 12, Method: crc32.ChecksumIEEE([]byte(method))}}
		w, ps := changed(client, peer)
		p := ps[0]
		p.leave(0, "")
		p.delays = []Delay{{Record: abi.Record{Kind: kind, Seq: 12, FD: 5, Peer: 9}, By: time.Second}}

		s := p.dialled(400*ms, server)
		q := question(abi.OpDeliver, int64(s.fd), method)
		if kind == abi.Read {
			q = question(unix.SYS_READ, int64(s.fd), "")
			s.receive(s.peer.frame(&abi.Record{Seq: 3}, []byte("reply"), 401*ms))
		}
		r := abi.Record{Op: q.Op, FD: q.FD, Stream: stream, Flags: abi.Reply, Time: 402 * ms}
		made := p.delayAgain(q, &r)
		if w.collect(p); !made || r.Kind != abi.Fault || !w.assumes("was taken for") {
			t.Errorf("the second delay, of an event of kind %v, is not made, or not listed: %+v", kind, r)
		}
	}
}

func TestTheKernelsClockRunsInSimulatedTime(t *testing.T) {
	b := windowtest.New(t)
	reading := b.Start("a", 1).Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CLOCK_GETTIME, Data: pieces(words(100, 0))})
	w, ps := studied(t, b, reading)
	var r abi.Record
	r.Mono = reading.Mono + 1500*ms
	ps[0].answer(question(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, ""), &r)
	got, _, _ := abi.NextPiece(r.Data)
	if s, ns := binary.LittleEndian.Uint64(got), binary.LittleEndian.Uint64(got[8:]); s != 101 || ns != 5e8 || w.assumes("") {
		t.Errorf("1.5 s after 100 s it is %d s and %d ns, and the rerun assumes %v", s, ns, w.outcome.Assumed)
	}
}

func TestMessagesThatTheModelSwapsAreListed(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, second int64 // when the recording has them read; the rerun reads both at 10 ms
		listed        bool
	}{
		{"in order", 10*ms - 50, 10*ms + 50, false},
		{"swapped", 10*ms + 50, 10*ms - 50, true},
		{"one was delayed by the change", 10 * ms, ms, false},
	} {
		w, ps := changed(lifeOf("server", "h"))
		for _, at := range []int64{c.first, c.second} {
			s := &socket{owner: ps[0], kind: abi.Stream, inbox: []*frame{{bytes: []byte("next"), recordedAt: at}}}
			ps[0].model(10*ms, question(unix.SYS_READ, ps[0].add(s), "room"))
		}
		if listed := w.assumes("the other way round"); listed != c.listed {
			t.Errorf("%s: listed: %v", c.name, listed)
		}
	}
}

// Live, the client sent its second burst only after the server had widened its window.
func TestAClientThatMayOverrunFlowControlIsListed(t *testing.T) {
	for _, c := range []struct {
		size            int
		widened, listed bool
	}{{64 << 10, false, true}, {64 << 10, true, false}, {100, false, false}} {
		w, ps := changed(lifeOf("server", "h"))
		update := abi.Record{Seq: 5, Result: 13}
		burst := baseline.Input{Record: abi.Record{Seq: 6, Result: int64(c.size)}, Payload: make([]byte, c.size)}
		s := &socket{owner: ps[0], kind: abi.Stream}
		s.talk = &talk{socket: s, script: &baseline.Opening{FreeFrom: 1, Exchanges: []*baseline.Exchange{{Asks: []abi.Record{update}, Answers: []baseline.Input{burst}}}}}
		fd := ps[0].add(s)
		if s.talk.resume(2); c.widened {
			ps[0].model(ms, question(unix.SYS_WRITE, fd, "window update"))
		}
		ps[0].model(ms, question(unix.SYS_READ, fd, "room"))
		if listed := w.assumes("flow control"); listed != c.listed {
			t.Errorf("%+v: listed: %v", c, listed)
		}
	}
}

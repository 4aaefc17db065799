package world

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAStallSlowsOnlyWhatIsSentDuringIt(t *testing.T) {
	const ms = 1000
	on := func(host string) *past.Life {
		l := &past.Life{Process: &window.Process{}, Segments: []*window.Segment{{}}, Writes: map[uint64]*past.Write{}}
		l.Process.Host = host
		return l
	}
	client, server, far := on("a"), on("b"), on("c")
	connect := func(reader *past.Life, trips ...past.Trip) *past.Opening {
		from, to := &past.Opening{Life: client}, &past.Opening{Life: reader, Trips: trips}
		from.Type, to.Type, from.Peer, to.Peer = abi.Stream, abi.Stream, to, from
		client.Openings, reader.Openings = append(client.Openings, from), append(reader.Openings, to)
		for _, trip := range trips {
			client.Writes[uint64(len(client.Writes))] = &past.Write{Time: trip.Sent, From: from, To: to, ReadAt: trip.Sent + trip.Latency}
		}
		return from
	}
	quiet := connect(server, past.Trip{Sent: 1000 * ms, Latency: 800 * ms})
	connect(server, past.Trip{Sent: 100 * ms, Latency: 2 * ms}, past.Trip{Sent: 1500 * ms, Latency: 3 * ms}, past.Trip{Sent: 5000 * ms, Latency: 1 * ms})
	calm := connect(server, past.Trip{Sent: 9000 * ms, Latency: 4 * ms})
	distant := connect(far, past.Trip{Sent: 1000 * ms, Latency: 90 * ms})
	w := New([]*past.Life{client, server, far}, make([]Actor, 3), nil)

	for _, c := range []struct {
		name       string
		from       *past.Opening
		sent, want int64
	}{
		{"before the stall", quiet, 200, 2},
		{"as it begins", quiet, 990, 800},
		{"during it", quiet, 1500, 800},
		{"after it", quiet, 4000, 1},
		{"beside another's", calm, 1000, 4},
		{"on a long link", distant, 5000, 90},
	} {
		s := w.network.sockets[c.from]
		s.owner.left, s.owner.doubts, s.owner.doubted = true, nil, map[doubtKey]*Doubt{}
		if got := s.latencyTo(s.peer, c.sent*ms); got != c.want*ms {
			t.Errorf("%s: it takes %d µs, want %d ms", c.name, got, c.want)
		}
		if told := len(s.owner.doubts) > 0; told != (c.want == 800) {
			t.Errorf("%s: told of a stall: %v", c.name, told)
		}
	}
}

package inspect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/causal/causaltest"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func allEvents(t *testing.T, in *inspect.Inspector, q inspect.Query) (events []inspect.Event) {
	t.Helper()
	q.NoText = true
	if err := in.Events(t.Context(), q, func(e inspect.Event) error { events = append(events, e); return nil }); err != nil {
		t.Fatal(err)
	}
	return events
}

// randomWindow is random traffic over several epochs and many chunks, with wall clocks far apart.
// So many events in a hundred are with the outside, which only the second vectors know.
func randomWindow(t *testing.T, rng *rand.Rand, outside int) (in *inspect.Inspector, tagged, truth *causaltest.Vectors) {
	b, tagged, truth := windowtest.New(t), causaltest.NewVectors(), causaltest.NewVectors()
	var world causal.ID
	note := func(p *windowtest.Process, r abi.Record, hears ...causal.ID) {
		id := causal.ID{Process: uint64(p.ID), Seq: r.Seq}
		if tagged.Add(id, hears...); r.Kind == abi.Signal {
			hears = append(hears, world)
		}
		if truth.Add(id, hears...); r.Kind == abi.Write && r.Flags == 0 {
			world.Seq++
			truth.Add(world, id)
		}
	}
	var processes []*windowtest.Process
	for i := range 2 + rng.IntN(10) {
		p := b.Start(fmt.Sprint("p", i), 1)
		p.Skew, processes = rng.Int64N(200_000), append(processes, p)
		note(p, abi.Record{Seq: 0})
		note(p, abi.Record{Seq: 1})
	}
	var reads []func()
	for step := range 2000 {
		p, to := processes[rng.IntN(len(processes))], processes[rng.IntN(len(processes))]
		switch dice := rng.IntN(100); {
		case dice < 1:
			b.Flush()
		case dice < 2:
			note(p, p.Checkpoint(int64(1+step/500)))
		case dice < 2+outside:
			note(p, p.Add(abi.Record{Kind: []abi.Kind{abi.Write, abi.Signal}[rng.IntN(2)]}))
		case dice < 35:
			m := p.Write(to, "x")
			note(p, m.Write)
			reads = append(reads, func() { note(to, m.Read(), causal.ID{Process: uint64(p.ID), Seq: m.Write.Seq}) })
		case dice < 70 && len(reads) > 0:
			i := rng.IntN(len(reads))
			reads[i]()
			reads = slices.Delete(reads, i, i+1)
		default:
			note(p, p.Add(abi.Record{Kind: abi.Timer, Time: b.Now})) // ties are broken by process
		}
	}
	return inspect.New(b.Window()), tagged, truth
}

func TestOrderAndWhyAgreeWithVectorClocks(t *testing.T) {
	seen := map[causal.Relation]int{}
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		in, vectors, _ := randomWindow(t, rng, 0)
		events := allEvents(t, in, inspect.Query{})
		for range 200 {
			i := rng.IntN(len(events))
			j := min(max(i+int(rng.NormFloat64()*200), 0), len(events)-1)
			a, b := events[i], events[j]
			want := vectors.Relate(a.Stamp().ID, b.Stamp().ID)
			if want == causal.Before && i > j || want == causal.After && i < j {
				t.Fatalf("seed %d: %v happened %s %v, and is listed the other way", seed, a.ID, want, b.ID)
			}
			x, err := in.Why(a, b)
			if err != nil || x.Relation != want {
				t.Fatalf("seed %d: %v to %v is %+v, %v; want %s", seed, a.ID, b.ID, x, err, want)
			}
			for k := 1; k < len(x.Chain); k++ {
				if vectors.Relate(x.Chain[k-1].Stamp().ID, x.Chain[k].Stamp().ID) != causal.Before {
					t.Fatalf("seed %d: the chain from %v to %v breaks at %v", seed, a.ID, b.ID, x.Chain[k].ID)
				}
			}
			seen[want]++
		}

		from, to := events[len(events)/3].Record.Time, events[len(events)/2].Record.Time
		want := slices.DeleteFunc(events, func(e inspect.Event) bool { return e.Record.Time < from || e.Record.Time > to })
		if got := allEvents(t, in, inspect.Query{From: from, To: to}); !slices.EqualFunc(got, want, func(a, b inspect.Event) bool { return a.ID == b.ID }) {
			t.Fatalf("seed %d: a stretch has %d events by itself, and %d as part of the whole", seed, len(got), len(want))
		}
	}
	if min(seen[causal.Before], seen[causal.After], seen[causal.Concurrent]) < 200 {
		t.Errorf("the sample is lopsided: %v", seen)
	}
}

// The tables spare nearly all decoding, and must hide no way through the outside, nor invent one.
func TestUnknownIsJustWhatTheOutsideCouldHaveJoined(t *testing.T) {
	seen := map[causal.Relation]int{}
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 1))
		in, tagged, truth := randomWindow(t, rng, 18)
		events := allEvents(t, in, inspect.Query{})
		for range 200 {
			i := rng.IntN(len(events))
			a, b := events[i], events[min(i+rng.IntN(200), len(events)-1)]
			want := tagged.Relate(a.Stamp().ID, b.Stamp().ID)
			if want != truth.Relate(a.Stamp().ID, b.Stamp().ID) {
				want = causal.Unknown
			}
			x, err := in.WhyByExactClocks(a, b)
			if err != nil || x.Relation != want || want == causal.Unknown && (x.Left == nil || x.Returned == nil) {
				t.Fatalf("seed %d: %v to %v is %+v, %v; want %s", seed, a.ID, b.ID, x, err, want)
			}
			seen[want]++
		}
	}
	if min(seen[causal.Unknown], seen[causal.Concurrent]) < 100 {
		t.Errorf("the sample is lopsided: %v", seen)
	}
}

// why relates two records of a window, and tells the chain in a line.
func why(t *testing.T, w *window.Window, p *windowtest.Process, a abi.Record, q *windowtest.Process, b abi.Record) string {
	t.Helper()
	in := inspect.New(w)
	first, err := in.Event(p.Event(a.Seq))
	if err != nil {
		t.Fatal(err)
	}
	second, err := in.Event(q.Event(b.Seq))
	if err != nil {
		t.Fatal(err)
	}
	x, err := in.Why(first, second)
	if err != nil {
		t.Fatal(err)
	}
	told := []string{string(x.Relation)}
	for _, e := range x.Chain {
		line := fmt.Sprint(e.Process, " ", e.Kind, " ", e.Peer)
		if e.Method != nil {
			line += " " + *e.Method
		}
		told = append(told, strings.TrimSpace(line))
	}
	return strings.Join(told, "; ")
}

func TestChainShowsRPCsAndNotTheirFrames(t *testing.T) {
	b := windowtest.New(t)
	client, server := b.Start("client", 1), b.Start("server", 1)
	frame := func() abi.Record {
		w := client.Add(abi.Record{Kind: abi.Write, Flags: abi.Tagged | abi.Carrier, Conn: 7, Result: 1})
		return server.Add(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Carrier, Conn: 7, Result: 1, Peer: uint64(client.ID), Sent: w.Seq})
	}
	cause := client.Add(abi.Record{Kind: abi.Timer})
	frame() // a ping
	early := server.Add(abi.Record{Kind: abi.Timer})
	// The client has not heard yet who its peer is.
	client.Add(abi.Record{Kind: abi.Send, Flags: abi.Tagged, Conn: 7, Stream: 1 << 32, Data: []byte("/Book")})
	frame()
	server.Add(abi.Record{Kind: abi.Deliver, Flags: abi.Tagged, Conn: 7, Stream: 1 << 32, Peer: uint64(client.ID), Data: []byte("/Book")})
	effect := server.Add(abi.Record{Kind: abi.Timer})

	w := b.Window()
	if got, want := why(t, w, server, effect, client, cause), "after; client timer; client send server /Book; server deliver client /Book; server timer"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	if got, want := why(t, w, client, cause, server, early), "before; client timer; client write server; server read client; server timer"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestCauseThroughTheOutsideIsUnknown(t *testing.T) {
	var (
		toDatabase   = abi.Record{Kind: abi.Write, Result: 1}
		fromDatabase = abi.Record{Kind: abi.Read, Flags: abi.Kept, Result: 1, Data: []byte{1, 0, 0, 0, 'x'}}
		toFile       = abi.Record{Kind: abi.Syscall, Op: unix.SYS_PWRITE64, Result: 1}
		fromFile     = abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, Result: 1}
		killed       = abi.Record{Kind: abi.Exit, Result: -int64(unix.SIGKILL)}
		reset        = abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, Result: -int64(unix.ECONNRESET)}
		nothingYet   = abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, Result: -int64(unix.EAGAIN)}
	)
	for _, c := range []struct {
		name    string
		out, in abi.Record
		later   time.Duration // how long after the way out the way in is stamped
		want    string
	}{
		{"a row", toDatabase, fromDatabase, time.Second, "unknown"},
		{"a file", toFile, fromFile, time.Second, "unknown"},
		{"a row read by a slow clock", toDatabase, fromDatabase, -100 * time.Millisecond, "unknown"},
		{"a row read too early", toDatabase, fromDatabase, -time.Second, "concurrent"},
		{"a crash, and the reset that it causes", killed, reset, time.Second, "unknown"},
		{"a reset before the crash", killed, reset, -time.Second, "concurrent"},
		{"a read of nothing", toDatabase, nothingYet, time.Second, "concurrent"},
		{"two readers", fromDatabase, fromDatabase, time.Second, "concurrent"},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := windowtest.New(t)
			first, writer, reader, last := b.Start("first", 1), b.Start("writer", 1), b.Start("reader", 1), b.Start("last", 1)
			c.out.Time = b.Now + 5e6
			c.in.Time = c.out.Time + c.later.Microseconds()

			cause := first.Write(writer, "x")
			cause.Read()
			writer.Add(abi.Record{Kind: abi.Timer, Time: c.out.Time - 10}) // the timers show that nobody was stopped in a call
			writer.Add(c.out)
			reader.Add(c.in)
			effect := reader.Write(last, "y").Read()
			last.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 5e6})
			if first.Add(abi.Record{Kind: abi.Timer}); c.out.Kind != abi.Exit {
				writer.Add(abi.Record{Kind: abi.Timer})
			}

			w := b.Window()
			if got := why(t, w, first, cause.Write, last, effect); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
			if got := why(t, w, last, effect, first, cause.Write); got != c.want {
				t.Errorf("the other way round, got %s, want %s", got, c.want)
			}
		})
	}
}

// A run-up holds only what a replay needs, so a chain through it may be missing a link.
func TestChainThroughWhatTheWindowLacksIsUnknown(t *testing.T) {
	b := windowtest.New(t)
	first, between, last := b.Start("first", 1), b.Start("between", 0), b.Start("last", 1)
	b.Now += 1e6
	cause := first.Write(between, "x")
	cause.Read()
	effect := between.Write(last, "y").Read()
	from := last.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 5e6}).Time
	m := window.Plan(b.Summaries(), window.Span{From: from, To: b.Now})
	m.Processes = slices.DeleteFunc(m.Processes, func(p *window.Process) bool { return p.Name == "between" })
	if got := why(t, b.Finish(m), first, cause.Write, last, effect); got != "unknown" {
		t.Errorf("got %s, want unknown", got)
	}
}

package inspect_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

const (
	minute = 60 * second
	// aDayLasts is the length of a day, whose checkpoints each take the first 3 s of a minute.
	aDayLasts = 7 * minute
)

var seams = window.Seams{Every: minute, Offset: 4*second + window.SeamLookBack}

// A day is an invented run, under faults, of processes on hosts with skewed clocks. They talk on connections with no tags,
// by tags, and by headers through a proxy, and pass causes through an outside client.
type day struct {
	*skewed
	dice      *rand.Rand
	residents []*resident
	cut       [2]int64 // while the first two hosts cannot reach the others
	flights   []*flight
	causes    [][2]occurrence // each, and its effect
	ports     int
}

type resident struct {
	*member
	place  int
	paused [2]int64
	due    int64 // the next checkpoint
	tags   uint64
	open   []*endpoint
}

// An endpoint is one end of a connection with no tags.
type endpoint struct {
	socket
	owner          *resident
	other          *endpoint
	local, remote  string
	dialled        bool
	sent, received uint64
}

// A flight is something that a resident takes when it can. Those of one sender arrive in order.
type flight struct {
	from, to *resident
	arrive   func()
}

func newDay(t *testing.T, seed uint64, skew int64) *day {
	d := &day{skewed: newMeasured(t), dice: rand.New(rand.NewPCG(seed, 2))}
	for i := range 5 {
		ahead := d.dice.Int64N(200_000)
		if i == 0 {
			ahead += skew
		}
		d.residents = append(d.residents, &resident{member: d.startOn(fmt.Sprint("p", i), ahead, uint64(7+i)), place: i, due: d.from + minute})
	}
	lasting := func(most int64) [2]int64 {
		from := d.from + minute + d.dice.Int64N(3*minute)
		return [2]int64{from, from + d.dice.Int64N(most)}
	}
	d.cut, d.residents[3].paused = lasting(100*second), lasting(150*second)
	for flushed := d.now; d.now < d.from+aDayLasts; d.now += d.dice.Int64N(100_000) {
		if d.step(); d.now > flushed+second {
			d.Flush()
			flushed = d.now
		}
	}
	return d
}

func during(times [2]int64, now int64) bool { return times[0] <= now && now < times[1] }

func (d *day) step() {
	held := map[[2]*resident]bool{}
	d.flights = slices.DeleteFunc(d.flights, func(f *flight) bool {
		isCut := during(d.cut, d.now) && (f.from.place < 2) != (f.to.place < 2)
		if way := [2]*resident{f.from, f.to}; held[way] || isCut || during(f.to.paused, d.now) || d.dice.IntN(3) == 0 {
			held[way] = true
			return false
		}
		f.arrive()
		return true
	})
	from, to := d.residents[d.dice.IntN(len(d.residents))], d.residents[d.dice.IntN(len(d.residents))]
	switch choice := d.dice.IntN(100); {
	case from == to || during(from.paused, d.now):
	case d.now > from.due:
		d.checkpoint(from)
	case choice < 2 && !during(d.cut, d.now):
		d.connect(from, to)
	case choice < 3 && len(from.open) > 0:
		d.hangUp(from.open[d.dice.IntN(len(from.open))])
	case choice < 50 && len(from.open) > 0:
		d.write(from.open[d.dice.IntN(len(from.open))])
	case choice < 70:
		d.sendByHeader(from, to)
	case choice < 85:
		d.sendByTag(from, to)
	case !during(to.paused, d.now):
		d.causes = append(d.causes, [2]occurrence{from.print(), to.do(abi.Record{Kind: abi.Signal})})
	}
}

func (d *day) checkpoint(a *resident) {
	var listed []byte
	for _, e := range a.open {
		descriptor := abi.Descriptor{FD: e.fd, Type: abi.Stream, Conn: e.conn, Traits: abi.IsCounted, Sent: e.sent, Received: e.received}
		if e.dialled {
			descriptor.Traits |= abi.IsDialled
		}
		data := make([]byte, abi.MaxDescriptor)
		listed = append(listed, data[:abi.PutDescriptor(data, &descriptor, sockaddr(e.local), sockaddr(e.remote))]...)
	}
	d.now += 100
	epoch := (d.now-d.from)/minute + 1
	a.CheckpointWith(epoch, abi.Record{Time: d.now + a.ahead, Mono: d.now + a.Uptime, Stream: uint64(7 + a.place), Offset: abi.StampsFollowReadings, Data: listed})
	a.due = d.from + epoch*minute + d.dice.Int64N(2*second)
}

// connect opens a connection, which waits in its server's backlog while that is paused.
func (d *day) connect(from, to *resident) {
	d.ports++
	local, remote := fmt.Sprintf("10.0.0.%d:%d", from.place+1, 10000+d.ports), fmt.Sprintf("10.0.0.%d:80", to.place+1)
	client := &endpoint{socket: from.dial(local, remote), owner: from, local: local, remote: remote, dialled: true}
	server := &endpoint{owner: to, other: client, local: remote, remote: local}
	client.other, from.open = server, append(from.open, client)
	d.flights = append(d.flights, &flight{from, to, func() { server.socket, to.open = to.accept(remote, local), append(to.open, server) }})
	d.write(client)
}

func (d *day) write(e *endpoint) {
	text := fmt.Sprintf("a message that no other equals: %d", d.dice.Uint64())
	written := e.write(text)
	e.sent += uint64(len(text))
	d.flights = append(d.flights, &flight{e.owner, e.other.owner, func() {
		if reader := e.other; slices.Contains(reader.owner.open, reader) {
			d.causes, reader.received = append(d.causes, [2]occurrence{written, reader.read(text)}), reader.received+uint64(len(text))
		}
	}})
}

func (d *day) hangUp(e *endpoint) {
	shut := func(e *endpoint) {
		if i := slices.Index(e.owner.open, e); i >= 0 {
			e.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: e.fd})
			e.owner.open = slices.Delete(e.owner.open, i, i+1)
		}
	}
	shut(e)
	d.flights = append(d.flights, &flight{e.owner, e.other.owner, func() { shut(e.other) }})
}

func (d *day) sendByHeader(from, to *resident) {
	from.tags++
	r := abi.Record{Kind: abi.Send, Op: abi.OpSend, Flags: abi.Headed, FD: 7, Conn: uint64(from.ID) + 7, Sent: from.tags, Stream: from.tags << 32, Data: []byte("GET /")}
	sent := from.do(r)
	r.Kind, r.Op, r.FD, r.Conn, r.Peer = abi.Deliver, abi.OpDeliver, 8, uint64(to.ID)+8, uint64(from.ID)
	d.flights = append(d.flights, &flight{from, to, func() { d.causes = append(d.causes, [2]occurrence{sent, to.do(r)}) }})
}

func (d *day) sendByTag(from, to *resident) {
	conn := uint64(from.ID + to.ID)
	written := from.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: conn, Peer: uint64(to.ID), Result: 2})
	d.flights = append(d.flights, &flight{from, to, func() {
		if d.now+to.ahead > written.Time { // or else the tag would have moved its clock, which these do not model
			read := to.do(abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: 10, Conn: conn, Peer: uint64(from.ID), Sent: written.Seq, Result: 2, Data: pieces([]byte("hi"))})
			d.causes = append(d.causes, [2]occurrence{written, read})
		}
	}})
}

// A told is what a window says of one event.
type told struct {
	time     int64
	cause    links.Link
	peer     format.ProcessID
	recorded bool
}

func tell(w *window.Window) map[format.EventID]told {
	all, table := map[format.EventID]told{}, links.New(w)
	for _, p := range w.Processes {
		for _, s := range p.Segments {
			for c := w.Records(s); c.Next(); {
				this := told{time: c.Record.Time}
				this.cause, _ = table.Cause(s, &c.Record)
				if c.Record.Kind == abi.Read || c.Record.Kind == abi.Write {
					this.peer, this.recorded = table.Peer(s, &c.Record)
				}
				all[p.Event(c.Record.Seq)] = this
			}
		}
	}
	return all
}

// storingWorkers run tasks from their encoded form, and keep each result by its key.
type storingWorkers struct {
	r        recording
	mu       sync.Mutex
	stored   map[format.Hash]*window.Ordering
	recalled int
}

func (s *storingWorkers) order(ctx context.Context, asked *window.OrderTask) (*window.Ordering, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	encoded := must.Get(asked.Encode())
	task := must.Get(encoded.Parse())
	if o := s.stored[encoded.Key()]; task.Admits(o) {
		s.recalled++
		return task.Needed(o), nil
	}
	s.stored[encoded.Key()] = must.Get(windowtest.OrderApart(ctx, task, s.r.all.Chunk))
	return task.Needed(s.stored[encoded.Key()]), nil
}

// Through a cut link and a pause of minutes, a window that is ordered in slices has every stamp, link and peer of one that
// is ordered at once. That holds here and on workers, with results that another window left, and with a host so far
// ahead that seams must be undone. A plan that is only bounded has the same events.
func TestSlicesGiveTheOrderOfTheWhole(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			skew := []int64{0, 0, 4500_000}[seed%3]
			d := newDay(t, seed, skew)
			r := d.recording()
			r.summaries = append(r.summaries, d.Measurements(d.now+10*second)...)
			workers := &storingWorkers{r: r, stored: map[format.Hash]*window.Ordering{}}
			for i := range int64(2) {
				span := window.Span{From: d.from + 20*second + d.dice.Int64N(20*second), To: d.from + aDayLasts - minute - (i+1)*20*second}
				write := func(c window.Choice) *window.Window {
					m := window.Plan(r.summaries, span)
					m.Choose(c)
					return r.pull(m, window.Share{})
				}
				whole := write(window.Choice{})
				want := tell(whole)
				d.wantCausesFirst(want)
				for name, c := range map[string]window.Choice{"here": {Seams: seams}, "on workers": {Seams: seams, Orderer: workers.order}} {
					wantTold(t, name, tell(write(c)), want)
				}
				if i == 1 && workers.recalled < 2+3 { // two for the first window's plan alone
					t.Errorf("only %d slices were recalled", workers.recalled)
				}
				if plan := must.Get(write(window.Choice{Seams: seams, Orderer: workers.order, Cutter: windowtest.Cutter(r.all.Chunk), PlanOnly: true}).WholePlan()); !plan.Ordered || plan.Outline() != whole.Outline() {
					t.Error("the plan alone has other events")
				}
			}
		})
	}
}

func (d *day) wantCausesFirst(events map[format.EventID]told) {
	for _, pair := range d.causes {
		cause, hasCause := events[pair[0].Event(pair[0].Seq)]
		effect, hasEffect := events[pair[1].Event(pair[1].Seq)]
		if hasEffect && (!hasCause || cause.time >= effect.time) {
			d.t.Fatalf("%v is not stored after its cause, %v", pair[1].Event(pair[1].Seq), pair[0].Event(pair[0].Seq))
		}
	}
}

func wantTold(t *testing.T, how string, got, want map[format.EventID]told) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("ordered %s, the window has %d events, and not %d", how, len(got), len(want))
	}
	for id, w := range want {
		if got[id] != w {
			t.Fatalf("ordered %s, %v is %+v, and not %+v", how, id, got[id], w)
		}
	}
}

// A slice has no log if the window begins minutes before its first process.
func TestSlicesWithNoLogAreOrdered(t *testing.T) {
	d := newDay(t, 0, 0)
	r := d.recording()
	r.summaries = append(r.summaries, d.Measurements(d.now+10*second)...)
	workers := &storingWorkers{r: r, stored: map[format.Hash]*window.Ordering{}}
	for _, span := range []window.Span{{From: d.from - 3*minute, To: d.from + minute}, {From: d.from - 15*second, To: d.from + 2*minute}, {From: d.from - 4*minute, To: d.from - second}} {
		write := func(c window.Choice) *window.Window {
			m := window.Plan(r.summaries, span)
			m.Choose(c)
			return r.pull(m, window.Share{})
		}
		whole := write(window.Choice{})
		for name, c := range map[string]window.Choice{"here": {Seams: seams}, "on workers": {Seams: seams, Orderer: workers.order}} {
			wantTold(t, name, tell(write(c)), tell(whole))
		}
		planned := write(window.Choice{Seams: seams, Orderer: workers.order, Cutter: windowtest.Cutter(r.all.Chunk), PlanOnly: true})
		if len(whole.Processes) > 0 && must.Get(planned.WholePlan()).Outline() != whole.Outline() {
			t.Error("the plan alone has other events")
		}
	}
}

package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// noEpoch is that of a process whose image is not finished, or that is in a hole.
const noEpoch = -1

// A process does as the shim would: it writes to others and reads what they wrote, takes a
// checkpoint in each epoch, and keeps the payloads from other epochs. What it logs is the truth.
type process struct {
	*hostdirtest.Process
	name   string
	host   *host
	ctx    context.Context // ends when it is killed
	stop   context.CancelFunc
	dice   dice
	listed *listedLife

	inbox  []message
	lost   []abi.Record      // the events that fell in its holes
	images map[uint64][]byte // by checkpoint
	truths map[uint64]truth  // of all that others could see
	after  int64             // as in a truth, for its next event
	relay  tag.Relay

	epoch, due int64 // the one that it is in, and the next for which it owes a checkpoint
	writing    *hostdirtest.Image
	losing     bool
	committing bool  // it has stamped an event, and not yet committed it
	retry      int64 // if not 0, its hole lasts until this time, because of a clock
}

// A message is a write, and what its tag says.
type message struct {
	from  format.ProcessID
	write abi.Record
	epoch int64
	after int64 // as in a truth, for its read
	due   time.Time

	relayed, age int64 // what its sender's tag.Relay held
}

// keepRunning runs one service on the host, life after life.
func (h *host) keepRunning(name string) {
	w := h.world
	dice := w.dice("service", name)
	for lives := 0; sleep(w.ctx, dice.upTo(time.Second)); lives++ {
		if h.runUnrecorded(name, lives) {
			continue
		}
		p := &process{name: name, host: h, dice: w.dice("process", name, strconv.Itoa(lives)), images: map[uint64][]byte{}, truths: map[uint64]truth{}, epoch: noEpoch}
		p.ctx, p.stop = context.WithCancel(w.ctx)
		w.locked(func() {
			if h.opened == h.boot+1 && !h.drained {
				p.Process = hostdirtest.BornAs(w.t, h.folder(h.boot), name, format.ProcessID(p.dice.Uint64()|1), h.clock(h.boot))
				p.Kernel = h.kernel(h.boot)
				p.Header.Pid = 1 // the real one differs from run to run
				p.listed = h.platform.start(name, p.ID)
				copy(p.Header.Invocation[:], p.ID.String())
				w.processes[p.ID], w.living = p, append(w.living, p)
				w.tell("%s is born as %v", name, p.ID)
			}
		})
		if p.Process != nil {
			p.live()
		}
		p.stop()
	}
}

func (p *process) live() {
	w := p.host.world
	defer w.locked(func() {
		if p.writing != nil {
			p.writing.Abandon()
		}
		p.Kill()
		p.listed.end()
		w.living = slices.DeleteFunc(w.living, func(other *process) bool { return other == p })
		w.tell("%s is dead", p.name)
	})
	// It may be slow to stamp its first event, with its ring in plain sight.
	if !sleep(p.ctx, p.hesitation()) {
		return
	}
	w.locked(func() {
		p.Add(p.event(abi.Record{Kind: abi.Start, Data: []byte(p.name)}))
		p.checkpoint()
	})
	for sleep(p.ctx, p.dice.upTo(300*time.Millisecond)) {
		var commit func()
		w.locked(func() {
			commit = p.act()
			p.committing = commit != nil
		})
		if commit != nil && sleep(p.ctx, p.hesitation()) {
			w.locked(func() {
				commit()
				p.committing = false
			})
		}
	}
}

// hesitation is how long the process is paused between stamping an event and committing it.
func (p *process) hesitation() time.Duration {
	if w := p.host.world; w.stormy() && p.dice.chance(0.02) {
		return time.Until(w.healing(p.dice.while()))
	}
	return 0
}

// event gives a record the wall clock of the host, which is wrong.
func (p *process) event(r abi.Record) abi.Record {
	h := p.host
	r.Wall = time.Now().Add(h.skew).UnixMicro() - h.clock(h.boot)()
	return r
}

// act does the next thing. If that is to stamp an event, it returns the rest of the work.
func (p *process) act() (commit func()) {
	w, dice := p.host.world, p.dice
	trouble := func(chance float64) bool { return w.stormy() && dice.chance(chance) }
	waiting := len(p.inbox) > 0 && !time.Now().Before(p.inbox[0].due)
	switch {
	case p.writing == nil && p.Rewind():
		p.losing, p.epoch, p.retry = true, noEpoch, 1
	case p.retry > p.Now() || waiting && p.writing == nil && p.fromTheFuture(p.inbox[0]):
		p.hearInHole()
	case p.retry != 0 || p.losing && (!w.stormy() || dice.chance(0.1)):
		w.tell("%s ends its hole at %s", p.name, w.show(p.Recover().Time))
		p.losing, p.retry = false, 0
		p.checkpoint()
	case p.losing || w.harsh && p.writing == nil && trouble(0.004):
		p.lose()
	case p.writing != nil && w.harsh && trouble(0.02):
		w.tell("%s gives up the image of checkpoint %d", p.name, p.writing.Seq)
		w.counts["images abandoned"]++
		p.writing.Abandon()
		p.writing = nil
	case p.writing != nil && dice.chance(0.6):
		p.finishImage()
	case p.writing == nil && p.Stamp(abi.Record{}).Time/epoch.Microseconds() >= p.due:
		p.checkpoint()
	case p.writing == nil && trouble(0.003):
		p.note(p.Exit(0), time.Now())
		p.stop()
	case waiting && !p.fromTheFuture(p.inbox[0]):
		return p.read()
	case w.measured() && dice.chance(0.5):
		p.tellOutside()
	default:
		write := p.stamp(abi.Record{Kind: abi.Write, FD: 3, Result: 8, Digest: dice.Uint32()})
		return func() { p.send(write()) }
	}
	return nil
}

func (p *process) checkpoint() {
	p.writing = p.BeginCheckpoint()
	p.images[p.writing.Seq], p.epoch, p.due = p.writing.Stream, noEpoch, p.writing.Result+1
	// A first image that is lost makes a hole, which only a harsh world may have.
	if !p.host.world.harsh && len(p.images) == 1 {
		p.finishImage()
	}
}

func (p *process) finishImage() {
	p.writing.Finish()
	p.epoch, p.writing = p.writing.Result, nil
}

// lose makes a write that is not logged.
func (p *process) lose() {
	w := p.host.world
	write := p.Stamp(abi.Record{Kind: abi.Write}).Record
	p.Lose(1, "its ring was full")
	if !p.losing {
		w.tell("%s begins a hole at %s", p.name, w.show(write.Time))
		w.counts["holes"]++
	}
	p.losing, p.epoch, p.lost = true, noEpoch, append(p.lost, write)
	p.send(p.note(write, time.Now()))
}

// scribble spoils whatever the agent has yet to read.
func (p *process) scribble() {
	ring, err := os.OpenFile(p.RingFile(), os.O_WRONLY, 0)
	if err == nil {
		_, err = ring.WriteAt(bytes.Repeat([]byte{0xff}, 64<<10), abi.RingHeader)
		err = errors.Join(err, ring.Close())
	}
	if err != nil {
		p.host.world.t.Error(err)
	}
}

func (p *process) send(write abi.Record) {
	to := pick(p.dice, p.host.world.living...)
	if p.host.world.keptApart(p.host, to.host) {
		to = p
	}
	after := p.after
	if !p.truths[write.Seq].far(write.Time) {
		after = max(after, write.Time)
	}
	m := message{from: p.ID, write: write, epoch: p.epoch, after: after, due: time.Now().Add(p.dice.upTo(50 * time.Millisecond))}
	m.relayed, m.age = p.relay.Held(p.monotonic(), fleettime.MaxAhead.Microseconds())
	to.inbox = append(to.inbox, m)
}

func (p *process) monotonic() int64 { return p.host.clock(p.host.boot)() }

// takeRelayed takes the time that comes before a message's tag, if there is one.
func (p *process) takeRelayed(m message) {
	if m.relayed != 0 && p.relay.Take(m.relayed, m.age, p.monotonic(), p.Now(), fleettime.MaxAhead.Microseconds()) {
		p.Follow(m.relayed)
	}
}

func (p *process) read() (commit func()) {
	m := p.inbox[0]
	p.inbox = p.inbox[1:]
	p.takeRelayed(m)
	r := abi.Record{Kind: abi.Read, Flags: abi.Tagged, FD: 4, Result: 8, Peer: uint64(m.from), Sent: m.write.Seq, Time: m.write.Time + 1}
	if m.epoch != p.epoch || m.epoch == noEpoch {
		r.Flags, r.Data = r.Flags|abi.Kept, fmt.Appendf(nil, "%08x", m.write.Digest)
	}
	read := p.stamp(r)
	p.after = max(p.after, m.after)
	return func() { read() }
}

// stamp stamps an event now, and returns what commits it, which may stamp it again.
func (p *process) stamp(r abi.Record) (commit func() abi.Record) {
	stamped, when := p.Stamp(p.event(r)), time.Now()
	return func() abi.Record {
		if mono := stamped.Mono; stamped.Commit().Mono != mono {
			when = time.Now()
		}
		return p.note(stamped.Record, when)
	}
}

func (p *process) note(r abi.Record, when time.Time) abi.Record {
	p.truths[r.Seq] = truth{when: when.UnixMicro(), after: p.after}
	return r
}

func (p *process) fromTheFuture(m message) bool {
	return m.write.Time >= p.Stamp(abi.Record{}).Time && m.write.Time-p.Now() > fleettime.MaxAhead.Microseconds()
}

// hearInHole reads all that has come, and answers. A tag from the future makes the hole, or draws it out.
func (p *process) hearInHole() {
	for _, m := range p.inbox {
		p.takeRelayed(m)
		if p.after = max(p.after, m.after); p.fromTheFuture(m) {
			p.relay.Hold(m.write.Time, 0, p.monotonic(), fleettime.MaxAhead.Microseconds())
			p.retry = max(p.retry, min(m.write.Time, p.Now()+longestHole.Microseconds())+1)
			if m.write.Time >= p.retry {
				p.Header.Far = abi.FarWrite{Process: uint64(m.from), Seq: m.write.Seq, Time: m.write.Time}
			}
			p.HearFar(p.retry)
		} else {
			p.Follow(m.write.Time)
		}
	}
	p.inbox = nil
	p.lose()
}

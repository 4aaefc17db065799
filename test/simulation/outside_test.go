package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// In the seeds from this one on, the clocks are measured, and processes also pass causes to each other through an outside
// peer. In the odd ones a host goes far astray too, and in half of the rest a little. The nodes of earlier seeds log no exchanges, as those of 0.5 do not.
const firstOutside = 9_000_000

// These seeds once took back a seal (13 and 19), put an event in neither or both of two windows that meet (34, 50 and 102),
// or raised stamps by seconds around a clock that jumped or stood still.
var keptOutside = []int{firstOutside + 13, firstOutside + 19, firstOutside + 34, firstOutside + 102, firstOutside + 50, firstOutside + 74, firstOutside + 135, 9200063, 9200105}

func TestCausesPassThroughTheOutside(t *testing.T) {
	all := slices.Clone(keptOutside)
	for i := range *outside {
		all = append(all, firstOutside+*first+i)
	}
	slices.Sort(all)
	runSeeds(t, slices.Compact(all))
}

func (w *world) measured() bool { return w.seed >= firstOutside }

// goSlightlyAstray has a host's clock jump ahead by too little for a hole. It gives back only 1 ms a second, so its
// stamps stay ahead by more than the outside peer takes.
func (w *world) goSlightlyAstray() {
	dice := w.dice("astray")
	at := w.began.Add(2*time.Second + dice.upTo(epoch))
	w.nudge = &straying{host: w.hosts[0], begins: at, ends: at, by: 100*time.Millisecond + dice.upTo(2*time.Second)}
}

// kernel identifies the monotonic clock of one boot, if the world measures clocks.
func (n *node) kernel(boot int) uint64 {
	if !n.world.measured() {
		return 0
	}
	return n.world.dice("kernel", n.name, strconv.Itoa(boot)).Uint64() | 1
}

// A rumour is what one process told the outside peer, and the peer passes on to another.
type rumour struct {
	cause event
	due   time.Time
}

// The outside peer takes at least this long between two hosts of a cluster. That is more than any two exchanges
// by way of a recorder take in one direction; see carry.
const outsideDelay = 5 * time.Millisecond

func (p *process) tellOutside() {
	w := p.host.world
	write := p.note(p.Add(p.event(abi.Record{Kind: abi.Write, Op: 1, FD: 5, Conn: uint64(p.ID), Result: 8, Digest: p.dice.Uint32()})), time.Now())
	to, delay := pick(p.dice, w.living...), outsideDelay+p.dice.upTo(outsideDelay)
	if to.host.cluster != p.host.cluster {
		delay += 45 * time.Millisecond
	}
	heard := rumour{event{p.ID, write.Seq}, time.Now().Add(delay)}
	w.tasks.Go(func() {
		if sleep(to.ctx, time.Until(heard.due)) {
			w.locked(func() { to.hearOutside(heard) })
		}
	})
}

// hearOutside reads a rumour at once, unless the process is in a hole or in the middle of something else.
func (p *process) hearOutside(heard rumour) {
	if p.ctx.Err() != nil || len(p.images) == 0 || p.losing || p.retry != 0 || p.committing || p.Rewinding() {
		return
	}
	text := make([]byte, abi.PieceOverhead+8)
	abi.PutPiece(text, []byte("a rumour"))
	read := p.note(p.Add(p.event(abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 6, Conn: uint64(p.ID) + 1, Result: 8, Data: text})), time.Now())
	p.host.world.rumours[event{p.ID, read.Seq}] = heard.cause
}

// verifyOutside checks what a window says of the order that no tag carried. The caller holds the lock.
func (w *world) verifyOutside(pulled *window.Window, held map[event]int) error {
	in := inspect.New(pulled)
	find := func(e event) (inspect.Event, error) { return in.Event(in.Process(e.process).Event(e.seq)) }
	effects := slices.SortedFunc(maps.Keys(w.rumours), func(a, b event) int {
		return cmp.Or(cmp.Compare(a.process, b.process), cmp.Compare(a.seq, b.seq))
	})
	for i, effect := range effects {
		cause := w.rumours[effect]
		_, holdsEffect := held[effect]
		if _, holdsCause := held[cause]; !holdsEffect || !holdsCause || cause.process == effect.process {
			continue
		}
		a, err := find(cause)
		if err != nil {
			return err
		}
		b, err := find(effect)
		if err == nil {
			err = in.MarkOrder(&b)
		}
		if err != nil {
			return err
		}
		w.counts["outside causes verified"]++
		inverted := held[cause] > held[effect]
		if inverted {
			w.counts["outside causes stored after their effects, and marked"]++
		}
		if w.stampOf(cause) > w.stampOf(effect) {
			w.counts["outside causes that were stamped after their effects"]++
		}
		switch {
		case inverted && !b.OrderUncertain:
			return fmt.Errorf("%v is stored before its cause, %v, with no mark", b.ID, a.ID)
		case inverted && b.Record.Time > w.calm().Add(10*time.Second).UnixMicro():
			return fmt.Errorf("%v is stored before its cause, %v, long after the last fault", b.ID, a.ID)
		case !inverted && i%8 != 0:
			continue
		}
		if x, err := in.Why(a, b); err != nil || x.Relation != causal.Before && x.Relation != causal.Unknown {
			return fmt.Errorf("why says %+v of %v and its effect, %v (%v)", x, a.ID, b.ID, err)
		}
	}
	return nil
}

func (w *world) stampOf(e event) int64 { return w.processes[e.process].logged(e.seq).Time }

func (p *process) logged(seq uint64) abi.Record {
	return p.Logged[slices.IndexFunc(p.Logged, func(r abi.Record) bool { return r.Seq == seq })]
}

// verifyWatermarks checks each against the true times of some events, which are in the stored order.
func (w *world) verifyWatermarks(pulled *window.Window, all []stored) error {
	for _, mark := range pulled.Clocks.Watermarks.Watermarks {
		var last, first *stored
		when := func(e *stored) int64 { return w.processes[e.Process.ID].truths[e.Seq].when }
		for i := range all {
			switch e := &all[i]; {
			case when(e) == 0 || slices.Contains(pulled.Absent, e.Process.Host):
			case e.Time <= mark.Before && (last == nil || when(e) > when(last)):
				last = e
			case e.Time > mark.After && (first == nil || when(e) < when(first)):
				first = e
			}
		}
		if w.counts["watermarks verified"]++; last != nil && first != nil && when(last) > when(first) {
			return fmt.Errorf("the watermark from %s to %s is false: %v happened at %s, and %v at %s", w.show(mark.Before), w.show(mark.After),
				last.Process.Event(last.Seq), w.show(when(last)), first.Process.Event(first.Seq), w.show(when(first)))
		}
	}
	return nil
}

// verifyHalves pulls a sealed span whole and in two halves. Each event must be in just one half, whatever stamps have risen.
func (o *operator) verifyHalves(s seal.Stretch) error {
	middle := s.From + o.dice.Int64N(s.To-s.From+1)
	if middle == s.To {
		return nil
	}
	lacking := map[format.EventID]int{}
	for i, part := range []seal.Stretch{s, {From: s.From, To: middle}, {From: middle + 1, To: s.To}} {
		dir, err := o.pull(part.From, part.To, nil, resumeWithin)
		if err != nil && o.nothingHappened(part.From, part.To) {
			return nil
		}
		var pulled *window.Window
		if err == nil {
			pulled, err = window.Open(dir)
		}
		if err != nil {
			return err
		}
		scan := inspect.Scan{Window: pulled, Processes: pulled.Processes}
		for segment, r := range scan.Records(pulled.From, pulled.To) {
			if r.Kind != abi.Start && r.Kind != abi.Checkpoint && !pulled.IsRunUp(segment.Process, r.Seq, r.Time) {
				lacking[segment.Process.Event(r.Seq)] += []int{1, -1, -1}[i]
			}
		}
	}
	for id, n := range lacking {
		if n != 0 {
			return fmt.Errorf("the halves of the span, parted at %s, hold %v %d times fewer than the whole", o.show(middle), id, n)
		}
	}
	o.locked(func() { o.counts["spans verified in halves"]++ })
	return nil
}

// verifyDeferred demands that each event which a window left to the next one is there, or in a gap that it lists at
// a time to which the event may have risen.
func (o *operator) verifyDeferred() error {
	for _, cut := range slices.Sorted(maps.Keys(o.deferred)) {
		to := min(cut+epoch.Microseconds(), o.sealed[len(o.sealed)-1].To)
		if to <= cut {
			continue // no later time was sealed
		}
		dir, err := o.request(cut+1, to, catalog.Request{Partial: true, Wait: resumeWithin})
		if err != nil {
			return fmt.Errorf("the window after %s: %w", o.show(cut), err)
		}
		next, err := window.Open(dir)
		if err != nil {
			return err
		}
		lacking := o.deferred[cut]
		scan := inspect.Scan{Window: next, Processes: next.Processes}
		for segment, r := range scan.Records(0, next.To) {
			isThis := func(e deferredEvent) bool { return e.who.ID == segment.Process.ID && e.seq == r.Seq }
			if !slices.ContainsFunc(lacking, isThis) {
				continue
			}
			lacking = slices.DeleteFunc(lacking, isThis) // two windows may have had this cut
			if next.IsRunUp(segment.Process, r.Seq, r.Time) {
				return fmt.Errorf("event %d of %s is after the window that ends at %s, and in the run-up of the next", r.Seq, segment.Process.Name, o.show(cut))
			}
		}
		for _, e := range lacking {
			isListed := func(g window.Gap) bool { return g.Level == format.LevelMissing && g.Of(e.who) }
			if !slices.ContainsFunc(next.Gaps(cut+1, o.latestStamp(o.processes[e.who.ID], e.seq)), isListed) && !o.mayHaveRisenPast(to, o.processes[e.who.ID], e.seq) {
				return fmt.Errorf("event %d of %s is neither in the window that ends at %s nor in the next", e.seq, e.who.Name, o.show(cut))
			}
		}
		o.locked(func() { o.counts["next windows verified"]++ })
	}
	return nil
}

// A deferredEvent was stamped within a window live, and is not in it.
type deferredEvent struct {
	who format.Process
	seq uint64
}

// mayHaveRisenPast reports whether an event may rightly be left to the next window.
func (w *world) mayHaveRisenPast(cut int64, p *process, seq uint64) bool {
	return w.latestStamp(p, seq) > cut
}

// latestStamp returns how far an event may rightly rise, or 0: just past what other processes did before it, or
// within the error of the measured clocks.
func (w *world) latestStamp(p *process, seq uint64) (latest int64) {
	measuredError := int64(50_000)
	if w.nudge != nil { // near a clock's jump, the estimate may be off by all of it
		measuredError += w.nudge.by.Microseconds()
	}
	own, known := p.truths[seq]
	if !w.measured() || !known {
		return 0
	}
	for _, other := range w.processes {
		when := int64(0) // a checkpoint has no truth, and is taken to be as early as the event before it
		for _, r := range other.Logged {
			when = max(when, other.truths[r.Seq].when)
			if other == p || when >= own.when+measuredError {
				break
			}
			if when != 0 {
				latest = max(latest, r.Time+100)
			}
		}
	}
	return latest
}

package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const (
	// stride is how many events a process may follow before it is asked where it has got to.
	stride = 512
	// maxReady bounds the payloads of those events.
	maxReady = 256 << 10
	// foresight is how many events are decoded at a time, and how many at least are kept decoded.
	// A decoder that is used at every turn is cold at every turn.
	foresight = 128
)

// A lane takes one process through one segment, in that process's own order. Whichever worker has
// its turn owns it, all but the outbox.
type lane struct {
	goal
	*outcome
	troupe    *troupe
	stop      *Stop // if the goal is one
	index     int
	puppet    *puppet.Puppet
	successor *lane   // the one for the process's next segment, if that waits for this
	worker    *worker // the last to run the process, which is still on that core

	records  *window.Cursor // nil once there is no more to decode
	lockstep bool           // the process must confirm each event before the next
	over     bool           // it will be made no more events ready
	turns    int64
	reported uint64 // how many of its events Progress has been told of

	// steps is a stretch of the log. Those before landed are confirmed, those before sent are on
	// the tape, and those before ready have their payloads. The last is never sent: it is the event
	// after the goal, or has no Kind if the window ends first, or more is yet to be decoded.
	steps               []step
	landed, sent, ready int
	readyBytes          int  // the payloads between sent and ready
	awaitedWrites       bool // one of those steps is a write that only the process can supply
	owed                int  // records that the process has yet to send back

	outbox  outbox
	awaited uint64 // while parked in another's outbox: the write that it needs
}

// A step is an event on its way through a process.
type step struct {
	abi.Record
	bytes   []byte // a Read's payload, or what a Write's readers were given ahead of time
	writer  *lane  // of a Read whose payload is to be regenerated
	readers int32  // of a Write, who have yet to be given it
	show    bool
}

// next is the first event that is not ready.
func (l *lane) next() *abi.Record { return &l.steps[l.ready].Record }

// arrived reports whether every event of the goal is ready.
func (l *lane) arrived() bool { return l.records == nil && l.ready == len(l.steps)-1 }

// decode reads more of the log.
func (l *lane) decode(w *worker) error {
	l.steps = slices.Delete(l.steps, 0, l.landed)
	l.landed, l.sent, l.ready = 0, l.sent-l.landed, l.ready-l.landed
	for range foresight {
		if !l.records.Next() {
			return cmp.Or(l.records.Err(), io.ErrUnexpectedEOF) // a goal ends within its segment
		}
		l.steps = append(l.steps, step{Record: l.records.Record})
		s := &l.steps[len(l.steps)-1]
		if needsWrite(&s.Record) {
			s.writer = l.troupe.bySegment[writer(l.troupe.window, &s.Record)]
		}
		for ; len(l.wanted) > 0 && l.wanted[0] == s.Seq; l.wanted = l.wanted[1:] {
			s.readers++
		}
		if s.readers > 0 && s.Kind != abi.Write {
			return &window.Damaged{
				What: l.segment.Process.Event(s.Seq).String(),
				Why:  "another event reads its bytes, but it is " + describe(&s.Record),
			}
		}
		if s.readers > 0 && l.troupe.guessing {
			if s.bytes = l.troupe.phrases.guess(s.Result, s.Digest); s.bytes != nil {
				l.offer(s, s.bytes, w)
			}
		}
		if s.Seq >= l.through {
			return l.decodeLast()
		}
	}
	return nil
}

// decodeLast adds the event after the goal. After a segment's last comes the next checkpoint.
func (l *lane) decodeLast() error {
	records := l.records
	if l.records = nil; l.through == l.segment.Last && l.segment.Next != nil {
		records = l.troupe.window.Records(l.segment.Next)
	}
	var last step
	if records.Next() {
		last.Record = records.Record
	}
	l.steps = append(l.steps, last)
	return records.Err()
}

func (l *lane) offer(s *step, bytes []byte, w *worker) {
	l.outbox.put(s.Seq, write{bytes: bytes, time: s.Time, readers: int(s.readers)}, w)
	s.readers = 0
}

// full reports whether as much is ready as may be sent without asking after it.
func (l *lane) full() bool {
	return l.ready-l.landed >= stride || l.readyBytes >= maxReady || l.lockstep && l.ready > l.landed
}

// prepare makes events ready. If it stops at a read whose bytes are yet to be made, it returns the
// lane that must make them.
func (l *lane) prepare(w *worker) (writer *lane, err error) {
	for {
		if l.records != nil && len(l.steps)-l.ready <= foresight {
			if err := l.decode(w); err != nil {
				return nil, err
			}
		}
		s := &l.steps[l.ready]
		if l.arrived() || l.full() || l.troupe.moot(s.Time) {
			return nil, nil
		}
		if s.Kind == abi.Read {
			if writer, err := l.fill(s, w); writer != nil || err != nil {
				return writer, err
			}
			l.readyBytes += len(s.bytes)
		} else if format.IsLastPrint(&s.Record) {
			s.bytes = s.Data
		}
		l.ready, l.awaitedWrites = l.ready+1, l.awaitedWrites || s.readers > 0
	}
}

// fill finds a read's payload, or else returns the lane that has yet to write it.
func (l *lane) fill(s *step, w *worker) (*lane, error) {
	if s.writer == nil {
		s.bytes, _, _ = abi.NextPiece(s.Data) // the process judges whether the data fits
		return nil, nil
	}
	it, made := s.writer.outbox.take(s.Sent, w)
	if !made {
		return s.writer, nil
	}
	if size := uint64(len(it.bytes)); s.Offset > size || uint64(s.Result) > size-s.Offset {
		return nil, missingSend(l.segment, &s.Record, fmt.Sprintf("which wrote only %d", size))
	}
	if it.time >= s.Time {
		return nil, missingSend(l.segment, &s.Record, "which is not before it")
	}
	s.bytes = it.bytes[s.Offset:][:s.Result]
	return nil, nil
}

// play sends the process all that is ready, and waits for the bytes that it makes. With confirm,
// it also waits to hear that the process has followed every event.
func (l *lane) play(w *worker, confirm bool) error {
	if l.worker != w {
		place(l.puppet.Pid(), w.core)
	}
	l.worker = w
	l.turns++
	for ; l.sent < l.ready; l.sent++ {
		l.queue(&l.steps[l.sent], &l.steps[l.sent+1].Record, w)
	}
	if l.readyBytes, l.awaitedWrites = 0, false; confirm && l.landed < l.sent {
		l.puppet.Queue(&abi.Record{Op: abi.OpAsk, Seq: l.steps[l.sent-1].Seq})
		l.owed++
	}
	// The process may have as much to compute as it did live.
	live := max(l.steps[l.sent].Mono, l.steps[max(l.sent-1, 0)].Mono) - l.steps[l.landed].Mono
	l.puppet.Patience = l.troupe.patience + 4*time.Duration(min(max(live, 0), time.Minute.Microseconds()))*time.Microsecond
	return l.puppet.Exchange(l.troupe.ctx, func() bool { return l.owed == 0 }, l.receive)
}

// queue puts an event on the tape, if it is an answer.
func (l *lane) queue(s *step, next *abi.Record, w *worker) {
	if !format.IsAnswer(&s.Record) {
		return
	}
	l.ask(&s.Record)
	r := answer(&s.Record, s.bytes, next, &w.scratch)
	l.stop.lengthen(&r, next)
	switch r.Kind {
	case abi.Write, abi.Output:
		s.show = true
	case abi.Send, abi.Deliver:
		s.show = l.observer != nil
	}
	if s.show {
		r.Flags |= abi.Show
		l.owed++
	}
	if l.parts != nil {
		r.Flags |= abi.ShowParts
	}
	l.puppet.Queue(&r)
}

var errOutOfTurn = &puppet.Failure{What: "the process spoke out of turn"}

// receive takes one record from the process. It confirms every event before its own.
func (l *lane) receive(r *abi.Record) error {
	isPart, next := r.Op == abi.OpBody && l.parts != nil, r.Seq
	if isPart {
		next = r.Sent + 1
	}
	for ; l.landed < l.sent && l.steps[l.landed].Seq < next && !l.steps[l.landed].show; l.landed++ {
		if err := l.land(&l.steps[l.landed], nil); err != nil {
			return err
		}
	}
	if isPart {
		of := *r
		part, rest, _ := abi.NextPiece(r.Data)
		of.Data, _, _ = abi.NextPiece(rest)
		return l.parts(l.segment, &of, part)
	}
	var s *step
	if l.landed < l.sent && l.steps[l.landed].Seq == r.Seq {
		s = &l.steps[l.landed]
	}
	switch {
	case s != nil && r.Flags&abi.Mismatch != 0:
		return l.diverged(&s.Record, describeQuestion(r, &s.Record))
	case l.owed == 0 || r.Flags&abi.Mismatch != 0 || (r.Kind != 0) != (s != nil && s.show):
		return errOutOfTurn
	}
	l.stop.hear(r)
	if l.owed--; s == nil {
		return nil
	}
	l.landed++
	return l.land(s, r.Data)
}

// land accounts for an event that the process has followed, and passes on what it showed.
func (l *lane) land(s *step, shown []byte) error {
	if !s.show {
		shown = s.bytes
	}
	if s.Kind == abi.Write || s.Kind == abi.Output {
		// The process has checked this itself, but the verdict must not rest on its word.
		sum := puppet.Checksum(shown)
		if sum != s.Digest || int64(len(shown)) != s.Result {
			return l.diverged(&s.Record, describeBytes(s.FD, shown))
		}
		if s.Kind == abi.Write {
			l.stop.wrote(&s.Record, shown)
			l.recorded.add(s.Seq, s.Result, s.Digest)
			l.regenerated.add(s.Seq, int64(len(shown)), sum)
			if s.bytes != nil && !bytes.Equal(s.bytes, shown) {
				return errMisheard
			}
		}
	}
	if s.readers > 0 {
		l.troupe.phrases.learn(shown, s.Digest)
		l.offer(s, slices.Clone(shown), l.worker)
	}
	s.bytes = nil
	return l.note(l.troupe.window, l.segment, &s.Record, shown)
}

func (l *lane) diverged(at *abi.Record, replayed string) *Divergence {
	return newDivergence(l.segment.Process, at, replayed)
}

func (l *lane) close() {
	if l.puppet != nil {
		l.puppet.Close()
	}
}

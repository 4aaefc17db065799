package replay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/images"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const (
	// lookahead is how far past an event to go for the rest of its message's body.
	lookahead = 256
	// batch is how many events a process follows before it is asked where it has got to.
	batch = 512
	// snapshotEvery is the least playing between two snapshots, and so about what a step back costs.
	snapshotEvery = 25 * time.Millisecond
	// keepAfter is how long a seek must have played for a snapshot near its end to be kept for later commands.
	keepAfter = 100 * time.Millisecond
	// snapshotBytes bounds the snapshots of one seeker, though it may always have two.
	snapshotBytes = 256 << 20
)

// A seeker is one segment, replayed alone from inputs that are already known.
//
// A process cannot show a message and also stop short of it, so there are two. The runner ahead only
// goes forward, and notes what each event showed. The current runner stops where it is told, and goes back
// by starting again from a snapshot: an image that one of them left on the way.
type seeker struct {
	stage   *Stage
	segment *window.Segment
	records *window.Cursor

	inputs     []byte // the payloads of the unkept reads that are not yet in the script
	stops      error  // why there are inputs only for the events before known, if that is so
	known      uint64
	doubt      *Divergence // as in a Moment
	unverified error       // why the segment did not pass, which may be that

	serialThrough uint64 // see SerialThrough

	script    []line
	snapshots []snapshot // in order

	images *images.Store

	ahead, current runner
	origin         int         // the line at which the runner ahead began; nothing is known of what those before it showed
	diverged       *Divergence // where the runner ahead stopped
}

// A line is an event, and what an Observer is given with it. The line after a segment's last is
// the next checkpoint, or is empty.
type line struct {
	abi.Record
	bytes []byte
}

type snapshot struct {
	at    int
	image []byte
}

// A runner is a process, and the line whose question it is asking.
type runner struct {
	*driver.Driver
	at int
}

func (r *runner) close() {
	if r.Driver != nil {
		r.Close()
	}
	*r = runner{}
}

func newSeeker(s *session, segment *window.Segment) (*seeker, error) {
	serial, err := SerialThrough(s.window, segment)
	return &seeker{stage: s.Stage, images: s.images, segment: segment, records: s.window.Records(segment), known: segment.First, serialThrough: serial}, err
}

func (t *seeker) close() {
	t.ahead.close()
	t.current.close()
}

func (t *seeker) length() int { return int(t.segment.Last-t.segment.First) + 1 }

// seek puts the current runner at a line.
func (t *seeker) seek(ctx context.Context, at int) (*Moment, error) {
	ahead := min(at+lookahead, t.length())
	if t.stops != nil {
		ahead = min(ahead, max(int(t.known-t.segment.First), at))
	}
	if err := t.read(ahead); err != nil {
		return nil, err
	}
	t.skipTo(at)
	from, began := t.ahead.at, time.Now()
	if err := t.explore(ctx, ahead); err != nil {
		return nil, err
	}
	if m := t.snapshotBefore(at); t.isVerified() && m.at > from && time.Since(began) > keepAfter {
		t.images.Draft(t.segment.Process, t.script[m.at].Seq, func(w io.Writer) error {
			_, err := w.Write(m.image)
			return err
		}).Keep()
	}
	event := &t.script[at]
	if t.diverged != nil && t.diverged.Event.Seq < event.Seq {
		return nil, t.diverged
	}
	if t.current.Driver == nil || t.current.at > at || t.current.at < t.snapshotBefore(at).at {
		if err := t.restore(ctx, &t.current, at); err != nil {
			return nil, err
		}
	}
	if err := t.play(ctx, &t.current, at, batch, false); err != nil {
		return nil, err
	}
	moment := &Moment{Segment: t.segment, Record: event.Record, Offloaded: event.Seq > t.serialThrough, Process: t.current.Process}
	if t.doubt != nil && !t.doubt.Offloaded { // a data race leaves the serial events in no doubt
		moment.Doubt = t.doubt
	} else if t.doubt == nil {
		moment.Unverified = t.unverified
	}
	if moment.Diverges = at == ahead || t.diverged != nil && t.diverged.Event.Seq == event.Seq; !moment.Diverges {
		moment.Bytes = event.bytes
	}
	var err error
	moment.Binary, err = t.stage.Binary(t.segment.Process)
	return moment, err
}

func (t *seeker) isVerified() bool { return t.stops == nil && t.unverified == nil }

// skipTo has the runner ahead begin again near a line, if it began after that or a kept image is nearer.
func (t *seeker) skipTo(at int) {
	if !t.isVerified() || t.origin <= at && at < t.ahead.at {
		return
	}
	first := t.segment.First
	if seq, image := t.images.Nearest(t.segment, first+uint64(t.snapshotBefore(at).at), first+uint64(at)); image != nil {
		t.addSnapshot(snapshot{int(seq - first), image}, at)
	}
	if nearest := t.snapshotBefore(at).at; at < t.origin || nearest > t.ahead.at {
		t.ahead.close()
		t.ahead.at, t.origin = nearest, nearest
	}
}

// read extends the script to include a line.
func (t *seeker) read(through int) error {
	for len(t.script) <= through {
		if len(t.script) == t.length() && t.segment.Next != nil {
			t.records = t.stage.window.Records(t.segment.Next)
		}
		var l line
		if t.records.Next() {
			l.Record = t.records.Record
		} else if err := t.records.Err(); err != nil {
			return err
		}
		switch {
		case format.IsLastPrint(&l.Record):
			l.bytes = l.Data
		case !needsWrite(&l.Record):
			if l.Kind == abi.Read {
				l.bytes, _, _ = abi.NextPiece(l.Data) // the process judges whether the data fits
			}
		case l.Result <= int64(len(t.inputs)):
			l.bytes, t.inputs = t.inputs[:l.Result:l.Result], t.inputs[l.Result:]
		case t.stops == nil:
			return &window.Damaged{What: t.segment.Process.Event(l.Seq).String(), Why: "its remembered input is too short; delete the window's cache folder"}
		}
		t.script = append(t.script, l)
	}
	return nil
}

// explore takes the runner ahead to a line, or to a divergence before it.
func (t *seeker) explore(ctx context.Context, to int) error {
	for size := batch; t.diverged == nil && t.ahead.at < to; size = 1 {
		from := t.ahead.at
		var err error
		if t.ahead.Driver == nil {
			err = t.restore(ctx, &t.ahead, from)
		}
		if err == nil {
			err = t.play(ctx, &t.ahead, from, batch, false)
		}
		if err == nil {
			err = t.play(ctx, &t.ahead, to, size, true)
		}
		// A process that dies does not say how far it got, so it goes again, one event at a time.
		if failure, died := errors.AsType[*tracee.Failure](err); died && size == 1 {
			err = newDivergence(t.segment.Process, &t.script[min(t.ahead.at+1, t.length()-1)].Record, failure.What)
		} else if died {
			t.ahead.Close()
			t.ahead.Driver = nil
			continue
		}
		if t.diverged, _ = errors.AsType[*Divergence](err); t.diverged == nil {
			return err
		}
	}
	return nil
}

// noteShown puts the bytes that an event showed in the script.
func (t *seeker) noteShown(seq uint64, shown []byte) error {
	if shown != nil {
		t.script[seq-t.segment.First].bytes = slices.Clone(shown)
	}
	return nil
}

// notePart adds to a message's body in the script, unless the message is of an earlier segment.
func (t *seeker) notePart(of *abi.Record, part []byte) error {
	i := of.Seq - t.segment.First
	if i < uint64(len(t.script)) && len(t.script[i].bytes) < abi.MaxData {
		t.script[i].bytes = append(t.script[i].bytes, part...)
	}
	return nil
}

// follow takes the current runner to the end of the segment, and compares it with the next checkpoint.
func (t *seeker) follow(ctx context.Context, output func(text []byte)) error {
	if err := t.read(t.length()); err != nil {
		return err
	}
	t.current.HangTimeout = math.MaxInt64
	for t.current.at < t.length() {
		// Stopping after each output lets it appear before any breakpoint that follows.
		to := t.current.at + 1
		for to < min(t.current.at+batch, t.length()) && t.script[to-1].Kind != abi.Output {
			to++
		}
		if err := t.feed(ctx, &t.current, to, true); err != nil {
			return err
		}
		if last := &t.script[to-1]; last.Kind == abi.Output {
			output(last.bytes)
		}
	}
	if t.segment.Next == nil {
		return nil
	}
	_, err := t.stage.compare(t.segment, t.current.Process, &t.script[t.length()].Record)
	return err
}

// play takes a runner to a line in batches, and leaves snapshots on the way.
func (t *seeker) play(ctx context.Context, r *runner, to, size int, show bool) error {
	// Large heaps are slow to copy, and must not spend most of their time on it.
	for due := time.Now().Add(snapshotEvery); r.at < to; {
		if err := t.feed(ctx, r, min(r.at+size, to), show); err != nil {
			return err
		}
		if now := time.Now(); now.After(due) && r.at < to && t.script[r.at].Op != abi.OpPages {
			if err := t.snapshot(r, to); err != nil {
				return err
			}
			due = time.Now().Add(max(snapshotEvery, 3*time.Since(now)))
		}
	}
	return nil
}

// feed gives a runner the answers before a line, and waits until it has followed them. With show, what it shows goes in the script.
func (t *seeker) feed(ctx context.Context, r *runner, to int, show bool) error {
	r.Observer = driver.Observer{}
	if show {
		r.Observer = driver.Observer{Followed: t.noteShown, Part: t.notePart}
	}
	for i := r.at; i < to; i++ {
		l := &t.script[i]
		e := driver.Event{Record: &l.Record, Checks: driver.ChecksBefore(&t.script[i+1].Record)}
		if needsWrite(&l.Record) {
			e.Payload = l.bytes
		}
		if show {
			e.Flags = abi.ShowParts
		}
		if show && (l.Kind == abi.Write || l.Kind == abi.Output || l.Kind == abi.Send || l.Kind == abi.Deliver) {
			if e.Flags |= abi.Show; !format.IsLastPrint(&l.Record) {
				l.bytes = nil // a runner that began later may have left some parts
			}
		}
		r.Queue(e)
	}
	err := r.Confirm(ctx)
	if m := driver.AsMismatch(err); m != nil {
		return mismatched(t.segment.Process, &t.script[m.Seq-t.segment.First].Record, m)
	}
	if err == nil {
		r.at = to
	}
	return err
}

// snapshot keeps an image of a runner.
func (t *seeker) snapshot(r *runner, focus int) error {
	var image bytes.Buffer
	image.Grow(len(t.snapshotBefore(r.at).image) + abi.PageSize)
	if err := r.WriteImage(&image, t.script[r.at].Seq); err != nil {
		return err
	}
	t.addSnapshot(snapshot{r.at, image.Bytes()}, focus)
	return nil
}

// addSnapshot thins out those that are far from focus, when there are too many.
func (t *seeker) addSnapshot(added snapshot, focus int) {
	i, _ := slices.BinarySearchFunc(t.snapshots, added.at, func(m snapshot, at int) int { return m.at - at })
	t.snapshots = slices.Insert(t.snapshots, i, added)
	for len(t.snapshots) > max(2, snapshotBytes/len(added.image)) {
		least, minUse, before := 0, math.Inf(1), 0
		for i, m := range t.snapshots {
			if use := float64(m.at-before) / (1 + math.Abs(float64(m.at-focus))); use < minUse {
				least, minUse = i, use
			}
			before = m.at
		}
		t.snapshots = slices.Delete(t.snapshots, least, least+1)
	}
}

// snapshotBefore is the latest snapshot at or before a line. If it has no image, it is the checkpoint.
func (t *seeker) snapshotBefore(at int) (latest snapshot) {
	for _, m := range t.snapshots {
		if m.at <= at {
			latest = m
		}
	}
	return latest
}

// restore makes a runner afresh, as near to a line as it can.
func (t *seeker) restore(ctx context.Context, r *runner, at int) (err error) {
	r.close()
	m := t.snapshotBefore(at)
	if first := t.segment.First; m.image == nil && t.stage.window.Imageless { // its snapshots have been thinned out
		if seq, image := t.images.Nearest(t.segment, first, first+uint64(at)); image != nil {
			m = snapshot{int(seq - first), image}
		}
	}
	r.at = m.at
	if m.image == nil {
		r.Driver, err = t.stage.Restore(ctx, t.segment)
	} else {
		r.Driver, err = t.stage.Start(ctx, t.segment.Process, bytes.NewReader(m.image))
	}
	return err
}

package replay

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const (
	// lookahead is how far past an event to go for the rest of its message's body.
	lookahead = 256
	// batch is how many events a process follows before it is asked where it has got to.
	batch = 512
	// markEvery is the least playing between two marks, and so about what a step back costs.
	markEvery = 25 * time.Millisecond
	// markBytes bounds the marks of one take, though it may always have two.
	markBytes = 256 << 20
)

// A take is one segment, replayed alone from inputs that are already known.
//
// A process cannot show a message and also stop short of it, so there are two. The scout only
// goes forward, and notes what each event showed. The actor stops where it is told, and goes back
// by starting again from a mark: an image that one of them left on the way.
type take struct {
	stage   *Stage
	segment *window.Segment
	records *window.Cursor

	inputs []byte // the payloads of the unkept reads that are not yet in the script
	stops  error  // why there are inputs only for the events before known, if that is so
	known  uint64
	doubt  *Divergence // as in a Moment

	script []line
	marks  []mark // in order

	scout, actor runner
	diverged     *Divergence // where the scout stopped
	scratch      []byte
}

// A line is an event, and what an Observer is given with it. The line after a segment's last is
// the next checkpoint, or is empty.
type line struct {
	abi.Record
	bytes []byte
}

type mark struct {
	at    int
	image []byte
}

// A runner is a process, and the line whose question it is asking.
type runner struct {
	*puppet.Puppet
	at int
}

func (r *runner) close() {
	if r.Puppet != nil {
		r.Close()
	}
	*r = runner{}
}

func newTake(stage *Stage, segment *window.Segment) *take {
	return &take{stage: stage, segment: segment, records: stage.window.Records(segment), known: segment.First}
}

func (t *take) close() {
	t.scout.close()
	t.actor.close()
}

func (t *take) length() int { return int(t.segment.Last-t.segment.First) + 1 }

// seek puts the actor at a line.
func (t *take) seek(ctx context.Context, at int) (*Moment, error) {
	ahead := min(at+lookahead, t.length())
	if t.stops != nil {
		ahead = min(ahead, max(int(t.known-t.segment.First), at))
	}
	if err := errors.Join(t.read(ahead), t.explore(ctx, ahead)); err != nil {
		return nil, err
	}
	event := &t.script[at]
	if t.diverged != nil && t.diverged.Event.Seq < event.Seq {
		return nil, t.diverged
	}
	if t.actor.Puppet == nil || t.actor.at > at || t.actor.at < t.markBefore(at).at {
		if err := t.restore(ctx, &t.actor, at); err != nil {
			return nil, err
		}
	}
	if err := t.play(ctx, &t.actor, at, batch, nil); err != nil {
		return nil, err
	}
	moment := &Moment{Segment: t.segment, Record: event.Record, Doubt: t.doubt, Puppet: t.actor.Puppet}
	if moment.Diverges = at == ahead || t.diverged != nil && t.diverged.Event.Seq == event.Seq; !moment.Diverges {
		moment.Bytes = event.bytes
	}
	var err error
	moment.Binary, err = t.stage.Binary(t.segment.Process)
	return moment, err
}

// read extends the script to include a line.
func (t *take) read(through int) error {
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

// explore takes the scout to a line, or to a divergence before it.
func (t *take) explore(ctx context.Context, to int) error {
	for size := batch; t.diverged == nil && t.scout.at < to; size = 1 {
		from := t.scout.at
		var err error
		if t.scout.Puppet == nil {
			err = t.restore(ctx, &t.scout, from)
		}
		if err == nil {
			err = t.play(ctx, &t.scout, from, batch, nil)
		}
		if err == nil {
			err = t.play(ctx, &t.scout, to, size, t.note)
		}
		// A process that dies does not say how far it got, so it goes again, one event at a time.
		if failure, died := errors.AsType[*puppet.Failure](err); died && size == 1 {
			err = newDivergence(t.segment.Process, &t.script[min(t.scout.at+1, t.length()-1)].Record, failure.What)
		} else if died {
			t.scout.Close()
			t.scout.Puppet = nil
			continue
		}
		if t.diverged, _ = errors.AsType[*Divergence](err); t.diverged == nil {
			return err
		}
	}
	return nil
}

// note puts what a process has shown in the script.
func (t *take) note(shown *abi.Record) error {
	i := shown.Seq - t.segment.First
	if i >= uint64(len(t.script)) { // the rest of a message from an earlier segment
		return nil
	}
	l := &t.script[i]
	switch {
	case shown.Op != abi.OpBody:
		l.bytes = slices.Clone(shown.Data)
	case len(l.bytes) < abi.MaxData:
		part, _, _ := abi.NextPiece(shown.Data)
		l.bytes = append(l.bytes, part...)
	}
	// The process has checked this itself, but what is shown must not rest on its word.
	if (l.Kind == abi.Write || l.Kind == abi.Output) && (puppet.Checksum(l.bytes) != l.Digest || int64(len(l.bytes)) != l.Result) {
		return newDivergence(t.segment.Process, &l.Record, describeBytes(l.FD, l.bytes))
	}
	return nil
}

// follow takes the actor to the end of the segment, and compares it with the next checkpoint.
func (t *take) follow(ctx context.Context, output func(text []byte)) error {
	if err := t.read(t.length()); err != nil {
		return err
	}
	t.actor.Patience = math.MaxInt64
	for t.actor.at < t.length() {
		// Stopping after each output lets it appear before any breakpoint that follows.
		to := t.actor.at + 1
		for to < min(t.actor.at+batch, t.length()) && t.script[to-1].Kind != abi.Output {
			to++
		}
		if err := t.feed(ctx, &t.actor, to, t.note); err != nil {
			return err
		}
		if last := &t.script[to-1]; last.Kind == abi.Output {
			output(last.bytes)
		}
	}
	if t.segment.Next == nil {
		return nil
	}
	_, err := t.stage.compare(t.segment, t.actor.Puppet, &t.script[t.length()].Record)
	return err
}

// play takes a runner to a line in batches, and leaves marks on the way.
func (t *take) play(ctx context.Context, r *runner, to, size int, shown func(*abi.Record) error) error {
	// Large heaps are slow to mark, and must not spend most of their time on it.
	for due := time.Now().Add(markEvery); r.at < to; {
		if err := t.feed(ctx, r, min(r.at+size, to), shown); err != nil {
			return err
		}
		if now := time.Now(); now.After(due) && r.at < to {
			if err := t.mark(r, to); err != nil {
				return err
			}
			due = time.Now().Add(max(markEvery, 3*time.Since(now)))
		}
	}
	return nil
}

// feed gives a runner the answers before a line, and waits until it has followed them.
func (t *take) feed(ctx context.Context, r *runner, to int, shown func(*abi.Record) error) error {
	for i := r.at; i < to; i++ {
		if l := &t.script[i]; format.IsAnswer(&l.Record) {
			a := answer(&l.Record, l.bytes, &t.script[i+1].Record, &t.scratch)
			if shown != nil {
				a.Flags |= abi.ShowParts
				if a.Kind == abi.Write || a.Kind == abi.Output || a.Kind == abi.Send || a.Kind == abi.Deliver {
					a.Flags |= abi.Show
				}
			}
			r.Queue(&a)
		}
	}
	question, err := r.Ask(ctx, shown)
	if err != nil {
		return err
	}
	if question.Flags&abi.Mismatch != 0 {
		recorded := &t.script[min(question.Seq-t.segment.First, uint64(to))].Record
		return newDivergence(t.segment.Process, recorded, describeQuestion(&question, recorded))
	}
	r.at = to
	return nil
}

// mark keeps an image of a runner. When there are too many, it thins out those far from focus.
func (t *take) mark(r *runner, focus int) error {
	var image bytes.Buffer
	image.Grow(len(t.markBefore(r.at).image) + abi.PageSize)
	if err := r.WriteImage(&image, t.script[r.at].Seq); err != nil {
		return err
	}
	i, _ := slices.BinarySearchFunc(t.marks, r.at, func(m mark, at int) int { return m.at - at })
	t.marks = slices.Insert(t.marks, i, mark{r.at, image.Bytes()})
	for len(t.marks) > max(2, markBytes/image.Len()) {
		least, leastUse, before := 0, math.Inf(1), 0
		for i, m := range t.marks {
			if use := float64(m.at-before) / (1 + math.Abs(float64(m.at-focus))); use < leastUse {
				least, leastUse = i, use
			}
			before = m.at
		}
		t.marks = slices.Delete(t.marks, least, least+1)
	}
	return nil
}

// markBefore is the latest mark at or before a line. If it has no image, it is the checkpoint.
func (t *take) markBefore(at int) (latest mark) {
	for _, m := range t.marks {
		if m.at <= at {
			latest = m
		}
	}
	return latest
}

// restore makes a runner afresh, as near to a line as it can.
func (t *take) restore(ctx context.Context, r *runner, at int) (err error) {
	r.close()
	m := t.markBefore(at)
	if r.at = m.at; m.image == nil {
		r.Puppet, _, err = t.stage.Restore(ctx, t.segment)
		return err
	}
	binary, err := t.stage.Binary(t.segment.Process)
	if err == nil {
		r.Puppet, _, err = puppet.Start(ctx, binary, bytes.NewReader(m.image))
	}
	return err
}

package replay

import (
	"bytes"
	"io"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/images"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file has a task leave images on its way, and begin at one that an earlier replay left.

// leastSpared is how much replaying an image must spare, besides what it costs.
const leastSpared = 40 * time.Millisecond

// An imaging is the part of a task that leaves images.
type imaging struct {
	due    []int64 // the times that are still to be imaged, in order
	drafts []*images.Draft
	worth  time.Time // from when another image would spare more than it costs
}

// took notes how long the process has just taken to be restored or imaged, which are much alike.
func (i *imaging) took(began time.Time) {
	i.worth = time.Now().Add(leastSpared + 2*time.Since(began))
}

// keep gives the images their names, once their segment has been verified.
func (i *imaging) keep() {
	for _, d := range i.drafts {
		d.Keep()
	}
	i.drafts = nil
}

func (i *imaging) discard() {
	for _, d := range i.drafts {
		d.Discard()
	}
	i.drafts = nil
}

// imageIsDue reports whether the process should stop short of its next event.
func (l *task) imageIsDue() bool { return len(l.imaging.due) > 0 && l.next().Time >= l.imaging.due[0] }

// canBeImagedAt reports whether a process can be started again from an image that is taken as it asks the question of an event.
// In a page fault, its registers are on the signal stack.
func canBeImagedAt(r *abi.Record) bool { return format.IsAnswer(r) && r.Op != abi.OpPages }

// takeImage is called when the process has followed all that it was sent.
func (l *task) takeImage() {
	at := l.next()
	if !l.imageIsDue() || l.arrived() || !canBeImagedAt(at) {
		return
	}
	l.imaging.due = slices.DeleteFunc(l.imaging.due, func(t int64) bool { return t <= at.Time })
	began := time.Now()
	if began.Before(l.imaging.worth) && !l.attempt.options.imagesAlways {
		return
	}
	draft := l.attempt.images.Draft(l.segment.Process, at.Seq, func(w io.Writer) error { return l.process.WriteImage(w, at.Seq) })
	l.imaging.drafts = append(l.imaging.drafts, draft)
	l.imaging.took(began)
}

// resume gives a task that has a Stop its process from a kept image, and reports whether it could.
func (t *attempt) resume(l *task) bool {
	if l.stop == nil || l.hasOutflows {
		return false
	}
	through := min(l.stop.From, l.through)
	if len(l.wanted) > 0 {
		through = min(through, l.wanted[0])
	}
	at, image := t.images.Nearest(l.segment, 0, through)
	// Its senders would keep for ever the bytes of the reads that it passes over.
	if image == nil || l.firstNeed != 0 && l.firstNeed < at {
		return false
	}
	process, err := t.Start(t.ctx, l.segment.Process, bytes.NewReader(image))
	if err != nil { // if the checkpoint fails too, that is reported
		return false
	}
	l.process, l.records, l.Events = process, t.window.RecordsFrom(l.segment, at), at-l.segment.First
	l.receipts = slices.DeleteFunc(slices.Clone(l.receipts), func(r receipt) bool { return r.write < at })
	return true
}

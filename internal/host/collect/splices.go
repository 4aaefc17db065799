package collect

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/splice"
)

// A Splicer lets a collector leave out of its logs the bodies that their senders' agents claim. See package splice.
type Splicer struct {
	Signer splice.Signer
	// Confirm posts claims, and returns those that the fleet has so far of some messages.
	Confirm func(ctx context.Context, claims []splice.Claim, wanted []splice.Message) ([]splice.Claim, error)
}

// untilNextFlush is called as a flush begins. Hosts that splice all flush at the same instants of the fleet's time, so
// that a claim is posted just as it is wanted.
func (c *Collector) untilNextFlush() time.Duration {
	every := c.config.Every
	if c.config.Splicer == nil {
		return every
	}
	return every - time.Duration(c.dir.Now()%every.Microseconds())*time.Microsecond
}

// alarm wakes a host that splices for its next flush. For any other, the next glance is soon enough.
func (c *Collector) alarm(at time.Time) <-chan time.Time {
	if c.config.Splicer == nil {
		return nil
	}
	return time.After(time.Until(at) + time.Millisecond) // the fleet's time may run a little slow
}

// A heldLog is the records of a commit that wait for claims before they are encoded. The rings keep them meanwhile.
type heldLog struct {
	processes []*heldProcess // in order of id
	size      int
	claims    []splice.Claim
}

type heldProcess struct {
	events  format.Frame
	inboxes []*splice.Inbox
}

func (h *heldLog) of(id format.ProcessID) *heldProcess {
	if n := len(h.processes); n == 0 || h.processes[n-1].events.Process != id {
		h.processes = append(h.processes, &heldProcess{events: format.Frame{Process: id}})
	}
	return h.processes[len(h.processes)-1]
}

// append adds a record to the log, now or when the flush commits.
func (f *flush) append(id format.ProcessID, r *abi.Record) {
	const encodedSize = 256 // at least what a format.LogWriter counts for a usual record, besides its bytes
	if f.config.Splicer == nil {
		f.log.Append(id, r)
		return
	}
	f.held.of(id).events.Add(r)
	f.held.size += encodedSize + len(r.Data) + len(r.Body)
}

// noteCached is given each frame that the cache has taken. No other run is spliced, since only an upload of its frame
// can save a run whose sender's log is lost.
func (f *flush) noteCached(frame *format.Frame, epoch int64) {
	if f.config.Splicer == nil {
		return
	}
	f.held.claims = append(f.held.claims, f.config.Splicer.Signer.Claims(frame, epoch)...)
	if !f.repeatsNothing { // a seal goes by the first run that has an event, so a second may need no more senders
		return
	}
	own := *frame
	own.Records = slices.Clone(frame.Records)
	p := f.held.of(frame.Process)
	p.inboxes = append(p.inboxes, splice.NewInbox(&own, epoch))
	f.held.size += len(own.Records)
}

// spliceHeld exchanges claims, and moves the held records to the log.
func (f *flush) spliceHeld(ctx context.Context, mayWait bool) {
	held := f.held
	f.held = heldLog{}
	var wanted []splice.Message
	for _, p := range held.processes {
		for _, in := range p.inboxes {
			wanted = append(wanted, in.Wanted()...)
		}
	}
	claims := f.confirm(ctx, held.claims, wanted, mayWait)
	for _, p := range held.processes {
		inserts := map[uint64][]format.Insert{}
		for _, in := range p.inboxes {
			maps.Copy(inserts, in.Inserts(f.config.Splicer.Signer, claims))
		}
		f.appendSpliced(&p.events, inserts)
	}
}

func (f *flush) appendSpliced(events *format.Frame, inserts map[uint64][]format.Insert) {
	id, runs := events.Process, f.runs[events.Process]
	_ = events.Each(func(r *abi.Record) error { // they have just been encoded
		if r.Flags&(abi.Offloaded|abi.FirstOffloaded) != 0 { // its log must hold all that it reads from here on
			inserts = nil
		}
		if inserts[r.Seq] == nil {
			f.log.Append(id, r)
			return nil
		}
		for runs[0].Last < r.Seq {
			runs = runs[1:]
		}
		runs[0].NeedInserts(inserts[r.Seq])
		f.log.Append(id, new(format.SpliceOut(*r, inserts[r.Seq])))
		return nil
	})
	f.log.endProcess(id)
}

// confirm posts the host's claims, and asks for the wanted ones until the senders' agents have had time to post theirs.
// It gives up at the first error, since that costs only space.
func (f *flush) confirm(ctx context.Context, own []splice.Claim, wanted []splice.Message, mayWait bool) map[splice.Message][]splice.Claim {
	every := f.config.Every
	lastAsk := time.Now().Add(every / 4)
	ctx, cancel := context.WithTimeout(ctx, every*3/4)
	defer cancel()
	found := map[splice.Message][]splice.Claim{}
	own, wanted = own[:min(len(own), splice.MostAtOnce)], wanted[:min(len(wanted), splice.MostAtOnce)]
	for len(own)+len(wanted) > 0 {
		mayWait = mayWait && time.Now().Before(lastAsk)
		claims, err := f.config.Splicer.Confirm(ctx, own, wanted)
		for _, c := range claims {
			found[c.Message] = append(found[c.Message], c)
		}
		own, wanted = nil, slices.DeleteFunc(wanted, func(m splice.Message) bool { return found[m] != nil })
		if err != nil || len(wanted) == 0 || !mayWait || f.someRingFills() {
			break
		}
		select {
		case <-time.After(every / 10):
		case <-ctx.Done():
			return found
		}
	}
	return found
}

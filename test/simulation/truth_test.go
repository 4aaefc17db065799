package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An event names one by its process and its number.
type event struct {
	process format.ProcessID
	seq     uint64
}

// A stored event is one as a window has it.
type stored struct {
	*window.Segment
	abi.Record
}

// eachEvent visits all that really happened from one time through another, lost events too. A Start
// or a Checkpoint does nothing that anyone could see, and is left out. The caller holds the lock.
func (w *world) eachEvent(from, to int64, visit func(p *process, r abi.Record, lost bool) error) error {
	for _, id := range slices.Sorted(maps.Keys(w.processes)) {
		p := w.processes[id]
		for i, r := range slices.Concat(p.Logged, p.lost) {
			// What is stamped ahead and given up is missed when it happened, give or take the
			// clocks' skew, and as far as a host may be ahead and yet be believed.
			from, to := from, to
			if t, known := p.truths[r.Seq]; known && r.Time-t.when > fleettime.MaxAhead.Microseconds() {
				r.Time, from, to = t.when, from+3e5, to-16e6
			}
			if r.Time < from || r.Time > to || r.Kind == abi.Start || r.Kind == abi.Checkpoint {
				continue
			}
			if err := visit(p, r, i >= len(p.Logged)); err != nil {
				return fmt.Errorf("event %d of %s (%v), at %s, %w", r.Seq, p.name, id, w.show(r.Time), err)
			}
		}
	}
	return nil
}

func (w *world) nothingHappened(from, to int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.eachEvent(from, to, func(*process, abi.Record, bool) error { return io.EOF }) == nil
}

// holesAreNamed checks that a span owns up to every event in it that its process failed to log.
func (w *world) holesAreNamed(s seal.Span) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.eachEvent(s.From, s.To, func(p *process, _ abi.Record, lost bool) error {
		names := func(h seal.Hole) bool {
			return h.Process.ID == p.ID || h.Process.ID == 0 && h.Process.Host == p.host.name
		}
		if !lost || s.State == seal.Open || slices.Contains(s.Absent, p.host.name) || slices.ContainsFunc(s.Holes, names) {
			return nil
		}
		return fmt.Errorf("was lost, and no hole names it: %s", w.describe(s))
	})
}

// verify checks that a window holds the truth, the whole of it but for the gaps that it lists, and all that its replay needs.
func (w *world) verify(dir string) error {
	pulled, err := window.Open(dir)
	if err != nil {
		return err
	}
	var all []stored
	var segments []*window.Segment
	for _, p := range pulled.Processes {
		segments = append(segments, p.Segments...)
	}
	scan := inspect.Scan{Window: pulled, Processes: pulled.Processes}
	for s, r := range scan.Records(0, pulled.To) {
		all = append(all, stored{s, *r})
	}
	if scan.Err != nil {
		return scan.Err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.counts["windows verified"]++
	w.counts["events verified"] += len(all)
	if !pulled.Complete() {
		w.counts["partial windows verified"]++
	}
	for _, s := range segments {
		if err := w.verifyStart(pulled, s); err != nil {
			return fmt.Errorf("%s cannot start from checkpoint %d: %w", s.Process.Name, s.Checkpoint, err)
		}
	}
	held := map[event]int{} // the places in the stored order
	for i, e := range all {
		held[event{e.Process.ID, e.Seq}] = i
	}
	for i, e := range all {
		p := w.processes[e.Process.ID]
		write, holdsWrite := held[event{format.ProcessID(e.Peer), e.Sent}]
		_, holdsLast := held[event{p.ID, e.Seq - 1}]
		problem := w.misplaced(p, e.Record)
		switch {
		case problem != "":
		case !p.did(e.Record):
			problem = "never happened"
		case e.Seq > e.Checkpoint && !holdsLast:
			problem = "follows a gap"
		case e.Kind == abi.Read && holdsWrite && write > i:
			problem = "is stored before the write that it read"
		case e.Kind == abi.Read && e.Flags&abi.Kept == 0 && (!holdsWrite || all[write].Epoch != e.Epoch):
			problem = "read a write that no replay of its epoch will make"
		default:
			continue
		}
		return fmt.Errorf("a false story: event %d of %s (%v), at %s, %s", e.Seq, p.name, p.ID, w.show(e.Time), problem)
	}
	if err := w.verifyInventories(pulled.Manifest); err != nil {
		return err
	}
	if w.measured() && pulled.Complete() && len(pulled.Only) == 0 && len(pulled.Clocks.Unmeasured) == 0 && !pulled.Clocks.ClosedByWatermark {
		return fmt.Errorf("it is sealed, and no watermark closes it: it awaits %v", pulled.Clocks.Unclosed)
	}
	if w.measured() {
		if err := cmp.Or(w.verifyWatermarks(pulled, all), w.verifyOutside(pulled, held)); err != nil {
			return fmt.Errorf("a false story: %w", err)
		}
	}
	return w.eachEvent(pulled.From, pulled.To, func(p *process, r abi.Record, _ bool) error {
		if _, ok := held[event{p.ID, r.Seq}]; ok {
			return nil
		}
		who := format.Process{ID: p.ID, Name: p.name, Host: p.host.name, Cluster: p.host.cluster.name}
		switch {
		case slices.ContainsFunc(pulled.Gaps(r.Time, r.Time), func(g window.Gap) bool { return g.Level == format.LevelMissing && g.Of(who) }):
			w.counts["events that a gap listed"]++
		case w.mayHaveRisenPast(pulled.To, p, r.Seq):
			w.counts["events left to the next window"]++
			if w.deferred == nil {
				w.deferred = map[int64][]deferredEvent{}
			}
			w.deferred[pulled.To] = append(w.deferred[pulled.To], deferredEvent{who, r.Seq})
		default:
			return fmt.Errorf("is not in the window, and no gap lists it: a false seal. The gaps are %v", pulled.Missing)
		}
		return nil
	})
}

// did reports whether the process logged just that record. An agent may add the Exit of one that died.
func (p *process) did(r abi.Record) bool {
	i := slices.IndexFunc(p.Logged, func(logged abi.Record) bool { return logged.Seq == r.Seq })
	if i < 0 {
		return r.Kind == abi.Exit && r.Seq == p.Logged[len(p.Logged)-1].Seq+1 && p.ctx.Err() != nil
	}
	logged := p.Logged[i]
	same := bytes.Equal(logged.Data, r.Data)
	logged.Data, r.Data = nil, nil
	if p.host.world.measured() { // its stamp may have been raised
		logged.Time = max(logged.Time, r.Time)
	}
	return same && reflect.DeepEqual(logged, r)
}

func (w *world) verifyStart(pulled *window.Window, s *window.Segment) error {
	image, err := io.ReadAll(pulled.Image(s))
	if err != nil || !bytes.Equal(image, w.processes[s.Process.ID].images[s.Checkpoint]) {
		return fmt.Errorf("its image is not the one that it wrote (%v)", err)
	}
	if binary, err := io.ReadAll(pulled.Executable(s.Process)); err != nil || string(binary) != hostdirtest.Binary {
		return fmt.Errorf("its binary is not the one that it ran (%v)", err)
	}
	return nil
}

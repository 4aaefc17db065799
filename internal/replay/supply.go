package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// These are a Rebuilder's tasks. Each is of one host, and runs in that host's cluster:
//
//	probe    asks the host whether it has the frames of some segments, and otherwise whether they are restored
//	wants    reads a reader's log for the writes that it needs, and recalls the payloads that were stored for it
//	supply   replays some senders as far as those writes, each alone, and returns the bytes
//	keep     stores a reader's payloads for later commands
//
// Invariant: a payload is part of a write whose replay had the recorded size and checksum, and which came before the read. If a sender cannot
// give one, it runs beside its reader, and that replay reports whatever is wrong as a pulled window's would.

// A route is the reads of one segment from another.
type route struct{ Reader, Sender window.SegmentID }

// A want is one of those reads.
type want struct {
	Read, Write  uint64 // the events' numbers
	Offset, Size uint64
	Time         int64 // of the read
}

// A gathering is the payloads that one call of Groups has so far.
type gathering struct {
	*Rebuilder
	reads    map[window.SegmentID]map[uint64][]byte
	supplied map[route]window.Cover    // the routes whose payloads are all there, for that cover of the reader
	fresh    map[window.SegmentID]bool // the readers that have some which were not stored

	progress func(done, total uint64)
	done     uint64 // events of senders
}

func (g *gathering) add(id window.SegmentID, seq uint64, payload []byte) {
	if g.reads[id] == nil {
		g.reads[id] = map[uint64][]byte{}
	}
	g.reads[id][seq] = payload
}

func (g *gathering) readsOf(id window.SegmentID) (reads []window.Read) {
	for _, seq := range slices.Sorted(maps.Keys(g.reads[id])) {
		reads = append(reads, window.Read{Seq: seq, Payload: g.reads[id][seq]})
	}
	return reads
}

// taskFor returns a task for some segments of one host.
func taskFor[A any](r *Rebuilder, what string, segments []*window.Segment, args A) tasks.Task[A] {
	p := segments[0].Process
	t := tasks.Task[A]{Args: args, Name: fmt.Sprint(what, " ", p.Event(segments[0].Checkpoint)), Cluster: p.Cluster, Near: p.Host, Priority: r.priority}
	for _, s := range segments {
		t.Weight += s.Events()
	}
	return t
}

type probe struct {
	Segment window.SegmentID
	Process format.Process
	Frames  []format.Run // none if its host is not to be asked
	Lacks   bool         // it is known to lack some
	Stored  restoring
}

type probeResult struct{ Uncached, Restored []window.SegmentID }

var probeTask = tasks.Define("replay.probe", func(ctx context.Context, env *tasks.Env, probes []probe) (r probeResult, _ error) {
	err := env.Fetching(ctx, func() error {
		if asked := slices.DeleteFunc(slices.Clone(probes), func(p probe) bool { return p.Frames == nil }); len(asked) > 0 {
			fleet, err := env.Fleet()
			if err != nil {
				return err
			}
			r.Uncached = failedProbes(ctx, fleet.Frames(), asked)
		}
		lacking := map[window.SegmentID]restoring{}
		for _, p := range probes {
			if p.Lacks || slices.Contains(r.Uncached, p.Segment) {
				lacking[p.Segment] = p.Stored
			}
		}
		r.Restored = slices.Collect(maps.Keys(recallAll(ctx, env, lacking).Covers))
		return ctx.Err()
	})
	return r, err
})

// failedProbes returns the segments of which a source lacks some frame that is asked for.
func failedProbes(ctx context.Context, source window.FrameSource, probes []probe) (uncached []window.SegmentID) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range probes {
		asking.Go(func() {
			frames := source(ctx, &p.Process, p.Frames)
			mu.Lock()
			defer mu.Unlock()
			if len(frames) < len(p.Frames) || slices.ContainsFunc(frames, func(f []byte) bool { return f == nil }) {
				uncached = append(uncached, p.Segment)
			}
		})
	}
	asking.Wait()
	return uncached
}

// probeOf returns what is still to be asked of a segment, if anything is. The caller holds mu.
func (r *Rebuilder) probeOf(s *window.Segment) (_ probe, asks bool) {
	id := s.ID()
	p := probe{Segment: id, Process: s.Process.Process, Lacks: r.lost[id] || s.IsUncached(), Stored: restoringOf(r.plan, r.isCut, s)}
	if !r.lost[id] && !r.probed[id] {
		p.Frames = s.OuterFrames()
	}
	_, known := r.restored[id]
	return p, p.Frames != nil || p.Lacks && !known
}

// Probe finds out which of some segments have lost their frames, and which of those are restored, without fetching anything else. It may miss some.
func (r *Rebuilder) Probe(ctx context.Context, segments []*window.Segment) error {
	probes := map[*window.Segment]probe{}
	r.mu.Lock()
	for _, s := range segments {
		if p, asks := r.probeOf(s); asks {
			probes[s] = p
		}
	}
	r.mu.Unlock()
	var round []tasks.Task[[]probe]
	for rest := slices.SortedFunc(maps.Keys(probes), byHost); len(rest) > 0; {
		const mostAtOnce = 32
		var some []probe
		for _, s := range rest[:min(len(rest), mostAtOnce)] {
			if s.Process.HostID() == rest[0].Process.HostID() {
				some = append(some, probes[s])
			}
		}
		round, rest = append(round, taskFor(r, "the frames of", rest[:len(some)], some)), rest[len(some):]
	}
	return probeTask.Run(ctx, r.dealer, round, tasks.Hooks[probeResult]{Done: func(i int, found probeResult, _ string) error {
		r.Lose(found.Uncached...)
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range round[i].Args {
			r.probed[p.Segment] = r.probed[p.Segment] || p.Frames != nil
			if _, known := r.restored[p.Segment]; !known && (p.Lacks || slices.Contains(found.Uncached, p.Segment)) {
				r.restored[p.Segment] = slices.Contains(found.Restored, p.Segment)
			}
		}
		return nil
	}})
}

func byHost(a, b *window.Segment) int {
	return cmp.Or(cmp.Compare(a.Process.Cluster, b.Process.Cluster), cmp.Compare(a.Process.Host, b.Process.Host), byEpochAndHost(a, b))
}

// An excerptArgs is an excerpt of a plan that may not have been cut.
type excerptArgs struct {
	Plan  []byte
	IsCut bool
}

// fetch gets it, with the chunks that the worker has kept of the same host.
func (a excerptArgs) fetch(ctx context.Context, env *tasks.Env, supply window.Supply) (x *Excerpt, _ error) {
	plan, err := window.ParseExcerpt(a.Plan)
	if err != nil {
		return nil, err
	}
	fleet, err := env.Fleet()
	if err != nil {
		return nil, err
	}
	plan.Take(supply)
	source := env.Source(plan.Clone(), func(chunks, of int) { env.Progress(uint64(chunks), uint64(4*of)) })
	err = env.Fetching(ctx, func() (err error) {
		x, err = fetchExcerpt(ctx, env, plan, a.IsCut, source, fleet.Frames())
		return err
	})
	return x, err
}

type wantsArgs struct {
	Excerpt excerptArgs
	Readers []wanting
}

// A wanting asks what some events of a segment read from some others.
type wanting struct {
	Reader  window.SegmentID
	Key     format.Hash // of its stored payloads
	Events  []window.EventRange
	Senders map[window.SegmentID]uint64 // the last event of each
}

type wantsResult struct {
	Stored  map[window.SegmentID][]window.Read
	Wants   map[route][]want   // the rest
	Spliced []window.SegmentID // the senders of spliced reads, which need more than a write
}

// keyOf names a segment's stored payloads. They are facts about its events, and so hold for any window that has some of those.
func keyOf(s *window.Segment) format.Hash {
	return format.Sum(fmt.Appendln(nil, "the reads of", s.Process.ID, s.First, s.Logs[0].Chunk))
}

var wantsTask = tasks.Define("replay.wants", func(ctx context.Context, env *tasks.Env, a wantsArgs) (wantsResult, error) {
	r := wantsResult{Stored: map[window.SegmentID][]window.Read{}, Wants: map[route][]want{}}
	x, err := a.Excerpt.fetch(ctx, env, window.Supply{})
	if err != nil {
		return r, err
	}
	held := x.SegmentsByID()
	for _, w := range a.Readers {
		if stored, ok := env.Recall(ctx, w.Key); ok {
			r.Stored[w.Reader], _ = tasks.Decode[[]window.Read](stored) // what is not there is made again
		}
		if s := held[w.Reader]; s != nil { // the cut may have left nothing of it
			err = errors.Join(err, w.read(x.Records(s), &r))
		}
	}
	return r, err
})

// read adds the wants in a log.
func (w *wanting) read(c *window.Cursor, result *wantsResult) error {
	byProcess := map[format.ProcessID][]window.SegmentID{}
	for id := range w.Senders {
		byProcess[id.Process] = append(byProcess[id.Process], id)
	}
	senderOf := func(process format.ProcessID, write uint64) (window.SegmentID, bool) {
		for _, id := range byProcess[process] {
			if id.First <= write && write <= w.Senders[id] {
				return id, true
			}
		}
		return window.SegmentID{}, false
	}
	events, stored := w.Events, result.Stored[w.Reader]
	for c.Next() {
		r := &c.Record
		for len(events) > 0 && events[0].Last < r.Seq {
			events = events[1:]
		}
		for len(stored) > 0 && stored[0].Seq < r.Seq {
			stored = stored[1:]
		}
		if !needsWrite(r) || len(events) == 0 || r.Seq < events[0].First || len(stored) > 0 && stored[0].Seq == r.Seq {
			continue
		}
		if r.Flags&abi.Spliced != 0 {
			splice, _ := format.SpliceOf(r) // the reader's replay reports one that is malformed
			for _, in := range splice.Inserts {
				if id, ok := senderOf(in.Sender, in.Seq); ok && !slices.Contains(result.Spliced, id) {
					result.Spliced = append(result.Spliced, id)
				}
			}
		} else if id, ok := senderOf(format.ProcessID(r.Peer), r.Sent); ok {
			of := route{w.Reader, id}
			result.Wants[of] = append(result.Wants[of], want{Read: r.Seq, Write: r.Sent, Offset: r.Offset, Size: uint64(r.Result), Time: r.Time})
		}
	}
	return c.Err()
}

type supplyArgs struct {
	Excerpt excerptArgs
	Wants   map[route][]want
}

type supplyResult struct {
	Payloads map[route][][]byte // for each want, or empty if its sender did not give it
	Uncached []window.SegmentID
	Diverged *Divergence
}

var supplyTask = tasks.Define("replay.supply", func(ctx context.Context, env *tasks.Env, a supplyArgs) (supplyResult, error) {
	x, err := a.Excerpt.fetch(ctx, env, window.Supply{})
	if err != nil {
		return supplyResult{}, err
	}
	r := supplyResult{Payloads: map[route][][]byte{}, Uncached: x.Uncached}
	type wanted struct {
		want
		payload *[]byte
	}
	held, byWrite := x.SegmentsByID(), map[*window.Segment]map[uint64][]wanted{}
	for of, wants := range a.Wants {
		s := held[of.Sender]
		if s == nil || slices.Contains(x.Uncached, of.Sender) {
			continue
		}
		if r.Payloads[of] = make([][]byte, len(wants)); byWrite[s] == nil {
			byWrite[s] = map[uint64][]wanted{}
		}
		for i, w := range wants {
			byWrite[s][w.Write] = append(byWrite[s][w.Write], wanted{w, &r.Payloads[of][i]})
		}
	}
	s, err := newSession(x.Window, Options{loan: &x.loan, Progress: func(done, total uint64) { env.Progress(total+3*done, 4*total) }})
	if err != nil {
		return r, err
	}
	defer s.Close()
	var goals []goal
	for sender, wants := range byWrite {
		through := min(slices.Max(slices.Collect(maps.Keys(wants))), sender.Last)
		goals, s.total = append(goals, goal{segment: sender, through: through}), s.total+through+1-sender.First
	}
	take := func(sender *window.Segment, write *abi.Record, bytes []byte) error {
		for _, w := range byWrite[sender][write.Seq] {
			if size := uint64(len(bytes)); write.Kind == abi.Write && write.Time < w.Time && w.Offset <= size && w.Size <= size-w.Offset {
				*w.payload = slices.Clone(bytes[w.Offset:][:w.Size])
			}
		}
		return nil
	}
	x.CacheLogs(logMemory)
	err = s.run(ctx, job{goals: goals, pastRaces: true, begin: func(l *task) { l.observer = take }, end: func(*task) error { return nil }})
	if d, diverged := errors.AsType[*Divergence](err); diverged {
		r.Diverged, err = d, nil
	}
	return r, err
})

// supply has the senders that can run alone give their payloads to some readers. It reports whether any was still to be asked.
func (g *gathering) supply(ctx context.Context, readers []reader) (asked bool, _ error) {
	wanted, covers := map[*window.Segment]wanting{}, map[window.SegmentID]window.Cover{}
	for _, x := range readers {
		w := wanting{Reader: x.ID(), Senders: map[window.SegmentID]uint64{}}
		for _, sender := range x.senders {
			if g.supplied[route{x.ID(), sender.ID()}] < x.cover && g.suppliesAlone(sender) {
				w.Senders[sender.ID()] = sender.Last
			}
		}
		if len(w.Senders) > 0 {
			w.Key, w.Events = keyOf(x.Segment), x.Covered(x.cover)
			wanted[x.Segment], covers[x.ID()] = w, x.cover
		}
	}
	if len(wanted) == 0 {
		return false, nil
	}
	wants, failed, err := g.findWants(ctx, wanted)
	if err == nil {
		err = g.replaySenders(ctx, wants, failed)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, w := range wanted {
		for sender := range w.Senders {
			if !failed[sender] {
				g.supplied[route{w.Reader, sender}] = covers[w.Reader]
			} else if !g.lost[sender] {
				g.together[sender] = true
			}
		}
	}
	return true, err
}

// findWants returns them by sender, and the senders that cannot supply theirs.
func (g *gathering) findWants(ctx context.Context, wanted map[*window.Segment]wanting) (wants map[*window.Segment]map[route][]want, failed map[window.SegmentID]bool, _ error) {
	wants, failed = map[*window.Segment]map[route][]want{}, map[window.SegmentID]bool{}
	var round []tasks.Task[wantsArgs]
	for _, some := range neighbours(slices.SortedFunc(maps.Keys(wanted), byEpochAndHost), mostBatch) {
		excerpt, err := g.plan.Excerpt(nil, some)
		if err != nil {
			return nil, failed, err
		}
		args := wantsArgs{Excerpt: excerptArgs{excerpt, g.isCut}}
		for _, s := range some {
			args.Readers = append(args.Readers, wanted[s])
		}
		round = append(round, taskFor(g.Rebuilder, "the reads of", some, args))
	}
	return wants, failed, wantsTask.Run(ctx, g.dealer, round, tasks.Hooks[wantsResult]{Done: func(_ int, r wantsResult, _ string) error {
		for id, reads := range r.Stored {
			for _, read := range reads {
				g.add(id, read.Seq, read.Payload)
			}
		}
		for of, list := range r.Wants {
			sender := g.segments()[of.Sender]
			if wants[sender] == nil {
				wants[sender] = map[route][]want{}
			}
			wants[sender][of] = list
		}
		for _, id := range r.Spliced {
			failed[id] = true
		}
		return nil
	}})
}

// replaySenders gathers the payloads of some wants, and adds to the senders that have failed.
func (g *gathering) replaySenders(ctx context.Context, wants map[*window.Segment]map[route][]want, failed map[window.SegmentID]bool) error {
	senders := slices.DeleteFunc(slices.SortedFunc(maps.Keys(wants), byEpochAndHost), func(s *window.Segment) bool { return failed[s.ID()] })
	var round []tasks.Task[supplyArgs]
	var total uint64
	for _, some := range neighbours(senders, batchSize(senders, g.dealer.Cores())) {
		excerpt, err := g.plan.Excerpt(some, nil)
		if err != nil {
			return err
		}
		args := supplyArgs{excerptArgs{excerpt, g.isCut}, map[route][]want{}}
		for _, s := range some {
			maps.Copy(args.Wants, wants[s])
			total += s.Events()
		}
		round = append(round, taskFor(g.Rebuilder, "the writes of", some, args))
	}
	defer func() { g.done += total }()
	hooks := tasks.Hooks[supplyResult]{Done: func(i int, r supplyResult, worker string) error {
		g.Fail(r.Uncached...)
		s := &suspect{Unrepeated: Unrepeated{worker, r.Diverged}}
		for of, list := range round[i].Args.Wants {
			payloads := r.Payloads[of]
			if len(payloads) != len(list) || slices.ContainsFunc(payloads, func(p []byte) bool { return len(p) == 0 }) {
				failed[of.Sender], s.Args.Goals = true, append(s.Args.Goals, of.Sender)
				continue
			}
			for j, w := range list {
				g.add(of.Reader, w.Read, payloads[j])
			}
			g.fresh[of.Reader] = true
		}
		if r.Diverged != nil && worker != tasks.Here {
			g.dealer.SayOnce("diverged "+worker, sayingDiverged, worker, r.Diverged.Event)
		}
		if r.Diverged != nil && g.diverged != nil {
			g.diverged(s)
		}
		return nil
	}}
	if g.progress != nil {
		hooks.Progress = func(done, of uint64) { g.progress(g.done+done, g.done+of) }
	}
	return supplyTask.Run(ctx, g.dealer, round, hooks)
}

type keepArgs struct {
	Key   format.Hash
	Reads []byte
}

type keepResult struct{ Done bool }

var keepTask = tasks.Define("replay.keep", func(ctx context.Context, env *tasks.Env, a keepArgs) (keepResult, error) {
	return keepResult{true}, env.Fetching(ctx, func() error {
		env.Store(ctx, a.Key, a.Reads)
		return nil
	})
})

// store keeps what was gathered in each reader's own cluster, where its wants are read.
func (g *gathering) store(ctx context.Context) error {
	var round []tasks.Task[keepArgs]
	for id := range g.fresh {
		reads, err := tasks.Encode(g.readsOf(id))
		if err != nil {
			return err
		}
		s := g.segments()[id]
		round = append(round, taskFor(g.Rebuilder, "storing the reads of", []*window.Segment{s}, keepArgs{keyOf(s), reads}))
	}
	return keepTask.Run(ctx, g.dealer, round, tasks.Hooks[keepResult]{})
}

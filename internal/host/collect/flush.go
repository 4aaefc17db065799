package collect

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A flush is the work towards one promise. It changes the collector only as it commits, so one
// that fails is simply dropped.
type flush struct {
	*Collector
	orphan   string // if not empty, one was seen since the last flush
	sighting hostdir.Sighting
	time     int64 // what is to be promised
	latest   int64 // no event in the views can rightly be stamped later
	now      int64 // the host's clock, once the views were taken
	heard    int64 // and the recorders'

	setBack, doubted int64 // as in the bookmark
	unfollowed       []format.Unfollowed

	marks map[format.ProcessID]mark
	views map[format.ProcessID]view

	log  splitLog
	runs map[format.ProcessID][]format.Run

	underPressure bool                        // see isUnderPressure
	cached        map[format.ProcessID]uint64 // how far each cache's ring has been read

	listing inventory.Listing
	ledger  inventory.Ledger

	traffic traffic
	clocks  readings
}

// A view is a ring as it was once its floor had been raised.
type view struct {
	hostdir.State
	alive bool
}

func (f *flush) run(ctx context.Context) error {
	if err := f.look(); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(f.marks)) {
		f.beginFrames(id)
		for f.read(id) {
			f.endFrames(id)
			if err := f.commit(ctx, f.backlog(), false); err != nil {
				return err
			}
			f.beginFrames(id)
		}
		if err := f.settle(id); err != nil {
			return err
		}
		f.log.endProcess(id)
		f.endFrames(id)
	}
	if err := f.images.work(ctx, f.marks); err != nil {
		return err
	}
	f.clocks.drained = f.clocks.began
	return f.commit(ctx, f.promise(), true)
}

// look raises the floors, and notes how far each ring must be read to keep the promise.
func (f *flush) look() error {
	if f.checkClockJump(f.time) != nil {
		if err := errors.Join(f.followRings(), f.checkClockJump(f.time)); err != nil {
			return err
		}
	}
	f.beginDraining()
	f.dir.RaiseFloor(f.time)
	if err := f.openRings(); err != nil {
		return err
	}
	f.views, f.runs = map[format.ProcessID]view{}, map[format.ProcessID][]format.Run{}
	for id, ring := range f.rings {
		// A dead process's floor is left alone, since its Exit is stamped from it.
		if ring.Alive() {
			ring.RaiseFloor(f.time)
			f.views[id] = view{State: ring.SettledState(), alive: true}
		} else {
			f.views[id] = view{State: ring.State()}
		}
		if _, marked := f.marks[id]; !marked {
			f.marks[id] = mark{Process: ring.Process, LibraryOnly: f.views[id].Signal == abi.UnknownEnd}
		}
	}
	f.underPressure, f.cached = f.isUnderPressure(), map[format.ProcessID]uint64{}
	return f.readClock()
}

// firstCheckpoint is the number of the event that follows a Start.
const firstCheckpoint = 1

const lastSignal = 64

// maxSeq leaves room after any event for those that the collector adds.
const maxSeq = 1 << 62

// read moves a process's records to the log. It reports whether it stopped because the log or the summary is full.
func (f *flush) read(id format.ProcessID) (full bool) {
	m, ring := f.marks[id], f.rings[id]
	if m.Damaged || m.Exited || ring == nil {
		return false
	}
	var refused, err error
	making, withdrawn := f.views[id].Making, f.views[id].Withdrawn
	m.At, err = ring.Read(m.At, f.views[id].Head, f.buffer, func(r *abi.Record) bool {
		switch full = f.log.Size() >= f.maxLog || f.traffic.connectionCount >= maxConnections; {
		case full || m.Exited:
			return false
		case r.Seq > maxSeq:
			refused = errors.New("its ring holds an event with an impossible number")
		case m.Astray != 0:
			refused = f.passOver(&m, r)
		case r.Time > f.latest:
			refused = errors.New("its clock is far ahead of the fleet's")
		default:
			if r.Seq != 0 && (r.Seq == making || r.Seq == withdrawn) && mayBeUnmade(r) && !ring.Made(r, maps.Values(f.rings)) {
				r.Flags |= abi.Unmade // a collector that says this again may know better, and both are true
			}
			refused = f.add(&m, r)
		}
		return refused == nil
	})
	if err := errors.Join(err, refused); err != nil && !m.Exited {
		m.damage(f.saved.Promised, err.Error())
	}
	f.marks[id] = m
	return full
}

// mayBeUnmade reports whether a record that was written before its call says more than the process's death would bring about.
func mayBeUnmade(r *abi.Record) bool {
	succeeds := r.Result >= 0 || r.Result == -int64(syscall.EINPROGRESS)
	return r.Kind != abi.Pending && succeeds && r.Op != kernel.SysClose && r.Op != kernel.SysShutdown
}

func (f *flush) add(m *mark, r *abi.Record) (err error) {
	id, inRing := m.Process.ID, r
	if r.Kind != abi.Write && r.HasEnvelope() { // only the summary needs it
		r = new(*r)
		r.DropEnvelope()
	}
	if f.runs[id], err = m.Add(f.runs[id], r); err != nil {
		return err
	}
	f.log.Append(id, r)
	f.framer.add(f.runs[id], r)
	f.noteTraffic(m, inRing)
	f.noteReading(m, r)
	m.Mono, m.Wall, m.Gap = r.Mono, r.Wall, nil
	if r.Seq == 0 {
		m.Born = r.Time
	}
	if r.Kind == abi.Checkpoint {
		m.Pending = append(slices.Clip(m.Pending), r.Seq)
	}
	return nil
}

// settle accounts for what a ring that has been read does not say in its records: that events are
// being lost, or that its process is dead.
func (f *flush) settle(id format.ProcessID) error {
	m, v, ring := f.marks[id], f.views[id], f.rings[id]
	defer func() { f.marks[id] = m }()
	if m.Exited || m.Unborn {
		return nil
	}
	if m.Astray != 0 {
		m.Gap = m.strayed()
	} else if !m.Damaged {
		m.Gap = nil
		if v.Gap != nil && v.Gap.First >= m.Next {
			m.Gap = &format.Hole{First: m.Next, From: v.Gap.From, Cause: v.Gap.Cause, Code: format.CodeOf(v.Gap.Cause)}
		}
	}
	if ring == nil {
		m.damage(f.saved.Promised, lostFolder)
	}
	if v.alive {
		return nil
	}
	if m.Next == 0 && m.Gap == nil {
		m.Unborn = true
		return nil
	}
	// The end must be stamped above every promise that had the process alive. It is made from the
	// ring, and not the clock, so that a collector which says it again says the same.
	end := abi.Record{Seq: m.Next, Time: max(m.Time, min(v.Floor, f.time)+1, f.saved.Promised+1), Mono: m.Mono, Wall: m.Wall}
	if m.Gap == nil && v.Printing != 0 {
		if m.Died == 0 { // the file may change, so it is searched only once
			m.Prints, m.Unprinted = ring.LastPrints(maps.Values(f.rings))
			if err := f.noteDeath(&m); err != nil {
				return err
			}
		}
		if !m.Unprinted {
			m.Gap = &format.Hole{First: m.Next, From: end.Time, Cause: abi.EndedPrinting}
		}
		for _, output := range m.Prints {
			output.Seq, output.Time, output.Mono, output.Wall = m.Next, end.Time, end.Mono, end.Wall
			if err := f.add(&m, &output); err != nil {
				return err
			}
		}
		m.Prints = nil
	}
	if gap := m.Gap; gap != nil {
		if m.Died == 0 {
			if err := f.noteDeath(&m); err != nil {
				return err
			}
		}
		end.Time = max(end.Time, gap.From, m.Died)
		// What was lost may be stamped ahead of the clock. A ring that is damaged, or of 0.3, does not say how far.
		if limit := m.Died + f.dir.MaxAhead(); m.Damaged || v.Gap != nil && v.LostLatest == 0 {
			end.Time = max(end.Time, limit)
		} else if v.Gap != nil {
			end.Time = max(end.Time, min(v.LostLatest, limit))
		}
		if m.Astray == 0 { // the effects of a tag from the future outlive its reader
			end.Time = max(end.Time, min(v.Wary, m.Died+f.dir.MaxAhead()*abi.LongestWait))
		}
		hole := end
		hole.Kind, hole.Sent, hole.Result, hole.Data = abi.Hole, m.Next, gap.From, []byte(gap.Cause)
		if err := f.add(&m, &hole); err != nil {
			return err
		}
	}
	m.Stillborn = m.Next == firstCheckpoint+1 && m.Segment == firstCheckpoint && m.Level == format.LevelExact
	end.Kind, end.Seq, end.Result = abi.Exit, m.Next, -int64(syscall.SIGKILL)
	if v.Signal != 0 && v.Signal <= lastSignal {
		end.Result = -int64(v.Signal)
	} else if v.Signal == abi.UnknownEnd {
		end.Flags |= abi.LibraryOnly
	}
	return f.add(&m, &end)
}

// noteDeath fixes when a process died in a hole. Its ring does not say for how long it ran on
// unrecorded, so the hole lasts until now. That goes in the bookmark before it is said, so that a
// collector which says it again says the same.
func (f *flush) noteDeath(m *mark) error {
	m.Died = f.now
	saved := f.saved.Marks[m.Process.ID]
	saved.Process, saved.Died, saved.Unprinted, saved.Prints = m.Process, m.Died, m.Unprinted, m.Prints
	f.saved.Marks[m.Process.ID] = saved
	return f.save(f.saved)
}

// commit hands the sink what has been read, in a summary that has only its promise so far. Last says that it ends the flush.
func (f *flush) commit(ctx context.Context, s *format.Summary, last bool) error {
	if err := f.log.store(ctx, f.sink, s); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(f.marks)) {
		if m := f.marks[id]; !m.past(s.Since) && (m.Next > 0 || m.Gap != nil) || len(f.runs[id]) > 0 {
			s.Reports = append(s.Reports, f.report(id))
		}
	}
	f.traffic.behind = s.Time <= s.Since
	s.Peers, s.Addresses, s.ListsAddresses = f.listPeers(), f.listAddresses(), true
	idle := f.stateInventory(s, last)
	f.reportClocks(s)
	f.coverUnknownStamps(s)
	s.Unconfirmed, s.Unfollowed = f.doubted != 0, f.unfollowed
	orphan := f.reportOrphan(s)
	if s.Farewell = idle && f.mayLeave(s); s.Farewell { // no later statement will come, and nothing is listed
		s.Statement.Through, f.ledger.Through = s.Time, s.Time
	}
	if err := f.sink.Commit(ctx, s); err != nil {
		return err
	}
	if f.config.Cache != nil {
		f.config.Cache.Flushed(s)
	}
	f.left = s.Farewell
	f.ranTo = 0 // the clock may yet be set back
	clear(f.runs)
	if f.config.Untagged != nil {
		f.tellUntagged()
	}
	f.commitTraffic()
	if t := f.config.Translator; t != nil {
		t.Forget(s.Time)
	}
	b := bookmark{
		Promised: s.Time, Flushed: true, Orphan: orphan, Sighting: f.sighting, LostThrough: f.saved.LostThrough,
		Clock: f.now, SetBack: f.setBack, Doubted: f.doubted, Unfollowed: f.unfollowed, Marks: maps.Clone(f.marks), Inventory: f.ledger,
	}
	if err := f.save(b); err != nil {
		return err
	}
	for id, position := range f.cached {
		f.rings[id].ReleaseCache(position)
	}
	clear(f.cached)
	return f.free()
}

func (f *flush) report(id format.ProcessID) format.Report {
	m, v := f.marks[id], f.views[id]
	r := format.Report{
		Process: m.Process, Runs: f.runs[id], Next: m.Next, Latest: m.Time, Exited: m.Exited, Gap: m.Gap,
		Level: m.Level, Cause: m.Cause, Vitals: v.Vitals,
	}
	r.Host, r.Cluster = f.config.Host, f.config.Cluster // the mark may be from an agent with another name
	if len(r.Runs) > 0 && v.TagBytes >= m.TagBytes && v.TaggedWrites >= m.TaggedWrites {
		r.TagBytes, r.TaggedWrites = v.TagBytes-m.TagBytes, v.TaggedWrites-m.TaggedWrites
		m.TagBytes, m.TaggedWrites = v.TagBytes, v.TaggedWrites
	}
	if v.Offloaded > m.Offloaded {
		r.Offloaded, m.Offloaded = v.Offloaded-m.Offloaded, v.Offloaded
	}
	for _, seq := range m.Pending {
		image, known := f.images.fate(hostdir.Checkpoint{Process: id, Seq: seq})
		if image.Lost != "" && m.Stillborn {
			image.Lost = format.Stillborn
		} else if image.Lost != "" && seq == firstCheckpoint && v.alive && !f.rings[id].Alive() {
			known = false // it has died since the view, and the next flush will know whether it did anything
		}
		if known {
			r.Images = append(r.Images, image)
		} else {
			r.Pending = append(r.Pending, seq)
		}
	}
	m.Pending = r.Pending
	f.marks[id] = m
	return r
}

package baseline

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// margin is how long before the change and after the rerun's end the traffic between recorded
// processes is studied, in µs. Beyond it, all that matters is who is connected to whom.
const margin = 2_000_000

// quiet is how long a process must make no event for it to be called silent, in µs.
const quiet = 100_000

// Study fills in those lives.
func Study(w *window.Window, lives []*Life, from, until int64) error {
	c := &fleetScan{change: from, from: from - margin, until: until + margin, lives: map[uint64]*Life{}, links: links.New(w)}
	for _, l := range lives {
		if c.lives[uint64(l.Process.ID)] = l; l.Segments[0].First > 0 {
			c.begun = max(c.begun, l.Segments[0].From)
		}
	}
	if err := c.pairConnections(w, lives); err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	// A host's processes share their chunks, which are so unpacked once.
	byHost := func(a, b *Life) int { return cmp.Compare(a.Process.Host, b.Process.Host) }
	for _, life := range slices.SortedStableFunc(slices.Values(lives), byHost) {
		g.Go(func() error { return life.study(w, c) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	c.join(lives)
	findLastStalls(lives)
	for _, l := range lives {
		l.settleSlowCalls()
	}
	return nil
}

// A fleetScan is what all the lifeScans share.
type fleetScan struct {
	change      int64
	begun       int64            // the last checkpoint from which a life resumes
	from, until int64            // with their margins
	lives       map[uint64]*Life // by process
	links       *links.Table
}

// resent reports whether a rerun makes the write that a read names, or would if it went on.
func (c *fleetScan) resent(read *abi.Record) bool {
	l := c.lives[read.Peer]
	return l != nil && read.Sent > l.Segments[0].First && read.Flags&abi.Tagged != 0
}

// A lifeScan follows one life's descriptors and jobs through its log.
type lifeScan struct {
	*Life
	*fleetScan
	troubles
	segment   *window.Segment
	carried   map[uint64]bool // see carries
	open      map[int32]*Opening
	closedAt  map[int32]uint64
	copiedAt  map[int32]uint64 // the last dup that gave each descriptor
	pending   map[int64]abi.Record
	diskJobs  map[int64]SlowCall // those of pending that are on files
	jobDoneAt map[abi.Op]int64   // when one of them last ended
	last      abi.Record
	wait      Stall // its last, whether or not it had work then
}

func (l *Life) study(w *window.Window, fleetScan *fleetScan) error {
	l.Writes, l.Asks = map[uint64]*Write{}, map[uint64]*Exchange{}
	l.answers, l.durations, l.immediate = map[question][]abi.Record{}, map[abi.Op][]int64{}, map[abi.Op]int{}
	l.Randoms, l.fileChanges = map[uint32][]byte{}, map[abi.FileID][]Change{}
	l.lastChangeBy = map[uint32]uint64{}
	l.readers, l.Tempo.from = map[uint64][]*Opening{}, fleetScan.from
	st := lifeScan{Life: l, fleetScan: fleetScan, open: map[int32]*Opening{}, closedAt: map[int32]uint64{}, pending: map[int64]abi.Record{}}
	st.copiedAt = map[int32]uint64{}
	st.going, st.diskJobs, st.jobDoneAt = map[troubleKey]*Trouble{}, map[int64]SlowCall{}, map[abi.Op]int64{}
	for _, s := range l.Segments {
		c := w.Records(s)
		for st.segment = s; c.Next(); {
			if format.IsLastPrint(&c.Record) { // it has the time of the exit, and says nothing of the process's pace
				continue
			}
			st.read(l.AsLinked(&c.Record))
			if st.last = c.Record; c.Record.Time < st.change {
				l.Resumes = c.Record.Seq + 1
			}
		}
		if err := c.Err(); err != nil {
			return err
		}
	}
	for _, d := range l.durations {
		slices.Sort(d)
	}
	l.LastAt, l.idleAt = st.last.Time, st.wait.From
	if err := st.readAhead(w); err != nil {
		return err
	}
	return st.noteSilence(w)
}

// noteTiming adds the time that led up to r to the process's tempo. A process that is resumed takes
// a checkpoint first if one is due, so that time counts from the last answer.
func (st *lifeScan) noteTiming(r *abi.Record) {
	since := cmp.Or(st.toldAt, st.last.Time)
	if since != 0 {
		st.Tempo.step(since, r, st.until)
		st.noteSlice(r.Time-since, r)
	}
	st.Tempo.burst.Pass(r)
	if r.Op == abi.OpWait {
		st.wait = Stall{since, r.Time}
		if r.Kind == abi.Poll && r.Offset != 0 && r.Time >= st.from && since <= st.until {
			st.Tempo.timedOut(st.wait, r.Time-int64(r.Offset))
		}
	}
}

func (st *lifeScan) read(r *abi.Record) {
	st.noteTiming(r)
	st.Headers.take(r)
	st.noteOffloading(r)
	st.notePeer(r)
	if format.IsAnswer(r) {
		st.toldAt = r.Time
	}
	if r.Wall != 0 && r.Time >= st.from {
		st.LeastWall, st.MostWall = min(cmp.Or(st.LeastWall, r.Wall), r.Wall), max(cmp.Or(st.MostWall, r.Wall), r.Wall)
	}
	switch r.Kind {
	case abi.Checkpoint:
		if r.Seq == st.Segments[0].Checkpoint {
			st.inherit(r)
		}
		st.Fates = append(st.Fates, own(r))
	case abi.Fault:
		if r.IsFiring() {
			st.LastFault = r.Seq
			break
		}
		st.Standing.Take(r)
		st.Fates = append(st.Fates, own(r))
	case abi.Signal:
		st.Fates = append(st.Fates, own(r))
	case abi.Exit:
		st.endPrints(r)
		// A kill is stamped with the last time at which the agent knew the process to be alive.
		if st.Ends = true; r.Op != abi.OpExit {
			killed := *r
			killed.Time = max(r.Time, st.last.Time+1)
			st.Fates = append(st.Fates, killed)
			if r.Time-st.last.Time >= quiet {
				st.SilentFrom, st.SilentUntil = st.last.Time, r.Time
			}
			st.QuietEnd = st.SilentFrom != 0 || st.wait.To-st.wait.From >= quiet
		}
	case abi.Pending:
		st.pending[r.Result] = *r
		st.noteJob(r)
		if r.Op == kernel.SysRead && r.Flags&abi.Late == 0 {
			st.opening(r).Blocks = true
		}
		if r.Op == kernel.SysClose {
			st.syscall(r)
		}
	case abi.Poll:
		st.poll(r)
	case abi.Send, abi.Deliver:
		if r.Kind == abi.Deliver && r.Time >= st.change && r.Time <= st.until {
			st.Deliveries = append(st.Deliveries, Delivery{PlaceOf(r, st.open[r.FD]), r.Seq, r.Peer, r.Time, crc32.ChecksumIEEE(r.Data), cmp.Or(r.Result, int64(r.Seq))})
		}
		const http1 = 1 << 31 // and even; see package rpc
		if stream := r.Stream >> 32; r.FD >= 0 && (stream&http1 == 0 || stream%2 == 1) {
			o := st.opening(r)
			o.FreeFrom = cmp.Or(o.FreeFrom, r.Seq)
		} else if r.FD >= 0 {
			st.opening(r).HTTP1 = true
		}
		if r.FD >= 0 && r.Flags&abi.Reply == 0 {
			st.noteRequest(r)
		} else if r.FD >= 0 {
			st.noteReply(r)
		}
	case abi.Output:
		st.noteTrouble(r, st.open[r.FD])
		if r.Offset != 0 {
			st.opening(r).Output = r.Offset
		}
	case abi.Read, abi.Write, abi.Syscall:
		if r.Kind == abi.Syscall && r.Flags&abi.Collect == 0 {
			st.immediate[r.Op]++
		}
		st.syscall(r)
	}
}

func (st *lifeScan) inherit(checkpoint *abi.Record) {
	sockets := map[socketKey]*Opening{}
	for data := slices.Clone(checkpoint.Data); ; {
		d, local, remote, rest, ok := abi.NextDescriptor(data)
		if data = rest; !ok {
			return
		}
		if pair, ok := st.paired[d.Conn]; ok && d.Type == abi.Stream {
			d.Conn, d.Peer, d.Traits, d.Wrote = pair.ClientConn, uint64(pair.Peer), d.Traits|abi.IsTagged, 0
		}
		at, named := keyOf(&d, local, remote)
		if o := sockets[at]; named && o != nil {
			st.share(o, d.FD)
			o.Copies = append(o.Copies, d.FD)
			continue
		}
		o := st.add(d.FD, d.Type, &abi.Record{Time: checkpoint.Time})
		if named {
			sockets[at] = o
		}
		o.Descriptor, o.Local, o.Remote, o.position = d, local, remote, d.Offset
		o.reads, o.writes = tagging{began: d.Heard != 0, named: d.Heard}, tagging{began: d.Wrote != 0}
		if d.Type == abi.File {
			o.File = abi.FileIDOf(d.Conn, d.Peer)
		}
		o.Refused = d.Traits&abi.IsDialling != 0 // until it is seen to connect
	}
}

func (st *lifeScan) poll(r *abi.Record) {
	for b := range slices.Chunk(r.Data[:len(r.Data)&^3], 4) {
		if w := abi.Wakeup(binary.LittleEndian.Uint32(b)); w&abi.JobDone != 0 {
			n := int64(w >> abi.WakeupShift)
			st.noteJobDone(n, r.Time)
			began, ok := st.pending[n]
			if delete(st.pending, n); ok && began.Flags&abi.Late == 0 { // a late call is not typical of its kind
				st.durations[began.Op] = append(st.durations[began.Op], r.Time-began.Time)
			}
			st.Jobs = append(st.Jobs, Job{Number: n, Began: began.Seq, End: r.Seq, EndedAt: r.Time})
		}
	}
}

// endPrints ends the slow prints that an exit has collected before their Wakeups. A rerun may not exit there.
func (st *lifeScan) endPrints(exit *abi.Record) {
	for _, n := range slices.Sorted(maps.Keys(st.pending)) {
		if began := st.pending[n]; began.Flags&abi.Dry != 0 {
			st.Jobs = append(st.Jobs, Job{Number: n, Began: began.Seq, End: exit.Seq, EndedAt: exit.Time})
		}
	}
}

func (st *lifeScan) add(fd int32, t abi.DescriptorType, r *abi.Record) *Opening {
	o := &Opening{Life: st.Life, Opened: r.Seq, OpenedAt: r.Time, Closed: math.MaxUint64, KnownSize: -1, descriptors: 1}
	o.FD, o.Type = fd, t
	st.open[fd], st.HighestFD = o, max(st.HighestFD, fd)
	st.Openings = append(st.Openings, o)
	return o
}

// opening is the one that r is about. One that nothing was seen to open is a device.
func (st *lifeScan) opening(r *abi.Record) *Opening {
	if o := st.open[r.FD]; o != nil {
		return o
	}
	return st.add(r.FD, abi.Device, &abi.Record{Seq: st.closedAt[r.FD], Time: r.Time})
}

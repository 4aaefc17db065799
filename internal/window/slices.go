package window

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// Pairing a long window at once holds all its messages, and its sweep runs on one core. So such a window is divided at SEAMS,
// which are the same instants for every window, and each SLICE between two is paired by itself, with some overlap.
// A slice gives the stamps that fall within it, and the links of the reads that were recorded within it.
//
// Invariant: two slices that meet put every event on the same side of their seam. Each has then ordered its own events, and
// has no effect of the other's later ones, so their stamps joined respect every cause that either found. That is checked
// and never assumed: two slices that disagree are paired again as one.

// Seams says where they fall: at Offset after each multiple of Every, in µs. The zero value has none.
// Offset should be SeamLookBack after a round of checkpoints has ended, so that a slice reads only one epoch's segments whole.
type Seams struct{ Every, Offset int64 }

// SeamsAfterRounds returns seams that are whole epochs and at least some time apart, given how long a round of checkpoints takes in µs.
func SeamsAfterRounds(apart, epoch time.Duration, round int64) Seams {
	return Seams{Every: ((apart + epoch - 1) / epoch * epoch).Microseconds(), Offset: round + SeamLookBack}
}

const (
	// SeamLookBack is how long before a slice its logs hold every event, in µs. Stamps that rise by more near a seam undo it.
	SeamLookBack = 3_000_000
	// seamLookAhead is the same after a slice. A cause may be stamped MaxSkew after its effect.
	seamLookAhead = pairing.MaxSkew + SeamLookBack
	// shortestSlice keeps a seam away from all that the window's own ends affect.
	shortestSlice = endReach + pairing.MaxSkew
)

// A slice is the stamps after one and through another.
type slice struct{ after, through int64 }

// noSeam and its negative stand for the window's own ends. They leave room to add to.
const noSeam = math.MaxInt64 / 2

var unsliced = slice{-noSeam, noSeam}

// IsLong reports whether the window may have two seams, which are at least a minute apart.
func (m *Manifest) IsLong() bool { return m.To-m.From >= 60_000_000+2*shortestSlice }

// slices divides the window's time. One with a single seam is left whole, since no other window would have either half.
func (m *Manifest) slices() (all []slice) {
	seams, last := m.choice.Seams, unsliced.after
	if seams.Every == 0 {
		return []slice{unsliced}
	}
	first := (m.From+shortestSlice-seams.Offset+seams.Every-1)/seams.Every*seams.Every + seams.Offset
	for seam := first; seam <= m.To-shortestSlice; seam += seams.Every {
		all, last = append(all, slice{last, seam}), seam
	}
	if len(all) < 2 {
		return []slice{unsliced}
	}
	return append(all, slice{last, unsliced.through})
}

// taskOf returns the task that pairs some segments for a slice.
func (m *Manifest) taskOf(s slice, chosen func(*Segment) bool) *OrderTask {
	t := &OrderTask{slice: s, start: cmp.Or(m.start, pairing.StartAt(m.From)), cut: m.To, partial: m.Partial(), peers: m.Peers}
	isLast, reach, begins := s.through == noSeam, s.through+seamLookAhead, int64(noSeam)
	if complete := s.after - SeamLookBack; s.after != -noSeam {
		t.start = pairing.Start{Time: s.after + 1, Complete: complete, Doubted: complete}
	}
	if s.after == -noSeam {
		t.gaps = m.gapsInRunUp()
	}
	t.partial = t.partial || len(t.gaps) > 0
	if !isLast {
		t.cut = reach + pairing.MaxSkew
	}
	processes, later := m.ordered()
	for _, p := range processes {
		l := orderLog{Process: &Process{Process: p.Process}, lacked: math.MaxInt64}
		reachesEnd := isLast && (len(p.Segments) == 0 || chosen(p.Segments[len(p.Segments)-1]))
		for i, segment := range p.Segments {
			if !chosen(segment) || segment.From > reach || len(segment.Logs) == 0 {
				continue
			}
			parts := segment.Logs[:min(segment.Reaching(reach)+1, len(segment.Logs))]
			to := parts[len(parts)-1].To
			if reachesEnd && i == len(p.Segments)-1 {
				parts = slices.Concat(parts, p.ahead)
			}
			l.add(segment, parts, to)
			begins = min(begins, segment.From)
		}
		l.own = pairing.Events{First: l.firstAfter(s.after), After: l.firstAfter(s.through)}
		if reachesEnd {
			for _, segment := range later[p] {
				l.add(segment, segment.Logs, segment.From)
			}
		}
		if l.whole = reachesEnd && p.Vanished == 0 && !m.isOnAbsentHost(p); isLast {
			l.own.After = math.MaxUint64
		}
		if t.partial {
			l.lacked = m.firstLacked(p)
		}
		if len(l.Segments) > 0 || s == unsliced {
			t.logs = append(t.logs, l)
		}
	}
	for i := range t.logs { // only its order among the slice's own times matters
		switch l := &t.logs[i]; {
		case l.lacked < begins:
			l.lacked = 0
		case l.lacked != math.MaxInt64:
			l.lacked = min(l.lacked, t.cut)
		}
	}
	// A host's processes share their chunks, which are so unpacked once.
	slices.SortStableFunc(t.logs, func(a, b orderLog) int { return cmp.Compare(a.Host, b.Host) })
	if t.scales = m.scales; m.scales != nil && s != unsliced {
		begins = min(begins, max(s.after, m.From)) // it may have no log, or only those that follow the cut
		t.scales = m.scales.Within(begins-pairing.MaxSkew, reach+pairing.MaxSkew)
	}
	return t
}

func (l *orderLog) add(s *Segment, parts []Part, to int64) {
	l.Segments = append(l.Segments, &Segment{Process: l.Process, First: s.First, From: s.From, To: to, Contents: Contents{Logs: parts}})
}

// firstAfter returns the event that follows the last part which ends by a time, or 0.
func (l *orderLog) firstAfter(t int64) (seq uint64) {
	for _, s := range l.Segments {
		for _, part := range s.Logs {
			if part.To > t || part.To == 0 { // the log ahead has no times
				return seq
			}
			seq = part.Last + 1
		}
	}
	return seq
}

// sliceTask is taskOf for all the segments that a slice needs.
func (m *Manifest) sliceTask(s slice) *OrderTask {
	since := m.logsSince(s)
	return m.taskOf(s, func(segment *Segment) bool { return segment.To >= since })
}

// logsSince returns the time from which a slice needs every log. A process that was paused across its start may, when it
// wakes, accept connections and read datagrams from any time since its pause began.
func (m *Manifest) logsSince(s slice) int64 {
	complete := s.after - SeamLookBack
	since, roundBegan := complete, s.after-m.choice.Seams.Offset
	for _, p := range m.Processes {
		paused := int64(0) // the end of the last part before the slice's logs are complete, while no event is lacking after it
		for i, segment := range p.Segments {
			if i > 0 && segment.First != p.Segments[i-1].Last+1 {
				paused = 0
			}
			n := segment.Reaching(complete)
			if n > 0 {
				paused = segment.Logs[n-1].To
			}
			if n == len(segment.Logs) {
				continue
			}
			if paused != 0 && paused < roundBegan && segment.Logs[n].From <= s.through+seamLookAhead {
				since = min(since, paused)
			}
			break
		}
	}
	return since
}

// A pairer runs the tasks of one window, each once.
type pairer struct {
	run    Orderer
	atOnce int
	known  sync.Map // *Ordering by askedFor, so that a second plan of the window repeats no slice that it shares
}

type askedFor struct {
	key      format.Hash
	onlyEnds bool
}

// A paired is a task and its result.
type paired struct {
	*OrderTask
	byID map[format.ProcessID]*Ordered
}

// newPairer returns one that uses the Choice's Orderer, or else runs tasks here, once fetch has made their chunks ready.
func newPairer(c Choice, fetch func(context.Context, *OrderTask) error, chunk func(format.Hash) ([]byte, error)) *pairer {
	if c.Orderer != nil {
		const inFlight = 32
		return &pairer{run: c.Orderer, atOnce: inFlight}
	}
	// A task keeps about this many cores busy, since its sweep has one.
	const coresPerTask, most = 4, 4
	return &pairer{atOnce: min(runtime.GOMAXPROCS(0)/coresPerTask+1, most), run: func(ctx context.Context, t *OrderTask) (*Ordering, error) {
		if err := fetch(ctx, t); err != nil {
			return nil, err
		}
		return t.run(chunk)
	}}
}

// once runs a task, unless it has been run for a slice already.
func (p *pairer) once(ctx context.Context, t *OrderTask) (*Ordering, error) {
	if t.slice == unsliced {
		return p.run(ctx, t)
	}
	key := askedFor{format.Sum(t.encodeLogs()), t.onlyEnds}
	if known, ok := p.known.Load(key); ok {
		return known.(*Ordering), nil
	}
	o, err := p.run(ctx, t)
	if err == nil {
		p.known.Store(key, o)
	}
	return o, err
}

func (p *pairer) pair(ctx context.Context, t *OrderTask) (paired, error) {
	o, err := p.once(ctx, t)
	if err != nil {
		return paired{}, err
	}
	result := paired{t, make(map[format.ProcessID]*Ordered, len(t.logs))}
	for i, l := range t.logs {
		result.byID[l.ID] = &o.Logs[i]
	}
	return result, nil
}

// each pairs some tasks, which it makes only when their turn comes. It passes over a nil one.
func (p *pairer) each(ctx context.Context, n int, task func(i int) *OrderTask) ([]paired, error) {
	all := make([]paired, n)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(p.atOnce)
	for i := range n {
		g.Go(func() (err error) {
			if t := task(i); t != nil && ctx.Err() == nil {
				all[i], err = p.pair(ctx, t)
				return err
			}
			return ctx.Err()
		})
	}
	return all, g.Wait()
}

// findings are those of a window's slices, in order.
type findings []paired

// find pairs a window's events: all of them, or only those that may cross its ends.
func (p *pairer) find(ctx context.Context, m *Manifest) (findings, error) {
	all := m.slices()
	if len(all) == 1 {
		return p.findAmong(ctx, m, m.isOrdered)
	}
	if m.InPart() {
		ends := []slice{all[0], all[len(all)-1]}
		return p.each(ctx, len(ends), func(i int) *OrderTask {
			t := m.sliceTask(ends[i])
			t.onlyEnds = true
			return t
		})
	}
	for {
		found, err := p.each(ctx, len(all), func(i int) *OrderTask { return m.sliceTask(all[i]) })
		if err != nil {
			return nil, err
		}
		if all = findings(found).agreed(); len(all) == len(found) {
			return p.linkLate(ctx, m, found)
		}
	}
}

// findAmong pairs some segments at once.
func (p *pairer) findAmong(ctx context.Context, m *Manifest, chosen func(*Segment) bool) (findings, error) {
	found, err := p.pair(ctx, m.taskOf(unsliced, chosen))
	return findings{found}, err
}

// A socket is one process's end of a connection.
type socket struct {
	process format.ProcessID
	conn    uint64
}

// agreed returns the slices, without each seam at which they disagree: on the side of some event, or on who is at the other end of a connection.
func (f findings) agreed() (all []slice) {
	type naming struct {
		peer  uint64
		slice int
	}
	named, undone := map[socket]naming{}, make([]bool, len(f)) // the seam before each slice
	for i, this := range f {
		for id, o := range this.byID {
			undone[i] = undone[i] || i > 0 && o.CrossesStart != f[i-1].of(id).CrossesEnd
			if i+1 < len(f) && o.CrossesEnd != f[i+1].of(id).CrossesStart {
				undone[i+1] = true
			}
			for _, pair := range o.Pairs {
				before, known := named[socket{id, pair.Conn}]
				if pair.Peer == 0 {
					continue
				}
				for j := before.slice + 1; known && before.peer != pair.Peer && j <= i; j++ {
					undone[j] = true
				}
				named[socket{id, pair.Conn}] = naming{pair.Peer, i}
			}
		}
	}
	for i, this := range f {
		if undone[i] {
			all[len(all)-1].through = this.through
		} else {
			all = append(all, this.slice)
		}
	}
	return all
}

var nothingOrdered = new(Ordered)

func (p paired) of(id format.ProcessID) *Ordered { return cmp.Or(p.byID[id], nothingOrdered) }

// raises returns a process's, in order.
func (f findings) raises(id format.ProcessID) (all []pairing.Raise) {
	for _, this := range f {
		all = append(all, decodeRaises(this.of(id).Raises)...)
	}
	return all
}

// links returns a process's, in order.
func (f findings) links(id format.ProcessID) (all []Link) {
	for _, this := range f {
		all = append(all, decodeLinks(this.of(id).Links)...)
	}
	return all
}

// pairs returns a process's, in order. A connection that is idle for a slice is paired only by the others.
func (f findings) pairs(id format.ProcessID) []pairing.Pair {
	if len(f) == 1 {
		return f[0].of(id).Pairs
	}
	byConn := map[uint64]pairing.Pair{}
	for _, this := range f {
		for _, pair := range this.of(id).Pairs {
			if before, known := byConn[pair.Conn]; known {
				pair.First = min(pair.First, before.First)
				if before.Peer != 0 {
					pair.Peer, pair.ClientConn = before.Peer, before.ClientConn
				}
			}
			byConn[pair.Conn] = pair
		}
	}
	for _, this := range f {
		for _, end := range this.of(id).Ends {
			if pair, known := byConn[end.Conn]; known {
				pair.First, pair.Last = min(pair.First, end.First), end.Last
				byConn[end.Conn] = pair
			}
		}
	}
	return slices.SortedFunc(maps.Values(byConn), pairing.ComparePairs)
}

// remotes returns a process's. A connection may be a recorded process's if any slice found that it may.
func (f findings) remotes(id format.ProcessID) pairing.Remotes {
	all, recorded := pairing.Remotes{}, map[uint64]bool{}
	for _, this := range f {
		for address, isRecorded := range this.of(id).Remotes {
			all.Note(address, isRecorded)
		}
		for _, end := range this.of(id).Ends {
			recorded[end.Conn] = recorded[end.Conn] || end.Recorded
		}
	}
	for _, this := range f {
		for _, end := range this.of(id).Ends {
			all.Note(end.Remote, recorded[end.Conn])
		}
	}
	return all
}

// rise returns the most by which any stamp of some processes has risen.
func (f findings) rise(processes []*Process) (most int64) {
	for _, this := range f {
		for _, p := range processes {
			most = max(most, this.of(p.ID).Rise)
		}
	}
	return most
}

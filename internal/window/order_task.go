package window

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// An OrderTask is one call of pairing.Find, with all that it reads.
//
// Invariant: its Ordering is a pure function of the chunks that it names, and of what it asks about clocks and peers. Key
// covers the former, and an Ordering lists the questions with a hash of the answers. So one that was stored for any window
// can be used for another that has the same Key and gives the same answers.
type OrderTask struct {
	slice
	start   pairing.Start
	cut     int64
	partial bool // some process is lacking for some time, if only in the run-up
	gaps    map[uint64][]pairing.Gap
	// onlyLinks says that it reads some of a slice's processes from further back, and raises no stamp.
	onlyLinks bool
	// onlyEnds says that its asker needs only what crosses the window's ends. It is no part of the Key; see Needed.
	onlyEnds bool
	logs     []orderLog

	scales *clockbounds.Scales // or nil
	peers  *format.PeerTable   // or nil
}

// An orderLog is one process's part of a task.
type orderLog struct {
	*Process                // with only the segments and the parts that are read
	whole    bool           // as in a pairing.Log
	lacked   int64          // as Manifest.firstLacked gives it
	own      pairing.Events // the task gives the links of these
}

// An Ordering is the result of an OrderTask. Its fields are exported only so that it can be encoded.
type Ordering struct {
	Logs []Ordered // as in the task

	Clocks  []clockQuestion
	Servers []serverQuestion
	Answers format.Hash
}

// Ordered is what a task found for one process. Most fields are those of pairing.Findings.
type Ordered struct {
	Raises, Links          []byte // as in a Part; only the slice's own
	Pairs                  []pairing.Pair
	Ends                   []pairing.End
	Remotes                pairing.Remotes
	Late                   map[uint64]int64
	Enters, Begins, Passes uint64
	Rise                   int64
	// CrossesStart and CrossesEnd are the first event that has risen across each end of the slice, or 0.
	CrossesStart, CrossesEnd uint64
}

type clockQuestion struct {
	Host   string
	Kernel uint64
}

type serverQuestion struct {
	Host       string
	Address    netip.AddrPort
	ClientPort uint16
}

// An Orderer runs a task, or recalls its result. It is called from several goroutines.
type Orderer func(context.Context, *OrderTask) (*Ordering, error)

// OnlyLinks reports whether the task follows those of the slices, to link the messages that were long on their way.
func (t *OrderTask) OnlyLinks() bool { return t.onlyLinks }

// Events counts those that the task reads.
func (t *OrderTask) Events() (n uint64) {
	for _, l := range t.logs {
		for _, s := range l.Segments {
			n += s.Logs[len(s.Logs)-1].Last + 1 - s.First
		}
	}
	return n
}

// Plan returns a manifest that names the task's chunks, from which their Source can be made.
func (t *OrderTask) Plan() *Manifest {
	m := &Manifest{From: math.MaxInt64}
	for _, l := range t.logs {
		for _, s := range l.Segments {
			m.From, m.To = min(m.From, s.From), max(m.To, s.To)
		}
		if len(l.Segments) > 0 {
			m.Processes = append(m.Processes, l.Process)
		}
	}
	m.From = min(m.From, m.To)
	return m
}

func (t *OrderTask) eachName(f func(*format.Hash, use)) {
	for _, l := range t.logs {
		for _, s := range l.Segments {
			for i := range s.Logs {
				f(&s.Logs[i].Chunk, forLog)
			}
		}
	}
}

// run pairs the task's events. Damage ends a segment early, and is left for its readers to report.
func (t *OrderTask) run(chunk func(format.Hash) ([]byte, error)) (*Ordering, error) {
	chunks, find := &cache{chunk: chunk, limit: orderCacheBytes}, pairing.Find
	if t.onlyLinks {
		find = pairing.FindLinks
	}
	return t.runWith(func(logs []pairing.Log) ([]pairing.Findings, error) {
		for i, l := range t.logs {
			logs[i].Records, logs[i].Budget = l.records(chunks), orderBudget
		}
		return find(logs, t.start, t.cut), nil
	})
}

// absentBy returns the Absent of a pairing.Log, given since when each process is lacking.
func (t *OrderTask) absentBy(lacked map[uint64]int64) func(uint64, int64) bool {
	if !t.partial {
		return nil
	}
	return func(peer uint64, by int64) bool { return lacked[peer] <= min(by, t.cut) }
}

// runWith has a function pair the task's logs, which lack their Records.
func (t *OrderTask) runWith(find func([]pairing.Log) ([]pairing.Findings, error)) (*Ordering, error) {
	o, lacked := &Ordering{Logs: make([]Ordered, len(t.logs))}, map[uint64]int64{}
	for _, l := range t.logs {
		lacked[uint64(l.ID)] = l.lacked
	}
	absent := t.absentBy(lacked)
	var asked sync.Map
	logs := make([]pairing.Log, len(t.logs))
	for i, l := range t.logs {
		logs[i] = pairing.Log{Process: uint64(l.ID), Host: l.Host, Whole: l.whole, Absent: absent, Gaps: t.gaps, Own: l.own}
		logs[i].Clock = func(kernel uint64) pairing.Clock {
			asked.Store(clockQuestion{l.Host, kernel}, true)
			return t.clock(clockQuestion{l.Host, kernel})
		}
		logs[i].Served = func(address netip.AddrPort, clientPort uint16) bool {
			asked.Store(serverQuestion{l.Host, address, clientPort}, true)
			return t.isServed(serverQuestion{l.Host, address, clientPort})
		}
	}
	found, err := find(logs)
	if err != nil {
		return nil, err
	}
	parallel.For(len(found), func(i int) { o.Logs[i] = t.keep(t.logs[i], found[i]) })
	for question := range asked.Range {
		switch q := question.(type) {
		case clockQuestion:
			o.Clocks = append(o.Clocks, q)
		case serverQuestion:
			o.Servers = append(o.Servers, q)
		}
	}
	o.Answers = t.answers(o)
	return o, nil
}

func (l orderLog) records(chunks *cache) func(yield func(*abi.Record) bool) {
	return func(yield func(*abi.Record) bool) {
		for _, s := range l.Segments {
			c := Cursor{logs: chunks, segment: s, parts: s.Logs, next: s.First}
			for c.Next() {
				if !yield(&c.Record) {
					return
				}
			}
		}
	}
}

// keep returns the part of a process's findings that is the task's to give.
func (t *OrderTask) keep(l orderLog, f pairing.Findings) Ordered {
	return Ordered{
		Raises: encodeRaises(slices.DeleteFunc(f.Raises, func(r pairing.Raise) bool { return r.Time <= t.after || r.Time > t.through })),
		Links:  encodeLinks(slices.DeleteFunc(f.Links(), func(link Link) bool { return !l.own.Has(link.Seq) })),
		Pairs:  f.Pairs, Ends: f.Ends, Remotes: f.Remotes, Late: f.Late, Enters: f.Enters, Begins: f.Begins, Passes: f.Passes, Rise: f.Rise,
		CrossesStart: f.Crosses(t.after), CrossesEnd: f.Crosses(t.through),
	}
}

func (t *OrderTask) clock(q clockQuestion) pairing.Clock {
	if t.scales != nil {
		if machine, scale, known := t.scales.Of(clockbounds.Name(q.Host, q.Kernel)); known {
			return pairing.Clock{Machine: uint64(machine) + 1, Scale: scale}
		}
	}
	return pairing.Clock{}
}

func (t *OrderTask) isServed(q serverQuestion) bool {
	return t.peers != nil && q.Address.IsValid() && t.peers.MayBeRecorded(q.Host, format.EndpointAt(q.Address), q.ClientPort)
}

// answers returns a hash of the task's answers to the questions that an Ordering lists.
func (t *OrderTask) answers(o *Ordering) format.Hash {
	var e encoder
	machines := map[uint64]uint64{0: 0} // only which are equal matters
	for _, q := range o.Clocks {
		clock := t.clock(q)
		if _, known := machines[clock.Machine]; !known {
			machines[clock.Machine] = uint64(len(machines))
		}
		e.uints(machines[clock.Machine])
		e.bytes(clock.Scale.Encode())
	}
	for _, q := range o.Servers {
		e.bool(t.isServed(q))
	}
	return format.Sum(e)
}

// Admits reports whether an Ordering that was made under the task's Key is what running it would give.
func (t *OrderTask) Admits(o *Ordering) bool {
	return o != nil && len(o.Logs) == len(t.logs) && o.Answers == t.answers(o)
}

// Needed returns as much of the task's Ordering as its asker needs.
func (t *OrderTask) Needed(o *Ordering) *Ordering {
	if !t.onlyEnds {
		return o
	}
	ends := &Ordering{Logs: make([]Ordered, len(o.Logs))}
	for i, l := range o.Logs {
		past := slices.DeleteFunc(decodeRaises(l.Raises), func(r pairing.Raise) bool { return r.Time <= t.cut })
		ends.Logs[i] = Ordered{Raises: encodeRaises(past), Enters: l.Enters, Begins: l.Begins, Passes: l.Passes, Rise: l.Rise}
	}
	return ends
}

// An EncodedOrderTask is one as it is sent to a worker.
//
//	Logs   | version | 'R' | the slice, the start, the cut, the gaps | for each process, who and where it is, and its segments' parts |
type EncodedOrderTask struct {
	Logs, Scales, Peers []byte
	OnlyEnds            bool
}

const orderTaskLetter = 'R'

// Key is the same for the tasks that read the same events, for the same slice.
func (e EncodedOrderTask) Key() format.Hash { return format.Sum(e.Logs) }

// Encode returns the task's encoded form.
func (t *OrderTask) Encode() (EncodedOrderTask, error) {
	peers, err := json.Marshal(t.peers)
	return EncodedOrderTask{t.encodeLogs(), cmp.Or(t.scales, new(clockbounds.Scales)).Encode(), peers, t.onlyEnds}, err
}

func (t *OrderTask) encodeLogs() []byte {
	e := encoder{format.Version1, orderTaskLetter}
	e.ints(t.after, t.through, t.start.Time, t.start.Complete, t.start.Doubted, t.cut)
	e.bool(t.partial)
	e.bool(t.onlyLinks)
	e.gaps(t.gaps)
	e.uints(uint64(len(t.logs)))
	for _, l := range t.logs {
		e.uints(uint64(l.ID), l.own.First, l.own.After, uint64(len(l.Segments)))
		e.ints(l.lacked)
		e.bool(l.whole)
		e.bytes([]byte(l.Host))
		e.bytes([]byte(l.Cluster))
		for _, s := range l.Segments {
			e.uints(s.First, uint64(len(s.Logs)))
			e.ints(s.From, s.To)
			for i, part := range s.Logs {
				log, upload := part.stored()
				e.hash(log)
				e.uints(part.Last - s.Begins(s, i))
				if e.bool(!upload.IsZero()); !upload.IsZero() {
					e.hash(upload)
				}
			}
		}
	}
	return e
}

func (e *encoder) gaps(all map[uint64][]pairing.Gap) {
	e.uints(uint64(len(all)))
	for _, process := range slices.Sorted(maps.Keys(all)) {
		e.uints(process, uint64(len(all[process])))
		for _, g := range all[process] {
			e.uints(g.First, g.After)
			e.ints(g.Ends)
		}
	}
}

func (d *decoder) gaps() map[uint64][]pairing.Gap {
	all := map[uint64][]pairing.Gap{}
	for range d.count(2) {
		process := d.uint()
		for range d.count(3) {
			all[process] = append(all[process], pairing.Gap{Events: pairing.Events{First: d.uint(), After: d.uint()}, Ends: d.int()})
		}
	}
	return all
}

// Parse is the inverse of Encode.
func (e EncodedOrderTask) Parse() (*OrderTask, error) {
	t, err := parseOrderLogs(e.Logs)
	if err != nil {
		return nil, err
	}
	t.onlyEnds = e.OnlyEnds
	t.scales, err = clockbounds.ParseScales(e.Scales)
	return t, errors.Join(err, json.Unmarshal(e.Peers, &t.peers))
}

func parseOrderLogs(encoded []byte) (*OrderTask, error) {
	d, t := newDecoder(encoded, orderTaskLetter), new(OrderTask)
	t.after, t.through = d.int(), d.int()
	t.start, t.cut = pairing.Start{Time: d.int(), Complete: d.int(), Doubted: d.int()}, d.int()
	t.partial, t.onlyLinks = d.bool(), d.bool()
	t.gaps = d.gaps()
	t.logs = make([]orderLog, d.count(8))
	for i := range t.logs {
		l := orderLog{Process: new(Process)}
		l.ID, l.own.First, l.own.After = format.ProcessID(d.uint()), d.uint(), d.uint()
		l.Segments = make([]*Segment, d.count(len(format.Hash{})))
		l.lacked, l.whole, l.Host, l.Cluster = d.int(), d.bool(), string(d.bytes()), string(d.bytes())
		for j := range l.Segments {
			l.Segments[j] = d.orderedSegment(l.Process)
		}
		t.logs[i] = l
	}
	return t, d.end()
}

func (d *decoder) orderedSegment(p *Process) *Segment {
	s := &Segment{Process: p, First: d.uint()}
	s.Logs = make([]Part, d.count(len(format.Hash{})))
	if s.From, s.To = d.int(), d.int(); len(s.Logs) == 0 {
		d.fail()
	}
	for i := range s.Logs {
		part := &s.Logs[i]
		part.Chunk, part.Last = d.hash(), s.Begins(s, i)+d.uint()
		if part.inputs.uploaded = d.bool(); part.inputs.uploaded {
			part.inputs.frame = d.hash()
		}
	}
	return s
}

package seal_test

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/roster"
)

const (
	second = int64(1e6)
	epoch  = 10 * second
	runUp  = 60 * second
)

// A world is a fleet in miniature. It keeps the rules that the shim, the agents and the recorders
// keep, and remembers every event that truly happened.
type world struct {
	now         int64
	hosts       []*host
	processes   []*process
	manifests   []seal.Manifest
	unreachable string            // a cluster
	history     []*event          // the truth, in order of time
	stored      []*format.Summary // on a quorum
	caches      bool              // each run has a frame
}

type host struct {
	name, cluster string
	promised      int64
	lost          string
	spool         []*format.Summary
	shipped       int64
	repeats       bool            // its next flush is a backlog
	uploads       []format.Upload // for its next summary
}

type process struct {
	format.Process
	host   *host
	events []*event // by number

	position format.Position
	runs     []format.Run // in its ring
	images   []format.Image
	pending  []uint64
	gap      *format.Hole
	epoch    int64 // that its tags claim, or -1
	gone     bool  // its host has no more to say of it
	dead     bool
}

// An event is what truly happened, and how.
type event struct {
	abi.Record
	of      *process
	segment uint64 // 0 if it is in none
	level   format.Level
	lost    bool // it fell in a hole
}

// A message is a write on its way.
type message struct {
	from  *process
	write abi.Record
	epoch int64
}

func (w *world) manifest(cluster string) *seal.Manifest {
	i := slices.IndexFunc(w.manifests, func(m seal.Manifest) bool { return m.Cluster == cluster })
	if i < 0 {
		i, w.manifests = len(w.manifests), append(w.manifests, seal.Manifest{Cluster: cluster, Stored: map[string]int64{}})
	}
	return &w.manifests[i]
}

func (w *world) join(name, cluster string) *host {
	m := w.manifest(cluster)
	m.Roster = m.Roster.Merge(roster.Roster{Members: []roster.Member{{Host: name, Since: w.now}}})
	w.hosts = append(w.hosts, &host{name: name, cluster: cluster, promised: w.now})
	return w.hosts[len(w.hosts)-1]
}

// publish makes a cluster's manifest say what is on a quorum now.
func (w *world) publish(cluster string) {
	m := w.manifest(cluster)
	*m = m.Merge(seal.Manifest{Roster: roster.Roster{Through: w.now}})
	for _, h := range w.hosts {
		if h.cluster == cluster {
			m.Stored[h.name] = h.shipped
		}
	}
}

func (w *world) fence(h *host) {
	m := w.manifest(h.cluster)
	m.Roster = m.Roster.Fence(h.name, m.Stored[h.name])
}

func (w *world) rejoin(h *host) {
	m := w.manifest(h.cluster)
	m.Roster = m.Roster.Join(h.name, w.now)
}

func (w *world) evidence(horizon int64) seal.Evidence {
	e := seal.Evidence{Manifests: slices.Clone(w.manifests), Horizon: horizon, RunUp: runUp}
	for i, m := range e.Manifests {
		if m.Cluster == w.unreachable {
			e.Manifests[i] = seal.Manifest{Cluster: m.Cluster}
		}
	}
	for _, s := range w.stored {
		if s.Time >= horizon {
			e.Summaries = append(e.Summaries, s)
		}
	}
	return e
}

func (w *world) start(name string, h *host) *process {
	id := format.ProcessID(len(w.processes) + 1)
	p := &process{Process: format.Process{ID: id, Name: name, Host: h.name, Cluster: h.cluster}, host: h, epoch: -1}
	w.processes = append(w.processes, p)
	w.add(p, abi.Record{Kind: abi.Start})
	w.checkpoint(p)
	return p
}

// add stamps an event and puts it in the ring, unless the process is in a hole.
func (w *world) add(p *process, r abi.Record) abi.Record {
	w.now++
	r.Seq, r.Time = uint64(len(p.events)), w.now
	if p.gap == nil {
		var err error
		if p.runs, err = p.position.Add(p.runs, &r); err != nil {
			panic(err)
		}
	}
	e := &event{Record: r, of: p, segment: p.position.Segment, level: p.position.Level, lost: p.gap != nil || r.Kind == abi.Hole}
	p.events, w.history = append(p.events, e), append(w.history, e)
	return r
}

// checkpoint begins a segment. Until its image is written, the process is in no epoch.
func (w *world) checkpoint(p *process) {
	w.endHole(p)
	r := w.add(p, abi.Record{Kind: abi.Checkpoint, Result: w.now / epoch})
	p.pending, p.epoch = append(p.pending, r.Seq), -1
}

// written says that the latest image is complete on its host. That is not yet to be stored.
func (w *world) written(p *process) {
	if p.gap == nil && p.position.Level == format.LevelExact {
		p.epoch = p.position.Epoch
	}
}

// fallBack begins a segment at the messages level, in which the process is in no epoch.
func (w *world) fallBack(p *process) {
	w.endHole(p)
	data := make([]byte, 32)
	data = data[:abi.PutPiece(data, []byte("it is busy"))]
	w.add(p, abi.Record{Kind: abi.Fallback, Result: w.now / epoch, Data: data})
	p.epoch = -1
}

// settle gives the oldest pending image its fate: stored, if there is no cause.
func (w *world) settle(p *process, cause string) {
	image := format.Image{Seq: p.pending[0], Lost: cause}
	if cause == "" {
		image.Pieces = []format.Hash{format.Sum(fmt.Append(nil, p.ID, image.Seq))}
	}
	p.images, p.pending = append(p.images, image), p.pending[1:]
}

func (w *world) overflow(p *process) {
	if p.gap == nil {
		p.gap, p.epoch = &format.Hole{First: uint64(len(p.events)), From: w.now + 1, Cause: "its ring was full"}, -1
		w.add(p, abi.Record{Kind: abi.Clock})
	}
}

func (w *world) endHole(p *process) {
	if gap := p.gap; gap != nil {
		p.gap = nil
		w.add(p, abi.Record{Kind: abi.Hole, Sent: gap.First, Result: gap.From, Data: []byte(gap.Cause)})
	}
}

func (w *world) kill(p *process) {
	w.endHole(p)
	w.add(p, abi.Record{Kind: abi.Exit})
	p.dead = true
}

func (w *world) write(p *process) message {
	return message{from: p, write: w.add(p, abi.Record{Kind: abi.Write, Flags: abi.Tagged}), epoch: p.epoch}
}

func (w *world) read(p *process, m message) {
	r := abi.Record{Kind: abi.Read, Flags: abi.Tagged, Peer: uint64(m.from.ID), Sent: m.write.Seq}
	if m.epoch < 0 || m.epoch != p.epoch {
		r.Flags |= abi.Kept
	}
	w.add(p, r)
}

// flush empties a host's rings into its spool, with a promise up to a time. If that is its last
// promise, the summary only relieves a backlog.
func (w *world) flush(h *host, through int64) {
	s := &format.Summary{Host: h.name, Cluster: h.cluster, Since: h.promised, Time: through, Lost: h.lost, Uploads: h.uploads}
	h.uploads = nil
	for _, p := range w.processes {
		if p.host != h || p.gone {
			continue
		}
		for i := range p.runs {
			if w.caches {
				p.runs[i].Frame = format.Sum(fmt.Append(nil, p.ID, p.runs[i].First, w.now))
			}
		}
		s.Reports = append(s.Reports, format.Report{
			Process: p.Process, Runs: p.runs, Next: p.position.Next, Exited: p.dead, Gap: p.gap,
			Level: p.position.Level, Cause: p.position.Cause,
			Images: p.images, Pending: slices.Clone(p.pending),
		})
		if p.position.Level == format.LevelMessages { // the others are as 0.1 made them, with no Latest
			s.Reports[len(s.Reports)-1].Latest = p.position.Time
		}
		p.runs, p.images = nil, nil
		p.gone = p.dead && len(p.pending) == 0 && p.position.Time <= through
	}
	h.spool, h.promised, h.lost = append(h.spool, s), through, ""
}

// flushWithoutBookmark is a flush whose agent dies before it can note that, so that the next says it all again.
func (w *world) flushWithoutBookmark(h *host) {
	promised, lost, before := h.promised, h.lost, map[*process]process{}
	for _, p := range w.processes {
		was := *p
		was.runs, was.images = slices.Clone(p.runs), slices.Clone(p.images)
		for i := range was.runs {
			was.runs[i].Heard = slices.Clone(was.runs[i].Heard)
		}
		before[p] = was
	}
	w.flush(h, w.now)
	h.promised, h.lost, h.repeats = promised, lost, true
	for p, was := range before {
		*p = was
	}
}

func (w *world) ship(h *host) {
	for _, s := range h.spool {
		w.stored, h.shipped = append(w.stored, s), max(h.shipped, s.Time)
	}
	h.spool = nil
}

// loseSpool loses what the agent had not shipped. The processes and their rings live on.
func (w *world) loseSpool(h *host) { h.spool, h.lost = nil, "the spool was lost" }

// loseHost loses the machine, and brings back an empty one with the same name.
func (w *world) loseHost(h *host) {
	for _, p := range w.processes {
		if p.host == h {
			p.dead, p.gone, p.pending = true, true, nil
		}
	}
	h.spool, h.lost, h.promised = nil, "the host was lost", w.now
}

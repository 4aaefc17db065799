// Package seal decides which stretches of time are completely recorded. It is pure: evidence
// in, verdict out.
//
// An instant is sealed when nothing stands in its way, and only positive evidence clears a way:
//
//   - every cluster has closed its roster through that instant;
//   - every host on a roster has promised that its summaries hold all its events up to then;
//   - each such host's inventory has stated what ran then, and every life that it lists was recorded;
//   - no process had traffic with an unknown peer;
//   - no process was in a hole, and no log lacks an event;
//   - every segment with events around then can be replayed, and so can all that it needs;
//   - none of those ran while a wrong clock could stamp an effect before its cause;
//   - a watermark closes the cut at that instant.
//
// A segment needs the segments whose writes it read without keeping them, unless its host has uploaded them. If its
// image is not stored it also needs the segment before it, which a replay then runs on from.
//
// Each obstacle names the processes that it costs, so the same evidence gives a verdict on any
// selection of processes (Verdict.Only), and says what a window of unsealed time lacks (Verdict.Gaps).
//
// More evidence can turn any state into Sealed, and never Sealed into another, unless a host
// contradicts a promise that it has made.
package seal

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
)

// Evidence is all that a verdict rests on. Times are hybrid logical times, in µs.
type Evidence struct {
	// Manifests holds every cluster's latest manifest. One with nothing but its Cluster
	// stands for a cluster that could not be read.
	Manifests []Manifest
	// Unread names the groups of recorders, other than main ones, whose summaries could not be read.
	Unread []string
	// Summaries are those from Horizon on, in any order. Any that no manifest vouches for is ignored.
	Summaries []*format.Summary
	Horizon   int64
	// LateUploads are summaries from after the others, of which only the Uploads count.
	LateUploads []*format.Summary
	// Lasts has the last stored summary of some hosts that have been silent since before Horizon. They only say whose a sender is.
	Lasts []*format.Summary
	// Origins has a verdict on the past of some Overdue processes.
	Origins map[format.ProcessID]*Verdict
	// Carry, if not nil, is what an earlier verdict settled. The verdict then holds only for later time, and gives no Closure.
	Carry *Carry
	// RunUp bounds how long before an instant the replay of that instant may have to start.
	RunUp int64
	// Sealed is the time whose seals are stored. No doubt about who else was running withdraws them.
	Sealed Stretches
}

// A State says whether a stretch of time can be replayed. Where several apply, the greatest counts.
type State uint8

// The states.
const (
	Sealed  State = iota
	Partial       // complete, but for hosts that were fenced and the memory of processes at the messages level
	Open          // evidence is still awaited
	Broken        // something is lost
	Lost          // it was sealed, and a cluster's data has since been destroyed; only the stored seals show this
)

func (s State) String() string { return [...]string{"sealed", "partial", "open", "broken", "lost"}[s] }

// MarshalText writes s as String does.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (s *State) UnmarshalText(text []byte) error {
	for *s = Sealed; *s <= Lost; *s++ {
		if s.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("%w state %q", format.ErrMalformed, text)
}

// A Span is the time From through To, its state, and every reason why it is not sealed.
type Span struct {
	From, To int64
	State    State
	Holes    []Hole // those that caused others come first
	Waits    []Wait
	Absent   []string // hosts
}

// A Hole is events that happened and cannot be replayed.
type Hole struct {
	// Process has only its Host and Cluster if it is not known whose the events were.
	Process format.Process
	// Last is the last event known to be lost.
	format.Hole
	// Knock-on holes are events that are stored, but need something that is not.
	KnockOn bool
	// Messages says that the events are stored with their payloads, so that only the process's memory is unknown.
	Messages bool
}

// A Wait is evidence that has not arrived. It names its source as closely as it can.
type Wait struct {
	Cluster string `json:"cluster,omitempty"`
	Host    string `json:"host,omitempty"`
	Process string `json:"process,omitempty"`
	For     string `json:"for"`
}

func (w Wait) String() string {
	switch {
	case w.Process != "":
		return "process " + w.Process + ": " + w.For
	case w.Host != "":
		return "host " + w.Host + ": " + w.For
	}
	return "cluster " + w.Cluster + ": " + w.For
}

const (
	never   = math.MaxInt64 / 2 // later than any time, with room to add to it
	forever = -never
)

// An obstacle keeps the time from through to from being sealed as a whole. It costs only the
// processes of its subject.
type obstacle struct {
	from, to int64
	state    State
	hole     Hole // if Broken, or at the messages level
	wait     Wait // if Open; if Partial, its Host is the absentee

	of     *log // the process that it costs, if its hole or wait names only the cause
	reach  reach
	taints bool   // the events of its host that are stored cannot be trusted
	cause  string // for a Gap, in place of the usual words for its state
	aged   bool   // it is the limit on a run-up, and so applies to every segment that needs this one

	earlier bool // it stands only for want of evidence from before the horizon
	later   bool // it is an unknown peer that later summaries may show to be at an enrolled host
	closing bool // it stands for want of a watermark
	unknown bool // it comes of a sender that no summary names
	unasked bool // it would be Broken, but that sender may be in a cluster that could not be read
}

// A Verdict is what the evidence shows, for any time from Margin after its horizon on.
type Verdict struct {
	// Began is when the first host joined the fleet, or later than any time if none is known to have.
	Began int64

	horizon, runUp int64
	firstRemoval   int64  // no host was removed before this time
	unreadable     string // a cluster or a group that could not be read, if there is any
	fencedClusters []fencedCluster
	hosts          []*host                     // in order
	logs           []*log                      // by process
	logsOf         map[format.ProcessID][]*log // one for each host that reports it, in order of time
	segments       []*segment                  // by process, then in order
	obstacles      []obstacle                  // those that cost the selected processes
	others         []obstacle                  // the rest
	excused        []obstacle                  // those of processes whose hosts were not enrolled; they cost the whole fleet nothing
	selection      Selection
	lacksNames     bool
	places         map[place]*residents
	awaited        Stretches // the time that some host or cluster is yet to account for
	skips          []Skip
	closer         *closer
	openCuts       []openCut // the time that no watermark closes
	fenced         []Stretch // the time that a fenced host may yet account for
	unread         obstacle  // of the events reported before the horizon, those that may be stamped latest
	noted          Stretches // the Disorder of all manifests
	peers          peerIndex

	evidence    Evidence
	uploads     format.Uploads
	silent      map[format.ProcessID]silentSender
	lateUploads []*format.Summary // those that are vouched for
	willUpload  func(*host) bool  // if not nil, each run of such a host that has a frame counts as uploaded
}

// Judge weighs the evidence.
func Judge(e Evidence) *Verdict { return judge(e, nil) }

func judge(e Evidence, willUpload func(*host) bool) *Verdict {
	v := gather(e, willUpload)
	var closing sync.WaitGroup // it reads only the hosts' summaries
	closing.Go(func() { v.closer = newCloser(v.hosts, v.horizon) })
	v.judgeSegments()
	closing.Wait()
	v.blockMessages()
	v.excuseUnenrolled()
	v.gatherPlaces(e.Manifests)
	v.blockUnsighted(e.Manifests)
	v.blockUnclosed()
	return v
}

func gather(e Evidence, willUpload func(*host) bool) *Verdict {
	v := &Verdict{Began: never, horizon: e.Horizon, runUp: e.RunUp, firstRemoval: never, unread: obstacle{to: forever}}
	v.evidence, v.uploads, v.willUpload = e, format.Uploads{}, willUpload
	v.gatherHosts(e)
	v.gatherSilent(e.Lasts)
	return v
}

// judgeSegments finds from when each segment cannot be replayed.
func (v *Verdict) judgeSegments() {
	var indexing sync.WaitGroup // these two read the hosts' summaries, and write nothing in common
	indexing.Go(func() { v.indexPeers(v.evidence.Manifests) })
	v.gatherLogs()
	indexing.Wait()
	v.blockOverhangs(v.evidence.Manifests)
	v.blockUnfollowed()
	v.blockUnknownPeers()
	v.blockUnrecorded()
	v.blockUninventoried()
	v.invalidate()
}

// Summaries returns the summaries that were vouched for.
func (v *Verdict) Summaries() []*format.Summary {
	var all []*format.Summary
	for _, h := range v.hosts {
		all = append(all, h.summaries...)
	}
	return all
}

// Processes returns those that the evidence tells of.
func (v *Verdict) Processes() []format.ProcessID { return slices.Collect(maps.Keys(v.logsOf)) }

// Span judges the time from through to as one: its state is that of its worst instant.
func (v *Verdict) Span(from, to int64) Span {
	s := Span{From: from, To: to}
	for _, o := range v.obstacles {
		if o.from > to || o.to < from {
			continue
		}
		switch s.State = max(s.State, o.state); {
		case o.state == Broken || o.hole.Messages:
			if o.hole.To == never { // its end is not known yet, and never is no time to show
				o.hole.To = max(to, o.hole.From)
			}
			s.Holes = append(s.Holes, o.hole)
		case o.state == Open:
			s.Waits = append(s.Waits, o.wait)
		case o.state == Partial:
			s.Absent = append(s.Absent, o.wait.Host)
		}
	}
	s.tidy()
	return s
}

// tidy puts a span's reasons in order, each once.
func (s *Span) tidy() {
	slices.SortStableFunc(s.Holes, func(a, b Hole) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.From, b.From), cmp.Compare(a.Process.ID, b.Process.ID))
	})
	slices.SortFunc(s.Waits, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Host, b.Host),
			cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.For, b.For))
	})
	// A sender is unknown because its host or its cluster is awaited, if any is.
	if slices.ContainsFunc(s.Waits, func(w Wait) bool { return w.Process == "" }) {
		s.Waits = slices.DeleteFunc(s.Waits, func(w Wait) bool { return w.Cluster == "" })
	}
	slices.Sort(s.Absent)
	s.Holes, s.Waits, s.Absent = slices.Compact(s.Holes), slices.Compact(s.Waits), slices.Compact(s.Absent)
}

func (h *Hole) rank() int {
	switch {
	case h.Messages:
		return 3
	case h.KnockOn:
		return 2
	case h.Process.ID == 0:
		return 1
	}
	return 0
}

// Spans divides the time from through to wherever its state changes.
func (v *Verdict) Spans(from, to int64) []Span {
	type edge struct {
		at    int64
		state State
		by    int
	}
	edges := []edge{{at: from}}
	for _, o := range v.obstacles {
		if o.from <= to && o.to >= from {
			edges = append(edges, edge{max(o.from, from), o.state, +1}, edge{o.to + 1, o.state, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })

	var spans []Span
	var standing [Broken + 1]int
	for i, e := range edges {
		standing[e.state] += e.by
		if e.at > to || i+1 < len(edges) && edges[i+1].at == e.at {
			continue
		}
		state := Broken
		for state > Sealed && standing[state] == 0 {
			state--
		}
		if len(spans) == 0 || spans[len(spans)-1].State != state {
			spans = append(spans, Span{From: e.at, State: state})
		}
	}
	for i := range slices.Backward(spans) {
		spans[i] = v.Span(spans[i].From, to)
		to = spans[i].From - 1
	}
	return spans
}

// WantsEarlier reports whether evidence from before the horizon could change the state of
// anything from one time through another.
func (v *Verdict) WantsEarlier(from, to int64) bool {
	return slices.ContainsFunc(v.obstacles, func(o obstacle) bool { return o.earlier && o.from <= to && o.to >= from })
}

// WantsLater reports whether some hole between two times comes of an unknown sender. A host that lost
// its spool may name that sender long afterwards, which can make the hole shorter.
func (v *Verdict) WantsLater(from, to int64) bool {
	return slices.ContainsFunc(v.obstacles, func(o obstacle) bool {
		return o.unknown && (o.state == Broken || o.unasked) && o.from <= to && o.to >= from
	})
}

// block notes that o stands in the way from one time through another.
func (v *Verdict) block(from, to int64, o obstacle) {
	if from <= to {
		o.from, o.to = from, to
		v.obstacles = append(v.obstacles, o)
	}
}

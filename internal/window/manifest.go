package window

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// legacyVersion is that of the windows of Reprise 0.1, all of whose processes are Legacy.
const legacyVersion = 1

// Version is that of a window as a whole.
const Version = 2

// correctedVersion is that of a window in which some table has raises, links or pairs. Reprise 0.2 cannot read those.
const correctedVersion = 3

// partialVersion is that of a window with gaps, frames, a plan, or a segment at the messages level. Reprise 0.5 would take one for complete.
const partialVersion = 4

// openedVersion is that of a window from `reprise open`. Reprise 0.7 cannot fetch for one.
const openedVersion = 5

// A Manifest says what a window holds. Times are hybrid logical times, in µs since 1970.
type Manifest struct {
	Version int   `json:"version"`
	From    int64 `json:"from"` // events before this are run-up
	To      int64 `json:"to"`   // the cut: no event is later

	// SearchedFrom is set in a history's window, which begins with an epoch. It is the time from which the history said that it is.
	SearchedFrom int64 `json:"searched_from,omitempty"`

	Derived string   `json:"derived,omitempty"` // for a rerun: what was changed, and in which window
	Absent  []string `json:"absent,omitempty"`  // for a partial window: the hosts that it lacks
	Holes   []Hole   `json:"holes,omitempty"`   // those of the run-up too

	// Missing lists everything in the window's time that is not exact. It is empty in a window that is sealed as a whole.
	Missing []Gap `json:"missing,omitempty"`
	// Only has the patterns by which the window's processes were chosen, if they were.
	Only []string `json:"only,omitempty"`

	// Hosts are those whose processes the window holds, if they ran any. Outside lists the other addresses
	// with which those exchanged bytes between From and To. Windows of 0.2 have neither.
	Hosts   []string `json:"hosts,omitempty"`
	Outside []string `json:"outside_peers,omitempty"`
	// Inventories are those that the hosts were sealed against. Windows from before 0.8 have none.
	Inventories []Inventory `json:"inventories,omitempty"`
	// Peers is nil in a window that was not pulled, or that 0.5 pulled.
	Peers *format.PeerTable `json:"peers,omitempty"`

	Clocks Clocks `json:"clocks,omitzero"`

	// For a rerun: the answers that were guessed, and the questions that had none. They include those of the window that it was made from.
	Assumed    []Doubt `json:"assumed,omitempty"`
	Unanswered []Doubt `json:"unanswered,omitempty"`

	// Ordered says that the stamps have been corrected for the causes that no tag carried.
	Ordered bool `json:"ordered,omitempty"`

	// PairedAll says that a lazy window has the tables of a whole one, of which PairsAll held.
	PairedAll bool `json:"paired_all,omitempty"`

	// Opened is set in a window that holds only the request that it was opened with.
	Opened *Opened `json:"opened,omitempty"`

	// Cached says that some parts have frames of the hosts' payload caches.
	Cached bool `json:"cached,omitempty"`

	// Imageless says that a lazy window has only logs and binaries, and that its segments are replayed elsewhere.
	Imageless bool `json:"imageless,omitempty"`

	// Plan is set in a lazy window. Its chunks say where to fetch what the window lacks.
	Plan []format.Hash `json:"plan,omitempty"`

	// Story is set in a stub, and in its extensions.
	Story *Story `json:"story,omitempty"`

	// ListsCallers is set only in a plan, from 0.8 on.
	ListsCallers bool `json:"lists_callers,omitempty"`

	// Held says which epochs' chunks are here. The rest of a manifest tells of them all.
	Held Share       `json:"part,omitzero"`
	List format.Hash `json:"segments"` // the chunk that lists them

	Processes []*Process `json:"processes"` // by name, then by age

	TagBytes     uint64 `json:"tag_bytes"`
	TaggedWrites uint64 `json:"tagged_writes"`

	// These are set only while a window is being written.
	later   []*Process // the logs that begin after the cut, which only order reads
	earlier *Manifest  // see LookBack
	end     End
	scales  *clockbounds.Scales
	before  *Manifest     // see Follow
	start   pairing.Start // zero unless it has looked back
	choice  Choice
	supply  Supply // of an excerpt
}

// StatedFrom is when the window's user was told that it begins.
func (m *Manifest) StatedFrom() int64 { return max(m.From, m.SearchedFrom) }

// A Doubt is a run of answers in a rerun that the real world might not have given.
type Doubt struct {
	Process string         `json:"process"`
	Peer    string         `json:"peer"` // an address, a path or the kernel
	Why     string         `json:"why"`
	First   format.EventID `json:"first"`
	Count   int            `json:"count"`
	Time    time.Time      `json:"time,omitzero"` // of First
	// Decisive marks a guess at what a process was told, as against a detail of timing. What follows one may be false.
	Decisive bool `json:"decisive,omitempty"`
	// Remedy says what would make the guess unnecessary.
	Remedy string `json:"remedy,omitempty"`
}

// A Process is one process's part of a window.
type Process struct {
	format.Process
	Executable []format.Hash `json:"executable"` // the pieces of its binary
	Segments   []*Segment    `json:"-"`          // in order

	// Vanished is set if the log stops short of the cut with no Exit, and the process is not known to
	// have been idle: its host was lost, say. It is the last time at which the log is all that it did.
	Vanished int64 `json:"vanished,omitempty"`

	// Enters is set only where the stamps do not show it, as in a part. It is the first event that was stamped before
	// the window's start, and that the whole window stamps within it.
	Enters uint64 `json:"enters,omitempty"`
	// RunsUpTo is the opposite, and only a window with a gap sets it. Earlier events are run-up, whatever their stamps.
	RunsUpTo uint64 `json:"runs_up_to,omitempty,string"`

	// Callers is set only in a plan that ListsCallers. It has the senders of the requests that it knew only by their headers, in order.
	Callers []format.ProcessID `json:"callers,omitempty"`

	ahead []Part // the log after the last segment, which only order reads
}

// A Segment is a checkpoint and the events after it, up to the next checkpoint, hole or exit,
// or to the window's cut.
//
// A checkpoint whose image was lost begins no segment: its event lies inside the one before,
// and a replay passes over it.
type Segment struct {
	Process *Process
	// Next is the segment that begins where this one ends, if the window holds it and both are exact. Its first
	// record is the Checkpoint, and its image is the state that a replay of this one must reach.
	Next *Segment

	Epoch      int64  // its checkpoint's, or the first of the epochs that a lost image has joined
	Checkpoint uint64 // the number of the Checkpoint event
	First      uint64 // the same, but 0 if the process's Start comes before it
	Last       uint64 // inclusive
	From       int64  // the time of First
	To         int64  // the time of Last

	// Level is LevelExact or LevelMessages. A segment at the messages level has a log, and no image.
	// Checkpoint is then the number of the Fallback event, and the segment is read and never replayed.
	Level format.Level

	// Contents are set only while a window is written. Opening one leaves them empty: see Window.Contents.
	Contents
	table format.Hash // the chunk that lists them; zero if they are in another share

	// Used only while a window is planned:
	limit int64  // if not 0, the events after this time are to be trimmed, since they cannot be replayed
	cause string // why it is at the messages level
}

// IsExact reports whether the segment can be replayed.
func (s *Segment) IsExact() bool { return s.Level == format.LevelExact }

// A Hole is events of one process that happened and cannot be replayed.
type Hole struct {
	Process string           `json:"process"` // its name
	ID      format.ProcessID `json:"id"`
	First   uint64           `json:"first"`
	Last    uint64           `json:"last"` // inclusive; the last known to be lost, if the hole was still open
	From    time.Time        `json:"from"`
	To      time.Time        `json:"to"`
	Cause   string           `json:"cause"`
}

func (h Hole) String() string {
	return fmt.Sprintf("%s lost events %d to %d: %s", h.Process, h.First, h.Last, h.Cause)
}

// Time turns a hybrid logical time into one to show.
func Time(t int64) time.Time { return time.UnixMicro(t).UTC() }

// link sets the pointers that a stored manifest leaves out.
func (m *Manifest) link() {
	for _, p := range m.Processes {
		for i, s := range p.Segments {
			s.Process, s.Next = p, nil
			if i+1 < len(p.Segments) && p.Segments[i+1].First == s.Last+1 && s.IsExact() && p.Segments[i+1].IsExact() {
				s.Next = p.Segments[i+1]
			}
		}
	}
}

// Chunks returns the chunks that a manifest which is being written names in its binaries and its Contents.
func (m *Manifest) Chunks() map[format.Hash]bool {
	chunks := map[format.Hash]bool{}
	m.eachName(func(name *format.Hash, _ use) { chunks[*name] = true })
	return chunks
}

// eachName calls f for every place where m names a chunk, an epoch at a time.
func (m *Manifest) eachName(f func(*format.Hash, use)) {
	for _, p := range m.Processes {
		for i := range p.Executable {
			f(&p.Executable[i], forBinary)
		}
	}
	for _, e := range m.Epochs() {
		for _, s := range e.Segments {
			s.eachName(f)
		}
	}
}

// An Epoch is the segments that need each other, and nothing else, to replay.
type Epoch struct {
	Number   int64
	Segments []*Segment // in the order of Manifest.Processes; a process may have more than one
}

// Times returns those of an epoch's first event and its last.
func (e Epoch) Times() (from, to int64) {
	from = e.Segments[0].From
	for _, s := range e.Segments {
		from, to = min(from, s.From), max(to, s.To)
	}
	return from, to
}

// Epochs returns the window's epochs in order.
func (m *Manifest) Epochs() []Epoch {
	segments := map[int64][]*Segment{}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			segments[s.Epoch] = append(segments[s.Epoch], s)
		}
	}
	var epochs []Epoch
	for _, n := range slices.Sorted(maps.Keys(segments)) {
		epochs = append(epochs, Epoch{Number: n, Segments: segments[n]})
	}
	return epochs
}

// EpochsByTime returns the window's epochs in the order in which they began. Their numbers fall where checkpoint_every was raised.
func (m *Manifest) EpochsByTime() []Epoch {
	epochs, began := m.Epochs(), map[int64]int64{}
	for _, e := range epochs {
		began[e.Number], _ = e.Times()
	}
	slices.SortStableFunc(epochs, func(a, b Epoch) int { return cmp.Compare(began[a.Number], began[b.Number]) })
	return epochs
}

// SpanOf returns the part of the window's time in which every event is in one of some segments, which are consecutive in time.
func (m *Manifest) SpanOf(holds func(*Segment) bool) (from, to int64) {
	var starts []int64
	later := map[int64]bool{} // the epochs after the last that has any of them
	for _, e := range m.EpochsByTime() {
		later[e.Number] = len(starts) > 0
		for _, s := range e.Segments {
			if holds(s) {
				starts = append(starts, s.From)
				clear(later)
			}
		}
	}
	lastStart := int64(math.MaxInt64)
	if len(starts) > 0 {
		lastStart = slices.Max(starts)
	}
	from, to = m.From, m.To
	for _, s := range m.segments() {
		switch {
		case holds(s):
		case (later[s.Epoch] || s.From > lastStart) && s.To >= m.From:
			to = min(to, s.From-1)
		default:
			from = max(from, s.To+1)
		}
	}
	return from, to
}

// PlannedChunks yields every chunk that the plan of a process names, some perhaps twice.
func (p *Process) PlannedChunks(yield func(format.Hash) bool) {
	more := true
	each := func(name *format.Hash, _ use) { more = more && yield(*name) }
	Contents{Image: p.Executable, Logs: p.ahead}.eachName(each)
	for _, s := range p.Segments {
		s.eachName(each)
		for i := range s.Logs {
			if in := &s.Logs[i].inputs; in.uploaded {
				log, _ := s.Logs[i].stored() // its Chunk may be the merged one by now
				each(&log, forLog)
				each(&in.frame, forFrame)
			}
		}
	}
}

// Segment returns the segment that holds the process's event number seq, or nil.
func (p *Process) Segment(seq uint64) *Segment {
	i := sort.Search(len(p.Segments), func(i int) bool { return p.Segments[i].Last >= seq })
	if i == len(p.Segments) || p.Segments[i].First > seq {
		return nil
	}
	return p.Segments[i]
}

// CountEvents counts those of the segments that overlap some time.
func (m *Manifest) CountEvents(from, to int64) (count uint64) {
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			if s.From <= to && s.To >= from {
				count += s.Last + 1 - s.First
			}
		}
	}
	return count
}

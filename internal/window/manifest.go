package window

import (
	"fmt"
	"time"

	"reprise.dev/reprise/internal/format"
)

// A Manifest says what a window holds. Times are hybrid logical times, in µs since 1970.
type Manifest struct {
	Version int   `json:"version"`
	From    int64 `json:"from"` // events before this are run-up
	To      int64 `json:"to"`   // the cut: no event is later

	Derived string   `json:"derived,omitempty"` // for a rerun: what was changed, and in which window
	Absent  []string `json:"absent,omitempty"`  // for a partial window: the hosts that it lacks
	Holes   []Hole   `json:"holes,omitempty"`   // those of the run-up too

	Processes []*Process `json:"processes"` // by name, then by age

	TagBytes     uint64 `json:"tag_bytes"`
	TaggedWrites uint64 `json:"tagged_writes"`
}

// A Process is one process's part of a window.
type Process struct {
	format.Process
	Executable []format.Hash `json:"executable"` // the pieces of its binary
	Segments   []*Segment    `json:"segments"`   // in order
}

// A Segment is a checkpoint and the events after it, up to the next checkpoint, hole or exit,
// or to the window's cut.
//
// A checkpoint whose image was lost begins no segment: its event lies inside the one before,
// and a replay passes over it.
type Segment struct {
	Process *Process `json:"-"`
	// Next is the segment that begins where this one ends, if the window holds it. Its first
	// record is the Checkpoint, and its image is the state that a replay of this one must reach.
	Next *Segment `json:"-"`

	Epoch      int64  `json:"epoch"`
	Checkpoint uint64 `json:"checkpoint"` // the number of the Checkpoint event
	First      uint64 `json:"first"`      // the same, but 0 if the process's Start comes before it
	Last       uint64 `json:"last"`       // inclusive
	From       int64  `json:"from"`       // the time of First
	To         int64  `json:"to"`         // the time of Last

	Image []format.Hash `json:"image"`
	Logs  []Part        `json:"logs"` // in order
}

// A Part is the log chunk that holds a segment's events from the end of the last part through Last.
type Part struct {
	Chunk format.Hash `json:"chunk"`
	Last  uint64      `json:"last"`
}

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

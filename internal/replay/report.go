package replay

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Report is what an exact replay did. All but its Cost and Dealt is the same every time.
type Report struct {
	Derived string   `json:"derived,omitempty"`
	Absent  []string `json:"absent,omitempty"`
	// Missing is the window's. The report says nothing of what that lists.
	Missing []window.Gap `json:"missing"`
	// EndsAsRecorded says that the window was not ordered, so an event that ordering would move across an end has stayed on its side.
	EndsAsRecorded bool `json:"ends_as_recorded,omitempty"`

	Counts
	Processes []Process `json:"processes"`

	Cost
	Dealt *Dealt `json:"tasks,omitempty"` // nil unless the replay was dealt to workers
}

// A Cost is what a replay took.
type Cost struct {
	Seconds        float64 `json:"seconds"`
	CPUSeconds     float64 `json:"cpu_seconds"`     // of the replayer and the replayed together
	ServiceSeconds float64 `json:"service_seconds"` // the part that the replayed spent outside the kernel
	Turns          int64   `json:"turns"`           // how often a core was handed to a process
}

// alongside adds the cost of a replay that ran on another machine at the same time.
func (c *Cost) alongside(d Cost) {
	c.Seconds = max(c.Seconds, d.Seconds)
	c.CPUSeconds += d.CPUSeconds
	c.ServiceSeconds += d.ServiceSeconds
	c.Turns += d.Turns
}

// Counts measure a replay, run-up included.
type Counts struct {
	Events      uint64 `json:"events"`
	Deliveries  uint64 `json:"deliveries"`
	Checkpoints int    `json:"checkpoints_verified"` // those whose live memory the replay arrived at
	// Stored counts those of the Events that are at the messages level, and were read and not replayed.
	Stored uint64 `json:"stored_events,omitempty"`
}

func (c *Counts) add(d Counts) {
	c.Events += d.Events
	c.Deliveries += d.Deliveries
	c.Checkpoints += d.Checkpoints
	c.Stored += d.Stored
}

// A Process is one process's part of a Report.
type Process struct {
	Name string           `json:"name"`
	ID   format.ProcessID `json:"id"`
	Counts
	MessageDigest     Digest      `json:"message_digest"`      // of all that it sent in the replay
	LiveMessageDigest Digest      `json:"live_message_digest"` // the same, from the live digests in its log
	StateDigest       format.Hash `json:"state_digest"`        // of its memory after its last event; zero if that is not exact

	Unconfirmed Unconfirmed `json:"unconfirmed,omitzero"`
}

// An Unconfirmed is a last write which the replay makes, and the live process may not have lived to.
// If it is output, it is left out of the logs.
type Unconfirmed struct {
	Event format.EventID `json:"event"`
	Text  string         `json:"text,omitempty"` // if it is to stdout or stderr

	Partial bool `json:"partial,omitempty"` // Text is only how it began
}

func (u Unconfirmed) String() string {
	what := "its last write"
	if u.Partial {
		what = fmt.Sprintf("its last output, which began with %q,", u.Text)
	} else if u.Text != "" {
		what = fmt.Sprintf("its last output, %q,", u.Text)
	}
	return fmt.Sprintf("%v: the process was killed or stopped just then, so %s may never have been written live.", u.Event, what)
}

// merge adds another stretch of the same process. Only its last has a StateDigest.
func (p *Process) merge(q Process) {
	p.add(q.Counts)
	p.MessageDigest.merge(q.MessageDigest)
	p.LiveMessageDigest.merge(q.LiveMessageDigest)
	p.StateDigest = cmp.Or(p.StateDigest, q.StateDigest)
	p.Unconfirmed = cmp.Or(p.Unconfirmed, q.Unconfirmed)
}

// A Digest stands for a process's writes: the sum of a hash of each one's event number, size and
// checksum. A sum can be made a segment at a time, in any order.
type Digest [2]uint64

func (d *Digest) add(seq uint64, size int64, checksum uint32) {
	var b [20]byte
	binary.LittleEndian.PutUint64(b[0:], seq)
	binary.LittleEndian.PutUint64(b[8:], uint64(size))
	binary.LittleEndian.PutUint32(b[16:], checksum)
	h := xxh3.Hash128(b[:])
	d.merge(Digest{h.Hi, h.Lo})
}

func (d *Digest) merge(e Digest) { d[0], d[1] = d[0]+e[0], d[1]+e[1] }

func (d Digest) String() string { return fmt.Sprintf("%016x%016x", d[0], d[1]) }

// MarshalText writes d in hex.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (d *Digest) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%016x%016x", &d[0], &d[1])
	return err
}

// An outcome is what is gathered from one segment as it replays.
type outcome struct {
	observer Observer
	parts    func(s *window.Segment, of *abi.Record, part []byte) error
	notes    bool
	// runsOn lets the process go on after its log's last event, so that the notes show which of its goroutines then end or wait.
	runsOn    bool
	keys      bool
	logging   bool
	exchanger *exchanger // nil unless the replay is a batch

	Counts
	recorded, regenerated Digest
	state                 format.Hash
	unconfirmed           Unconfirmed
	witnessed             bool               // other segments decide whether some write was made
	unconfirmedPeers      []format.ProcessID // those that may have read such a write
	stdout, stderr        []byte
}

func (o *outcome) note(w *window.Window, s *window.Segment, r *abi.Record, bytes []byte) error {
	o.Events++
	if format.IsDelivery(r) {
		o.Deliveries++
	}
	o.witnessed = o.witnessed || w.NeedsWitnesses(s, r)
	if w.Unconfirmed(s, r) {
		if r.Flags&abi.Tagged != 0 {
			o.unconfirmedPeers = append(o.unconfirmedPeers, format.ProcessID(r.Peer))
		}
		if o.unconfirmed.Event = s.Process.Event(r.Seq); r.Kind == abi.Output {
			o.unconfirmed.Text += string(bytes) // each stream may have one
			o.unconfirmed.Partial = o.unconfirmed.Partial || r.Sent > uint64(r.Result)
		}
	} else if o.logging && r.Kind == abi.Output && !w.IsRunUp(s.Process, r.Seq, r.Time) {
		if r.FD == 2 || r.Offset == 2 {
			o.stderr = append(o.stderr, bytes...)
		} else {
			o.stdout = append(o.stdout, bytes...)
		}
	}
	if o.observer == nil {
		return nil
	}
	return o.observer(s, r, bytes)
}

// newReport sums the outcomes, and says where in the window's list each of its processes is.
func newReport(w *window.Manifest, outcomes map[*window.Segment]*outcome) (report *Report, places []int) {
	report = &Report{Derived: w.Derived, Absent: w.Absent, Missing: append([]window.Gap{}, w.Missing...), Processes: []Process{}}
	for place, p := range w.Processes {
		sum := Process{Name: p.Name, ID: p.ID}
		for _, s := range p.Segments {
			if o := outcomes[s]; o != nil {
				sum.merge(Process{Counts: o.Counts, MessageDigest: o.regenerated, LiveMessageDigest: o.recorded, StateDigest: o.state, Unconfirmed: o.unconfirmed})
			}
		}
		if sum.Events > 0 {
			report.add(sum.Counts)
			report.Processes, places = append(report.Processes, sum), append(places, place)
		}
	}
	return report, places
}

package check

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An Order says how the window orders the causes that passed outside the record.
type Order struct {
	Basis Basis `json:"outside_order"`
	// Resolution is the most by which measured clocks may be misplaced, in µs, if none jumped there and back between
	// two exchanges. If some clock is Blind, nothing bounds the whole, and the figure for the rest is in Elsewhere.
	Resolution int64              `json:"clock_resolution_us,omitempty"`
	Elsewhere  int64              `json:"clock_resolution_elsewhere_us,omitempty"`
	Blind      []window.BlindTime `json:"unmeasured_times,omitempty"`
	Unmeasured []string           `json:"unmeasured_hosts,omitempty"`
	// Closed says that the window is proved to hold the write of every read between its processes, tagged or not,
	// and that no such write was read before its start. It says nothing of causes that passed outside the record.
	Closed bool `json:"closed"`
	// Unclosed lists the hosts that may have written, after the cut, bytes that were read before it.
	Unclosed []string `json:"unclosed_hosts,omitempty"`
	// OpenStart is set if some write may have been read before the start.
	OpenStart *OpenStart `json:"open_start,omitempty"`

	endClosed bool
}

// EndIsClosed reports whether that much of Closed holds.
func (o Order) EndIsClosed() bool { return o.endClosed }

// An OpenStart is the untagged writes just after a window's start whose readers it lacks, where logs of just before it are lacking too.
type OpenStart struct {
	Writes  []format.EventID `json:"writes"` // the first of each process
	Readers []string         `json:"possible_readers"`
}

// A Basis is what an Order rests on.
type Basis string

// The bases.
const (
	OneClock  Basis = "one_clock"
	Measured  Basis = "measured"
	Simulated Basis = "simulated"
	Unknown   Basis = "unknown"
)

func hasOneClock(w *window.Window) bool {
	clocks := w.ProcessClocks()
	return !slices.ContainsFunc(clocks, func(c window.Clock) bool { return c != clocks[0] })
}

// orderOf is given the writes for an OpenStart.
func orderOf(w *window.Manifest, oneClock bool, unread []format.EventID) Order {
	o := Order{Basis: Unknown, Unclosed: w.Clocks.Unclosed}
	o.endClosed = len(o.Unclosed) == 0 && (w.Clocks.ClosedByWatermark || oneClock || w.Derived != "")
	o.Closed = o.endClosed && len(unread) == 0
	if len(unread) > 0 {
		o.OpenStart = &OpenStart{Writes: unread, Readers: w.Clocks.Unlogged}
	}
	switch {
	case w.Derived != "":
		o.Basis = Simulated
	case w.InPart(): // its stamps are as they were recorded
	case oneClock:
		o.Basis = OneClock
	case w.MeasuredClocks() && len(w.Clocks.Blind) > 0:
		o.Blind, o.Elsewhere = w.Clocks.Blind, w.Clocks.Resolution
		for _, b := range o.Blind {
			o.Unmeasured = append(o.Unmeasured, b.Host)
		}
		slices.Sort(o.Unmeasured)
		o.Unmeasured = slices.Compact(o.Unmeasured)
	case w.MeasuredClocks():
		o.Basis, o.Resolution = Measured, w.Clocks.Resolution
	default:
		o.Unmeasured = w.Clocks.Unmeasured
	}
	return o
}

// mayBeReadEarlier reports whether a record is a write of the window's that a log which is lacking may have read before the start.
func (sc *scan) mayBeReadEarlier(s *window.Segment, r *abi.Record) bool {
	w := sc.window
	if len(w.Clocks.Unlogged) == 0 || w.Derived != "" || r.Kind != abi.Write || r.Flags&abi.Tagged != 0 || r.Time < w.From {
		return false
	}
	if r.Time > min(w.Clocks.Watermarks.Latest(w.From), w.From+pairing.MaxSkew) {
		return false
	}
	reader, recorded := sc.links.Peer(s, r)
	return reader == 0 && recorded
}

// An unreadWrite is one that mayBeReadEarlier, as far as its own process's log shows.
type unreadWrite struct {
	Process  format.ProcessID
	Seq      uint64
	Datagram bool // another's link may yet name it
}

// noteUnread needs none that follows one on a connection.
func (sc *scan) noteUnread(s *window.Segment, r *abi.Record) {
	if n := len(sc.Unread); n == 0 || sc.Unread[n-1].Datagram {
		sc.Unread = append(sc.Unread, unreadWrite{s.Process.ID, r.Seq, r.Conn == 0})
	}
}

// unread returns the writes for an OpenStart: each process's first that no read in the window is linked to.
func (t *tally) unread(w *window.Manifest, contents func(*window.Segment) window.Contents) (first []format.EventID) {
	isLinked, byID := map[unreadWrite]bool{}, map[format.ProcessID]*window.Process{}
	anyDatagram := slices.ContainsFunc(t.Unread, func(u unreadWrite) bool { return u.Datagram })
	for _, u := range t.Unread {
		isLinked[u] = false
	}
	for _, p := range w.Processes {
		byID[p.ID] = p
		for _, s := range p.Segments {
			if !anyDatagram || s.From > w.From+pairing.MaxSkew+links.Reach {
				break
			}
			for _, part := range contents(s).Logs {
				for l := range part.Links() {
					u := unreadWrite{format.ProcessID(l.Peer), l.Sent, true}
					if _, isUnread := isLinked[u]; isUnread {
						isLinked[u] = true
					}
				}
			}
		}
	}
	all := slices.DeleteFunc(slices.Clone(t.Unread), func(u unreadWrite) bool { return isLinked[u] })
	slices.SortFunc(all, func(a, b unreadWrite) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Seq, b.Seq))
	})
	for _, u := range slices.CompactFunc(all, func(a, b unreadWrite) bool { return a.Process == b.Process }) {
		first = append(first, byID[u.Process].Event(u.Seq))
	}
	return first
}

// Package baseline reads from a window's logs what a rerun must know of the recorded run: who was
// connected to whom, how long things took, and what the outside said. It runs no process.
package baseline

import (
	"cmp"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/rerun/sparse"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Life is a process from one checkpoint on.
type Life struct {
	Process  *window.Process
	Segments []*window.Segment
	// Replaces is the life that a rerun kills, to start this one on another build. This one's log then has only its start.
	Replaces *Life

	Openings  []*Opening // in the order that they were opened
	Writes    map[uint64]*Write
	Asks      map[uint64]*Exchange // by the write that begins each
	Jobs      []Job
	Troubles  []*Trouble
	SlowCalls []*SlowCall
	Headers   Headers
	// Fates are the events that do not depend on what the process does: signals, checkpoints, lists of faults,
	// and being killed.
	Fates []abi.Record
	// Ends is set if the process exits before the window does.
	Ends bool
	// LastAt is the time of its last event, and QuietEnd is set if it was killed while it had little to do, so that the time of that is not known well.
	LastAt   int64
	QuietEnd bool
	// SilentFrom is the time of its last event, if it then makes none for 0.1 s or more. It may have been idle, or paused.
	// SilentUntil is when it is killed, the window ends, or a segment begins that the rerun does not need.
	SilentFrom, SilentUntil int64
	// Resumes is its first event that is not before the change.
	Resumes uint64
	// Deliveries are those of RPC messages near the rerun, in order.
	Deliveries []Delivery
	// Randoms are the kernel's random bytes during the rerun, by the digest of each question.
	Randoms map[uint32][]byte
	// Salt is a number below 2^62 that follows from the window. What a rerun makes up must differ from what was made up for the window, if that is a rerun too.
	Salt int64
	// Instructions are what the processor told it, which it asks only as it starts.
	Instructions []abi.Record
	// PathCalls are its calls on paths, in order, if it changed any name after the change and a rerun could see that.
	// PathsKnown is set unless they were wanted and could not be had.
	PathCalls  []PathCall
	PathsKnown bool
	// Supplied has the bytes of the writes that it reads from processes which are not rerun, where its log does not keep them.
	Supplied map[links.Link][]byte
	// Said has the bytes of its writes to outside servers and to proxies, by event. Only a replay can tell them.
	Said map[uint64][]byte
	// Contents has those of its deliveries, by event, if it HasLikeDeliveries.
	Contents map[uint64]Content
	// LastStores has, for each file, the last event after the change that gave it pages to store to.
	LastStores map[abi.FileID]uint64
	mapped     map[abi.FileID]*mappedHistory
	// Spared is the first recorded input that a fault of the rerun cannot reach for want of a tag, or nil.
	Spared *Spared
	// Diverges is where a replay of the segment that it resumes in leaves the recording, after a goroutine was offloaded. Otherwise it is 0.
	Diverges uint64
	// LastFault is the last event that is an injected fault, or 0.
	LastFault uint64
	Standing  Standing
	// Clears are the answers to OpCleared that told of a new clearing.
	Clears []abi.Record
	// LeastWall and MostWall bound the Wall of its answers from a little before the change on. They are 0 if it has none.
	LeastWall, MostWall int64

	Offloading Offloading

	Tempo     Tempo
	HighestFD int32

	paired     map[uint64]window.Pair // by its own numbers, the connections with no tags that a rerun carries
	toldAt     int64                  // the time of its last answer, or 0
	idleAt     int64                  // when its last wait began
	slowSlices int                    // how many of its last preemptions and waits, in a row, ended a slice of very few checks
	readers    map[uint64][]*Opening  // the other ends of its streams, by their Conn
	lateTagged []*Opening             // those whose writes without tags may be unread at the change
	answers    map[question][]abi.Record
	durations  map[abi.Op][]int64
	immediate  map[abi.Op]int // how many calls returned at once

	fileChanges  map[abi.FileID][]Change
	nameChanges  []Change
	lastChangeBy map[uint32]uint64 // the last event of each call on a path among those, by its digest
}

// A Spared is an input that a fault passes over.
type Spared struct {
	Fault, Seq uint64
	Time       int64
}

// A Delivery is the delivery of an RPC message.
type Delivery struct {
	Place
	Seq, Peer uint64
	Time      int64
	Method    uint32 // a checksum
	Origin    int64  // what the random numbers of its handler follow from
}

// A Place names an RPC message by where it is on its connection.
type Place struct {
	Conn, Stream uint64
	Reply        bool
}

// PlaceOf is the place of the message that r is about. A connection from an outside client has no number, and goes by its opening, which may be nil.
func PlaceOf(r *abi.Record, o *Opening) Place {
	place := Place{r.Conn, r.Stream, r.Flags&abi.Reply != 0}
	if r.Conn == 0 && o != nil {
		place.Conn = 1<<63 | o.Opened<<20 | uint64(o.FD)
	}
	return place
}

type question struct {
	op     abi.Op
	digest uint32
}

// An Opening is one descriptor, from when it was opened until it was closed.
type Opening struct {
	abi.Descriptor // as at the checkpoint, if it was open then; Traits and Conn as last seen
	Life           *Life
	Opened, Closed uint64 // events; Opened is 0 if it was open at the checkpoint
	OpenedAt       int64
	ClosedAt       int64  // or 0
	Local, Remote  []byte // as the kernel lays them out

	// Correspondents are the processes that have sent it something; 0 stands for an outside client. Cut is set if none of them runs.
	Correspondents []format.ProcessID
	Cut            bool

	Copies []int32 // its other descriptors at the checkpoint
	// Inherited is set for a listener that its supervisor holds too, and so keeps open between its lives.
	Inherited bool
	// Sharded is set if it accepted through several of those. They may then be separate listeners that share a port.
	Sharded bool
	// Refusals gives the last write before each read of a datagram socket that failed with ECONNREFUSED. Both are events.
	Refusals map[uint64]uint64

	Listener   *Opening // that accepted it
	Peer       *Opening // the other end, if that is in a Life too
	DialSeq    uint64
	Refused    bool       // it was dialled, and never connected
	Connected  int64      // when it saw its handshake end, or 0
	DialDigest uint32     // of its connect
	DialErr    unix.Errno // why it never connected, or 0 if it was never told

	// Arrivals are the inputs that no simulated process will send, and that wait for no question:
	// bytes in flight at the sender's checkpoint, datagrams from outside, what a device gave.
	Arrivals []Input
	// CaughtUp says that the counts of bytes show that all which the peer sent before its checkpoint was read.
	CaughtUp bool
	// SegmentOption is the socket's UDP_SEGMENT, as its writes show that, or 0.
	SegmentOption int
	// Exchanges are a connection with the outside.
	Exchanges []*Exchange
	// FreeFrom is the event from which the outside peer no longer waited its turn: that of the
	// first message, if the connection carries many calls at once. It is 0 otherwise.
	FreeFrom uint64
	// PingedOut is the last read before a gRPC server dropped the connection for too many pings, or 0.
	PingedOut uint64
	// WaitedForRoom is when a wait for room of over BriefWait last ended, or 0.
	WaitedForRoom int64
	full          struct{ since, before int64 } // the wait that is under way, and WaitedForRoom as that began

	HTTP1      bool     // it has carried an HTTP/1 message
	EndedAt    int64    // when the end of the stream was read, if it was
	HasRead    bool     // it has been asked for bytes since the checkpoint
	Broke      bool     // a write failed because the peer had closed
	Trips      Trips    // of what was read at this end
	Begun      []uint64 // the reads during the rerun that take the first byte of a recorded process's write
	Randoms    []Input
	Transcript *Transcript // if it is HTTP/2 that may have passed through a proxy
	Requests   []Request   // the RPCs that it has sent or been delivered with no tag on the connection, in order
	Blocks     bool        // a device whose reads wait
	Output     uint64      // 1 or 2, if it is another descriptor for stdout or stderr

	File          abi.FileID   // with its size, as it was opened, in Size
	LastOverwrite uint64       // the last event that may have changed it other than at its end
	OpenDigest    uint32       // of the question that opened a file
	Known         sparse.Bytes // what was read of it
	KnownSize     int64        // or -1
	Written       bool
	Varies        bool         // two reads of the same bytes differed
	Listings      []abi.Record // the answers to getdents
	Stat          []byte
	Locks         []abi.Record // the answers to flock and fcntl

	steps       []step // all but the receipts
	receipts    []receipt
	replies     map[uint64]reply // by the call's number on the connection
	drained     uint64           // the write that it last read before the change
	drainedAt   uint64           // and that read
	unlinked    []int64          // the times of its reads whose tags were lost
	firstLinked uint64           // its first read that names a write
	firstNamed  uint64           // and that write
	settled     bool             // it is sure to have a Peer, which its Conn will find
	lastRead    uint64           // its latest Read
	lastWrite   uint64           // and Write
	acceptedBy  []int32          // the descriptors through which it has accepted
	taken       uint64           // the bytes that it has read in the log
	reads       tagging
	writes      tagging
	early       []earlyWrite
	untagged    []sending // its datagrams that had no tag, from the change on
	position    int64
	descriptors int
}

// A Request is the Send or the Deliver of an RPC's request.
type Request struct {
	Seq    uint64
	Time   int64
	Method string
	Place  Place
	Headed bool // it has a tag in its header
	// Sender, of a Deliver, is its Send, if a tag in its header names that. It has then come through a proxy.
	Sender links.Link
	// From is the process that such a tag names, even if the window lacks its log, and so the Sender.
	From format.ProcessID
}

// An Input is what one read brought. A Result of 0 or less is the end of the stream.
type Input struct {
	abi.Record
	Payload, Pieces []byte
	Measured        int64 // the most that a peek before it returned
}

// A Write is a write to a recorded peer. Those on a stream that are far from the change are not listed.
type Write struct {
	Time   int64
	From   *Opening // nil, with no Time, if only its reading was near the change
	To     *Opening // that read it, if any did
	ReadAt int64
	Digest uint32 // of its bytes, or 0 with no Time
	// ReadFrom and ReadTo are the offsets between which its reads took bytes.
	ReadFrom, ReadTo int
}

// An Exchange is some writes to an outside peer, and what it said before the next ones.
type Exchange struct {
	Opening *Opening
	Index   int // among the opening's
	Asks    []abi.Record
	Answers []Input
}

// A Job is a blocking call that was seen to end.
type Job struct {
	Number     int64
	Began, End uint64 // events; Began is 0 if it was running at the checkpoint
	EndedAt    int64
}

type step struct {
	write bool
	Input
	taken uint64 // of the Opening, after a read
}

// A receipt is a read of a write that a rerun makes again.
type receipt struct {
	sender, write uint64
	time          int64
	wait          Stall // the reader's last before it
	from, to      int   // the offsets of its bytes in the write
}

// A Trip is when some bytes were sent, and how long they took to be read.
type Trip struct{ Sent, Latency int64 }

// Trips are those that went one way.
type Trips []Trip

// Sort puts them in order of time.
func (t Trips) Sort() {
	slices.SortFunc(t, func(a, b Trip) int { return cmp.Or(cmp.Compare(a.Sent, b.Sent), cmp.Compare(a.Latency, b.Latency)) })
}

// quickest is the least latency, or 0 if there is none.
func (t Trips) quickest() int64 {
	if len(t) == 0 {
		return 0
	}
	return slices.MinFunc(t, func(a, b Trip) int { return cmp.Compare(a.Latency, b.Latency) }).Latency
}

// Nearest is the one of sorted trips that began nearest to a time. It reports false if there are none.
func (t Trips) Nearest(sent int64) (Trip, bool) {
	if len(t) == 0 {
		return Trip{}, false
	}
	return Nearest(t, sent, func(t Trip) int64 { return t.Sent }), true
}

// NextUnlinked returns the time of o's first read after t whose tag was lost, or math.MaxInt64.
func (o *Opening) NextUnlinked(t int64) int64 {
	if o != nil {
		if i, _ := slices.BinarySearch(o.unlinked, t+1); i < len(o.unlinked) {
			return o.unlinked[i]
		}
	}
	return math.MaxInt64
}

// DrainedAfter reports whether o, after an event and before the change, read a write that it could name.
func (o *Opening) DrainedAfter(event uint64) bool { return o != nil && event < o.drainedAt }

// Drained reports whether o is a stream that had read past a write of its peer's before the change.
// Such a write need not be carried at all.
func (o *Opening) Drained(write uint64) bool {
	return o != nil && o.Type == abi.Stream && o.Peer != nil && write != 0 && write < o.drained
}

// MayBeInFlight reports whether a write of the run-up may not have been read by the change.
func (l *Life) MayBeInFlight(write *abi.Record) bool {
	write = l.AsLinked(write)
	if write.Flags&abi.Tagged == 0 {
		return slices.ContainsFunc(l.lateTagged, func(o *Opening) bool { return o.WroteBeforeTags(write.Seq) })
	}
	readers := l.readers[write.Conn]
	return readers == nil || slices.ContainsFunc(readers, func(o *Opening) bool { return !o.Drained(write.Seq) })
}

// OpenAt reports whether o was open at a time in the recording.
func (o *Opening) OpenAt(time int64) bool {
	return o.OpenedAt <= time && (o.ClosedAt == 0 || time < o.ClosedAt) && (!o.Life.Ends || time <= o.Life.LastAt)
}

// FileID is the id of the file that o is open on, or 0 if o is nil.
func (o *Opening) FileID() abi.FileID {
	if o == nil {
		return 0
	}
	return o.File
}

// IfOpenedBy returns o if the question with that digest opened it, and nil otherwise.
func (o *Opening) IfOpenedBy(digest uint32) *Opening {
	if o == nil || o.Type != abi.File || o.OpenDigest != digest {
		return nil
	}
	return o
}

// Answer is what the kernel said to the very same question, nearest to a time.
func (l *Life) Answer(op abi.Op, digest uint32, time int64) (abi.Record, bool) {
	answers := l.answers[question{op, digest}]
	if len(answers) == 0 {
		return abi.Record{}, false
	}
	return Nearest(answers, time, func(r abi.Record) int64 { return r.Time }), true
}

// Duration is the median time that a blocking call took, or 0 if it was never made.
func (l *Life) Duration(op abi.Op) int64 { return Median(l.durations[op]) }

// MostlyBlocked reports whether at least half of the calls of a kind blocked.
func (l *Life) MostlyBlocked(op abi.Op) bool { return len(l.durations[op]) >= l.immediate[op] }

// Median returns the median of sorted values, or 0 if there are none.
func Median(sorted []int64) int64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)/2]
}

// Nearest is the one of some values, sorted by time, that is nearest to a time. There must be one.
func Nearest[T any](sorted []T, time int64, of func(T) int64) T {
	i, _ := slices.BinarySearchFunc(sorted, time, func(v T, t int64) int { return cmp.Compare(of(v), t) })
	if i == len(sorted) || i > 0 && time-of(sorted[i-1]) < of(sorted[i])-time {
		i--
	}
	return sorted[i]
}

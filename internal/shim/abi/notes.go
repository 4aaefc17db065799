package abi

import "unsafe"

// A Note says how work passed between goroutines. It is no event: an exact process makes none live, and a tape
// returns them for ShowNotes. A process at the messages level logs them. Either way they come in batches, as parts
// that are marked NotesOf, and in the order in which they happened. See journal/trace.md.
type Note struct {
	Kind NoteKind
	// Goroutine is the id of the one that the note is about. A thread that runs a timer has an id of its own; see IsScheduler.
	Goroutine uint64
	Object    uint64
	Other     uint64
	Site      Site
}

// A NoteKind says what a Note's Object and Other are.
type NoteKind uint64

// The kinds.
const (
	NoteEvent   NoteKind = iota + 1 // the goroutine asked the question of the event numbered Object
	NoteStart                       // it started goroutine Other, with the function at the Site's PC
	NoteExit                        // it ended
	NoteMake                        // it made the channel at address Object
	NotePut                         // it put a value in slot Other of channel Object; the Site may be Valueless
	NoteTake                        // it took the value from slot Other of channel Object, at a Site
	NoteHandoff                     // it took a value straight from goroutine Other by channel Object, at a Site
	NoteClose                       // it closed channel Object
	NoteWake                        // it ended goroutine Other's sleep, or its wait for a deadline or a sync.Cond
	NoteArm                         // it set the timer at address Object, which calls the function at the Site's PC
	NoteFire                        // it began to run the timer at address Object, which is a ticker if Other is 1
	NoteLost                        // some notes before this one were dropped

	// A queue's client library says these. Object is a RecordKey.
	NotePublish  // the goroutine gave the library a record to send
	NoteReceive  // it took a record from the connection, and keeps it at address Other
	NoteDispatch // it is about to hand the service the record at address Other

	// Binaries of 0.6 have none of these, and no Site in a NoteStart, a NotePut or a NoteArm.
	NoteStop    // the goroutine stopped the timer at address Object
	NoteWait    // it began to wait for input, in the Waiting way that Object names; for channels, at a Site
	NoteRelease // it ended goroutine Other's wait by closing channel Object, or by a sync.WaitGroup if that is 0; but see OfLock

	// NoteInherit is made only by a library-only build, which cannot note starts or channels. The goroutine descends from one
	// that had been given the request in the event numbered Object.
	NoteInherit

	noteKinds
)

// A Waiting says what can end a goroutine's wait.
type Waiting uint64

// The ways to wait. A sleep, a blocked send and a wait for a lock have no note.
const (
	OnChannels Waiting = iota + 1 // none of which is a timer's
	OnTicker                      // and perhaps other channels
	OnTimer                       // likewise
	OnSocket
	OnCond
)

// Scheduler is set in the id of a thread's own goroutine.
const Scheduler = 1 << 47

// IsScheduler reports whether an id is that of a thread's own goroutine.
func IsScheduler(goroutine uint64) bool { return goroutine&Scheduler != 0 }

// A Site is where and how a goroutine received from a channel: the program counter in its low 32 bits, then the
// depth of that frame in bytes, and then these flags.
type Site uint64

// The flags.
const (
	Impatient Site = 1 << 60 // the receive would not have waited, or would have ended with a timer
	Valueless Site = 1 << 61 // the value was discarded, or is too small to describe any work
	OfLock    Site = 1 << 62 // in a NoteRelease: its Object is the address of a mutex's semaphore
	// OfContext, in a NoteArm or a NoteFire, says that its Object is a context.AfterFunc. The goroutine that fires one starts its function next.
	OfContext Site = 1 << 63

	DepthShift = 32
	MaxDepth   = 1<<28 - 1
)

// PC is the address that the receive returns to.
func (s Site) PC() uint32 { return uint32(s) }

// Depth is how much of its stack the goroutine was using.
func (s Site) Depth() int { return int(s >> DepthShift & MaxDepth) }

// NotesOf marks a part that is a batch of notes. It has no event's number.
const NotesOf = 1 << 58

// ShowNotes, to the process, has it send back its notes until the next answer. Binaries of 0.5 and earlier have none.
const ShowNotes Flags = 1 << 31

// MaxNote bounds the size of an encoded Note.
const MaxNote = 2 + 4*10

// A NoteCoder encodes or decodes one batch. Each note is its kind, a byte with a bit for each field that differs
// from that of the last note of its kind, and those differences as zigzag varints.
type NoteCoder struct{ last [noteKinds][4]uint64 }

// Put writes n at the start of b, and returns how many bytes that took.
func (c *NoteCoder) Put(b []byte, n *Note) int {
	last, size := &c.last[n.Kind], 2
	b[0], b[1] = byte(n.Kind), 0
	for i, field := range [...]uint64{n.Goroutine, n.Object, n.Other, uint64(n.Site)} {
		difference := int64(field - last[i])
		if difference == 0 {
			continue
		}
		b[1] |= 1 << i
		last[i] = field
		x := uint64(difference<<1 ^ difference>>63)
		for ; x >= 0x80; x >>= 7 {
			b[size] = byte(x) | 0x80
			size++
		}
		b[size] = byte(x)
		size++
	}
	return size
}

// Next splits the first note from b. It reports false at the end, or if b is malformed.
func (c *NoteCoder) Next(b []byte) (n Note, rest []byte, ok bool) {
	if len(b) < 2 || b[0] == 0 || NoteKind(b[0]) >= noteKinds {
		return n, b, false
	}
	last, size := &c.last[b[0]], 2
	for i := range last {
		var x uint64
		for shift, more := 0, b[1]>>i&1 != 0; more; shift += 7 {
			if size == len(b) {
				return n, b, false
			}
			x |= uint64(b[size]&0x7f) << shift
			more = b[size] >= 0x80
			size++
		}
		last[i] += x>>1 ^ -(x & 1)
	}
	return Note{NoteKind(b[0]), last[0], last[1], last[2], Site(last[3])}, b[size:], true
}

// IsNoted reports whether r has a NoteEvent.
func (r *Record) IsNoted() bool {
	switch r.Kind {
	case Write, Read:
		return r.Flags&Carrier == 0
	case Timer, Output:
		return true
	}
	return r.Op == OpSend || r.Op == OpDeliver || r.EndsInput()
}

// EndsInput reports whether r is a read that finds the end of a file, or of a stream that carries no RPCs.
func (r *Record) EndsInput() bool {
	const read, connectionReset = 0, -104
	return r.Kind == Syscall && r.Op == read && r.Flags&Carrier == 0 && (r.Result == 0 || r.Result == connectionReset)
}

// RecordKey tells a queue's record from most others, at a bounded cost.
func RecordKey(subject string, payload []byte) uint64 {
	const most = 1 << 10
	var sum Digest
	sum.Add(unsafe.Slice(unsafe.StringData(subject), len(subject)))
	sum.Add(payload[:min(len(payload), most)])
	return uint64(len(payload))<<32 | uint64(sum.Sum())
}

package abi

// A Plan is the faults that are in force, as a host's page holds them.
//
// The agent makes Version odd, writes the rest, makes Version even, and rings the host's bell.
// A service copies the rules, and believes the copy if Version was even and has not changed.
// Every rule says when it ends, so a plan that nobody tends does no lasting harm.
type Plan struct {
	Version uint64
	Count   uint64
	Rules   [MaxRules]Rule
}

// MaxRules is how many faults can be in force at once.
const MaxRules = 32

// A Rule is one fault, in the form that package faultmatch matches. Times are the fleet's, in µs.
type Rule struct {
	ID                    uint64
	Applied, Start, Until int64 // it is in force from Start, and no longer at Until; Applied only ranks it against a clearing

	Kind   FaultKind
	Mutual bool  // From and To may change places
	Failed bool  // the agent has found that it spared some traffic to this host
	By     int64 // how long a delay, a pause or a slow sync lasts, or how far a clock is stepped
	Errno  int64 // of a disk fault that is not slow

	// Each of these is globs with commas between, and matches anything if empty. From and To
	// match a party by any of its names. Service and Cluster narrow To.
	From, To, Service, Cluster, Method Name

	Nth  uint64 // if not 0, only this match fires; the lives of each name count together, from 1
	Odds uint64 // that a match fires, out of Certain
	Seed uint64

	Text Name // what its events say
}

// Certain is the Odds of a rule that always fires.
const Certain = 1 << 32

// A FaultKind is what a fault does.
type FaultKind uint8

// The kinds of fault.
const (
	Delay FaultKind = iota + 1
	Drop
	Duplicate
	Error
	Reset
	Partition
	Crash
	Pause
	Step // of the wall clock
	Disk
)

// The Result of a Fault that answers OpDeliver says what becomes of the message. If it is not
// negative, the message is held for that many ns, and the process asks again with Collect.
// The Offset of such a delay is then how long its fault has left, in µs, or 0 if that has no end.
// Otherwise it is one of these codes, less the time that the fault has left, in ns but a whole number of µs.
const (
	Refused  = -1 // it is never delivered, and its call fails at once
	Repeated = -2 // the process asks again with Collect, and the application gets it twice
	Lost     = -3 // it is never delivered, and its call hangs until the caller gives up or the fault ends
)

// RefusedText is the text of the error that a call gets from Refused.
const RefusedText = "reprise: an injected fault failed this call"

// Standing marks a Fault that is no firing, and is to everyone but a rerun the empty Poll that it gives. Its Data lists the faults that
// could yet fire in the process; see faultmatch.List. There is one whenever that list changes, and after each Checkpoint unless it is empty.
const Standing = Late

// IsFiring reports whether r is that of a fault.
func (r *Record) IsFiring() bool { return r.Kind == Fault && !r.ListsFaults() }

// ListsFaults reports whether r is marked Standing.
func (r *Record) ListsFaults() bool {
	return r.Kind == Fault && r.Flags&Standing != 0 && (r.Op == OpWait || r.Op == OpPreempt)
}

// FailsReply reports whether r is a fault that gave a caller an error in place of a reply, which ends its call.
func (r *Record) FailsReply() bool {
	return r.Kind == Fault && r.Op == OpDeliver && r.Flags&Reply != 0 && r.Result == Refused
}

// SplitVerdict parts a negative Result into its code and the ns that the fault has left.
func SplitVerdict(result int64) (code, left int64) { return result % 1000, result%1000 - result }

// OpeningPlace is the place, in a stream of requests, of the call's opening. The handler of such a call runs before
// any message has come, so the process asks OpDeliver for this first. The answer is a Fault or a Syscall, never a Deliver.
const OpeningPlace = 1<<32 - 2

// Opens reports whether r is about the OpeningPlace of a stream.
func (r *Record) Opens() bool { return r.Op == OpDeliver && uint32(r.Stream) == OpeningPlace }

// BodyPlace is the place of the later bytes of an HTTP message whose header named its sender. The process asks OpDeliver
// for this as it reads them, since a partition cannot hold a connection that may carry others' messages too.
const BodyPlace = 1<<32 - 3

// HeadPlace is the place of a gRPC call's header. A server asks OpDeliver for this if some of its own code is about to run
// before it takes the first request, so that a delay can hold that code too. The request is then marked AfterHead.
const HeadPlace = 1<<32 - 4

// AfterHead marks an OpDeliver whose delay, if it has one, was decided at its HeadPlace.
const AfterHead = Late

// IsHead reports whether r is about the HeadPlace of a call.
func (r *Record) IsHead() bool { return r.Op == OpDeliver && uint32(r.Stream) == HeadPlace }

// OnlyAsks reports whether r is an OpDeliver that delivers no message, and only lets a fault fire.
func (r *Record) OnlyAsks() bool {
	return r.Op == OpDeliver && (uint32(r.Stream) == OpeningPlace || uint32(r.Stream) == BodyPlace || uint32(r.Stream) == HeadPlace)
}

// SendersFile is in the host folder while a fault names senders. It is a count, as a uint64, and then so many Senders in order of Process.
const SendersFile = "senders"

// A Sender has the names of a process whose tags may lack them, since it made those before it heard of a fault.
type Sender struct {
	Process                uint64
	Name, Service, Cluster Name
}

// A Name is a short text that holds no pointer.
type Name struct {
	Size  uint8
	Bytes [MaxName]byte
}

// MaxName is the longest Name.
const MaxName = 127

// NameOf returns as much of a text as fits a Name.
func NameOf[T string | []byte](text T) (n Name) {
	n.Size = uint8(copy(n.Bytes[:], text))
	return n
}

// Text is the name's bytes.
func (n *Name) Text() []byte { return n.Bytes[:min(n.Size, MaxName)] }

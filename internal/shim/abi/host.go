package abi

// A service and its agent never talk, but for an Allocation. They share a host folder, best kept on tmpfs, which
// outlives both; so either may start, stop or die at any instant without the other.
// A folder has no page until its host has enrolled. A service that starts sooner begins in a hole, and makes its
// ring later. A process that is not recorded takes a claim (see ClaimKey), so
// that its life is a hole. If it can, it also leaves a Ring with UnrecordedMagic, no bytes, and the
// reason in LostCause.
//
// Only the agent may write to the folder itself. In the folders inside it, a file can be opened by
// its owner and the agent alone, except that every service may read a Listener.
//
//	host                     a Host, written by the agent and mapped by every service
//	bell                     a named pipe that nobody empties; the agent writes to it when the Plan changes
//	unrecorded, touched      see UnrecordedFile
//	allocator                see AllocatorFile
//	processes/ID.ring        a Ring, then the ring's bytes; ID is 16 hex digits
//	processes/ID.SEQ.part    the image of checkpoint SEQ (decimal) being written; or a LostImage
//	processes/ID.SEQ.image   the same once complete; the agent removes it
//	processes/ID.DRAFT.part  an image that is being copied ahead of its checkpoint; see Draft
//	binaries/NAME            a copy of a service's binary, as named by Ring.Binary
//	listeners/NAME           a Listener; hosts that share a network stack share this folder
//	counts/SUM               how far faults with an nth have counted, for the next process of that name; SUM is the name's CRC
//
// Liveness is told by flock. A process locks its ring before the file gets its name, and
// holds the lock until it dies. The writer of an image locks the part file before the
// Checkpoint record exists; so no image, with neither its part nor a draft locked, is a lost checkpoint.
// That writer also copies the binary, if the folder lacks it, before it names the image.
// A process also takes a claim, which outlasts its ring, so an agent knows when it cannot speak for the whole host.
// Files whose names begin with a dot are still being made.

// The environment of a service. The shim removes these, so that children do not inherit them, and
// puts them back if the process replaces its own program.
const (
	EnvHost    = "REPRISE_HOST"    // the host folder; without it the service runs as stock Go
	EnvProcess = "REPRISE_PROCESS" // the process's name; by default, that of its binary
	EnvService = "REPRISE_SERVICE" // the service's name; by default, that of its binary
)

// EnvInvocation is set by systemd, to the id of one run of a unit. The shim leaves it in place.
const EnvInvocation = "INVOCATION_ID"

// These say how a service's checkpoints are taken.
const (
	// A longer pause lets a large heap be checkpointed where userfaultfd is forbidden. It is off because it breaks
	// the promise of 2 ms: a fork stopped a heap of 256 MB for 22 ms, and one of 1 GB for about 50. Set it if
	// checkpoints are put off, and the service can bear that. See journal/large-heaps.md.
	EnvPause = "REPRISE_PAUSE_MS" // for how many ms one may stop it, in place of MaxStall
	// This lets tests take the path that a container's seccomp profile forces. It is off because it stops the
	// service for longer: 0.5 to 0.6 ms against 0.1 to 0.2 with a small heap. Leave it off outside tests. See
	// journal/large-heaps.md.
	EnvFork = "REPRISE_FORK" // if not empty, it forks as though userfaultfd were forbidden
)

// Magic numbers begin each file: seven letters, then the Version, or for an image the ImageVersion.
const (
	HostMagic   = 0x74736f68727072 | Version<<56      // "rprhost"
	RingMagic   = 0x676e6972727072 | Version<<56      // "rprring"
	ImageMagic  = 0x67616d69727072 | ImageVersion<<56 // "rprimag"
	MirrorMagic = 0x7272696d727072 | Version<<56      // "rprmirr"

	UnrecordedMagic = 0x656e6f6e727072 | Version<<56 // "rprnone"
)

// An image's file is either the stream that Image describes, or a mirror: an Image with MirrorMagic,
// and each page at the place that Memory.Mirrored gives. A mirror is sparse, and its holes are zeros.
const (
	MirrorStride = 1 << 40   // from one extent to the next
	Draft        = 1<<64 - 1 // a mirror's SEQ until it is complete, since it is begun before its checkpoint
)

// Mirrored is where in a mirror an address of one of the extents is.
func (m *Memory) Mirrored(extent int, address uint64) int64 {
	return int64(uint64(extent+1)*MirrorStride + address - m[extent].Start)
}

// A Host is what an agent tells its services. The file is HostSize bytes, is complete before
// it gets its name, and is never replaced: the agent changes single words in place.
type Host struct {
	Magic   uint64
	Secret  uint64 // the same across a fleet; the key that authenticates its tags, and is never sent
	ID      uint64 // a hash of the host's name; never 0
	Cluster uint64 // the place of its cluster in the fleet's list

	// ClockOffset turns CLOCK_MONOTONIC into the fleet's time, in µs.
	ClockOffset int64
	// Floor is below every stamp of a process born later. The agent raises it, then lists the
	// rings; a process names its ring, then reads this.
	Floor int64
	// MaxAhead is how far ahead of the fleet's time a tag may be. One beyond it makes a hole until its time,
	// or for LongestWait.
	MaxAhead int64
	// WallSkew is added to the wall clock that services see. Only the stand-in sets it.
	WallSkew int64

	Epoch    int64  // an epoch's length in µs; the epoch of time t is t / Epoch
	Stagger  int64  // checkpoints are spread over this many µs at the start of an epoch
	RingSize uint64 // a multiple of RingBlock, at least MinRingSize

	// Each process receives tags at a UDP port in this range, inclusive.
	FirstPort, LastPort uint64

	Links  [MaxClusters]Link // from each cluster to this host; only the stand-in sets them
	Fenced [MaxFenced]uint64 // IDs of hosts whose payloads must be kept; the list ends at a 0

	Clusters [MaxClusters]Name // by their places
	Plan     Plan

	// Spread is how long, in µs, other machines may take to hear of a new Listener; 0 if there are none.
	Spread int64

	// OutgrowAfter is how long, in µs, traffic may queue for a process's one thread before it falls
	// back to the messages level and takes all cores; 0 for never. Below 0 it is a drill: whatever the load,
	// processes take all cores and give them back, by turns of that length.
	OutgrowAfter int64

	// Network is the inode of the agent's NetworkFile, or 0 if unknown. Listeners speak of that network
	// namespace, so to a process in another, such as a pod's, every peer is outside.
	Network uint64

	// Claims are the keys that a recorded process claims: this folder's, and this host's in any folder.
	Claims [2]ClaimKey
	// Successors is the key that their children claim, or 0 if the agent takes no interest in those.
	Successors ClaimKey
	// Provisional is the agent's note that the clock has been a guess since the folder was made: it is
	// CLOCK_MONOTONIC at that time, in µs, or else 0.
	Provisional uint64
	// Sighting is the agent's note of the latest process that it found with a claim and no ring.
	Sighting uint64

	// When ClockOffset takes a far step back, SetBack rises, to Floor at least; and when it takes one
	// forward, Leapt is the time that it comes to. Each is written before its step.
	SetBack, Leapt int64

	// SightedUser is 1 more than the user id of the process in Sighting, or 0 if that is not known.
	SightedUser uint64
	_           uint64 // agents of 0.7 and before use this

	// ChecksPrints is kept above Floor. Services built by 0.8 and earlier make no SlowPrint otherwise.
	ChecksPrints int64

	// Mode is the least for every process, whatever its Ring says.
	Mode uint64

	// Caches is not 0 if the agent keeps a payload cache. See CacheRing.
	Caches uint64

	// Offload says when a process whose Mode is Automatic offloads its goroutines.
	Offload uint64

	// BurstSize, if it is above RingSize, is the size that a ring may be given. A process may fill more than RingSize
	// of it only while CLOCK_MONOTONIC is below BurstUntil, in µs. A running agent with memory to spare keeps that ahead.
	BurstSize  uint64
	BurstUntil int64

	// NoHeaderTo lists the peers that get no tag in a header.
	NoHeaderTo Endpoints

	// Servers lists the peers that are declared to answer for themselves. They get no tag in a header either.
	Servers Servers

	Cores Cores
}

// NetworkFile stands for the network namespace of whoever looks at it.
const NetworkFile = "/proc/self/ns/net"

// A Link is a simulated long link, applied as tagged bytes are received.
type Link struct {
	Delay int64  // in µs
	Cut   uint64 // if not 0, streams wait and datagrams are lost
}

// Sizes in the host folder.
const (
	HostSize    = 64 << 10
	MaxClusters = 32
	MaxFenced   = 1024

	RingHeader  = 4096      // where a ring's bytes begin in its file
	RingBlock   = 256 << 10 // the unit in which a ring's memory is taken and given back
	MinRingSize = 8 * RingBlock
)

// A Ring heads the file through which one process hands its records to the agent. The byte
// at position p is at RingHeader + p%Size. Both sides map the bytes twice over, so that a
// record that wraps is still contiguous.
//
// The file is sparse. The process allocates a block before it writes there, and only blocks
// that lie wholly behind Tail. The agent punches out blocks BEFORE it moves Tail past their end.
//
// A process stamps an event above Floor, writes it at the head, and commits it by swapping
// Commit for one with the new head. To promise a time for a process, even a paused one, the
// agent stores it in Floor and then changes Commit's turn. The head that it sees in that swap
// is past every event up to that time: a commit under way fails, and is stamped again.
type Ring struct {
	Magic    uint64
	Process  uint64 // random, and never 0
	Size     uint64
	Pid      uint64
	Features Features  // the processor features that the process may use
	Name     [128]byte // these four are padded with zeros
	Service  [128]byte
	Binary   [128]byte
	Boot     [40]byte // the kernel's boot id: a ring from another boot may have lost its end

	Commit uint64 // head << TurnBits | turn
	Floor  int64  // written by the agent
	Tail   uint64 // written by the agent: everything before it is safe elsewhere

	// While LostSince is not 0, events from number LostFrom on are being lost, the first at
	// that time. These are set, LostSince last, like a commit: before a swap that adds one to
	// the turn. They are cleared after the Hole record that ends the gap is committed.
	LostSince int64
	LostFrom  uint64
	LostCause [128]byte

	// Making is the number of a write that is recorded and whose bytes may not have left, or 0. It is
	// set before the commit. If that write is an Output, Files may tell whether it was made.
	Making uint64
	Files  [2]OutputFile // stdout and stderr

	// Wary is the time until which a tag that was more than MaxAhead ahead keeps the process in a hole.
	Wary int64
	// Far is the latest such tag that the hole will not outlast. It is set before Wary.
	Far FarWrite
	// Stamps fall only when the Host's SetBack changes. The process then makes a hole, and notes in
	// Rewound the first event that is stamped afresh, and after that, the SetBack that it has applied.
	Rewound uint64
	SetBack int64

	// Measurements, for the agent to export.
	TagBytes     uint64 // bytes that tags added to what was sent
	TaggedWrites uint64
	Vitals

	// User owns the images that the process now writes. At first it is the owner of the ring's file.
	User uint64

	// A call that was recorded before it was made may have another result. The process then appends a
	// record with the same Seq, which replaces the first. So the agent reads no further than a record
	// that Making names, unless the process is dead or has stalled there. In that case it stores the
	// number here and then changes Commit's turn, and the process must withdraw the record, or make a hole.
	Taken uint64

	// Allocated is written by the agent: it has allocated the blocks up to this position. See Allocation.
	Allocated uint64

	// Printing counts the Pending calls that print to a file, and Slow tells of those that have been
	// started. If the process dies during one, the file may hold bytes that no record has.
	Printing uint64
	Slow     [2]SlowPrint // stdout and stderr
	// Signal is the one by which the process ended itself while Printing was not 0. It then records no
	// Exit, since only the agent can see what came of the writes.
	Signal uint64

	// Unlisted counts the sockets that receive at an address with no entry in the directory, and the connections
	// to a listed address that get no answer to their tags. A fault knows neither end of those by name.
	Unlisted uint64

	// LostLatest is the greatest stamp that a lost event has had. It is set before LostSince, except by 0.3.
	LostLatest int64

	// SlowWrites tells the agent enough of each of Slow to record it, if the process dies first. 0.4 leaves it empty.
	SlowWrites [2]SlowWrite

	// Network is the inode of the process's NetworkFile, or 0 if it is not known.
	Network uint64

	// TakenThrough is written by the agent, which has given up waiting for the Unsettled writes up to this number.
	// It stores this and then reads the Result once more. If that changes later, the process makes a hole.
	TakenThrough uint64

	// Ordered is the Mode that an operator has chosen for the process. It takes the first from ModesFile, and the agent writes the rest.
	Ordered uint64
	// Spreads counts the times that the process has taken all cores.
	Spreads int64
	// Latest is the Kind of the record that began its latest segment.
	Latest uint64

	// Headers is not 0 if the process puts tags in the headers of its RPCs, as one that 0.5 built does not.
	Headers uint64
	// Unheld is not 0 once the process has read from an internet socket whose input no fault can hold.
	Unheld uint64
	// Listened is the time at which the process last opened a port that other machines had yet to hear of.
	Listened int64

	Cache CacheRing

	// Stretches counts the times that a goroutine has been offloaded, and Offloaded is how long those took, in µs.
	Stretches, Offloaded int64
	// Spared is the ID of the latest Rule that picked some input which could not be held.
	Spared uint64
	// Withdrawn is the latest record that an OpWithdrawn names. It is set before that is committed.
	Withdrawn uint64
	// Unnamed is the time of the latest message that a Rule might have picked, and whose tag was of a process with no known names.
	Unnamed int64
	// InC says what a library-only process has been found to use in C code.
	InC Unseen

	_ [2]int64 // no longer used

	// Invocation is the value of EnvInvocation, padded with zeros. Builds from before 0.8 leave it empty.
	Invocation [32]byte

	// Uncounted is the ID of the latest Rule with an Nth that spared a match, since the process has no count for it.
	Uncounted uint64

	// ThreadTime is the CPU time that its one thread had used, in µs, at most 0.1 s of work ago. Builds from before 0.8 leave it 0.
	ThreadTime int64

	// Ungreeted is the ID of the latest Rule that spared a connection's bytes, since their sender's Hello came only later.
	Ungreeted uint64
}

// Exact reports whether the process is recorded so that it replays, and is not in a hole.
func (r *Ring) Exact() bool { return r.LostSince == 0 && Kind(r.Latest) != Fallback }

// A Mode is how much of a process is to be recorded.
type Mode uint8

// The modes. A greater one allows less.
const (
	Automatic    Mode = iota // as much as its load allows
	Serial                   // the same, but no goroutine is offloaded
	MessagesOnly             // the messages level, on all cores
	Off                      // nothing, on all cores
)

// The causes of the Fallback and of the Hole that those bring about.
const (
	OrderedMessages = "an operator has set its mode to messages"
	OrderedOff      = "an operator has turned its recording off"
)

// Suspended begins the cause of a Fallback for a goroutine that kept the thread. A replay of it might never ask again; see Stay.
const Suspended = "a goroutine stayed in assembly"

// A SlowPrint is a write of output that has been started, and has no Output record yet.
type SlowPrint struct {
	Started uint64   // not 0 while there is one
	Known   uint64   // how many bytes Head holds; 0 if Ring.Files does not say where the write goes
	Head    [96]byte // its first bytes
}

// A SlowWrite is the rest of what is known of a SlowPrint, whose Head then has its first bytes even if Known is 0.
type SlowWrite struct {
	Size   uint64
	Digest uint32 // the Checksum of all its bytes
	_      uint32
	// The log lacks the write while the ring's head is from From through To.
	From, To uint64
}

// EndedPrinting is the cause of the hole that a process makes if a file may hold its SlowPrint when it has ended,
// and there is no SlowWrite; or if it exits by itself during one.
const EndedPrinting = "the process ended during a slow write of its output, which the file may or may not hold"

// A FarWrite is a write whose stamp its reader did not follow.
type FarWrite struct {
	Process, Seq uint64
	Time         int64
}

// An OutputFile says where a process's output goes, if that is a regular file.
type OutputFile struct {
	Device, Inode uint64
	First, Latest int64 // where the process's first write, and its latest, were to begin
	Path          [1024]byte
}

// TurnBits is the width of the turn in Ring.Commit. The turn wraps within it.
const TurnBits = 20

// Features is a set of processor features: the bits of CPUID leaf 1 ECX, and above them those
// of leaf 7 EBX.
type Features uint64

// Baseline is every feature that a recorded process may be told of. Intel and AMD servers have
// shared them for years. The extensions that they differ in, AVX-512 above all, are hidden.
const Baseline Features = 0 |
	1<<0 | 1<<1 | 1<<9 | 1<<12 | 1<<13 | 1<<19 | 1<<20 | // SSE3 PCLMUL SSSE3 FMA CX16 SSE4.1 SSE4.2
	1<<22 | 1<<23 | 1<<25 | 1<<26 | 1<<27 | 1<<28 | 1<<29 | // MOVBE POPCNT AES XSAVE OSXSAVE AVX F16C
	(1<<3|1<<5|1<<8|1<<19|1<<29)<<32 // BMI1 AVX2 BMI2 ADX SHA

// A Listener says that a recorded process receives at an address. The file's name is one of
//
//	tcp-IP-PORT  udp-IP-PORT  unix-KEY
//
// where PORT is decimal, and IP is 32 hex digits (IPv4 is mapped into IPv6) or "any".
// With SO_REUSEPORT, SharerMark and a number from 1 to MaxCompanions follow, one for each process.
// A local entry counts only while its owner holds an flock on it. The file stays afterwards,
// so that the next process to listen there knows whether the entries on other machines are
// still true. "any" is tried only for loopback addresses, so the
// agent writes a Remote entry for each of a machine's other addresses, on that machine too.
type Listener struct {
	Fleet     uint64 // tag.Fleet of the secret
	Process   uint64 // in a Remote entry, it may be an earlier life
	Pid       uint64
	Companion uint64 // the UDP port at which the process receives tags; see MaxCompanions
	Families  uint64 // for "any": 1 if it hears IPv4, plus 2 if it hears IPv6
	Remote    uint64 // not 0 if an agent wrote this; it may be stale, which can cost only tags
}

// SharerMark is in the name of a Listener whose address other processes may share. 0.4 ignores those.
const SharerMark = "+"

// MaxCompanions is how many ports a Remote entry's Companion can hold, 16 bits each, lowest first. It holds
// several if hosts disagree. A client then greets them all, and only the true listener answers.
const MaxCompanions = 4

// LongestWait bounds the hole that one tag from the future makes, in multiples of MaxAhead. A tag
// that is further ahead is forged, or else its sender is in a hole too: an agent puts any process
// in one that stamps half as far ahead.
const LongestWait = 6

// FarTag begins the cause of every hole in which such a tag came.
const FarTag = "a tag came from too far in the future"

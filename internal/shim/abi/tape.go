package abi

// Replay and rerun both drive a process through a tape, and are otherwise ordinary programs.
//
// The service's own binary is started with EnvTape set and a stream socket as TapeFD. It
// reads an image from the socket, becomes that process, and from then on takes each answer
// from the socket as a Record. It needs only the system calls in TapeSyscalls.
//
// The process checks that each record answers the question that it is asking (Op, FD, Stream,
// Digest, and that Data fits). A Read must carry its payload, Kept or not. Start, Checkpoint
// and Hole records are not answers, and are not sent. Checks has another meaning here: how
// many preemption checks to pass AFTER this answer before asking OpPreempt, or 0 for no
// preemption. A process that makes Runaway checks asks all the same.
//
// The process writes records back, each with the Seq of the record that prompted it. It holds
// them until it runs out of tape, or of room.
//
//   - For an answer with Show: the same Kind, Op, FD and Stream, and as Data the plain bytes
//     written (Write, Output, a file's write) or the message's body (Send, Deliver).
//   - After an answer with ShowParts: for each further part of a message's body, a record with
//     OpBody and the Seq of that message's Send or Deliver, however old. Data is two pieces: the part,
//     and the method. Sent is the Seq of the last answer, Result is PartTraits, and FD, Peer, Conn,
//     Reply and the top half of Stream are the message's. With a mark such as TraceOf in Seq, the part is not of the body.
//   - For a record whose Op is OpAsk, which answers nothing: a question. The process then
//     waits at the port, and its memory is its state at that event.
//   - For a record that does not fit: a question with Mismatch. The process then ignores
//     everything up to the next OpAsk.
//
// A question has no Kind. Its Data is pieces: the six arguments as 48 bytes, then each input
// of the call in order. Its Digest is what an answer must carry, supposing that a write is
// taken whole; its Result is the size of that write, or the room for a read.
//
// After an answer to OpExit the process does not exit. It stays at that question, so that
// its last state can be read. It does the same after an answer whose Checks is Stay.
const (
	EnvTape  = "REPRISE_TAPE"
	TapeFD   = 3
	Runaway  = 1 << 22
	Stay     = 1<<64 - 1
	BadTape  = 97 // the exit code of a process that cannot read its tape; it says why on stderr
	NoMemory = 98 // the exit code of one that this machine refused the memory that it had live
)

// TapeSyscalls lists the system calls that a process makes while it follows a tape.
var TapeSyscalls = [...]uint32{
	0, 1, // read and write, on TapeFD
	9, 10, 11, 28, // mmap (anonymous), mprotect, munmap, madvise
	13, 14, 15, 131, // rt_sigaction, rt_sigprocmask, rt_sigreturn, sigaltstack: a fault becomes a panic
	24, 35, 202, // sched_yield, nanosleep, futex: the runtime pauses as it dies, and wakes its notes
	158, 231, // arch_prctl, exit_group
}

// An Image heads a checkpoint. After it come runs of pages in rising order, each a Span and
// then its bytes, and last a Span of zeros. Pages that hold only zeros are left out.
//
// The state of a process is the bytes of its Extents, and nothing else.
type Image struct {
	Magic    uint64
	Process  uint64
	Seq      uint64
	Features Features
	Text     uint64 // CRC-32C of the binary's first page, which holds its build id

	SP, BP, G, Call uint64 // where the process entered the port
	TLS             uint64
	Memory          uint64 // the address of the process's Memory, which grows as it runs
	FaultHandler    uint64 // the runtime's handler for SIGSEGV and its kin

	Extents Memory // as they were at this checkpoint
}

// Memory is the parts of the address space that are Go's, in rising order: the binary's
// data, the heap, the runtime's other mappings, the service's own mappings, and the first
// stack. They are page-aligned and sparse; an unmapped page counts as zeros.
type Memory [5]Span

// The parts of a Memory.
const (
	Data = iota
	Heap
	OffHeap
	Mappings
	Stack
)

// Mirrors lists, in a binary of 0.5, the copies of mapped files that are complete, and begin at the file's start. The unused entries are zero.
type Mirrors [16]struct{ FD, Start, FileSize uint64 }

// A Span is the addresses from Start up to End.
type Span struct{ Start, End uint64 }

// The fixed plan of a recorded process's address space.
const (
	PageSize = 4096

	HeapBase     = 0x00c0_0000_0000
	OffHeapBase  = 0x2000_0000_0000
	MappingsBase = 0x3000_0000_0000
	DriverBase   = 0x4000_0000_0000 // from here to the stack is not Go's memory
)

// These mark a part that is not of a body. No event's number has their bits.
const (
	TraceOf    = 1 << 63 // a message's W3C traceparent
	MetadataOf = 1 << 62 // lines of gRPC's metadata, or of a trailer; with no event's number, those that open a call or its reply

	// These have no event's number. They are what a connection's reads and writes hide, whether or not it is also in a message.
	Decrypted    = 1 << 61         // the plain bytes of a TLS record
	HeaderField  = 1 << 60         // a name or a value in a compressed header of HTTP/2
	HeaderFields = HeaderField | 1 // several of those, as pieces

	// KeysOf marks the preamble.Keys of a connection to a store. They are never logged or searched, and only a rerun asks for them.
	KeysOf = 1 << 59

	// StatementOf marks the Parse and the description of a PostgreSQL statement that is about to be executed. Stream is a digest
	// of it. Each is logged once in a segment at the messages level, and is otherwise only shown by a replay.
	StatementOf = 1 << 57
)

// Overlaps is all of a part that is marked StatementOf, and that comes before a write to Redis while an answer is awaited. Each is logged at the messages level.
const Overlaps = "overlaps"

// PartTraits describe the body that a part is of.
type PartTraits int64

// The traits. Those from Gzip on are HTTP's content encodings.
const (
	Outgoing PartTraits = 1 << iota // its message is a Send
	Sized                           // its length was fixed when its message began
	Ended                           // it is over, and this part is empty
	Gzip
	Deflate
	Zstd
	OtherEncoding
	Enveloped // it is messages with gRPC's 5-byte prefix, and the encoding is of those that the prefix marks as compressed
	Base64    // it is gRPC-Web's text form of such messages

	Encoded = Gzip | Deflate | Zstd | OtherEncoding | Enveloped | Base64
)

// EnvBoot is set beside EnvTape for a process that starts afresh. Before any package's init, it sends a Start whose Data is
// an Image with no pages, and then follows the tape. A binary of 0.5 or earlier ignores it, and waits for an image.
// Its value, of 16 characters, takes the place of the kernel's random bytes, so that the same rerun has the same seeds.
const EnvBoot = "REPRISE_BOOT"

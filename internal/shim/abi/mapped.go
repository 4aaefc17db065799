package abi

// The questions about mapped files; see package filemap. Each answer is a Syscall. Up to OpEndChange, the arguments
// begin with a FileID and a size, and end with an offset in the file. A record has those as Sent, Stream and Offset.
const (
	// OpMapFile has the other arguments of mmap in their usual places. The Result is 0, WriteBackFirst or a negated errno.
	OpMapFile Op = 1320 + iota
	// OpPages asks for pages that the process is about to touch. Their address is the third argument. The Result is how
	// many bytes it gets, which may be fewer pages than it asked for. Data is one piece with them, less any final zeros.
	// The process is in the middle of an instruction, so no image may be taken at this question.
	OpPages
	// OpBeginChange comes before a call that may change that part of the file, and OpEndChange after it. The third
	// argument of the second is the address of the bytes that the part now holds, or 0.
	OpBeginChange
	OpEndChange
	// OpChangeView has the first four arguments of a system call about part of a mapping, then Followed or 0, and the call's number.
	// The Result is 0 or a negated errno. A call that is not followed is left to the asker to make.
	OpChangeView
	// OpReadable has an address in a mapping, and a size. The Result is 0 if those bytes can be read without a fault.
	OpReadable
)

// Followed says that a replay can reproduce a call.
const Followed = 1

// These flags qualify an OpPages.
const (
	StoredPages  = Dry  // stores to them change the file
	PrivatePages = Once // they may differ from the file
)

// WriteBackFirst says that a file's time will show other processes' stores only once its pages have been written back.
const WriteBackFirst = 1

// AboutMappings reports whether op is one of the questions about mapped files.
func (op Op) AboutMappings() bool { return OpMapFile <= op && op <= OpReadable }

// Mapped files lie between these addresses, outside Go's memory.
const (
	ViewsBase = DriverBase + 8<<40
	ViewsEnd  = DriverBase + 40<<40
)

// RestOfFile is the size of a change that may reach to the end of a file.
const RestOfFile = 1 << 62

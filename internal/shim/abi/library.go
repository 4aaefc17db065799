package abi

// LibraryOnly marks every record of a process that was built with no edits of the runtime. Such a process is always at the
// messages level. Its log lacks its signals, its calls on files and all that its C code does, so a cause may leave it
// after any event, and reach it before any. On an Exit that the agent added, it says that the Result is not known.
const LibraryOnly Flags = 1 << 22

// LibraryOnlyCause begins the cause of each Fallback of such a process.
const LibraryOnlyCause = "it has a library-only build"

// Unseen is a set of the kinds of descriptor that a process uses without the driver. No log has what they carry, and no fault reaches them.
type Unseen uint64

// The kinds.
const (
	UnseenFiles Unseen = 1 << iota
	UnseenSockets
)

// UnknownEnd is the Signal in such a process's ring. It cannot log a panic, a fatal signal or an exit by C code.
const UnknownEnd = 1 << 16

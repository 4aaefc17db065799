package abi

// AllocatorFile is the socket (SOCK_SEQPACKET) in the host folder at which the agent takes Allocations.
const AllocatorFile = "allocator"

// An Allocation asks the agent to allocate parts of a file in the host folder, so that their pages are
// charged to the agent's cgroup and not to the service's. Only a process with a memory limit asks.
//
// Each has a connection of its own, and carries the file's descriptor. The agent answers with one byte
// if it has allocated them all, and otherwise only hangs up. The file's size and contents do not change.
type Allocation struct {
	// Ring, if not 0, says that the file is a ring. The agent then stores it in Ring.Allocated, and the
	// process need not wait for the answer.
	Ring  uint64
	Count uint64
	Spans [256]Span // offsets in the file
}

// Add appends a span. There must be room for it.
func (a *Allocation) Add(offset, size uint64) {
	a.Spans[a.Count] = Span{Start: offset, End: offset + size}
	a.Count++
}

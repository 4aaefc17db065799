package live

import "reprise.dev/reprise/internal/shim/kernel"

// A process that runs as stock Go may close every descriptor, or need every one that it is allowed.
// So its claim's open file is held by something else, until the process ends or replaces its program.

// hold takes the claim out of the process's descriptors, if there is a way.
func (c *claim) hold() {
	// A thread would keep root's rights after the service had dropped them. A poll slows the process's exit.
	if root := kernel.User() == 0; root && c.holdByPoll() || c.holdByThread() || !root && c.holdByPoll() {
		kernel.Close(c.fd)
	}
}

// holdByPoll submits an asynchronous poll of the eventfd, which never becomes readable.
func (c *claim) holdByPoll() bool {
	const ioSetup, ioSubmit, poll = 206, 209, 5
	var context uintptr
	if !kernel.Survives(ioSetup, ioSubmit) || kernel.Call3(ioSetup, 1, kernel.Addr(&context), 0) != 0 {
		return false
	}
	request := struct { // an iocb
		_         [2]uint64
		opcode, _ uint16
		fd        uint32
		events    uint64
		_         [4]uint64
	}{opcode: poll, fd: uint32(c.fd), events: kernel.PollIn}
	list := kernel.Addr(&request)
	return kernel.Call3(ioSubmit, context, 1, kernel.Addr(&list)) == 1
}

// A holder is a sleeping thread with a descriptor table of its own.
type holder struct {
	thread kernel.Thread
	fd     int64
	ready  uint64 // not 0 once it has closed its copies of the other descriptors
}

func (c *claim) holdByThread() bool {
	const size = 128 << 10
	if !kernel.Survives(kernel.SysCloseRange) || !kernel.MapZeros(holderAt, size) {
		return false
	}
	h := kernel.At[holder](holderAt)
	h.fd = c.fd
	mask := kernel.SetSignalMask(^uint64(0))
	started := h.thread.Start(holdClaim)
	kernel.SetSignalMask(mask)
	for started && kernel.Load(&h.ready) == 0 {
		kernel.Await(&h.ready, 0)
	}
	return started
}

func holdClaim() {
	h := kernel.At[holder](holderAt)
	closeOthers(h.fd)
	kernel.Swap(&h.ready, 0, 1)
	kernel.Wake(&h.ready)
	for {
		kernel.Await(&h.ready, 1)
	}
}

package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A process that runs as stock Go may close every descriptor, or need every one that it is allowed.
// So its claim's open file is held by something else, until the process ends or replaces its program.
//
// Any user's write lock can prevent a claim. The agent takes such a lock for an orphan, so the claim must
// follow as soon as the lock ends. A thread waits for that, and the service is not held up.

// hold takes the claim out of the process's descriptors, if there is a way.
func (c *claim) hold() {
	if c.refusals > 0 && (c.holdWithoutRights() || c.holdByThread(false)) {
		kernel.Close(c.fd)
		return
	}
	c.retryRefused()
	// A thread would keep root's rights after the service had dropped them. A poll slows the process's exit.
	if root := kernel.User() == 0; root && c.holdByPoll() || c.holdByThread(false) || !root && c.holdByPoll() {
		kernel.Close(c.fd)
	}
}

// holdBriefly is hold for a process that may be a short command, whose parent waits for its exit.
// Root's gets a thread too, if that can give up root's rights.
func (c *claim) holdBriefly() {
	if c.holdWithoutRights() {
		kernel.Close(c.fd)
		return
	}
	c.hold()
}

func (c *claim) holdWithoutRights() bool {
	return kernel.User() == 0 && kernel.Survives(sysSetgroups, sysSetresgid, sysSetresuid, sysGetresgid, sysGetresuid, sysCapget, sysCapset) && c.holdByThread(true)
}

// retryRefused is for a process that can have no thread. It gives up once a running agent must have seen
// the write lock; that agent then looks for the process's label.
func (c *claim) retryRefused() {
	const poll = 1000 // µs
	waited := 0
	for _, at := range c.refused[:c.refusals] {
		for ; !c.lock(at, 1) && waited < abi.CheckTimeout; waited += poll {
			kernel.Sleep(poll)
		}
	}
}

// awaitRefused takes each lock that was prevented, however long that takes.
func (c *claim) awaitRefused() {
	for _, at := range c.refused[:c.refusals] {
		lock := kernel.ReadLock{Start: at, Length: 1}
		for kernel.Call3(kernel.SysFcntl, uintptr(c.fd), fOpenSetLockWait, kernel.Addr(&lock)) == -kernel.EINTR {
			continue
		}
	}
}

const fOpenSetLockWait = 38 // F_OFD_SETLKW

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
	thread     kernel.Thread
	claim      claim
	dropRights bool
	state      uint64
}

// The states of a holder.
const (
	holderStarting = iota
	holderReady    // it has closed its copies of the other descriptors
	holderEnding   // it could not give up its rights
)

func (c *claim) holdByThread(dropRights bool) bool {
	const size, poll = 128 << 10, 20 // bytes, and µs
	if port.LibraryOnly || !kernel.Survives(kernel.SysCloseRange) || !kernel.MapZeros(holderAt, size) {
		return false
	}
	h := kernel.At[holder](holderAt)
	h.claim, h.dropRights = *c, dropRights
	mask := kernel.SetSignalMask(^uint64(0))
	started := h.thread.Start(holdClaim)
	kernel.SetSignalMask(mask)
	for started && kernel.Load(&h.state) == holderStarting {
		kernel.Await(&h.state, holderStarting)
	}
	if kernel.Load(&h.state) == holderReady {
		return true
	}
	for started && h.thread.Running() {
		kernel.Sleep(poll)
	}
	kernel.Call3(kernel.SysMunmap, holderAt, size, 0)
	return false
}

func holdClaim() {
	h := kernel.At[holder](holderAt)
	state := uint64(holderEnding)
	if !h.dropRights || becomeNobody() {
		closeOthers(h.claim.fd)
		state = holderReady
	}
	kernel.Swap(&h.state, holderStarting, state)
	kernel.Wake(&h.state)
	if state == holderReady {
		h.claim.awaitRefused()
	}
	for state == holderReady {
		kernel.Await(&h.state, holderReady)
	}
}

const sysSetgroups, sysSetresuid, sysGetresuid, sysSetresgid, sysGetresgid, sysCapget, sysCapset = 116, 117, 118, 119, 120, 125, 126

const capabilitiesV3 = 0x20080522

// becomeNobody leaves the calling thread, and no other, with no rights that the process could give up. Its new user could trace the
// whole process, so that is not the usual "nobody", but an id above all that systems hand out.
func becomeNobody() bool {
	const unassigned, getDumpable = 1<<32 - 3, 3
	header, none := [2]uint32{capabilitiesV3}, [6]uint32{}
	dumpable := kernel.Call3(kernel.SysPrctl, getDumpable, 0, 0)
	noGroups := kernel.Call3(sysSetgroups, 0, 0, 0) == 0
	dropped := (identityIsFixed() || noGroups && kernel.Call3(sysSetresgid, unassigned, unassigned, unassigned) == 0 &&
		kernel.Call3(sysSetresuid, unassigned, unassigned, unassigned) == 0) && kernel.Call3(sysCapset, kernel.Addr(&header), kernel.Addr(&none), 0) == 0
	kernel.Call3(kernel.SysPrctl, kernel.SetDumpable, uintptr(dumpable), 0) // a change of user clears that for the whole process
	return dropped
}

// identityIsFixed reports whether the process can never have another user or group, as in a container
// that has dropped those capabilities, or in a user namespace of one id.
func identityIsFixed() bool {
	const setGroupOrUser, permitted = 1<<6 | 1<<7, 1
	header, sets := [2]uint32{capabilitiesV3}, [6]uint32{}
	if !hasOneID(sysGetresuid) || !hasOneID(sysGetresgid) || kernel.Call3(sysCapget, kernel.Addr(&header), kernel.Addr(&sets), 0) != 0 {
		return false
	}
	return sets[permitted]&setGroupOrUser == 0 || mapsOneID("/proc/self/uid_map") && mapsOneID("/proc/self/gid_map")
}

// hasOneID reports whether the real, effective and saved ids that a call returns are the same.
func hasOneID(call uintptr) bool {
	var ids [3]uint32
	return kernel.Call3(call, kernel.Addr(&ids[0]), kernel.Addr(&ids[1]), kernel.Addr(&ids[2])) == 0 && ids[0] == ids[1] && ids[1] == ids[2]
}

// mapsOneID reports whether a map has one line, whose range is of one id. Each line has three columns of ten.
func mapsOneID(path string) bool {
	const line = 33
	var text [2 * line]byte
	fd := kernel.Open(0, path, 0)
	n := kernel.Read(fd, text[:])
	kernel.Close(fd)
	return n == line && string(text[line-3:line]) == " 1\n"
}

//go:build reprise

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/notes"
)

// These hooks make the notes from which a request's work is followed across goroutines; see shim.Note.
// Each is called only if repriseOn. Those of a channel are called with its lock held.

// repriseID is a goroutine's id in a note.
//
//go:nosplit
func repriseID(gp *g) uint64 {
	if gp.goid == 0 {
		return shim.Scheduler | uint64(gp.m.id)
	}
	return gp.goid
}

// repriseReceivesAt remembers where a receive was called from. Its note may be made by the sender.
//
//go:nosplit
func repriseReceivesAt(pc, sp uintptr, block bool) {
	gp := getg()
	gp.repriseSite = uint64(uint32(pc)) | uint64(min(gp.stack.hi-sp, shim.MaxDepth))<<shim.DepthShift
	if !block {
		repriseImpatient()
	}
}

//go:nosplit
func repriseImpatient() { getg().repriseSite |= uint64(shim.Impatient) }

func repriseSiteOf(receiver *g, c *hchan, into unsafe.Pointer) shim.Site {
	if into == nil || c.elemsize <= 1 {
		return shim.Site(receiver.repriseSite) | shim.Valueless
	}
	return shim.Site(receiver.repriseSite)
}

func repriseNoteChannel(kind shim.NoteKind, gp *g, c *hchan, other uint64, site shim.Site) {
	notes.Add(kind, repriseID(gp), uint64(uintptr(unsafe.Pointer(c))), other, site)
}

func repriseNoteMake(c *hchan) { repriseNoteChannel(shim.NoteMake, getg(), c, 0, 0) }

func repriseNoteClose(c *hchan) { repriseNoteChannel(shim.NoteClose, getg(), c, 0, 0) }

func repriseNoteRelease(c *hchan, waiter *g) {
	repriseNoteChannel(shim.NoteRelease, getg(), c, waiter.goid, 0)
}

func repriseNotePut(c *hchan) {
	var site shim.Site
	if c.elemsize <= 1 {
		site = shim.Valueless
	}
	repriseNoteChannel(shim.NotePut, getg(), c, uint64(c.sendx), site)
}

func repriseNoteTake(c *hchan, into unsafe.Pointer) {
	repriseNoteChannel(shim.NoteTake, getg(), c, uint64(c.recvx), repriseSiteOf(getg(), c, into))
}

// repriseNoteSend is for a value that goes to a waiting receiver.
func repriseNoteSend(c *hchan, receiver *sudog) {
	repriseNoteChannel(shim.NoteHandoff, receiver.g, c, repriseID(getg()), repriseSiteOf(receiver.g, c, receiver.elem.get()))
}

// repriseNoteRecv is for a receive that finds a sender waiting. That one's value takes the freed slot, if there are slots.
func repriseNoteRecv(c *hchan, sender *sudog, into unsafe.Pointer) {
	if c.dataqsiz == 0 {
		repriseNoteChannel(shim.NoteHandoff, getg(), c, repriseID(sender.g), repriseSiteOf(getg(), c, into))
		return
	}
	repriseNoteTake(c, into)
	repriseNoteChannel(shim.NotePut, sender.g, c, uint64(c.recvx), 0)
}

func repriseNoteStart(parent, child *g) {
	notes.Add(shim.NoteStart, repriseID(parent), 0, child.goid, shim.Site(uint32(child.startpc)))
}

func repriseNoteExit(gp *g) { notes.Add(shim.NoteExit, gp.goid, 0, 0, 0) }

func repriseNoteWake(gp *g) { notes.Add(shim.NoteWake, repriseID(getg()), 0, gp.goid, 0) }

func repriseNoteSemaphore(semaphore *uint32, waiter *g) {
	switch waiter.waitreason {
	case waitReasonSyncWaitGroupWait:
		repriseNoteRelease(nil, waiter)
	case waitReasonSyncMutexLock, waitReasonSyncRWMutexRLock, waitReasonSyncRWMutexLock:
		notes.Add(shim.NoteRelease, repriseID(getg()), uint64(uintptr(unsafe.Pointer(semaphore))), waiter.goid, shim.OfLock)
	}
}

func repriseNoteWait(gp *g, reason waitReason) {
	switch reason {
	case waitReasonIOWait:
		notes.Add(shim.NoteWait, gp.goid, uint64(shim.OnSocket), 0, 0)
	case waitReasonSyncCondWait:
		notes.Add(shim.NoteWait, gp.goid, uint64(shim.OnCond), 0, 0)
	case waitReasonChanReceive, waitReasonSelect:
		way := shim.OnChannels
		for sg := gp.waiting; sg != nil; sg = sg.waitlink {
			if t := sg.c.get().timer; t != nil && t.period > 0 {
				way = max(way, shim.OnTicker)
			} else if t != nil {
				way = shim.OnTimer
			}
		}
		notes.Add(shim.NoteWait, gp.goid, uint64(way), 0, shim.Site(gp.repriseSite))
	}
}

func repriseNoteArm(t *timer, arg any) {
	if f, ok := arg.(func()); ok && f != nil {
		notes.Add(shim.NoteArm, repriseID(getg()), uint64(uintptr(unsafe.Pointer(t))), 0, repriseFunction(f))
	}
}

func repriseFunction(f func()) shim.Site { return shim.Site(uint32(**(**uintptr)(unsafe.Pointer(&f)))) }

func repriseNoteStop(t *timer) {
	if !t.isChan {
		notes.Add(shim.NoteStop, repriseID(getg()), uint64(uintptr(unsafe.Pointer(t))), 0, 0)
	}
}

func repriseNoteFire(t *timer) {
	notes.Add(shim.NoteFire, repriseID(getg()), uint64(uintptr(unsafe.Pointer(t))), uint64(min(t.period, 1)), 0)
}

// The rest are for the hooks in package context, and may be called in any process.

//go:linkname repriseNoteAfterFunc
func repriseNoteAfterFunc(address uintptr, f func()) {
	if repriseOn && f != nil {
		notes.Add(shim.NoteArm, getg().goid, uint64(address), 0, repriseFunction(f)|shim.OfContext)
	}
}

//go:linkname repriseNoteAfterFuncEnd
func repriseNoteAfterFuncEnd(address uintptr, runs bool) {
	if repriseOn && runs {
		notes.Add(shim.NoteFire, getg().goid, uint64(address), 0, shim.OfContext)
	} else if repriseOn {
		notes.Add(shim.NoteStop, getg().goid, uint64(address), 0, 0)
	}
}

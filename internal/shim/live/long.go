package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// Linux reads and writes a regular file in one piece, however long, and services rely on that. A
// record holds at most port.MaxPayload bytes. So the first question of a longer call makes the whole
// call, and it and the questions that follow each report the next part of the outcome. In the log
// they are consecutive reads or writes, and a replay or a rerun need not know that they were one.

// longCalls are those whose last part has not been reported. A goroutine has at most one.
type longCalls struct {
	count int // those that have ever been used
	calls [2 * abi.MaxJobs]longCall
}

type longCall struct {
	asker  uintptr // 0 if this entry is free
	result int64
	room   span    // the mapping that holds a read's bytes
	taken  uintptr // where in it they begin
	viewed bool    // the kernel reads a write's bytes from a mapped file
}

// find returns 1 + the place of a goroutine's call, or 0.
func (l *longCalls) find(asker uintptr) int {
	for i := range l.count {
		if l.calls[i].asker == asker {
			return i + 1
		}
	}
	return 0
}

// beginLong notes the first question of a Long call, and reports whether there was room for it.
func (d *fileLayer) beginLong(x *exchange) bool {
	l := &d.longCalls
	n := l.find(0)
	if n == 0 && l.count < len(l.calls) {
		l.count++
		n = l.count
	}
	if n == 0 {
		return false
	}
	call := longCall{asker: x.call.Asker}
	if x.shape.Traits&port.Takes != 0 {
		const prot, flags = kernel.ProtRead | kernel.ProtWrite, kernel.MapPrivate | kernel.MapAnonymous | kernel.MapNoReserve
		size := x.shape.Size() + abi.PageSize
		at := kernel.Call(kernel.SysMmap, 0, size, prot, flags, ^uintptr(0), 0)
		if at < 0 {
			return false
		}
		call.room = span{uintptr(at), size}
		kernel.Call3(kernel.SysMadvise, call.room.addr, size, kernel.MadvDontFork)
	}
	if call.viewed = x.shape.Traits&port.Gives != 0 && x.shape.Within(abi.ViewsBase, abi.ViewsEnd); call.viewed {
		d.fallBackFor("the process wrote a large part of a mapping to a file in one call")
		d.checkpoints.unshared++
	}
	l.calls[n-1], x.long = call, n
	return true
}

// loadPayload stages the payload of x, which is all of it if x begins a long call.
func (d *fileLayer) loadPayload(x *exchange, st *port.Stage) {
	if x.long == 0 {
		st.LoadPayload(&x.shape)
	} else {
		call := &d.longCalls.calls[x.long-1]
		call.taken = st.LoadLong(&x.shape, call.room.addr)
	}
	if x.shape.Traits&port.Takes != 0 && d.mayHearFromAnyone(x) {
		st.AskSource()
	}
}

// movable reports whether x writes from its goroutine's stack, which a worker could not follow.
func movable(x *exchange) bool {
	stack := kernel.At[[2]uintptr](x.call.Asker) // a goroutine begins with the bounds of its stack
	return x.shape.Traits&port.Gives != 0 && x.shape.Within(stack[0], stack[1])
}

// nextPart answers x with its part of a long call that has been made.
func (d *fileLayer) nextPart(x *exchange) {
	call, r, done := &d.longCalls.calls[x.long-1], &x.record, x.call.Done
	left := call.result - int64(done)
	r.Result = min(left, port.MaxPayload)
	if left == port.MaxPayload {
		r.Flags |= abi.Dry
	}
	if r.Result > 0 && x.shape.Traits&port.Takes != 0 {
		x.payload = span{call.taken + done, uintptr(r.Result)}
	}
}

// passedPart frees what the process has taken of a long call.
func (d *fileLayer) passedPart(x *exchange) {
	call := &d.longCalls.calls[x.long-1]
	switch {
	case x.record.Kind == abi.Pending:
	case !x.call.More:
		if call.room.size != 0 {
			kernel.Call3(kernel.SysMunmap, call.room.addr, call.room.size, 0)
		}
		if call.viewed {
			d.checkpoints.unshared--
		}
		*call = longCall{}
	case call.room.size != 0:
		kernel.Call3(kernel.SysMadvise, x.payload.addr&^(abi.PageSize-1), port.MaxPayload, kernel.MadvDontNeed)
	}
}

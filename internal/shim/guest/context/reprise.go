//go:build reprise

package context

import (
	"time"
	"unsafe"
)

//go:linkname repriseNoteAfterFunc runtime.repriseNoteAfterFunc
func repriseNoteAfterFunc(address uintptr, f func())

//go:linkname repriseNoteAfterFuncEnd runtime.repriseNoteAfterFuncEnd
func repriseNoteAfterFuncEnd(address uintptr, runs bool)

func (a *afterFuncCtx) repriseAddress() uintptr { return uintptr(unsafe.Pointer(a)) }

// RepriseSuspend stops the clock of a context that WithTimeout made. If deep is set, it also stops those of the contexts
// that derive from ctx, which WithCancel may then have made. Resume moves their deadlines, and starts the clocks again.
func RepriseSuspend(ctx Context, deep bool) (resume func(by time.Duration)) {
	stopped := repriseStop(nil, ctx, deep)
	return func(by time.Duration) {
		for _, c := range stopped {
			c.mu.Lock()
			if c.timer != nil { // it has not been cancelled
				c.deadline = c.deadline.Add(by)
				c.timer.Reset(time.Until(c.deadline))
			}
			c.mu.Unlock()
		}
	}
}

// repriseStop takes a parent's lock before its children's, as cancel does.
func repriseStop(stopped []*timerCtx, ctx any, deep bool) []*timerCtx {
	c, _ := ctx.(*cancelCtx)
	timed, _ := ctx.(*timerCtx)
	if timed != nil {
		c = &timed.cancelCtx
	}
	if c == nil {
		return stopped
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if timed != nil && timed.timer != nil && timed.timer.Stop() {
		stopped = append(stopped, timed)
	}
	if deep {
		for child := range c.children {
			stopped = repriseStop(stopped, child, deep)
		}
	}
	return stopped
}

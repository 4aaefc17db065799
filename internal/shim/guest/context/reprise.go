//go:build reprise

package context

import "time"

// RepriseSuspend stops the clock of a context that WithTimeout made. Resume moves its deadline, and starts the clock again.
func RepriseSuspend(ctx Context) (resume func(by time.Duration)) {
	c, ok := ctx.(*timerCtx)
	if ok {
		c.mu.Lock()
		defer c.mu.Unlock()
	}
	if !ok || c.timer == nil || !c.timer.Stop() {
		return func(time.Duration) {}
	}
	return func(by time.Duration) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.timer != nil { // it has not been cancelled
			c.deadline = c.deadline.Add(by)
			c.timer.Reset(time.Until(c.deadline))
		}
	}
}

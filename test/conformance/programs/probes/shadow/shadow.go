// Package shadow declares a name that is otherwise a type.
package shadow

import "sync/atomic"

const int64 = "a constant" //nolint:revive,predeclared // that is what is tested

// Spin returns once another goroutine has run, which on one thread needs its loop to be preempted.
func Spin() string {
	var done atomic.Bool
	go done.Store(true)
	for !done.Load() {
		continue
	}
	return int64
}

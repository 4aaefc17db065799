package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The states of the driver's lock.
const (
	lockFree = iota
	lockHeld
	lockAwaited // a thread may be asleep on it
)

// Lock has threads take turns in the driver, on all cores. Most turns last a fraction of a microsecond, so
// every waiter spins at first. The runtime's own mutex lets only one do so, and waking each of the others takes many turns.
func Lock() {
	// Each look takes from the holder the line that it is writing, so a waiter looks about once a turn.
	const spins, pauses = 250, 4 // some tens of µs in all
	word := &kernel.At[driver](port.State).lock
	if kernel.Swap(word, lockFree, lockHeld) {
		return
	}
	for range spins {
		for range pauses {
			kernel.Pause()
		}
		if kernel.Load(word) == lockFree && kernel.Swap(word, lockFree, lockHeld) {
			return
		}
	}
	for !kernel.Swap(word, lockFree, lockAwaited) {
		kernel.Swap(word, lockHeld, lockAwaited)
		kernel.Await(word, lockAwaited)
	}
}

// Unlock ends a turn.
func Unlock() {
	word := &kernel.At[driver](port.State).lock
	if !kernel.Swap(word, lockHeld, lockFree) {
		kernel.Swap(word, lockAwaited, lockFree)
		kernel.Wake(word)
	}
}

package task

import (
	"fmt"
	"math"
	"strings"
)

// A task that needs more memory than a machine has is not given to it, since it would find that out only once it had fetched its data.
// The need is known from the first machine that refuses it, since a plan does not have the sizes of images.

// A NoRoom is the error for work that needs more memory than a machine has free. Both are in bytes.
type NoRoom struct {
	What       string // as "3 processes must replay together"
	Need, Free uint64
}

func (e *NoRoom) Error() string {
	return fmt.Sprintf("%s and need about %d MiB, but only %d MiB are free; use a machine with more memory", e.What, e.Need>>20, e.Free>>20)
}

func init() { Carry[*NoRoom]() }

// fits reports whether a worker may have the memory for the task.
func (it *item) fits(s Status) bool { return s.Memory == 0 || s.Memory >= it.needs.Need }

// refusalHere returns why this process cannot run a task that no worker has, or nil if it may.
func (r *run) refusalHere(view View, it *item) error {
	free := uint64(math.MaxUint64)
	if memory := r.dealer.options.Memory; memory != nil && it.needs.Need > 0 {
		free = memory()
	}
	if it.needs.Need > free {
		refusal := it.needs
		refusal.Free = free
		for _, s := range view.Workers {
			if s.Memory < refusal.Need {
				refusal.Free = max(refusal.Free, s.Memory)
			}
		}
		return &refusal
	}
	lost := fmt.Errorf("task %s was cut short %d times, on %s; it may need more memory than those workers have", it.name, it.losses, strings.Join(it.lostOn, ", "))
	if it.notHere != nil && (it.failure != nil || it.losses >= maxLosses) {
		r.dealer.SayOnce("no room", "No worker could do that, and it is not tried on this machine: %v.", it.notHere)
		if it.failure == nil {
			return lost
		}
		return it.failure
	}
	if r.dealer.isOnward && len(it.lostOn) >= maxLosses { // it would end this worker too, and then each that leads in its place
		return lost
	}
	return nil
}

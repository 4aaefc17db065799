package scratch

import (
	"hash/maphash"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A history is what one run has written to each subject so far.
type history struct {
	digests  map[string]uint64      // of the writes, in their order
	defined  map[string]bool        // one of them has set its whole value
	expiries map[string][]*exchange // those of a rerun that gave a time to live to a subject which the copy may lack
}

func newHistory() history {
	return history{map[string]uint64{}, map[string]bool{}, map[string][]*exchange{}}
}

var historySeed = maphash.MakeSeed()

// version is the same in two runs that have made the same writes to some subjects, in the same order.
func (h history) version(subjects []string) (sum uint64) {
	for _, subject := range subjects {
		sum += h.digests[subject]
	}
	return sum
}

// note adds a request, which is known by its recorded twin if it has one.
func (h history) note(r, identity *engine.Request) {
	type link struct {
		before uint64
		write  *engine.Request
	}
	for _, subject := range r.Changes {
		h.digests[subject] = maphash.Comparable(historySeed, link{h.digests[subject], identity})
	}
	for _, subject := range r.Defines {
		h.defined[subject] = true
	}
}

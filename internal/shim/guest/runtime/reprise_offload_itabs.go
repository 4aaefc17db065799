//go:build reprise

package runtime

import (
	"internal/runtime/sys"
	"unsafe"
)

// Stretches read the table of itabs and the caches of type switches, so those change only while no slot is in use.
// An itab that is made meanwhile waits in a list, and no stretch begins until it is in the table.

type repriseNewItab struct {
	_    sys.NotInHeap
	itab *itab
	next *repriseNewItab
}

// repriseNewItabs is guarded by itabLock.
var repriseNewItabs *repriseNewItab

// repriseFindItab stands in for itabTable.find, under the lock.
func repriseFindItab(inter *interfacetype, typ *_type) *itab {
	for n := repriseNewItabs; n != nil; n = n.next {
		if n.itab.Inter == inter && n.itab.Type == typ {
			if repriseOffload.inUse == 0 {
				repriseAddNewItabsLocked()
			}
			return n.itab
		}
	}
	return itabTable.find(inter, typ)
}

// repriseAddItab stands in for itabAdd.
func repriseAddItab(m *itab) {
	if repriseOffload.inUse == 0 {
		itabAdd(m)
		return
	}
	n := (*repriseNewItab)(persistentalloc(unsafe.Sizeof(repriseNewItab{}), 0, &memstats.other_sys))
	n.itab, n.next = m, repriseNewItabs
	repriseNewItabs = n
	repriseRecall()
}

func repriseAddNewItabs() {
	lock(&itabLock)
	repriseAddNewItabsLocked()
	unlock(&itabLock)
}

func repriseAddNewItabsLocked() {
	for ; repriseNewItabs != nil; repriseNewItabs = repriseNewItabs.next {
		itabAdd(repriseNewItabs.itab)
	}
}

// repriseTypeCachesFrozen reports whether a type assertion or a type switch must leave its cache as it is.
func repriseTypeCachesFrozen() bool {
	return getg().repriseGate > repriseArmed || repriseOffload.inUse != 0
}

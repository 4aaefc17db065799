//go:build repriselibrary

package runtime

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// repriseFitProcessor gives the driver no vDSO. A signal that arrived there would not find its goroutine.
func repriseFitProcessor(*port.Setup) { kernel.OverlapsHeap = repriseOverlapsHeap }

func repriseOverlapsHeap(addr, size uintptr) bool {
	for i := arenaIndex(addr); i <= arenaIndex(addr+size-1); i++ {
		if table := mheap_.arenas[i.l1()]; table != nil && table[i.l2()] != nil {
			return true
		}
	}
	return false
}

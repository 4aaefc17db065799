package cli

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/replay/sandbox"
)

// keepHeapSmall has the heap grow by only a quarter between collections, since replayed processes need the memory.
// A small heap grows by a fixed amount instead, or collecting would take a fifth of the CPU.
var keepHeapSmall = sync.OnceFunc(paceCollector)

// storiesRunning counts a worker's reruns of stories. Those replay few processes, and make much garbage beside a large heap that is kept.
var storiesRunning atomic.Int64

// paceCollector sets the growth until the next collection, and has itself called again after that.
func paceCollector() {
	const growthPerCore, maxGrowth, minHeap = 32 << 20, 256 << 20, 8 << 20
	growth := uint64(min(runtime.GOMAXPROCS(0)*growthPerCore, maxGrowth))
	if storiesRunning.Load() > 0 {
		growth = max(growth, min(sandbox.FreeMemory()/8, 8*maxGrowth))
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(max(25, int(100*growth/max(live[0].Value.Uint64(), minHeap))))
	runtime.AddCleanup(new(*int), func(struct{}) { paceCollector() }, struct{}{})
}

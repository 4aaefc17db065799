package agent

import (
	"context"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/metrics"
)

// headroomEvery is the time over which each figure is measured.
const headroomEvery = 5 * time.Second

// headroom follows how much of its one thread each exact process has left. One that runs out of it stops being exact.
type headroom struct {
	at   time.Time
	used map[format.ProcessID]time.Duration

	mu   sync.Mutex
	left map[format.ProcessID]float64
}

// watchHeadroom measures it until ctx ends, if the agent has a page of metrics.
func (a *agent) watchHeadroom(ctx context.Context, dir *hostdir.Dir) {
	if a.Metrics == nil {
		return
	}
	every(ctx, headroomEvery, func() {
		ids, _, _ := dir.List() // the collector complains of a failure
		used := map[format.ProcessID]time.Duration{}
		for _, id := range ids {
			if ring, err := dir.OpenRing(id); err == nil { // it may have just been removed
				used[id] = ring.ThreadTime()
				_ = ring.Close() // nothing was written
			}
		}
		a.headroom.update(time.Now(), used)
	})
}

// update takes each thread's CPU time, which is 0 if its process is not exact.
func (h *headroom) update(now time.Time, used map[format.ProcessID]time.Duration) {
	left := map[format.ProcessID]float64{}
	for id, total := range used {
		if before := h.used[id]; before != 0 && total >= before {
			left[id] = max(1-float64(total-before)/float64(now.Sub(h.at)), 0)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.at, h.used, h.left = now, used, left
}

func (h *headroom) figures(sheet *metrics.Sheet, r *format.Report) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if left, known := h.left[r.ID]; known {
		sheet.Gauge("process_headroom", "The share of its one thread that an exact process lately left unused.", left, "process", r.Name)
	}
}

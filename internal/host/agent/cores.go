package agent

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// watchCores tells the services once a second which cores are free, until ctx ends.
func (a *agent) watchCores(ctx context.Context, dir *hostdir.Dir) {
	if a.Config.OutgrowAfter <= 0 || a.Monotonic != nil { // a simulation has no cores of its own
		return
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return // services then judge by their own threads alone
	}
	before, _ := proc.Stat() // likewise
	every(ctx, time.Second, func() {
		now, err := proc.Stat()
		if err == nil {
			dir.SetCores(useOfCores(before.CPU, now.CPU))
		}
		before = now
	})
}

// useOfCores describes the time between two readings. A core that either lacks counts as busy.
func useOfCores(before, now map[int64]procfs.CPUStat) *[abi.MaxCores]abi.Core {
	total := func(c procfs.CPUStat) float64 {
		return c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
	}
	var cores [abi.MaxCores]abi.Core
	for number, to := range now {
		from, known := before[number]
		elapsed := total(to) - total(from)
		if !known || elapsed <= 0 || number >= abi.MaxCores {
			continue
		}
		percent := func(seconds float64) uint8 { return uint8(min(max(100*seconds/elapsed, 0), 100)) }
		cores[number] = abi.Core{Idle: percent(to.Idle + to.Iowait - from.Idle - from.Iowait), Nice: percent(to.Nice - from.Nice), Stolen: percent(to.Steal - from.Steal)}
	}
	return &cores
}

package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/overload"
)

// cores is what the process and its agent tell each other about the CPU.
type cores struct {
	measuredAt int64 // that of the abi.Cores which sum is of
	sum        overload.Room
	reportedAt int64
}

// room sums up the agent's figures for the cores that the process may use. They are unknown if the agent is down, or starved.
func (c *cores) room(now int64) overload.Room {
	const freshFor, sysGetAffinity = 3_000_000, 204 // µs
	figures := &host().Cores
	at := load(&figures.MeasuredAt)
	if at == 0 || max(now-at, at-now) > freshFor {
		return overload.Room{}
	}
	if at == c.measuredAt {
		return c.sum
	}
	var allowed [abi.MaxCores / 8]byte
	size := kernel.Call3(sysGetAffinity, 0, uintptr(len(allowed)), kernel.Addr(&allowed))
	c.measuredAt, c.sum = at, overload.Room{}
	for i, core := range figures.All[:8*max(size, 0)] {
		if allowed[i/8]>>(i%8)&1 != 0 {
			c.sum.Cores += 100
			c.sum.Idle += int64(core.Idle)
			c.sum.Nice += int64(core.Nice)
			c.sum.Stolen += int64(core.Stolen)
		}
	}
	return c.sum
}

// reportThreadTime keeps abi.Ring.ThreadTime up to date.
func (d *fileLayer) reportThreadTime() {
	const every = 100_000 // µs
	if !d.outgrown && d.clock.mono-d.cores.reportedAt >= every {
		d.cores.reportedAt, ring().ThreadTime = d.clock.mono, d.standby.goCPU()
	}
}

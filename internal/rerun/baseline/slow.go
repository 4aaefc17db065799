package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A SlowCall is one on a file that took far longer than most of its kind. Times are in µs.
type SlowCall struct {
	Life     *Life
	Op       abi.Op
	FD       int32
	Resource Resource
	// The last such call before it ended at WellAt, or 0.
	WellAt, From, To int64
	// Sudden says that such a call usually returns at once, so that a rerun cannot make it wait.
	Sudden bool
}

// slowCall is by how much a call must exceed twice its usual time, in µs. Any less is within a busy disk's usual spread.
const slowCall = 100_000

// DiskResourceOf is ResourceOf, but only for what a disk provides.
func DiskResourceOf(op abi.Op, fd int32, isFile bool) Resource {
	if IsOpen(op) {
		return Names
	}
	if r := ResourceOf(op, fd, isFile); r != Descriptors && r != Output {
		return r
	}
	return NoResource
}

// noteJob takes the start of a blocking call.
func (st *lifeScan) noteJob(began *abi.Record) {
	o := st.open[began.FD]
	delete(st.diskJobs, began.Result)
	if r := DiskResourceOf(began.Op, began.FD, o != nil && o.Type == abi.File && o.File != 0); r != NoResource {
		c := SlowCall{st.Life, began.Op, began.FD, r, st.jobDoneAt[began.Op], began.Time, 0, began.Flags&abi.Late != 0}
		if c.Sudden {
			c.WellAt = st.wellAt[ResourceOf(began.Op, began.FD, true)]
		}
		st.diskJobs[began.Result] = c
	}
}

// noteJobDone takes its end.
func (st *lifeScan) noteJobDone(number, now int64) {
	c, ok := st.diskJobs[number]
	if !ok {
		return
	}
	st.jobDoneAt[c.Op] = now
	if now-c.From > slowCall && now >= st.change {
		c.To = now
		st.SlowCalls = append(st.SlowCalls, &c)
	}
	delete(st.diskJobs, number)
}

// settleSlowCalls drops those that are usual for their kind, or that a stall of the process explains.
func (l *Life) settleSlowCalls() {
	l.SlowCalls = slices.DeleteFunc(l.SlowCalls, func(c *SlowCall) bool {
		return c.To-c.From-l.Tempo.Stalled(c.From, c.To) <= 2*l.Duration(c.Op)+slowCall
	})
}

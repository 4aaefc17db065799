package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/shed"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/shim/abi"
)

// shimCostOfAnInput is about the least CPU time that recording adds to a service for a message and its answer.
// A process cannot measure that by itself. See journal/shedding.md.
const shimCostOfAnInput = 20 * time.Microsecond

// shedUnderOverload gives up recording while it keeps the host's services from the CPU that they need, until ctx ends.
// If the config does not ask for that, it undoes what an earlier agent shed.
func (a *agent) shedUnderOverload(ctx context.Context, dir *hostdir.Dir) {
	const work = "watching the host's CPU"
	if !a.Config.Shed || a.Monotonic != nil { // a simulation has no cores of its own
		a.failureLog.note(work, a.setShed(dir, abi.ShedNothing))
		return
	}
	meter := cpuMeter{dir: dir}
	defer meter.rest()
	state := shed.Inherit(dir.Shed())
	every(ctx, reportEvery, func() {
		sample, err := meter.sample(state.Shed != abi.ShedNothing)
		state = state.Next(sample)
		if state.Shed != dir.Shed() {
			a.Log.Info("changing what is shed", "shed", state.Shed, "cores", sample.Cores, "spare", sample.Spare, "recording", sample.Recording)
		}
		a.shedding.add(state.Shed, sample.Length)
		a.failureLog.note(work, errors.Join(err, a.setShed(dir, state.Shed)))
	})
}

func (a *agent) setShed(dir *hostdir.Dir, step abi.Shed) error {
	var problem error
	if step != abi.ShedNothing {
		problem = fmt.Errorf("its services were short of CPU, so it has shed %v until there is room", step)
	}
	a.failureLog.note("recording", problem)
	if step == dir.Shed() {
		return nil
	}
	return dir.SetShed(step)
}

// A shedTally is what has been shed since the agent started.
type shedTally struct {
	mu   sync.Mutex
	now  abi.Shed
	time [abi.ShedRecording + 1]time.Duration
}

// add notes the step that follows some time at the last one.
func (t *shedTally) add(next abi.Shed, elapsed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.time[t.now] += elapsed
	t.now = next
}

func (t *shedTally) figures(sheet *metrics.Sheet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	sheet.Gauge("agent_shedding", "What the host has given up for want of CPU: 0 nothing, 1 the payload cache, 2 all recording.", float64(t.now))
	sheet.Seconds("agent_recording_shed", "For how long it has given up all recording.", t.time[abi.ShedRecording])
}

// A cpuMeter measures the cores on which the agent may run, which are taken for its services' too.
type cpuMeter struct {
	dir  *hostdir.Dir
	last cpuReading

	// These are nil while the cores have ample room, so that such a host pays only for the reading.
	table *hostdir.UsageTable
	loads map[format.ProcessID]ringLoad
}

// A ringLoad has the counters of these names in abi.Ring.
type ringLoad struct{ inputs, backlogged int64 }

// A cpuReading holds counters that only rise.
type cpuReading struct {
	at    time.Time
	cores unix.CPUSet
	spare float64 // seconds
	agent time.Duration
}

func readCPU() (cpuReading, error) {
	r := cpuReading{at: time.Now()}
	var used unix.Timespec
	proc, err := procfs.NewDefaultFS()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &r.cores), unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)); err != nil {
		return r, err
	}
	r.agent = time.Duration(used.Nano())
	stat, err := proc.Stat()
	for number, core := range stat.CPU {
		if r.cores.IsSet(int(number)) {
			r.spare += core.Idle + core.Iowait + core.Nice
		}
	}
	return r, err
}

// sample describes the time since the last call. If that is unknown, it shows no harm.
func (m *cpuMeter) sample(shedding bool) (shed.Sample, error) {
	before := m.last
	now, err := readCPU()
	m.last = now
	if err != nil || now.cores != before.cores {
		m.rest()
		return shed.Sample{Length: reportEvery}, err
	}
	s := shed.Sample{Length: now.at.Sub(before.at), Cores: float64(now.cores.Count())}
	seconds := s.Length.Seconds()
	s.Spare = (now.spare - before.spare) / seconds
	if s.Spare > s.Cores/3 && !shedding {
		m.rest()
		return s, nil
	}
	if m.table == nil {
		table, err := m.dir.OpenUsageTable(&now.cores)
		if err != nil {
			return s, err
		}
		m.table = table
	}
	inputs, backlogged, unlisted := m.readRings(s.Length)
	s.Inputs = inputs / seconds
	recording := (now.agent-before.agent).Seconds()/seconds + s.Inputs*shimCostOfAnInput.Seconds()
	all, err := m.table.Exchange(hostdir.Usage{Recording: min(recording, s.Cores), Backlogged: backlogged})
	s.Recording, s.Backlogged = all.Recording, all.Backlogged
	return s, errors.Join(unlisted, err)
}

// readRings counts the services' inputs in the time since the last call, and reports whether one had a backlog for most of it.
func (m *cpuMeter) readRings(elapsed time.Duration) (inputs float64, backlogged bool, err error) {
	ids, _, err := m.dir.List()
	loads := map[format.ProcessID]ringLoad{}
	for _, id := range ids {
		ring, err := m.dir.OpenRing(id)
		if err != nil {
			continue // it has just been removed, or else the collector complains of it
		}
		var now ringLoad
		now.inputs, now.backlogged = ring.Load()
		_ = ring.Close() // nothing was written
		if before, ok := m.loads[id]; ok {
			inputs += float64(max(now.inputs-before.inputs, 0))
			backlogged = backlogged || now.backlogged-before.backlogged >= elapsed.Microseconds()*3/5
		}
		loads[id] = now
	}
	m.loads = loads
	return inputs, backlogged, err
}

func (m *cpuMeter) rest() {
	if m.table != nil {
		_ = m.table.Close() // nothing was written
	}
	m.table, m.loads = nil, nil
}

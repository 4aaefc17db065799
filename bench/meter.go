package main

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/test/harness"
)

// meter adds what each kind of node on this machine uses until a time. Nodes may come and go; one
// that dies takes its last few seconds with it.
func (f *fleet) meter(ctx context.Context, figs *figures, prefix string, until time.Time) error {
	kinds := []string{"service", "agent", "recorder"}
	cpu, most, largest := map[string]time.Duration{}, map[string]float64{}, map[string]float64{}
	last := map[int]time.Duration{}
	began := time.Now()
	before, err := machineCPU()
	for first := true; err == nil; first = false {
		for _, kind := range kinds {
			nodes, err := f.nodes(ctx, kind)
			if err != nil {
				return err
			}
			var all float64
			for _, n := range nodes {
				if used, err := cpuOf(n.Pid); err == nil && n.Running {
					if !first {
						cpu[kind] += used - last[n.Pid]
					}
					own := privateMemory(n.Pid)
					last[n.Pid], all, largest[kind] = used, all+own, max(largest[kind], own)
				}
			}
			most[kind] = max(most[kind], all)
		}
		if time.Now().After(until) {
			break
		}
		err = harness.SleepUntil(ctx, time.Now().Add(min(5*time.Second, time.Until(until))))
	}
	if err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	for _, kind := range kinds {
		if most[kind] > 0 {
			figs.add(prefix+kind+"s' CPU, cores", cpu[kind].Seconds()/seconds)
			figs.add(prefix+kind+"s' memory at most, MB", most[kind])
			figs.add(prefix+"the largest "+kind+", MB", largest[kind])
		}
	}
	after, err := machineCPU()
	figs.add(prefix+"the machine's CPU, cores", (busy(after)-busy(before))/seconds)
	figs.add(prefix+"stolen from it, cores", (after.Steal-before.Steal)/seconds)
	return err
}

// privateMemory is what a process has resident and shares with no file, in MB; 0 if it has gone.
func privateMemory(pid int) float64 {
	proc, _ := procfs.NewProc(pid)
	if proc.PID == 0 {
		return 0
	}
	status, _ := proc.NewStatus()
	return float64(status.RssAnon) / 1e6
}

func busy(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }

func machineCPU() (procfs.CPUStat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := fs.Stat()
	return stat.CPUTotal, err
}

// addStolen adds how noisy the machine is while work runs: the time that its cores wait for their
// host's, as a share of the time that they want. Work that adds no figure of its own gets none.
func (fs *figures) addStolen(work func() error) error {
	before, err := machineCPU()
	if err != nil {
		return err
	}
	if err := work(); err != nil || len(fs.all) == 0 {
		return err
	}
	after, err := machineCPU()
	if stolen := after.Steal - before.Steal; err == nil {
		fs.add("CPU stolen by the host, %", 100*stolen/max(stolen+busy(after)-busy(before), clockTick.Seconds()))
	}
	return err
}

// memoryDuring is the most that the machine's available memory falls while work runs, in MB.
func memoryDuring(ctx context.Context, work func() error) (float64, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	available := func() (float64, error) {
		info, err := fs.Meminfo()
		if err != nil {
			return 0, err
		}
		return float64(*info.MemAvailableBytes) / 1e6, nil
	}
	before, err := available()
	if err != nil {
		return 0, err
	}
	finish := sampleEvery(ctx, 200*time.Millisecond, available)
	err = work()
	samples, _ := finish() // work that was too quick for any took no memory to speak of
	return before - slices.Min(append(samples, before)), err
}

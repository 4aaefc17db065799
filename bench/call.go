package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
)

// callBenchmark measures the CPU time of an HTTP call between two processes that are held to one thread each.
func callBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	calls := flags.Int("calls", 80_000, "how many calls each run makes; each carries 512 bytes each way")
	return func(ctx context.Context, r *rig, f *figures) error {
		for range *runs {
			stock, err := r.timeCalls(ctx, false, *calls)
			if err != nil {
				return err
			}
			recorded, err := r.timeCalls(ctx, true, *calls)
			if err != nil {
				return err
			}
			f.add("stock, one thread: CPU at both ends, us/call", stock)
			f.add("exact: CPU at both ends, us/call", recorded).AtMost = 75
			f.add("exact / stock", recorded/stock)
		}
		return nil
	}
}

func (r *rig) timeCalls(ctx context.Context, recorded bool, calls int) (micros float64, err error) {
	echo, err := r.buildOnce(ctx, "echo", recorded)
	caller, failed := r.buildOnce(ctx, "caller", recorded)
	if err := errors.Join(err, failed); err != nil {
		return 0, err
	}
	ip := loopback()
	process := func(name string, command ...string) object {
		return object{"name": name, "host": "us-1", "record": recorded, "env": object{"GOMAXPROCS": "1"}, "command": command}
	}
	d, err := r.startHost(ctx, ip+":7002", object{"outgrow_after": "0s"},
		process("echo", echo, ip+":7000", ip+":7001"), process("caller", caller, ip+":7002", ip+":7000"))
	defer d.stop()
	if err != nil {
		return 0, err
	}
	if err := errors.Join(awaitListener(ctx, ip+":7000"), orderCalls(d.address, calls/10)); err != nil {
		return 0, err
	}
	pids := []int{d.services[0].Pid, d.services[1].Pid}
	cpu, err := cpuDuring(func() error { return orderCalls(d.address, calls) }, pids)
	if err != nil {
		return 0, err
	}
	for _, pid := range pids {
		if ring, err := ringOf(pid); recorded && (err != nil || !ring.Exact()) {
			return 0, errors.Join(errors.New("a process did not stay exact"), err)
		}
	}
	return microsEach(cpu[0], calls), nil
}

func orderCalls(caller string, count int) error {
	reply, err := http.Get(fmt.Sprintf("http://%s/%d", caller, count))
	if err != nil {
		return err
	}
	if reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("the caller answered %s", reply.Status)
	}
	return errors.Join(err, reply.Body.Close())
}

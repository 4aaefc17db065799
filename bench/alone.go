package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
)

// aloneBenchmark times long handlers that have no queue, so that only the instrumentation can slow them.
func aloneBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	return func(ctx context.Context, r *rig, f *figures) error {
		for run := range *runs {
			stock, err := r.timeHandlers(ctx, run, false)
			if err != nil {
				return err
			}
			recorded, err := r.timeHandlers(ctx, run, true)
			if err != nil {
				return err
			}
			for _, name := range slices.Sorted(maps.Keys(stock)) {
				f.add(name+": slower than stock, %", 100*(recorded[name]/stock[name]-1)).AtMost = 5
			}
		}
		return nil
	}
}

func (r *rig) timeHandlers(ctx context.Context, run int, recorded bool) (times map[string]float64, err error) {
	binary, err := r.buildOnce(ctx, "handlers", recorded)
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, binary)
	if recorded {
		window := filepath.Join(r.dir, fmt.Sprint("alone-", run))
		cmd = exec.CommandContext(ctx, r.reprise, "record", "-o", window, "--", binary)
	}
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, &times)
	}
	return times, err
}

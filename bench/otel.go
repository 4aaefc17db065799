package main

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"reprise.dev/reprise/test/harness"
)

// tracedFleet runs stock Go with OpenTelemetry sampling every call. It returns the CPU for each
// request in µs, with that of a sink which only decodes the spans, and stores nothing.
func (b *fleetBench) tracedFleet(ctx context.Context, f *figures, processes int, name string, env ...string) (float64, error) {
	address := loopback() + ":4317"
	alive, stop := context.WithCancel(ctx)
	defer stop()
	var printed bytes.Buffer
	sink := harness.Command(alive, b.traced, "sink", address)
	sink.Stdout = &printed
	if err := sink.Start(); err != nil {
		return 0, err
	}
	cpu, err := b.plainFleet(ctx, f, processes, build{
		name: name, binary: b.traced, helpers: []int{sink.Process.Pid},
		env: append(env, "OTEL_EXPORTER_OTLP_ENDPOINT=http://"+address),
	})
	stop()
	if _ = sink.Wait(); err != nil { // what it printed says how it did
		return 0, err
	}
	spans, _ := strconv.ParseFloat(strings.TrimSpace(printed.String()), 64)
	if spans == 0 {
		return 0, fmt.Errorf("no spans reached the sink at %s", address)
	}
	f.add(fmt.Sprintf("%d: %s: spans", processes, name), spans)
	return cpu, nil
}

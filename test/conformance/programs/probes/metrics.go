package main

import (
	"runtime"
	"runtime/metrics"
	"time"
)

func init() { probes["idle-time"] = idleTime }

// idleTime sleeps until the runtime counts that as idle. Each collection brings the count up to date.
func idleTime() {
	idle := []metrics.Sample{{Name: "/cpu/classes/idle:cpu-seconds"}}
	for range 100 {
		time.Sleep(20 * time.Millisecond)
		runtime.GC()
		metrics.Read(idle)
		if idle[0].Value.Float64() > 0.01 {
			say("it was idle")
			return
		}
	}
	say("it was never idle")
}

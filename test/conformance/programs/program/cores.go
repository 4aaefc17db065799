package program

import "runtime/metrics"

// Cores is how many threads may run Go code now. In a recorded process that can be fewer than GOMAXPROCS.
func Cores() int {
	sample := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

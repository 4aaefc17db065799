package format

import (
	"cmp"
	"maps"
	"slices"
)

// A KernelSample is a reading of a kernel's count of context switches. That count never falls, so hosts that share a
// kernel give one rising series. Clones of a running machine have one boot id, but their counts soon differ.
type KernelSample struct {
	Clock         uint64 // a hash of the boot id and the time namespace's offsets, or 0 if there is no sample
	Before, After int64  // by the monotonic clock, in µs
	Switches      uint64
}

// Clones returns, in order, the hosts that seem to have the same Clock as another, and whose samples cannot all be of one kernel.
func Clones(samples map[string][]KernelSample) []string {
	byClock, hosts := map[uint64][]KernelSample{}, map[uint64]map[string]bool{}
	for host, list := range samples {
		for _, s := range list {
			if hosts[s.Clock] == nil {
				hosts[s.Clock] = map[string]bool{}
			}
			byClock[s.Clock], hosts[s.Clock][host] = append(byClock[s.Clock], s), true
		}
	}
	var clones []string
	for clock, list := range byClock {
		if clock != 0 && len(hosts[clock]) > 1 && falls(list) {
			clones = slices.AppendSeq(clones, maps.Keys(hosts[clock]))
		}
	}
	slices.Sort(clones)
	return slices.Compact(clones)
}

// falls reports whether some sample was taken wholly before one that has a lower count.
func falls(samples []KernelSample) bool {
	slices.SortFunc(samples, func(a, b KernelSample) int {
		return cmp.Or(cmp.Compare(a.Switches, b.Switches), cmp.Compare(a.Before, b.Before))
	})
	latest := samples[0].Before
	for _, s := range samples[1:] {
		if s.After < latest {
			return true
		}
		latest = max(latest, s.Before)
	}
	return false
}

// Package steal reads how long a hypervisor has kept cores from running, so that a test can tell the machine's stalls from the product's.
package steal

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// AllowedCores lists the cores that this process may use.
func AllowedCores() (cores []int) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		panic(err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Each is how long, since boot, a hypervisor has run other work while each of some cores had some.
func Each(cores []int) []time.Duration {
	const tick = 10 * time.Millisecond
	stolen := make([]time.Duration, len(cores))
	stat, _ := os.ReadFile("/proc/stat") // without it, none is known
	for line := range strings.Lines(string(stat)) {
		var core, ticks, other int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &other, &other, &other, &other, &other, &other, &other, &ticks)
		if i := slices.Index(cores, core); err == nil && !strings.HasPrefix(line, "cpu ") && i >= 0 {
			stolen[i] = time.Duration(ticks) * tick
		}
	}
	return stolen
}

// Total is the sum of Each.
func Total(cores []int) (stolen time.Duration) {
	for _, one := range Each(cores) {
		stolen += one
	}
	return stolen
}

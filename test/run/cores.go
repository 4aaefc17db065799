package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// allowedCores lists the cores that this process may use.
func allowedCores() (cores []int) {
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

func formatCores(cores []int) string { return strings.Trim(fmt.Sprint(cores), "[]") }

// pinThread confines the calling thread to the cores that formatCores has listed.
func pinThread(cores string) error {
	var set unix.CPUSet
	for word := range strings.FieldsSeq(cores) {
		core, err := strconv.Atoi(word)
		if err != nil {
			return err
		}
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}

// stolenTime is how long, since boot, a hypervisor has run other work while these cores had some.
func stolenTime(cores []int) (stolen time.Duration) {
	const tick = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat") // without it, none is known
	for line := range strings.Lines(string(stat)) {
		var core, ticks, other int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &other, &other, &other, &other, &other, &other, &other, &ticks)
		if err == nil && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			stolen += time.Duration(ticks) * tick
		}
	}
	return stolen
}

package main

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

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

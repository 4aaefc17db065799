package main

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// A tally stands for lines of output that are too many to gather on one machine: for each process
// and each stretch of ten seconds, their count and the sum of their hashes. Tallies add, so it does
// not matter how a replay was divided.
type tally map[string]map[int64][2]uint64

const stretch = 10 // seconds

// add counts the lines of a process's output by the times that they bear.
func (t tally) add(process, path string) error {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		at, err := timeOfLine(string(line))
		if err != nil {
			return fmt.Errorf("%s has a line with no time: %q", path, line)
		}
		hash := fnv.New64a()
		hash.Write(line)
		t.count(process, at.Unix()/stretch, [2]uint64{1, hash.Sum64()})
	}
	return err
}

func (t tally) count(process string, at int64, lines [2]uint64) {
	if t[process] == nil {
		t[process] = map[int64][2]uint64{}
	}
	t[process][at] = [2]uint64{t[process][at][0] + lines[0], t[process][at][1] + lines[1]}
}

func (t tally) merge(other tally) {
	for process, stretches := range other {
		for at, lines := range stretches {
			t.count(process, at, lines)
		}
	}
}

// compare returns how many lines t has between two times, and where the replay's differ. It leaves
// out the stretches at the ends, which a wrong clock may have put lines on the wrong side of.
func (t tally) compare(replayed tally, from, to time.Time) (lines uint64, differences []string) {
	either := maps.Clone(t)
	maps.Copy(either, replayed)
	for _, process := range slices.Sorted(maps.Keys(either)) {
		for at := from.Unix()/stretch + 1; at < (to.Unix()-1)/stretch; at++ {
			live, again := t[process][at], replayed[process][at]
			if lines += live[0]; live != again {
				differences = append(differences, fmt.Sprintf("%s from %s: %d lines live, %d in replay",
					process, time.Unix(at*stretch, 0).UTC().Format(time.TimeOnly), live[0], again[0]))
			}
		}
	}
	return lines, differences
}

// timeOfLine is the time that a line of Larkspur's log bears.
func timeOfLine(line string) (time.Time, error) {
	stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
	return time.Parse(time.RFC3339, stamp)
}

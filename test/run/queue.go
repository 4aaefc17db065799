package main

// Fleets run in real time, and one whose neighbour takes its cores leaves requests unanswered. So the queue gives
// each job cores that no other job has. The longest jobs start first, so that the run does not end with one of them alone.
// While the first in line waits for enough cores, a later job may start only if, by the stored durations, it does not
// delay the first (EASY backfilling). A wrong duration costs time, and never shares a core.

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"
)

//go:embed durations.txt
var storedDurations string

// unknownDuration is assumed of a job that has none stored. It is above the median, so that a new test starts early.
const unknownDuration = 90 * time.Second

// parseDurations reads lines of a job's name and its seconds.
func parseDurations(text string) map[string]time.Duration {
	durations := map[string]time.Duration{}
	for line := range strings.Lines(text) {
		var name string
		var seconds int
		if _, err := fmt.Sscan(line, &name, &seconds); err == nil {
			durations[name] = time.Duration(seconds) * time.Second
		}
	}
	return durations
}

// A booking is a job in the queue. It has its cores and its expected end once it has started.
type booking struct {
	job
	lasts, ends time.Duration
	reserved    []int
}

// A queue decides which job starts when. It has no clock and starts nothing. Its times count from any fixed instant.
type queue struct {
	free             []int
	waiting, running []*booking
}

// newQueue gives all the cores to a job that asks for more than there are.
func newQueue(cores []int, jobs []job, durations map[string]time.Duration) *queue {
	q := &queue{free: slices.Clone(cores)}
	for _, j := range jobs {
		lasts, ok := durations[j.name]
		if !ok {
			lasts = unknownDuration
		}
		q.waiting = append(q.waiting, &booking{job: j.on(min(j.cores, len(cores))), lasts: lasts})
	}
	slices.SortStableFunc(q.waiting, func(a, b *booking) int { return cmp.Compare(b.lasts, a.lasts) })
	return q
}

// next reserves cores for a job that should start now. It returns nil if there is none.
func (q *queue) next(now time.Duration) *booking {
	if len(q.waiting) == 0 {
		return nil
	}
	firstStarts, spare := q.whenFree(q.waiting[0].cores, now)
	for i, b := range q.waiting {
		delaysFirst := i > 0 && now+b.lasts > firstStarts && b.cores > spare
		if b.cores <= len(q.free) && !delaysFirst {
			b.reserved, q.free = slices.Clone(q.free[:b.cores]), q.free[b.cores:]
			b.ends = now + b.lasts
			q.waiting, q.running = slices.Delete(q.waiting, i, i+1), append(q.running, b)
			return b
		}
	}
	return nil
}

// whenFree returns when a number of cores should be free, and how many more will be then.
func (q *queue) whenFree(cores int, now time.Duration) (when time.Duration, spare int) {
	slices.SortStableFunc(q.running, func(a, b *booking) int { return cmp.Compare(a.ends, b.ends) })
	when, spare = now, len(q.free)-cores
	for _, b := range q.running {
		if spare >= 0 {
			break
		}
		when, spare = max(now, b.ends), spare+b.cores
	}
	return when, spare
}

// release frees the cores of a job that has ended.
func (q *queue) release(ended *booking) {
	q.running = slices.DeleteFunc(q.running, func(b *booking) bool { return b == ended })
	q.free = append(q.free, ended.reserved...)
	slices.Sort(q.free)
}

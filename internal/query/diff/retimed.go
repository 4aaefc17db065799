package diff

import (
	"regexp"
	"slices"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
)

// A time of day may be a reading of the clock, or the answer itself, such as a slot for a pickup.
// Invariant: two messages differ only in their times if each time has moved by no more than the message has, and a few seconds.

var timeOfDay = regexp.MustCompile(`\d\d:\d\d:\d\d`)

// isRetimed reports whether a clock may account for the times of day in two messages that are otherwise alike.
func isRetimed(was, is *inspect.Message) bool {
	const slack, day = 5 * time.Second, 24 * time.Hour // a message may tell of something a little earlier
	moved := (time.Duration(is.Record.Time-was.Record.Time) * time.Microsecond).Abs()
	return slices.EqualFunc(timeOfDay.FindAllString(sortLines(*was.Body), -1), timeOfDay.FindAllString(sortLines(*is.Body), -1), func(a, b string) bool {
		x, errX := time.Parse(time.TimeOnly, a)
		y, errY := time.Parse(time.TimeOnly, b)
		apart := x.Sub(y).Abs()
		return a == b || errX == nil && errY == nil && min(apart, day-apart) <= moved+slack
	})
}

// cancelRetimed removes from each list, earliest first, the messages that the other has with other readings of the clock.
func cancelRetimed(was, is []inspect.Message) (gone, added []inspect.Message) {
	const mostTried = 8 // of the like messages, so that the work is linear
	like, isTaken := map[string][]int{}, make([]bool, len(is))
	for i, key := range keysOf(is, timelessKey) {
		like[key] = append(like[key], i)
	}
	gone, added = []inspect.Message{}, []inspect.Message{}
	for i, key := range keysOf(was, timelessKey) {
		left := like[key]
		n := slices.IndexFunc(left[:min(len(left), mostTried)], func(j int) bool { return isRetimed(&was[i], &is[j]) })
		if n < 0 {
			gone = append(gone, was[i])
			continue
		}
		isTaken[left[n]] = true
		copy(left[1:], left[:n])
		like[key] = left[1:]
	}
	for i := range is {
		if !isTaken[i] {
			added = append(added, is[i])
		}
	}
	return gone, added
}

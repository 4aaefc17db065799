package threads

import (
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	s := scaler{threads: 32, most: 32}
	for _, step := range []struct {
		what          string
		periods       int
		elapsed, used time.Duration
		want          int
	}{
		{"a short calm", calmPeriods, period, period / 100, 32},
		{"a long one", 5, period, period / 100, 1},
		{"a third of a core", 20, period, period / 3, 1},
		{"a whole core", 20, period, period, 4},
		{"calm again", 20, period, period / 100, 1},
		{"waiting for a core", 3, 2 * period, period / 100, 32},
	} {
		for range step.periods {
			s.observe(step.elapsed, step.used)
		}
		if s.threads != step.want {
			t.Fatalf("after %s there are %d threads, want %d", step.what, s.threads, step.want)
		}
	}
}

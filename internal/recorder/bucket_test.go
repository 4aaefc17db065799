package recorder

import (
	"testing"
	"time"
)

func TestAQuotaReturnsWithTime(t *testing.T) {
	q, start := quota{limit: 100, period: time.Hour, buckets: map[string]bucket{}}, time.Now()
	for i, c := range []struct {
		after   time.Duration
		size    int
		granted bool
	}{
		{0, 150, true}, {0, 1, false}, {0, 0, true}, {29 * time.Minute, 1, false}, {31 * time.Minute, 1, true},
		{100 * time.Hour, 100, true}, {100 * time.Hour, 1, false},
	} {
		if err := q.take("a", c.size, start.Add(c.after)); (err == nil) != c.granted {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

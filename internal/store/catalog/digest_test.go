package catalog

import (
	"testing"
	"time"
)

func TestADigestStandsUntilTheNextIsOverdue(t *testing.T) {
	for _, c := range []struct {
		took, age time.Duration
		stands    bool
	}{
		{0, 3 * time.Second, true},
		{0, 5 * time.Second, false},
		{3 * time.Second, 8 * time.Second, true},
		{3 * time.Second, 12 * time.Second, false},
		{time.Minute, takeOverAfter + time.Second, false},
	} {
		s := Status{Now: 1 + c.age.Microseconds()}
		if stands := s.takeDigest([]digest{{Now: 1, Took: c.took}}); stands != c.stands {
			t.Errorf("a digest that took %v, at an age of %v: stands is %v", c.took, c.age, stands)
		}
	}
}

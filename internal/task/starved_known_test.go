//go:build knownissues

package task

import (
	"testing"
	"testing/synctest"
	"time"
)

// KB35-busy-workers-are-taken-for-silent in journal/bugs.
func TestKnownIssueAStarvedWorkersTaskIsAlsoRunElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := starvedPool{newPool(t, "us-1", "us-2", "us-3"), time.Now()}
		d := NewDealer(Options{Connect: func(*Dealer) Pool { return pool }})
		defer d.Close()
		if ranOn(t, d, Task[sleeping]{Args: sleeping{For: 2 * time.Minute}}); pool.attempts() > 1 {
			t.Errorf("it was dealt %d times", pool.attempts())
		}
	})
}

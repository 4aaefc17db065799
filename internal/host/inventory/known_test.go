//go:build knownissues

package inventory_test

import (
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/host/inventory"
)

// A stock build that only calls others leaves what a migration does.
func TestKnownIssueAScriptCanRunAnUnrecordedClientInSealedTime(t *testing.T) {
	r := run{id: 1, start: 10 * second, born: 35 * second, died: 200 * second, end: 200 * second}
	if stated := follow(t, rand.New(rand.NewPCG(0, 0)), []run{r}, inventory.SameLife); !covers(stated.Missing, 20*second) {
		t.Errorf("the statement is %+v", stated)
	}
}

//go:build knownissues

package decode

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// QU7-plain-numbers-are-called-binary in journal/bugs.
func TestKnownIssuePlainNumbersAreCalledBinary(t *testing.T) {
	weights := rand.New(rand.NewPCG(1, 2)).Perm(250)[:80]
	if result := NewScanner("ORDER-17").Scan(fmt.Append(nil, weights)); result.Opacity != Plain {
		t.Error("a list of weights is opaque")
	}
}

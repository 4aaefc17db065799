//go:build knownissues

package clockbounds_test

import "testing"

func TestKnownIssueACauseThatIsFasterThanTheExchangesIsStoredAfterItsEffect(t *testing.T) {
	if misplaced := misplacedCauses(t); misplaced > 0 {
		t.Errorf("%d causes are estimated to follow their effects", misplaced)
	}
}

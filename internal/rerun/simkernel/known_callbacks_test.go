//go:build knownissues

package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// N-rerun-trusts-a-view: the charge is never made, and its callback comes all the same.
func TestKnownIssueACallbackThatNamesNothingIsAGuess(t *testing.T) {
	o := opening(3, abi.Stream)
	o.Exchanges = []*baseline.Exchange{{Opening: o, Answers: heardAt(900, 500, "POST /paid HTTP/1.1\r\nHost: shop\r\n\r\n")}}
	if !guessedAfter("may have come of", o, outsideCall{"10.0.0.1:80", "POST /charge HTTP/1.1\r\nHost: shop\r\n\r\norder-7", 10, 0}) {
		t.Error("the callback is no guess")
	}
}

//go:build knownissues

package agent

import (
	"testing"

	"reprise.dev/reprise/internal/config"
)

// Y8: the owner reaches its recorders from another address than its listener's, so its notice proves nothing.
func TestKnownIssueAHostCannotClaimAnothersListener(t *testing.T) {
	const name = "tcp-00000000000000000000ffffc0000207-80"
	notices := map[string][]byte{"owner": []byte(`{"` + name + `": {"Companion": 61000}}`), "rogue": []byte(`{"` + name + `": {"Companion": 61001}}`)}
	for range 1000 { // the order of a map decides
		if l := announced(notices, config.DefaultRecording().CompanionPorts)[name]; l.Companion != 61000 {
			t.Fatalf("tags go to port %d", l.Companion)
		}
	}
}

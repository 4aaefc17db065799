//go:build knownissues

package recorder_test

import "testing"

// See journal/bugs/N-one-host-fills-the-recorders.md. By default there is no quota.
func TestKnownIssueOneHostCanFillTheRecorders(t *testing.T) {
	if _, err := floodThenStore(t, 0); err != nil {
		t.Errorf("another host can store nothing: %v", err)
	}
}

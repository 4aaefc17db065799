//go:build knownissues

package live

import (
	"syscall"
	"testing"
)

// A test may not open so many descriptors, so the driver is only told of them.
func TestKnownIssueSocketsBeyond65535HaveNoTags(t *testing.T) {
	d := new(driver)
	for fd := range int64(70_000) {
		if d.addSocket(fd, syscall.AF_INET, stream) == nil {
			t.Fatalf("socket %d is recorded like a file", fd+1)
		}
	}
}

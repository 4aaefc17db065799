//go:build knownissues

package live

import "testing"

// L19: the work that is done while the process stands still grows with the number of its files.
func TestKnownIssueACheckpointsStopCopiesEveryOpenFile(t *testing.T) {
	const first, files = 500_000, 15_000 // none is really open
	b := newBench(t)
	for fd := range int64(files) {
		b.opened(first + fd)
	}
	if size := len(b.descriptors()); size > 64<<10 {
		t.Errorf("the stop writes %d bytes", size)
	}
}

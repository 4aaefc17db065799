//go:build knownissues

package conformance

import "testing"

// K9: on tmpfs, only fanotify tells of a process that opens the file later, reads a page and then stores to it.
func TestKnownIssueAMappingOnTmpfsShowsStoresWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-opened-in-memory", anyHoles: true})
}

//go:build knownissues

package inspect

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKnownIssueK25DelveReadsAWindowOutsideTheSandbox(t *testing.T) {
	in, line := relay(t)
	st := stepper(t, in)
	visit(t, st, found(t, in, line)[0].ID)
	if _, err := st.Core(); err != nil {
		t.Fatal(err)
	}
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	cores := 0
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:core") {
			cores++
		}
	}
	if cores > 1 { // one is Reprise's own, through which it was written
		t.Error("Delve has the core open in this process, which has all of the user's rights")
	}
}

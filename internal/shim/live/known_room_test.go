//go:build knownissues

package live

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

func TestKnownIssueAPauseInATCPWriteThatCannotBeCutMakesAHole(t *testing.T) {
	b := newRecordingBench(t)
	stamping := struct {
		unix.Cmsghdr
		flags uint64
	}{Cmsghdr: unix.Cmsghdr{Len: uint64(unix.CmsgLen(4)), Level: unix.SOL_SOCKET, Type: unix.SO_TIMESTAMPING}}
	b.fillASmallWindow(b.sendmsgDuringAPause(kernel.BytesOf(&stamping)), func(*socket) {})
}

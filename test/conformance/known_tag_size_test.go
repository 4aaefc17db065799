//go:build knownissues

package conformance

import (
	"os"
	"testing"
)

func TestKnownIssueAConnectionForOneMessageTakesOver16Bytes(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	must(t, os.WriteFile(r.in("work/accept"), nil, 0o600))
	r.start("server", sockets.shimmed.path(t), "lost", "server")
	r.start("client", sockets.shimmed.path(t), "lost", "client")
	r.wait(0)
	if w := r.finish(); w.TagBytes > 16*w.TaggedWrites {
		t.Errorf("%d writes took %d bytes of tags", w.TaggedWrites, w.TagBytes)
	}
}

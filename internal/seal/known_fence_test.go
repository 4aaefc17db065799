//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// N-a-fenced-hosts-new-process-breaks-time in journal/bugs.
func TestKnownIssueAReadFromAFencedHostsNewProcessIsCalledLost(t *testing.T) {
	w := &world{now: second}
	near, far := w.join("near", "us"), w.join("far", "us")
	reader, writer := w.start("reader", near), w.start("writer", far)
	for _, p := range w.processes {
		w.written(p)
		w.settle(p, "")
	}
	w.read(reader, w.write(writer))
	read := w.now
	w.now += second
	report := func(h *host) seal.Span {
		w.flush(h, w.now)
		w.ship(h)
		w.publish(h.cluster)
		return seal.Judge(w.evidence(0)).Span(read, read)
	}
	w.fence(far)
	if s := report(near); s.State == seal.Broken {
		t.Errorf("while the writer's host is fenced: got %+v, though nothing is lost", s)
	}
	w.rejoin(far)
	if s := report(far); s.State != seal.Sealed {
		t.Errorf("once it is back: got %+v, want it sealed", s)
	}
}

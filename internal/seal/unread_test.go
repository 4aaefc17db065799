package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// A cluster that the others fenced without ever seeing its cut is awaited for no time at all. Its
// summaries cannot be read while it is down, but are not lost.
func TestASenderInAClusterThatCannotBeReadIsAwaited(t *testing.T) {
	for name, began := range map[string]int64{"a new fleet": second, "an old fleet": 10 * runUp} {
		t.Run(name, func(t *testing.T) {
			w := &world{now: second}
			near, far := w.join("near", "eu"), w.join("far", "us")
			w.now = began
			reader, writer := w.start("reader", near), w.start("writer", far)
			for _, p := range w.processes {
				w.written(p)
				w.settle(p, "")
			}
			w.read(reader, w.write(writer))
			read := w.now
			w.now += second
			for _, h := range w.hosts {
				w.flush(h, w.now)
				w.ship(h)
				w.publish(h.cluster)
			}
			w.manifest("eu").Others = map[string]seal.Sighting{"us": {Fenced: w.now}}
			horizon := max(0, began-2*runUp)
			if s := seal.Judge(w.evidence(horizon)).Span(read, read); s.State != seal.Sealed {
				t.Fatalf("with both clusters: got %+v, want it sealed", s)
			}

			w.unreachable = "us"
			v := seal.Judge(w.evidence(horizon))
			s := v.Span(read, read)
			if s.State != seal.Open || !slices.Contains(s.Waits, seal.Wait{Cluster: "us", For: "its manifest"}) {
				t.Errorf("without us: got %+v, want it open, for the manifest of us", s)
			}
			if v.WantsEarlier(read, read) {
				t.Error("earlier summaries are wanted, though they cannot help")
			}
		})
	}
}

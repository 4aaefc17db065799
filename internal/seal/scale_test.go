package seal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// BenchmarkJudge weighs a minute of summaries, one a second from each host, in which every process
// hears from 16 others.
func BenchmarkJudge(b *testing.B) {
	for _, size := range []struct{ hosts, processes int }{{10, 120}, {100, 2400}, {1000, 2400}} {
		b.Run(fmt.Sprintf("%d-hosts-%d-processes", size.hosts, size.processes), func(b *testing.B) {
			w := busyMinute(size.hosts, size.processes)
			e, stored := w.evidence(0), 0
			for _, s := range e.Summaries {
				stored += len(s.Encode())
			}
			for b.Loop() {
				if span := seal.Judge(e).Span(1, 59*second); span.State != seal.Sealed {
					b.Fatal(span)
				}
			}
			b.ReportMetric(float64(stored)/60, "summary-B/s")
			b.ReportMetric(float64(len(e.Manifests[0].Encode())), "manifest-B")
		})
	}
}

func busyMinute(hosts, processes int) *world {
	w, rng := &world{}, rand.New(rand.NewPCG(1, 2))
	for i := range hosts {
		w.join(fmt.Sprint("host-", i), fmt.Sprint("cluster-", i%3))
	}
	peers := make([][16]int, processes)
	for i := range processes {
		w.start(fmt.Sprint("process-", i), w.hosts[i%hosts])
		for j := range peers[i] {
			peers[i][j] = rng.IntN(processes)
		}
	}
	for t := range int64(60) {
		w.now = max(w.now, t*second)
		for i, p := range w.processes {
			if p.position.Epoch < w.now/epoch {
				w.checkpoint(p)
			}
			if len(p.pending) > 0 {
				w.written(p)
				w.settle(p, "")
			}
			for _, peer := range peers[i] {
				w.read(p, w.write(w.processes[peer]))
			}
		}
		for _, h := range w.hosts {
			w.flush(h, w.now)
			w.ship(h)
		}
	}
	for _, m := range w.manifests {
		w.publish(m.Cluster)
	}
	return w
}

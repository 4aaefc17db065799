package replay

import (
	"bytes"
	"flag"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

var measured = flag.String("window", "", "the `folder` of a window to benchmark, such as `bench replay -dir` leaves")

// BenchmarkKeeping weighs storage against replay. It rewrites one window as if its recording had
// kept more payloads, so every choice is measured on the very same traffic.
func BenchmarkKeeping(b *testing.B) {
	var w *window.Window
	if *measured != "" {
		w = windowtest.Open(b, *measured)
	} else {
		w = replaytest.Relay(b).Window
	}
	var payloads sync.Map
	id := func(s *window.Segment, r *abi.Record) causal.ID {
		return causal.ID{Process: uint64(s.Process.ID), Seq: r.Seq}
	}
	_, err := Run(b.Context(), w, Options{Observe: func(s *window.Segment, r *abi.Record, payload []byte) error {
		if needsWrite(r) {
			payloads.Store(id(s, r), bytes.Clone(payload))
		}
		return nil
	}})
	if err != nil {
		b.Fatal(err)
	}

	for _, c := range []struct {
		name  string
		keeps func(size int64, calling bool) bool
	}{
		{"none", func(int64, bool) bool { return false }},
		{"under-1KB", func(size int64, _ bool) bool { return size < 1000 }},
		{"replies", func(_ int64, calling bool) bool { return calling }},
		{"all", func(int64, bool) bool { return true }},
	} {
		b.Run(c.name, func(b *testing.B) {
			calling := map[int32]bool{} // of each descriptor: the last message sent on it was a request
			kept := windowtest.Open(b, windowtest.Rewrite(b, w.Dir(), windowtest.Edit{Record: func(s *window.Segment, r *abi.Record) {
				if r.Kind == abi.Send {
					calling[r.FD] = r.Flags&abi.Reply == 0
				}
				if payload, ok := payloads.Load(id(s, r)); ok && c.keeps(r.Result, calling[r.FD]) {
					r.Data = driver.WithPayload(nil, r.Data, payload.([]byte))
					r.Flags |= abi.Kept
				}
			}}))
			sizes, err := kept.Measure(b.Context())
			var report *Report
			for err == nil && b.Loop() {
				report, err = Run(b.Context(), kept, Options{})
			}
			if err != nil {
				b.Fatal(err)
			}
			messages := float64(report.Deliveries)
			b.ReportMetric(float64(sizes.Payload)/messages, "payload-B/msg")
			b.ReportMetric(report.CPUSeconds*1e6/messages, "cpu-us/msg")
			b.ReportMetric(report.ServiceSeconds*1e6/messages, "service-us/msg")
			b.ReportMetric(float64(report.Turns)/messages, "turns/msg")
		})
	}
}

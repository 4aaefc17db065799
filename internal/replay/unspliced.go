package replay

import (
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Unspliced returns a view of a window whose logs hold the whole payload of every untagged read. A rerun needs those before
// it runs any sender. It replays the segments that have spliced reads, and returns w itself if none has.
func Unspliced(ctx context.Context, w *window.Window) (*window.Window, error) {
	return w.Unspliced(func(view *window.Window) (bool, error) {
		payloads, err := splicedSegments(ctx, w)
		if err != nil || len(payloads) == 0 {
			return false, err
		}
		_, err = Run(ctx, w, Options{
			Only: func(s *window.Segment) bool { return payloads[s] != nil },
			Observe: func(s *window.Segment, r *abi.Record, bytes []byte) error {
				if r.Flags&abi.Spliced != 0 {
					payloads[s][r.Seq] = slices.Clone(bytes)
				}
				if r.Seq < s.Last {
					return nil
				}
				defer clear(payloads[s])
				return view.Unsplice(s, payloads[s])
			},
		})
		return true, err
	})
}

// splicedSegments returns an empty map for each segment that has a spliced read.
func splicedSegments(ctx context.Context, w *window.Window) (map[*window.Segment]map[uint64][]byte, error) {
	var mu sync.Mutex
	found := map[*window.Segment]map[uint64][]byte{}
	return found, parallel.Each(ctx, w.Processes, func(p *window.Process) error {
		for _, s := range p.Segments {
			for c := w.Records(s); c.Next(); { // damage is for the rerun to report, if it needs the segment
				if c.Record.Flags&abi.Spliced != 0 {
					mu.Lock()
					found[s] = map[uint64][]byte{}
					mu.Unlock()
					break
				}
			}
		}
		return nil
	})
}

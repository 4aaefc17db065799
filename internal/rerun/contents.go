package rerun

import (
	"context"
	"fmt"
	"maps"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// learnContents fills in the Contents of the lives whose deliveries a rerun could confuse.
func (m *Memo) learnContents(ctx context.Context, w *window.Window, lives []*baseline.Life, change Change) error {
	type reading struct {
		baseline.Contents
		found map[uint64]baseline.Content
	}
	from := min(w.From, change.At)
	readings, key := map[*window.Segment]*reading{}, fmt.Append(nil, w.Hash, change.Story, from)
	for _, l := range lives {
		if !l.HasLikeDeliveries() {
			continue
		}
		for _, s := range l.Segments {
			if s.To >= change.At {
				readings[s], key = &reading{baseline.Contents{Story: change.Story}, map[uint64]baseline.Content{}}, fmt.Appendln(key, l.Process.ID, s.First)
			}
		}
	}
	if len(readings) == 0 {
		return nil
	}
	type found = map[uint64]map[uint64]baseline.Content // by process and event
	learned, release, err := remember(m, "contents", string(key), func(string) (found, error) {
		err := replay.Observe(ctx, w, replay.Options{
			Only: func(s *window.Segment) bool { return readings[s] != nil },
			Observe: func(s *window.Segment, r *abi.Record, b []byte) error {
				if of := readings[s]; of != nil {
					if r.Kind == abi.Deliver && r.Time >= from {
						of.found[r.Seq] = of.Of(r, b)
					}
					of.Pass(r, b)
				}
				return nil
			},
		})
		all := found{}
		for s, of := range readings {
			if id := uint64(s.Process.ID); all[id] == nil {
				all[id] = of.found
			} else {
				maps.Copy(all[id], of.found)
			}
		}
		return all, err
	})
	release()
	for _, l := range lives {
		l.Contents = learned[uint64(l.Process.ID)]
	}
	return err
}

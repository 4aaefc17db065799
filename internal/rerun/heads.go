package rerun

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// holdHeads moves each delay of a gRPC call's first request to that call's head, so that it also holds the code which the
// server runs before it takes the request.
func (c *Change) holdHeads(w *window.Window) error {
	c.Delays = slices.Clone(c.Delays)
	for i := range c.Delays {
		d := &c.Delays[i]
		if d.Kind != abi.Deliver || d.Flags&abi.AfterHead == 0 || d.Instead != 0 {
			continue
		}
		cursor := w.Records(w.Process(d.Process).Segment(d.Seq))
		for r := &cursor.Record; cursor.Next() && r.Seq < d.Seq; {
			if r.Kind == abi.Syscall && r.IsHead() && r.FD == d.FD && r.Stream>>32 == d.Stream>>32 {
				d.Head, d.HeadAt = r.Seq, r.Time
			}
		}
		if err := cursor.Err(); err != nil {
			return err
		}
		c.At = min(c.At, cmp.Or(d.HeadAt, d.Time))
	}
	return nil
}

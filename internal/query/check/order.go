package check

import (
	"slices"

	"reprise.dev/reprise/internal/window"
)

// An Order says how the window orders the causes that passed outside the record.
type Order struct {
	Basis Basis `json:"outside_order"`
	// Resolution is the most by which measured clocks may be misplaced, in µs. It does not hold for a host while that was cut off.
	Resolution int64    `json:"clock_resolution_us,omitempty"`
	Unmeasured []string `json:"unmeasured_hosts,omitempty"`
	// Closed says that the window is proved to hold the write of every read between its processes, tagged or not.
	Closed bool `json:"closed"`
	// Unclosed lists the hosts that may have written, after the cut, bytes that were read before it.
	Unclosed []string `json:"unclosed_hosts,omitempty"`
}

// A Basis is what an Order rests on.
type Basis string

// The bases.
const (
	OneClock  Basis = "one_clock"
	Measured  Basis = "measured"
	Simulated Basis = "simulated"
	Unknown   Basis = "unknown"
)

func orderOf(w *window.Window) Order {
	o, clocks := Order{Basis: Unknown, Unclosed: w.Clocks.Unclosed}, w.ProcessClocks()
	oneClock := !slices.ContainsFunc(clocks, func(c window.Clock) bool { return c != clocks[0] })
	o.Closed = len(o.Unclosed) == 0 && (w.Clocks.ClosedByWatermark || oneClock || w.Derived != "")
	switch {
	case w.Derived != "":
		o.Basis = Simulated
	case w.InPart(): // its stamps are as they were recorded
	case oneClock:
		o.Basis = OneClock
	case w.MeasuredClocks():
		o.Basis, o.Resolution = Measured, w.Clocks.Resolution
	default:
		o.Unmeasured = w.Clocks.Unmeasured
	}
	return o
}

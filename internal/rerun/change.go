package rerun

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/window"
)

// A Change is what a rerun does differently.
type Change struct {
	Delays   []simkernel.Delay
	Advances []simkernel.Advance
	Faults   []abi.Rule
	Builds   []Build
	Hosts    string // lines of /etc/hosts, for the processes of Builds
	At       int64  // when the first of it takes effect
	Label    string // in words, for the derived window

	// Story is a value, such as an order's id. If it is set, the first guess about that is listed, besides the first of all.
	Story string

	// Scope, if set, has the only requests that are admitted. The window must be a Selection.
	Scope simkernel.Scope
	// HeldBack has the recorded writes to stores of the requests that this refuses.
	HeldBack map[scratch.Write]bool

	// These make a control run; see simkernel.Options.
	Alternative bool
	Imposed     simkernel.Unseen
	Departures  map[format.ProcessID]int64
	Repeats     []simkernel.Repeat
	Stagger     map[format.EventID]int64

	unnamed map[links.Socket]bool // where Faults cannot tell a recorded sender from an outside one
	// Unheld says that no write to a store waits for its rival after a restart; see scratch/order.go.
	Unheld bool
}

// ParseDelay reads EVENT=DURATION.
func ParseDelay(text string) (format.EventID, time.Duration, error) {
	event, duration, _ := strings.Cut(text, "=")
	id, idErr := format.ParseEventID(event)
	by, err := quantity.Duration(duration)
	if idErr != nil || err != nil || by < 0 {
		return id, 0, fmt.Errorf("%s: want an event's id and a duration, as in booking-us-1.3fa9c2.48211=1s", text)
	}
	return id, by, nil
}

// AddDelay makes one of a process's deliveries or timers late. Two delays of one event add up.
func (c *Change) AddDelay(p *window.Process, delivery *abi.Record, by time.Duration) {
	d := simkernel.Delay{Process: p.ID, Record: *delivery, By: by}
	d.Data = nil
	if i := c.indexOf(p, delivery); i >= 0 {
		c.Delays[i].By += by
	} else {
		c.Delays = append(c.Delays, d)
	}
	c.describe(delivery.Time, fmt.Sprintf("%v delayed by %v", p.Event(delivery.Seq), by))
}

// AddLoss drops one RPC message, or fails its call. The kind is abi.Drop or abi.Error. It must follow any AddDelay.
func (c *Change) AddLoss(p *window.Process, delivery *abi.Record, kind abi.FaultKind) error {
	id := p.Event(delivery.Seq)
	switch {
	case delivery.Kind != abi.Deliver:
		return fmt.Errorf("%v is not an HTTP or gRPC message; for other protocols, use a reset in --faults", id)
	case kind == abi.Error && faultmatch.FormOf(delivery, false) == faultmatch.FirstItem:
		return fmt.Errorf("%v opens a stream whose handler has begun; to fail it, use an error in --faults", id)
	case c.indexOf(p, delivery) >= 0:
		return fmt.Errorf("%v is changed twice", id)
	}
	d := simkernel.Delay{Process: p.ID, Record: *delivery, Instead: kind}
	d.Data = nil
	c.Delays = append(c.Delays, d)
	c.describe(delivery.Time, fmt.Sprint(id, map[abi.FaultKind]string{abi.Drop: " dropped", abi.Error: " failed"}[kind]))
	return nil
}

// AddAdvance makes one of a process's deliveries early. It must follow any AddDelay and AddLoss.
func (c *Change) AddAdvance(p *window.Process, delivery *abi.Record, by time.Duration) error {
	a := simkernel.Advance{Process: p.ID, Record: *delivery, By: by}
	a.Data = nil
	same := func(other simkernel.Advance) bool { return other.Process == a.Process && other.Seq == a.Seq }
	if c.indexOf(p, delivery) >= 0 || slices.ContainsFunc(c.Advances, same) {
		return fmt.Errorf("%v is changed twice", p.Event(a.Seq))
	}
	c.Advances = append(c.Advances, a)
	c.describe(a.At(), fmt.Sprintf("%v advanced by %v", p.Event(a.Seq), by))
	return nil
}

// In returns a change of single events as it is in another window of the same recording, which may stamp them otherwise.
func (c *Change) In(w *window.Window) (Change, error) {
	moved := *c
	moved.Delays, moved.At = slices.Clone(c.Delays), w.To
	for i := range moved.Delays {
		d := &moved.Delays[i]
		p := w.Process(d.Process)
		if p == nil || p.Segment(d.Seq) == nil {
			return moved, fmt.Errorf("the window lacks event %d of %s, which is to be changed", d.Seq, w.NameOfMissing(d.Process))
		}
		cursor := w.RecordsFrom(p.Segment(d.Seq), d.Seq)
		if !cursor.Next() {
			return moved, cursor.Err()
		}
		d.Time, moved.At = cursor.Record.Time, min(moved.At, cursor.Record.Time)
	}
	return moved, nil
}

func (c *Change) indexOf(p *window.Process, event *abi.Record) int {
	return slices.IndexFunc(c.Delays, func(d simkernel.Delay) bool { return d.Process == p.ID && d.Seq == event.Seq })
}

// describe adds one part of the change to its label.
func (c *Change) describe(at int64, part string) {
	if c.Label != "" {
		c.Label += ", "
	}
	c.At, c.Label = min(c.At, at), c.Label+part
}

// isNone reports whether c leaves every process in step, so that the model answers nothing.
func (c *Change) isNone() bool {
	return len(c.Faults)+len(c.Builds)+len(c.Advances) == 0 && len(c.Departures) == 0 && !slices.ContainsFunc(c.Delays, simkernel.Delay.Acts)
}

// ModelError is about how far a rerun moves a message whatever the change.
const ModelError = 2 * time.Millisecond

// tolerance is how far two requests to an outside server may move and still be taken to be in their recorded order.
// It is the model's own error, unless the change is about as small, and so is meant to tell such requests apart.
func (c *Change) tolerance() time.Duration {
	const negligible = 100 * time.Microsecond
	tolerance := ModelError
	for _, d := range c.Delays {
		if d.By >= negligible {
			tolerance = min(tolerance, d.By/2)
		}
	}
	for _, a := range c.Advances {
		tolerance = min(tolerance, max(a.By, negligible)/2)
	}
	for _, f := range c.Faults {
		if by := time.Duration(f.By) * time.Microsecond; by >= negligible {
			tolerance = min(tolerance, by/2)
		}
	}
	return tolerance
}

package recorder

import (
	"math"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/retention"
	"reprise.dev/reprise/internal/seal"
)

// A pin's items are never deleted, and every sweep and every pull reads them all. These bound how fast
// one client can add to them. A bound on their number would let it end pinning for everyone.
const (
	maxPinName     = 256
	maxPinsEachDay = 500
)

// A pinCount is how many pins a client has asked this recorder for since a time.
type pinCount struct {
	since time.Time
	count int
}

// countPin notes that a client asks for a pin, and reports whether it may.
func (r *recorder) countPin(client string) bool {
	c := r.pinCounts[client]
	if time.Since(c.since) > 24*time.Hour {
		c = pinCount{since: time.Now()}
	}
	c.count++
	r.pinCounts[client] = c
	return c.count <= maxPinsEachDay
}

// pinMargin is how far beyond a window, either way, lies what a pull of it may read.
func (r *recorder) pinMargin() int64 {
	return (r.Config.RunUp() + 2*r.Config.CheckpointEvery).Microseconds()
}

// admitPin refuses a client's pin if it would keep too much, and otherwise says how to store it. A pin
// that this disk holds is never refused, so it can always be confirmed or removed.
//
// Each recorder judges by its own disk. A client that races them can therefore pin the limit once with each.
func (r *recorder) admitPin(client string, items []*api.Item) (put func(...*api.Item) error, _ error) {
	if len(items) != 1 {
		return nil, connect.NewError(connect.CodeInvalidArgument, "a call may store only one pin")
	}
	pin, _ := retention.ParsePin(items[0].Label.Summary) // mayStore has checked it
	pins, err := r.storedPins()
	if err != nil {
		return nil, unavailable(err)
	}
	old, known := pins[pin.Name]
	changes := known && old.From == pin.From && old.To == pin.To && pin.Turn > old.Turn
	switch {
	case changes && pin.State == retention.Removed:
		return r.disk.PutVital, nil
	case changes && old.State == retention.Asked && pin.State == retention.Held, known && old == pin:
		return r.disk.PutUrgent, nil
	case len(pin.Name) > maxPinName:
		return nil, connect.Errorf(connect.CodeInvalidArgument, "a pin's name may have %d bytes at most", maxPinName)
	case !r.countPin(client):
		return nil, connect.Errorf(connect.CodeInvalidArgument, "%q has asked for %d pins within a day; wait, or use another client's certificate", client, maxPinsEachDay)
	case pin.State == retention.Removed:
		return r.disk.PutUrgent, nil
	}
	var kept seal.Stretches
	for _, p := range pins {
		kept = kept.With(r.keptBy(p))
	}
	before, after := length(kept), length(kept.With(r.keptBy(pin)))
	if limit := r.Config.PinLimit; limit > 0 && after > max(before, limit.Microseconds()) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "pins may keep %v in all, with %v on each side of each; they keep %v, and this one does not fit: choose a shorter window, remove a pin, or raise pin_limit in the recorders' config and restart them",
			limit, time.Duration(r.pinMargin())*time.Microsecond, (time.Duration(min(before, math.MaxInt64/1000)) * time.Microsecond).Round(time.Second))
	}
	return r.disk.PutUrgent, nil
}

// storedPins returns the pins on this disk that are not removed.
func (r *recorder) storedPins() (map[string]retention.Pin, error) {
	pins := map[string]retention.Pin{}
	for request := (&api.ListRequest{Topic: retention.TopicPins, To: forever}); ; {
		page, err := r.disk.List(request)
		if err != nil {
			return nil, err
		}
		for _, l := range page.Labels { // in order of turn
			if p, err := retention.ParsePin(l.Summary); err == nil && p.State == retention.Removed {
				delete(pins, p.Name)
			} else if err == nil {
				pins[p.Name] = p
			}
			request.From, request.After = l.Time, l.Id
		}
		if !page.More {
			return pins, nil
		}
	}
}

// keptBy returns the time that a pin keeps. Its ends are clamped, so that no sum overflows.
func (r *recorder) keptBy(p retention.Pin) seal.Stretch {
	const far = math.MaxInt64 / 4
	return seal.Stretch{From: min(max(p.From, -far), far) - r.pinMargin(), To: min(max(p.To, -far), far) + r.pinMargin()}
}

func length(times seal.Stretches) (sum int64) {
	for _, s := range times {
		sum += s.To - s.From
	}
	return sum
}

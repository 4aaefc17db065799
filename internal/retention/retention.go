// Package retention says which windows a cluster keeps: those from its horizon on, and those
// that are pinned. Both are ordinary items on the cluster's recorders, and a recorder deletes
// nothing on any other authority.
//
// A pin may race with the horizon. So one who pins stores the pin and then reads the horizon, and
// one who deletes stores the horizon and then reads the pins. Any two quorums share a disk, so
// at least one of them sees the other: either the data stays, or the pin is refused.
package retention

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
)

// The topics that this package writes. No pin's item is ever deleted.
const (
	TopicPins     = "pins"
	topicHorizons = "horizons"
)

// Owns reports whether a topic is one of this package's.
func Owns(topic string) bool { return topic == TopicPins || topic == topicHorizons }

// ErrUnsure says that too few recorders know themselves to have lost nothing.
var ErrUnsure = errors.New("too few of its recorders have caught up; start those that are down, on empty disks if need be")

// A Pin keeps the window From through To, in the fleet's time, until it is removed.
type Pin struct {
	Name  string   `json:"name"`
	From  int64    `json:"from"`
	To    int64    `json:"to"`
	State PinState `json:"state"`
	Turn  int64    `json:"turn"` // of two with one name, the higher stands
}

// A PinState is how far a pin has come.
type PinState string

// The states of a pin. One that is only Asked stops deletion, but may have come too late.
const (
	Asked   PinState = "asked"
	Held    PinState = "held"
	Removed PinState = "removed"
)

// ParsePin decodes a pin's item. It accepts only the exact text that this package writes, so no
// pin can have the id of an item in another topic.
func ParsePin(text []byte) (Pin, error) {
	var p Pin
	if err := json.Unmarshal(text, &p); err != nil {
		return Pin{}, fmt.Errorf("malformed pin: %w", err)
	}
	again, err := json.Marshal(p)
	if err != nil || !bytes.Equal(again, text) || p.From > p.To || !slices.Contains([]PinState{Asked, Held, Removed}, p.State) {
		return Pin{}, errors.New("malformed pin")
	}
	return p, nil
}

// Kept is what one cluster keeps.
type Kept struct {
	Horizon int64 // windows that begin at or after this are kept; 0 until any has expired
	Pins    []Pin // by name; those that were removed are included
	Sure    bool  // nothing that was ever on a quorum is missing from the above
}

// Read finds out what a cluster keeps. It reads the horizon first, as one who deletes must.
func Read(ctx context.Context, c *client.Cluster) (Kept, error) {
	horizons, err := c.Last(ctx, topicHorizons, math.MaxInt64, 1)
	if err != nil {
		return Kept{}, err
	}
	pins, err := c.List(ctx, TopicPins, 0, math.MaxInt64)
	if err != nil {
		return Kept{}, err
	}
	k := Kept{Sure: horizons.Complete && pins.Complete}
	for _, e := range horizons.Entries {
		k.Horizon = e.Time
	}
	latest := map[string]Pin{}
	for _, e := range pins.Entries { // in order of turn
		// Recorders refuse a malformed pin. One that 0.1 stored names no window, and can never be deleted.
		if p, err := ParsePin(e.Summary); err == nil {
			latest[p.Name] = p
		}
	}
	k.Pins = slices.SortedFunc(maps.Values(latest), func(a, b Pin) int { return cmp.Compare(a.Name, b.Name) })
	return k, nil
}

// Advance gives up the windows that begin before a time. It returns the pins that must be
// honoured by whoever deletes anything on the strength of that.
func Advance(ctx context.Context, c *client.Cluster, horizon int64) ([]Pin, error) {
	text := fmt.Append(nil, topicHorizons, " ", horizon)
	if err := c.Put(ctx, client.Item{ID: format.Sum(text), Topic: topicHorizons, Time: horizon}); err != nil {
		return nil, err
	}
	k, err := readSure(ctx, c)
	return slices.DeleteFunc(k.Pins, func(p Pin) bool { return p.State == Removed }), err
}

func readSure(ctx context.Context, c *client.Cluster) (Kept, error) {
	k, err := Read(ctx, c)
	if err == nil && !k.Sure {
		err = fmt.Errorf("cluster %s: %w", c.Name, ErrUnsure)
	}
	return k, err
}

// Add pins a window in one cluster. It is safe to repeat.
func Add(ctx context.Context, c *client.Cluster, name string, from, to int64) error {
	return AddSince(ctx, c, 0, name, from, to)
}

// AddSince is Add for a cluster that recorded nothing before a first instant.
func AddSince(ctx context.Context, c *client.Cluster, first int64, name string, from, to int64) error {
	old, err := find(ctx, c, name)
	if err != nil {
		return err
	}
	return add(ctx, c, first, old, from, to)
}

// Adopt adds another cluster's pin to one that has never had a pin of that name. Its items are those
// that a first Add would write, so it cannot undo a removal that races with it.
func Adopt(ctx context.Context, c *client.Cluster, p Pin) error {
	return add(ctx, c, 0, Pin{Name: p.Name, State: Removed}, p.From, p.To)
}

func add(ctx context.Context, c *client.Cluster, first int64, old Pin, from, to int64) error {
	name := old.Name
	switch {
	case old.State != Removed && (old.From != from || old.To != to):
		return fmt.Errorf("the pin %q is for another window; remove it, or choose another name", name)
	case old.State == Held:
		return nil
	}
	p := Pin{Name: name, From: from, To: to, Turn: old.Turn}
	if err := p.become(ctx, c, Asked); errors.Is(err, client.ErrRefused) {
		_ = p.become(ctx, c, Removed) // in case some recorder took it; the others refuse this too
		return err
	} else if err != nil {
		return err
	}
	// If some recorders are not sure of their disks, none is deleting anything; but one may have,
	// under a horizon that only the missing ones remember. A pull would then refuse the window.
	k, err := Read(ctx, c)
	if err != nil {
		return err
	}
	if first <= to && max(from, first) < k.Horizon {
		return errors.Join(fmt.Errorf("it is too late: cluster %s no longer keeps that time", c.Name), p.become(ctx, c, Removed))
	}
	return p.become(ctx, c, Held)
}

// Remove removes a pin from one cluster, and reports whether it was there.
func Remove(ctx context.Context, c *client.Cluster, name string) (bool, error) {
	p, err := find(ctx, c, name)
	if err != nil || p.State == Removed {
		return false, err
	}
	return true, p.become(ctx, c, Removed)
}

func find(ctx context.Context, c *client.Cluster, name string) (Pin, error) {
	k, err := Read(ctx, c)
	if i := slices.IndexFunc(k.Pins, func(p Pin) bool { return p.Name == name }); i >= 0 {
		return k.Pins[i], nil
	}
	return Pin{Name: name, State: Removed}, err
}

func (p *Pin) become(ctx context.Context, c *client.Cluster, state PinState) error {
	p.State, p.Turn = state, p.Turn+1
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return c.Put(ctx, client.Note(TopicPins, p.Turn, text))
}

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
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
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
	Turn  int64    `json:"turn"` // of two with one Key, the higher stands
}

// A Key tells pins apart. A name is for one window at a time, but it can be given to a second while the
// recorders that know of the first cannot be reached. Both are then kept.
type Key struct {
	Name     string
	From, To int64
}

// Key returns what p has in common with its earlier and later states.
func (p Pin) Key() Key { return Key{p.Name, p.From, p.To} }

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

// Expired returns the instants that the cluster no longer keeps, from its first on.
func (k Kept) Expired(first int64) seal.Stretches {
	if k.Horizon <= first {
		return nil
	}
	var pinned seal.Stretches
	for _, p := range k.Pins {
		if p.State == Held {
			pinned = pinned.With(seal.Stretch{From: p.From, To: p.To})
		}
	}
	return pinned.Around(first, k.Horizon-1)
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
	return keptBy(horizons, pins), nil
}

// Glance is Read for one who deletes nothing. It asks for both at once, so silent recorders are waited for only once.
func Glance(ctx context.Context, c *client.Cluster) (Kept, error) {
	var horizons client.Listing
	var unread error
	var reading sync.WaitGroup
	reading.Go(func() { horizons, unread = c.Last(ctx, topicHorizons, math.MaxInt64, 1) })
	pins, err := c.List(ctx, TopicPins, 0, math.MaxInt64)
	reading.Wait()
	if err := cmp.Or(unread, err); err != nil {
		return Kept{}, err
	}
	return keptBy(horizons, pins), nil
}

func keptBy(horizons, pins client.Listing) Kept {
	k := Kept{Sure: horizons.Complete && pins.Complete}
	for _, e := range horizons.Entries {
		k.Horizon = e.Time
	}
	latest := map[Key]Pin{}
	for _, e := range pins.Entries { // in order of turn
		// Recorders refuse a malformed pin. One that 0.1 stored names no window, and can never be deleted.
		if p, err := ParsePin(e.Summary); err == nil {
			latest[p.Key()] = p
		}
	}
	k.Pins = slices.SortedFunc(maps.Values(latest), func(a, b Pin) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return k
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
	k, err := readSure(ctx, c)
	if err != nil {
		return fmt.Errorf("the window is not pinned: %w", err)
	}
	p, standing := Pin{Name: name, From: from, To: to, Turn: k.lastTurn(name)}, k.standing(name)
	switch i := slices.IndexFunc(standing, func(old Pin) bool { return old.Key() == p.Key() }); {
	case i < 0 && len(standing) > 0:
		return fmt.Errorf("the pin %q is for another window; remove it, or choose another name", name)
	case i < 0 || standing[i].State != Held:
		if err = p.add(ctx, c, first); errors.Is(err, ErrTooLate) {
			err = errors.Join(err, p.become(ctx, c, Removed))
		}
		return err
	}
	return nil
}

// turnsToAdd is how many states a pin passes through as it is added.
const turnsToAdd = 2

// Missed reports whether another cluster holds a pin that was added, or added again, without this one.
func (k Kept) Missed(theirs Pin) bool {
	ours := k.pin(theirs.Key())
	return theirs.State == Held && (ours == Pin{} || ours.State == Removed && theirs.Turn-ours.Turn >= turnsToAdd)
}

// pin returns the zero Pin for one that the cluster has never had.
func (k Kept) pin(key Key) Pin {
	if i := slices.IndexFunc(k.Pins, func(p Pin) bool { return p.Key() == key }); i >= 0 {
		return k.Pins[i]
	}
	return Pin{}
}

// turnBefore returns the turn from which to adopt a pin. It then ends no lower than it is elsewhere, so that a
// later removal outranks the copy from which it was adopted.
func (k Kept) turnBefore(p Pin) int64 { return max(k.pin(p.Key()).Turn, p.Turn-turnsToAdd) }

// AdoptRest is Adopt for a pin whose time the cluster has lost before an instant. It stays Asked, and the rest is held under the same name.
func AdoptRest(ctx context.Context, c *client.Cluster, ours Kept, p Pin, since int64) error {
	p.Turn = ours.turnBefore(p)
	if err := p.become(ctx, c, Asked); err != nil || since > p.To {
		return err
	}
	p.From, p.Turn = since, max(p.Turn, ours.lastTurn(p.Name))
	return p.add(ctx, c, 0)
}

// Adopt adds a pin that a cluster has Missed. Its items are those that an Add would write, so it cannot undo a
// removal that races with it. If its start has expired, it stays Asked, and the rest is held under the same name.
func Adopt(ctx context.Context, c *client.Cluster, ours Kept, p Pin) error {
	p.Turn = ours.turnBefore(p)
	rest := p
	err := p.add(ctx, c, 0)
	if !errors.Is(err, ErrTooLate) {
		return err
	}
	// The Asked pin was stored before this reading, so it has kept all from this horizon on.
	k, unread := readSure(ctx, c)
	if rest.From = k.Horizon; unread != nil || rest.From > rest.To || k.pin(p.Key()).State != Asked {
		return errors.Join(err, unread)
	}
	rest.Turn = k.lastTurn(p.Name)
	return errors.Join(err, rest.become(ctx, c, Held))
}

// ErrTooLate says that some of a pin's time has expired.
var ErrTooLate = errors.New("it is too late")

func (p *Pin) add(ctx context.Context, c *client.Cluster, first int64) error {
	if err := p.become(ctx, c, Asked); errors.Is(err, client.ErrRefused) {
		_ = p.become(ctx, c, Removed) // in case some recorder took it; the others refuse this too
		return err
	} else if err != nil {
		return err
	}
	// An unsure read may miss a horizon that only the missing recorders remember.
	k, err := readSure(ctx, c)
	if err != nil {
		return fmt.Errorf("the pin is stored but not confirmed, so add it again: %w", err)
	}
	if len(k.Expired(first).Within(p.From, p.To)) > 0 {
		return fmt.Errorf("%w: cluster %s no longer keeps that time", ErrTooLate, c.Name)
	}
	return p.become(ctx, c, Held)
}

// Remove removes a pin from one cluster, and reports whether it was there.
func Remove(ctx context.Context, c *client.Cluster, name string) (bool, error) {
	k, err := Read(ctx, c)
	if err != nil {
		return false, err
	}
	standing := k.standing(name)
	if len(standing) == 0 && !k.Sure {
		return false, fmt.Errorf("cluster %s may have that pin: %w", c.Name, ErrUnsure)
	}
	for _, p := range standing {
		p.Turn = k.lastTurn(name)
		err = errors.Join(err, p.become(ctx, c, Removed))
	}
	return len(standing) > 0, err
}

// standing returns the pins of a name that have not been removed.
func (k Kept) standing(name string) []Pin {
	return slices.DeleteFunc(slices.Clone(k.Pins), func(p Pin) bool { return p.Name != name || p.State == Removed })
}

// lastTurn returns a turn that no pin of a name is beyond. Turns are counted from 1, so if some cannot be seen
// then the time in µs is such a turn.
func (k Kept) lastTurn(name string) (turn int64) {
	if !k.Sure {
		turn = time.Now().UnixMicro()
	}
	for _, p := range k.Pins {
		if p.Name == name {
			turn = max(turn, p.Turn)
		}
	}
	return turn
}

func (p *Pin) become(ctx context.Context, c *client.Cluster, state PinState) error {
	p.State, p.Turn = state, p.Turn+1
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return c.Put(ctx, client.Note(TopicPins, p.Turn, text))
}

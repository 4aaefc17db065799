package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// Pin keeps a window in every cluster until it is unpinned. It is safe to repeat.
func (c *Catalog) Pin(ctx context.Context, name string, from, to int64) error {
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, len(c.groups))
	c.eachGroup(func(i int, cluster *client.Cluster) {
		first := int64(0)
		if v.manifests[c.clusterOf(i)].Roster.Through > 0 { // or else its hosts are not known
			first = c.firstIn(v, i)
		}
		errs[i] = retention.AddSince(ctx, cluster, first, name, from, to)
	})
	return errors.Join(errs...)
}

// Unpin removes a pin from every cluster.
func (c *Catalog) Unpin(ctx context.Context, name string) error {
	found, errs := make([]bool, len(c.groups)), make([]error, len(c.groups))
	c.eachGroup(func(i int, cluster *client.Cluster) { found[i], errs[i] = retention.Remove(ctx, cluster, name) })
	if err := errors.Join(errs...); err != nil || slices.Contains(found, true) {
		return err
	}
	return fmt.Errorf("there is no pin named %q; 'reprise pin list' shows those that there are", name)
}

// A Pin is a pinned window, and the clusters and groups that hold it. It is whole only if all of them do.
type Pin struct {
	Name     string
	From, To int64
	Clusters []string
	Lost     []string // the clusters that have lost their part of it; see NoteLosses
}

// Pins lists the pins. With an error that is retention.ErrUnsure, there may be others.
func (c *Catalog) Pins(ctx context.Context) ([]Pin, error) {
	var pins []Pin
	var unsure error
	for _, cluster := range c.groups {
		kept, err := retention.Read(ctx, cluster)
		if err != nil {
			return nil, err
		}
		if !kept.Sure {
			unsure = errors.Join(unsure, fmt.Errorf("cluster %s may have other pins: %w", cluster.Name, retention.ErrUnsure))
		}
		for _, p := range kept.Pins {
			if p.State == retention.Removed {
				continue
			}
			i := slices.IndexFunc(pins, func(o Pin) bool { return o.Name == p.Name && o.From == p.From && o.To == p.To })
			if i < 0 {
				i, pins = len(pins), append(pins, Pin{Name: p.Name, From: p.From, To: p.To, Clusters: []string{}, Lost: []string{}})
			}
			if p.State == retention.Held {
				pins[i].Clusters = append(pins[i].Clusters, cluster.Name)
			}
		}
	}
	return pins, unsure
}

// HasArchive reports whether windows outlive their clusters.
func (c *Catalog) HasArchive() bool { return c.archives != nil }

// pinSealTimeout bounds the judging of a new pin's time.
const pinSealTimeout = 30 * time.Second

// SealPinned stores the seals of a pin's time. Only time that has a stored seal can later be found lost.
func (c *Catalog) SealPinned(ctx context.Context, from, to int64) error {
	ctx, cancel := context.WithTimeout(ctx, pinSealTimeout)
	defer cancel()
	v, err := c.look(ctx)
	if err == nil {
		_, err = c.spans(ctx, v, from, min(to, v.now))
	}
	return err
}

// ErrPinLost says that some of a pinned window has been destroyed.
var ErrPinLost = errors.New("'reprise pull --partial' fetches the rest of it")

// ErrPinLacking says that some of a pinned window has expired in a cluster that did not have the pin in time.
var ErrPinLacking = errors.New("is not held in every cluster")

// NoteLosses moves from each pin's Clusters to its Lost those that have lost some of its sealed time. A cluster that
// is rebuilt copies the others' pins, and not their data. The error is an ErrPinLost if there is any such cluster.
func (c *Catalog) NoteLosses(ctx context.Context, pins []Pin) (losses error) {
	lacking := func(p Pin) bool { return len(p.Clusters) < len(c.groups) }
	for i := range pins {
		p := &pins[i]
		v, err := c.lookFor(ctx, between(p.From, p.To))
		if err != nil {
			return err
		}
		if err := v.checkKept(p.From, p.To); err != nil && lacking(*p) {
			losses = errors.Join(losses, fmt.Errorf("the pin %q %w, and %w", p.Name, ErrPinLacking, err))
		}
		if len(v.allDoubted()) == 0 && !slices.ContainsFunc(pins[i+1:], lacking) {
			break
		}
		span, err := c.withLosses(ctx, v, seal.Span{From: p.From, To: p.To})
		if err != nil {
			return err
		}
		for _, hole := range span.Holes {
			if cluster := hole.Process.Cluster; !slices.Contains(p.Lost, cluster) {
				p.Lost = append(p.Lost, cluster)
				p.Clusters = slices.DeleteFunc(p.Clusters, func(held string) bool { return held == cluster })
				losses = errors.Join(losses, fmt.Errorf("cluster %s has lost its part of the pin %q; %w", cluster, p.Name, ErrPinLost))
			}
		}
	}
	return losses
}

package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/window"
)

// A Draining is a group that hosts no longer ship to, and what would be refused if the config lacked it.
type Draining struct {
	Group       string    `json:"group"`
	KeptThrough time.Time `json:"kept_through"` // the end of the last window that needs it; the year 1 once that has expired, or is in the archive
	Pins        []string  `json:"pins"`
	HasAudit    bool      `json:"has_audit"` // its main group may lack some of its audit entries
}

// draining lists the groups that are. It fails until each has handed over its audit log.
func (c *Catalog) draining(ctx context.Context) ([]Draining, error) {
	if !slices.ContainsFunc(c.groups, (*client.Cluster).IsDraining) {
		return []Draining{}, nil
	}
	v, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	groups, err := c.drainingIn(ctx, v)
	for _, d := range groups {
		if d.HasAudit {
			err = errors.Join(err, errors.New("group "+d.Group+" has yet to hand its audit log to its main group"))
		}
	}
	return groups, err
}

// drainingIn leaves out the groups of which too little can be read, and returns why.
func (c *Catalog) drainingIn(ctx context.Context, v *view) (groups []Draining, unread error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	for i, group := range c.groups {
		if !group.IsDraining() {
			continue
		}
		if err := errors.Join(v.failures[i], v.failures[c.clusterOf(i)]); err != nil {
			unread = errors.Join(unread, err)
			continue
		}
		d, err := c.needsOf(ctx, v, i)
		if unread = errors.Join(unread, err); err == nil {
			groups = append(groups, d)
		}
	}
	return groups, unread
}

func (c *Catalog) needsOf(ctx context.Context, v *view, i int) (Draining, error) {
	group := c.groups[i]
	d := Draining{Group: group.Name, Pins: []string{}}
	handed, err := audit.ReadHandovers(ctx, group.Main())
	if err != nil {
		return d, err
	}
	d.HasAudit = !handed.Has(group.Name, 0)
	held, stored := v.manifests[c.clusterOf(i)].Groups[group.Name]
	if !stored {
		return d, nil
	}
	if v.copies[i].Through >= held.To { // what is in its gaps is not on the recorders either
		return d, nil
	}
	held = c.needingGroup(held)
	kept, err := retention.Read(ctx, group.Main()) // a pin may have been added while the group was away
	if err != nil {
		return d, err
	}
	own, err := retention.Read(ctx, group)
	for _, p := range slices.Concat(kept.Pins, own.Pins) {
		if p.State != retention.Removed && p.From <= held.To && p.To+c.settings.PinMargin().Microseconds() >= held.From && !slices.Contains(d.Pins, p.Name) {
			d.Pins = append(d.Pins, p.Name)
		}
	}
	if c.HasArchive() || held.To >= v.now-c.settings.KeepFor.Microseconds() { // nothing expires before it is copied
		d.KeptThrough = window.Time(held.To)
	}
	return d, err
}

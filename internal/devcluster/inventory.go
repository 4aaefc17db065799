package devcluster

import (
	"errors"
	"os"
	"path/filepath"

	"reprise.dev/reprise/internal/host/inventory"
)

// The supervisor is the platform of a stand-in's hosts, and so keeps their inventories; see inventory.File.

func (d Dir) inventory(host string) string { return d.path("inventories", host) }

// emptyInventories comes before any node is started. The lives of an earlier supervisor ended with it.
func emptyInventories(p *plan) (err error) {
	for _, j := range p.Jobs {
		if j.Kind == Agent {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(j.Inventory), 0o755), os.WriteFile(j.Inventory, nil, 0o644))
		}
	}
	return err
}

func (c *child) isListed() bool { return c.Kind == Service && c.Inventory != "" }

// spawnListed starts a child. It does not start a recorded service that it cannot first list.
func (f *family) spawnListed(c *child) (pid int, err error) {
	if !c.isListed() {
		return c.spawn()
	}
	c.life = inventory.Entry{Name: c.Name, Service: c.Service, Start: inventory.Monotonic(), Unreplayable: c.Unreplayable}
	if err := c.life.Append(c.Inventory); err != nil {
		return 0, err
	}
	if c.life.Pid, err = c.spawn(); err != nil {
		c.life.End, c.life.Killed = c.life.Start, true // nothing ran
	}
	f.amendLife(c)
	return c.life.Pid, err
}

// listEnd notes that a child has been reaped.
func (f *family) listEnd(c *child, killed bool) {
	if c.isListed() {
		c.life.End, c.life.Killed = inventory.Monotonic(), killed
		f.amendLife(c)
	}
}

func (f *family) amendLife(c *child) {
	if err := c.life.Append(c.Inventory); err != nil {
		f.say("cannot update the inventory, so %s may be reported as missing: %v", c.Name, err)
	}
}

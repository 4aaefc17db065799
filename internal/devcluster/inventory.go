package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/host/inventory"
)

// The supervisor is the platform of a stand-in's hosts, and so keeps their inventories; see inventory.File.

func (d Dir) inventory(host string) string { return d.path("inventories", host) }

// openInventories comes before any node is started. A host folder that has outlasted the last supervisor may still need its lives.
func openInventories(p *plan) (err error) {
	for _, j := range p.Jobs {
		switch {
		case j.Kind != Agent:
		case exists(j.HostDir) && exists(j.Inventory):
			err = errors.Join(err, inventory.EndLives(j.Inventory))
		default:
			err = errors.Join(err, os.MkdirAll(filepath.Dir(j.Inventory), 0o755), os.WriteFile(j.Inventory, nil, 0o644))
		}
	}
	return err
}

// closeInventories comes once the services have been stopped for good. It lets the hosts leave the roster.
func (f *family) closeInventories() {
	for _, c := range f.ofKind(Agent) {
		_ = inventory.Entry{Closes: true}.Append(c.Inventory) // failing that, the host is awaited, or its folder has been deleted
	}
}

// probeAfter is how old a life is when its program is looked at. A script has usually started the service by then.
const probeAfter = 200 * time.Millisecond

// A programID is the file that a process runs.
type programID struct {
	device, inode uint64
	changed       syscall.Timespec
}

// probe notes, once in each life, whether a service runs a stock Go program. Such a life cannot pass for one that was
// killed before it had made its ring.
func (f *family) probe(c *child) {
	if !c.isListed() || !c.Running || c.probed || inventory.Monotonic()-c.life.Start < probeAfter {
		return
	}
	var exe syscall.Stat_t
	if c.probed = true; syscall.Stat(fmt.Sprintf("/proc/%d/exe", c.Pid), &exe) != nil {
		return
	}
	id := programID{exe.Dev, exe.Ino, exe.Ctim}
	if _, known := f.stock[id]; !known {
		f.stock[id] = isStock(c.Pid)
	}
	c.isStock = f.stock[id]
}

func (c *child) isListed() bool { return c.Kind == Service && c.Inventory != "" }

// spawnListed starts a child. It does not start a recorded service that it cannot first list.
func (f *family) spawnListed(c *child) (pid int, err error) {
	if !c.isListed() {
		return c.spawn()
	}
	c.probed, c.isStock = false, false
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
		c.life.End, c.life.Killed = inventory.Monotonic(), killed && !c.isStock
		f.amendLife(c)
	}
}

func (f *family) amendLife(c *child) {
	if err := c.life.Append(c.Inventory); err != nil {
		f.say("cannot update the inventory, so %s may be reported as missing: %v", c.Name, err)
	}
}

package hostdir

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A stray (see abi.StrayKey) that has had traffic with one of this host's processes is an orphan of this
// host from then until it ends.

// liveStrays returns the tags of the strays in the agent's network namespace. There are seldom any.
func (d *Dir) liveStrays() ([]int64, error) {
	return d.claims.tags(nil, abi.StrayKey(d.host.Network), 0, abi.ClaimTags)
}

// checkStrays makes a sighting if a stray has dialled one of the host's listeners, or was met before.
func (d *Dir) checkStrays() error {
	c := &d.claims
	live, err := d.liveStrays()
	if err != nil {
		return err
	}
	maps.DeleteFunc(c.strays, func(tag int64, _ bool) bool { return !slices.Contains(live, tag) })
	if len(live) == 0 {
		return nil
	}
	entries, err := os.ReadDir(d.file(listenersFolder))
	if ignoreMissing(err) != nil { // List reports a folder that was deleted
		return err
	}
	for _, e := range entries {
		tags, err := c.tags(nil, abi.ContactKey(d.host.Network, abi.Dials, e.Name()), 0, abi.ClaimTags)
		if err != nil {
			return err
		}
		if len(tags) > 0 && d.ownsListener(e.Name()) {
			c.meet(tags)
		}
	}
	d.sightStrays()
	return nil
}

// ownsListener reports whether an entry is that of one of this host's processes. Hosts that share a
// machine share the folder.
func (d *Dir) ownsListener(name string) bool {
	l, counts := d.listener(name)
	rings, _, err := d.List()
	return counts && (err != nil || slices.Contains(rings, format.ProcessID(l.Process)))
}

// CheckDialled is told of addresses that have answered the host's processes. If a stray serves one, Sighting changes.
func (d *Dir) CheckDialled(addresses []netip.AddrPort) error {
	if len(addresses) == 0 {
		return nil
	}
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	if live, err := d.liveStrays(); len(live) == 0 {
		return err
	}
	machine, _ := net.InterfaceAddrs() // failing that, only loopback addresses count
	for _, a := range addresses {
		names := []string{fmt.Sprintf("%x-%d", a.Addr().As16(), a.Port())}
		if a.Addr().IsLoopback() || slices.ContainsFunc(machine, func(own net.Addr) bool {
			network, ok := own.(*net.IPNet)
			return ok && network.IP.Equal(a.Addr().AsSlice())
		}) {
			names = append(names, fmt.Sprint("any-", a.Port()))
		}
		for _, name := range names {
			tags, err := c.tags(nil, abi.ContactKey(d.host.Network, abi.Serves, name), 0, abi.ClaimTags)
			if err != nil {
				return err
			}
			c.meet(tags)
		}
	}
	d.sightStrays()
	return nil
}

// meet notes the strays that have had traffic with the host, if their users may run services.
func (c *claims) meet(tags []int64) {
	for _, tag := range tags {
		if tag == foreignLock || c.strays[tag] || !c.believed(tag) {
			continue
		}
		if c.strays == nil {
			c.strays = map[int64]bool{}
		}
		c.strays[tag] = true
	}
}

func (d *Dir) sightStrays() {
	if c := &d.claims; len(c.strays) > 0 {
		d.sightByLock(slices.Max(slices.Collect(maps.Keys(c.strays))))
	}
}

package hostdir

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A stray (see abi.StrayKey) that has had traffic with one of this host's processes is an orphan of this
// host from then until it ends.
type stray struct {
	pid, user int64                 // as the kernel gave them with its datagram; pid is 0 if none came
	keys      map[abi.ClaimKey]bool // those in its datagrams
	met       bool                  // it has had traffic with this host
	sighted   bool
	ended     bool
	summaries int // how many have been made since it ended
}

const (
	// mostStrays bounds those that are known only by their datagrams.
	mostStrays = 1024
	// strayOutlives is how many summaries an ended stray is kept for. The first may have been read before its end.
	strayOutlives = 2
)

// openContacts returns nil if no socket can be had. Strays are then found only while they live.
func openContacts() *os.File {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PASSCRED, 1) == nil {
		for n := range abi.ContactSockets {
			if unix.Bind(fd, &unix.SockaddrUnix{Name: fmt.Sprint(abi.ContactSocket, n)}) == nil {
				return os.NewFile(uintptr(fd), "contacts")
			}
		}
	}
	_ = unix.Close(fd) // nothing was written
	return nil
}

// readContacts takes the datagrams that are waiting. There is room for no descriptor beside the sender's ids.
func (c *claims) readContacts() {
	const word = 8
	message, control := make([]byte, 3*word), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for i := 0; c.contacts != nil && i < mostStrays; i++ {
		n, m, _, _, err := unix.Recvmsg(int(c.contacts.Fd()), message, control, unix.MSG_DONTWAIT)
		if err != nil {
			return
		}
		c.contacted = true
		parts, _ := unix.ParseSocketControlMessage(control[:m]) // a failure leaves none
		if len(parts) == 0 || n < 2*word || n%word != 0 {
			continue
		}
		sender, err := unix.ParseUnixCredentials(&parts[0])
		tag := abi.ClaimTag(binary.LittleEndian.Uint64(message))
		if err != nil || !c.trusts(sender.Uid) || c.strays[tag] == nil && len(c.strays) >= mostStrays {
			continue
		}
		s := c.stray(tag)
		s.pid, s.user = int64(sender.Pid), int64(sender.Uid)
		for key := range slices.Chunk(message[word:n], word) {
			if len(s.keys) < 2*abi.MostContacts {
				s.keys[abi.ClaimKey(binary.LittleEndian.Uint64(key))] = true
			}
		}
	}
}

func (c *claims) stray(tag int64) *stray {
	if c.strays[tag] == nil {
		c.strays[tag] = &stray{keys: map[abi.ClaimKey]bool{}}
	}
	return c.strays[tag]
}

// anyStrays brings the strays up to date, and reports whether the agent's network namespace has or lately had one. It seldom does.
func (d *Dir) anyStrays() (bool, error) {
	c, key := &d.claims, abi.StrayKey(d.host.Network)
	c.readContacts()
	live, err := c.tags(nil, key, 0, abi.ClaimTags)
	if err != nil {
		return false, err
	}
	for tag, s := range c.strays {
		s.ended = !slices.Contains(live, tag)
	}
	return len(live) > 0 || len(c.strays) > 0, nil
}

// checkStrays makes a sighting if a stray has dialled one of the host's listeners, or was met before.
// That takes a search of the locks for each listener of the machine, so a frequent check waits for a datagram.
func (d *Dir) checkStrays(frequent bool) error {
	c := &d.claims
	if some, err := d.anyStrays(); !some || frequent && c.contacts != nil && !c.contacted {
		return err
	}
	c.contacted = false
	entries, err := os.ReadDir(d.file(listenersFolder))
	if err != nil {
		return err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	_, err = d.meet(abi.Dials, names, d.ownsListener)
	return err
}

// ownsListener reports whether an entry is that of one of this host's processes. Hosts that share a
// machine share the folder.
func (d *Dir) ownsListener(name string) bool {
	l, counts := d.listener(name)
	rings, _, err := d.List()
	return counts && (err != nil || slices.Contains(rings, format.ProcessID(l.Process)))
}

// CheckDialled is told, for each summary, of the addresses and Unix sockets that have answered the host's
// processes. It reports whether it has changed Sighting, as it does if a stray serves one.
func (d *Dir) CheckDialled(addresses []netip.AddrPort, paths []string) (bool, error) {
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	if some, err := d.anyStrays(); !some {
		return false, err
	}
	var names []string
	for _, path := range paths {
		names = append(names, "unix-"+path)
	}
	machine := sync.OnceValues(net.InterfaceAddrs)
	for _, a := range addresses {
		names = append(names, fmt.Sprintf("%x-%d", a.Addr().As16(), a.Port()))
		own, _ := machine() // failing that, only loopback addresses count
		if a.Addr().IsLoopback() || slices.ContainsFunc(own, func(own net.Addr) bool {
			network, ok := own.(*net.IPNet)
			return ok && network.IP.Equal(a.Addr().AsSlice())
		}) {
			names = append(names, fmt.Sprint("any-", a.Port()))
		}
	}
	sighted, err := d.meet(abi.Serves, names, func(string) bool { return true })
	if err != nil {
		return false, err
	}
	maps.DeleteFunc(c.strays, func(_ int64, s *stray) bool {
		if s.ended {
			s.summaries++
		}
		return s.summaries >= strayOutlives
	})
	return sighted, nil
}

// meet notes the strays that have a role at any of the names that count, and reports whether it made a sighting.
func (d *Dir) meet(role string, names []string, counts func(name string) bool) (bool, error) {
	c := &d.claims
	unrecorded := sync.OnceValues(c.unrecordedTags) // a lock does not say whose it is
	for _, name := range names {
		key := abi.ContactKey(d.host.Network, role, name)
		tags, err := c.tags(nil, key, 0, abi.ClaimTags)
		if err != nil {
			return false, err
		}
		tags = slices.DeleteFunc(tags, func(tag int64) bool { return tag == foreignLock })
		for tag, s := range c.strays {
			if s.keys[key] {
				tags = append(tags, tag)
			}
		}
		if len(tags) == 0 || !counts(name) {
			continue
		}
		for _, tag := range tags {
			believed := c.users == nil || c.strays[tag] != nil && (c.strays[tag].met || c.strays[tag].keys[key])
			if !believed {
				found, err := unrecorded()
				believed = err != nil || found[tag] // in doubt it is
			}
			if believed {
				c.stray(tag).met = true
			}
		}
	}
	return d.sightStrays(), nil
}

// sightStrays makes a sighting of each stray that was met, while it lives, and at least once.
func (d *Dir) sightStrays() (sighted bool) {
	for _, tag := range slices.Sorted(maps.Keys(d.claims.strays)) {
		s := d.claims.strays[tag]
		if !s.met || s.ended && s.sighted {
			continue
		}
		if s.sighted, sighted = true, true; s.pid != 0 {
			d.sight(s.pid, s.user)
		} else {
			d.sightByLock(tag)
		}
	}
	return sighted
}

package agent

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

const (
	listenersPoll = 500 * time.Millisecond
	// listenersRecheck is how soon all is looked at again, though nothing seems to have changed. As much
	// again is added at random, or agents that began together would all take a core at once.
	listenersRecheck = 10 * time.Second
	// A listener is spoken of for this long after it was last seen, so that other machines know
	// of it at once when its service restarts. A notice is repeated this often too.
	listenersLinger = time.Minute
	// noticeLife outlasts several repeats, and so a cut link.
	noticeLife = 10 * time.Minute
)

// timeToSpread is how long news of a listener takes to reach other machines: a poll at each end,
// and the way between. A fleet whose recorders are all on loopback addresses has only one machine.
func timeToSpread(c *config.Config) time.Duration {
	for _, cluster := range c.Clusters {
		for _, r := range cluster.Recorders {
			if address, err := netip.ParseAddrPort(r.Address); err != nil || !address.Addr().IsLoopback() {
				return 2*listenersPoll + 500*time.Millisecond
			}
		}
	}
	return 0
}

// listeners holds entries of a listeners folder, by their names.
type listeners = map[string]abi.Listener

// A directory spreads TCP and UDP listeners between machines. A client that does not know of one yet
// treats it as an outside peer, which costs stored bytes and never a wrong answer.
type directory struct {
	*agent
	dir     *hostdir.Dir
	fleet   uint64 // as in abi.Listener
	started time.Time

	ours   listeners // under the names that other machines dial
	seen   map[string]time.Time
	posted listeners
	due    time.Time

	// What the last whole turn went by, and when the next is due.
	local   listeners
	foreign listeners // all that it put in the folder, which need not be read again
	notices map[string][]byte
	recheck time.Time
}

func (a *agent) spreadListeners(ctx context.Context, dir *hostdir.Dir) {
	d := &directory{agent: a, dir: dir, fleet: dir.Fleet(), started: time.Now(), ours: listeners{}, seen: map[string]time.Time{}}
	every(ctx, listenersPoll, func() {
		if err := d.turn(ctx); ctx.Err() == nil {
			a.failureLog.note("spreading listeners", err)
		}
	})
}

// turn does nothing while nothing has changed, since a whole turn opens a file for every listener
// of the fleet.
func (d *directory) turn(ctx context.Context) error {
	recheck := !time.Now().Before(d.recheck)
	present, err := d.dir.Listeners(func(name string) bool {
		_, foreign := d.foreign[name]
		return (!foreign || recheck) && reachable(name)
	})
	if err != nil {
		return err
	}
	notices := d.board.Read(board.Listeners)
	rings, _, err := d.dir.List()
	if err != nil {
		return err
	}
	// Hosts that share a machine share this folder, and each speaks only for its own.
	local := maps.Clone(present)
	maps.DeleteFunc(local, func(_ string, l abi.Listener) bool {
		return l.Remote != 0 || !slices.Contains(rings, format.ProcessID(l.Process))
	})
	if !recheck {
		if maps.Equal(local, d.local) && maps.EqualFunc(notices, d.notices, bytes.Equal) {
			return nil
		}
		if present, err = d.dir.Listeners(reachable); err != nil {
			return err
		}
	}
	machine, err := machineAddresses()
	if err != nil {
		return err
	}
	if err := d.wholeTurn(ctx, machine, present, local, notices); err != nil {
		return err
	}
	d.local, d.notices, d.recheck = local, notices, time.Now().Add(listenersRecheck+rand.N(listenersRecheck))
	return nil
}

// announced returns the listeners in a host's notice. Services send their tags to the port that an
// entry names, so a false one must not be able to aim them at some other program's.
func announced(notice []byte, ports config.PortRange) listeners {
	var theirs listeners
	if json.Unmarshal(notice, &theirs) != nil {
		return nil
	}
	maps.DeleteFunc(theirs, func(name string, l abi.Listener) bool {
		_, _, ok := parseListener(name)
		return !ok || l.Companion < uint64(ports.First) || l.Companion > uint64(ports.Last)
	})
	return theirs
}

// believed returns the listeners in all the hosts' notices. Where hosts claim one listener, it believes those
// whose notices came from that address. Failing that, it cannot tell who is right, and keeps every claim.
func believed(b *board.Board, notices map[string][]byte, ports config.PortRange, fleet uint64) listeners {
	all, proven := listeners{}, listeners{}
	for _, host := range slices.Sorted(maps.Keys(notices)) {
		from, _ := netip.ParseAddr(b.From(board.Listeners + host)) // failing that, it proves nothing
		for name, l := range announced(notices[host], ports) {
			all[name] = withClaim(all[name], l, fleet)
			if ip, _, _ := parseListener(name); ip == from {
				proven[name] = withClaim(proven[name], l, fleet)
			}
		}
	}
	maps.Copy(all, proven)
	return all
}

// withClaim adds a claim's port to an entry, which is zero if there has been none. Services ignore an
// entry of another fleet or version, so such a claim gives way to one of this fleet.
func withClaim(entry, claim abi.Listener, fleet uint64) abi.Listener {
	if entry.Companion == 0 || entry.Fleet != fleet && claim.Fleet == fleet {
		return claim
	}
	for i := 0; i < abi.MaxCompanions && claim.Fleet == entry.Fleet; i++ {
		if port := entry.Companion >> (16 * i) & 0xffff; port == 0 || port == claim.Companion {
			entry.Companion |= claim.Companion << (16 * i)
			break
		}
	}
	return entry
}

func (d *directory) wholeTurn(ctx context.Context, machine []netip.Addr, present, local listeners, notices map[string][]byte) error {
	wanted := believed(d.board, notices, d.Config.CompanionPorts, d.fleet)
	// Many machines have some addresses in common, a container bridge's for one. Here they are ours.
	maps.DeleteFunc(wanted, func(name string, _ abi.Listener) bool {
		ip, _, ok := parseListener(name)
		// A false UDP entry costs only a tag for each datagram, which nobody reads.
		return !ok || !ip.IsValid() || ip.IsLoopback() || slices.Contains(machine, ip) && strings.HasPrefix(name, "tcp-")
	})
	for name, l := range local {
		l.Pid = 0
		for _, dialled := range dialledAs(name, l, machine) {
			// The notice goes on naming the first process, so that a restart is no news. Naming the
			// right one only saves its first clients a challenge.
			told := l
			if earlier, ok := d.ours[dialled]; ok {
				told.Process = earlier.Process
			}
			d.ours[dialled], d.seen[dialled] = told, time.Now()
			if dialled != name {
				wanted[dialled] = l
			}
		}
	}
	maps.DeleteFunc(d.seen, func(_ string, at time.Time) bool { return time.Since(at) > listenersLinger })
	maps.DeleteFunc(d.ours, func(name string, _ abi.Listener) bool { return d.seen[name].IsZero() })

	var errs []error
	d.foreign = wanted
	for name, l := range wanted {
		if l.Remote = 1; present[name] != l {
			errs = append(errs, d.dir.PutListener(name, l))
		}
	}
	for name, l := range present {
		// An agent that has just started may not have heard the board yet.
		if _, keep := wanted[name]; l.Remote != 0 && !keep && d.seen[name].IsZero() && time.Since(d.started) > listenersLinger {
			errs = append(errs, d.dir.RemoveListener(name))
		}
	}
	return errors.Join(append(errs, d.post(ctx))...)
}

func (d *directory) post(ctx context.Context) error {
	if maps.Equal(d.ours, d.posted) && (len(d.ours) == 0 || time.Now().Before(d.due)) {
		return nil
	}
	value, err := json.Marshal(d.ours)
	if err != nil {
		return err
	}
	now := d.clock.Now()
	notice := &api.Notice{Key: board.Listeners + d.Host, Value: value, Posted: now, Expires: now + noticeLife.Microseconds()}
	if err := d.cluster.Post(ctx, notice); err != nil {
		return err
	}
	d.posted, d.due = maps.Clone(d.ours), time.Now().Add(listenersLinger)
	return nil
}

// reachable reports whether a name is that of a listener which other machines could dial. On a
// stand-in nearly all are on loopback addresses, and so are not even opened.
func reachable(name string) bool {
	ip, _, ok := parseListener(name)
	return ok && !ip.IsLoopback()
}

// parseListener takes apart the name of a TCP or UDP listener. For "any", the address is not valid.
// The port of a shared address includes the entry's number.
func parseListener(name string) (ip netip.Addr, port string, ok bool) {
	parts := strings.Split(name, "-")
	if len(parts) != 3 || parts[0] != "tcp" && parts[0] != "udp" {
		return ip, "", false
	}
	for _, number := range strings.SplitN(parts[2], abi.SharerMark, 2) {
		if _, err := strconv.ParseUint(number, 10, 16); err != nil { // the name becomes a file's
			return ip, "", false
		}
	}
	if parts[1] == "any" {
		return ip, parts[2], true
	}
	b, err := hex.DecodeString(parts[1])
	ip, ok = netip.AddrFromSlice(b)
	return ip.Unmap(), parts[2], ok && err == nil
}

// dialledAs returns the names by which a local listener is reached from other machines.
func dialledAs(name string, l abi.Listener, machine []netip.Addr) (names []string) {
	ip, port, _ := parseListener(name)
	if ip.IsValid() {
		return []string{name}
	}
	for _, ip := range machine {
		if b := ip.As16(); ip.Is4() && l.Families&1 != 0 || ip.Is6() && l.Families&2 != 0 {
			names = append(names, name[:len("tcp-")]+hex.EncodeToString(b[:])+"-"+port)
		}
	}
	return names
}

// machineAddresses returns this machine's addresses, but for those that lead nowhere else.
func machineAddresses() (ips []netip.Addr, err error) {
	addresses, err := net.InterfaceAddrs()
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr().Unmap())
		}
	}
	return ips, err
}

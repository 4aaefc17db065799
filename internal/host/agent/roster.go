package agent

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/store/roster"
)

// rejoinEvery is how often a host makes sure that it is on the roster, unprompted. Each join costs a whole roster,
// so a cluster with more hosts than this has seconds makes only one a second between them.
const rejoinEvery = time.Minute

// ownAddresses lists the machine's addresses.
func (a *agent) ownAddresses() []netip.Addr {
	if a.Config.Network != nil { // a simulation has no machine
		return nil
	}
	machine, err := machineAddresses()
	a.failureLog.note("listing the machine's addresses", err)
	machine = withoutBalanced(machine)
	if a.Platform != nil {
		return slices.Concat(a.Platform.Addresses(), machine)
	}
	return machine
}

// addresses lists the first few of them, for the roster.
func (a *agent) addresses() (list []string) {
	machine := a.ownAddresses()
	for _, ip := range machine[:min(len(machine), roster.MostAddresses)] {
		list = append(list, ip.String())
	}
	return list
}

// stayOnRoster joins again whenever the roster lacks this incarnation: it was fenced or removed,
// or the recorders have all lost their disks. It does so too if the roster has lost a host that this one remembers.
func (a *agent) stayOnRoster(ctx context.Context, dir *hostdir.Dir) {
	var joined time.Time
	remembered, handled := a.readPeers(), "" // the latter is the last outline that was dealt with
	remember := func(r roster.Roster, outline string) {
		awaited := r.Awaited()
		a.sink.noteAwaited(awaited)
		if !slices.Equal(awaited, remembered) && a.writePeers(awaited) == nil {
			remembered = awaited
		}
		handled = outline
		var servers []format.Endpoint
		for _, name := range r.Servers() {
			servers = append(servers, name.Address)
		}
		dir.SetServers(servers)
	}
	own := roster.Key(a.Host, a.incarnation)
	check := func() {
		notice := string(a.board.Read(board.Present)[a.Cluster])
		present := strings.Split(notice, "\n")[1:]
		listed := slices.Contains(present, own)
		outline := string(a.board.Read(board.Outline)[a.Cluster])
		if outline != handled {
			if r, err := roster.Decode([]byte(outline)); err == nil && !slices.ContainsFunc(remembered, r.Lost) {
				remember(r, outline)
			}
		}
		var twin error
		if listed && slices.ContainsFunc(present, func(key string) bool { return key != own && hostOf(key) == a.Host }) {
			twin = errors.New("another machine is enrolled under this name; give each its own --host, or if the other is dead, run `reprise hosts remove`")
		}
		a.failureLog.note("keeping the host's name unique", twin)
		if time.Since(joined) < max(rejoinEvery, time.Duration(len(present))*time.Second) && (listed || notice == "") && outline == handled {
			return
		}
		r, err := a.join(ctx, 0)
		if ctx.Err() == nil {
			a.failureLog.note("joining the roster", err)
		}
		if err == nil {
			joined = time.Now()
			remember(r, outline)
		}
	}
	check()
	every(ctx, time.Second, check)
}

// hostOf returns the host in a roster.Key.
func hostOf(key string) string { return key[:max(0, strings.LastIndexByte(key, ' '))] }

// writeFile replaces a file of the data folder as a whole, and durably.
func (a *agent) writeFile(path, text string) error {
	f, err := a.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(text))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := a.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return pack.SyncFolder(a.FS, a.Dir)
}

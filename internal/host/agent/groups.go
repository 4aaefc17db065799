package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/pack"
)

// A summary and all the chunks that it names must be on one group of recorders. So each spool belongs to a group, and a
// host moves by beginning another spool, and storing its binaries and images afresh. The old spool is shipped to its own
// group meanwhile. The new one's summaries wait for that, since a host's summary vouches for all its earlier ones.

// errMoving ends an agent that is to start again with another group.
var errMoving = errors.New("the host is moving to another group")

// probeTimeout is how long a group may take to show that it can be moved to.
const probeTimeout = time.Second

// A spoolName is that of a folder: "spool" for the first, which is the main group's, and then "spool.NUMBER.GROUP".
type spoolName struct {
	number int
	group  string
}

func (n spoolName) String() string {
	if n.number == 0 {
		return "spool"
	}
	return fmt.Sprintf("spool.%d.%s", n.number, n.group)
}

// spoolNames lists the spools in the data folder, oldest first.
func (a *agent) spoolNames() (names []spoolName, _ error) {
	files, err := a.FS.List(a.Dir)
	for _, file := range files {
		name := spoolName{group: a.Cluster}
		if parts := strings.SplitN(file, ".", 3); len(parts) == 3 {
			name.number, _ = strconv.Atoi(parts[1]) // if that fails, the name differs
			name.group = parts[2]
		}
		if name.String() == file {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b spoolName) int { return cmp.Compare(a.number, b.number) })
	return names, err
}

// chooseSpools returns the spools to open, of which the last is written to. A host moves only to a group
// that answers, and only once its last move is over.
func (a *agent) chooseSpools(ctx context.Context) ([]spoolName, error) {
	names, err := a.spoolNames()
	switch wanted := a.wantedGroup(); {
	case len(names) == 0 && wanted.IsMain():
		names = []spoolName{{0, wanted.Name}}
	case len(names) == 0:
		names = []spoolName{{1, wanted.Name}}
	case len(names) == 1 && names[0].group != wanted.Name && answers(ctx, wanted):
		a.Log.Info("moving to another group of recorders", "from", names[0].group, "to", wanted.Name)
		names = append(names, spoolName{names[0].number + 1, wanted.Name})
	}
	return names, err
}

func (a *agent) wantedGroup() *client.Cluster { return a.fleet.Cluster(a.Cluster).GroupOf(a.Host) }

func answers(ctx context.Context, group *client.Cluster) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := group.AgreedNow(ctx)
	return err == nil
}

// openSpools opens every spool, and returns the latest summary in any, or nil.
func (a *agent) openSpools(ctx context.Context) (latest *api.Label, _ error) {
	names, err := a.chooseSpools(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		s := &shipper{agent: a, path: filepath.Join(a.Dir, name.String()), cluster: a.fleet.Group(name.group)}
		if s.cluster == nil || s.cluster.Main().Name != a.Cluster { // it is gone, and what needs its chunks is reported as lost
			s.cluster = a.wantedGroup()
		}
		var last *api.Label
		if s.spool, last, err = spool.Open(a.FS, s.path, int64(a.Config.SpoolSize)); err != nil {
			return nil, err
		}
		a.shippers, a.spool, a.cluster, latest = append(a.shippers, s), s.spool, s.cluster, cmp.Or(last, latest)
	}
	a.oldSpools.Store(int32(len(names) - 1))
	return latest, nil
}

// shipAll ships every spool until ctx ends.
func (a *agent) shipAll(ctx context.Context) {
	old, current := a.shippers[:len(a.shippers)-1], a.shippers[len(a.shippers)-1]
	defer together(ctx, current.shipLogs, current.shipPieces)()
	for _, s := range old {
		stop := together(ctx, s.shipLogs, s.shipPieces, s.shipSummaries)
		err := s.spool.AwaitEmpty(ctx)
		if stop(); err != nil {
			return
		}
	}
	for _, s := range old {
		// An old spool holds the latest summary until the new one has any.
		if _, err := current.spool.Next(ctx, spool.Summaries, 1); err != nil {
			return
		}
		a.failureLog.note("deleting an old spool", errors.Join(a.FS.RemoveAll(spool.KeptFolder(a.FS, s.path)), a.FS.RemoveAll(s.path), pack.SyncFolder(a.FS, a.Dir)))
		a.oldSpools.Add(-1)
	}
	current.shipSummaries(ctx)
}

// spoolSize is spool.Size for them all.
func (a *agent) spoolSize() (bytes, unshipped int64) {
	for _, s := range a.shippers[len(a.shippers)-1-int(a.oldSpools.Load()):] {
		size, waiting := s.spool.Size()
		bytes, unshipped = bytes+size, unshipped+waiting
	}
	return bytes, unshipped
}

// awaitMove calls move once the host can go to the group that its config gives it, if it is not there.
func (a *agent) awaitMove(ctx context.Context, move context.CancelCauseFunc) {
	for wanted := a.wantedGroup(); wanted != a.cluster && client.Sleep(ctx, probeTimeout); {
		if a.oldSpools.Load() == 0 && answers(ctx, wanted) {
			move(errMoving)
			return
		}
	}
}

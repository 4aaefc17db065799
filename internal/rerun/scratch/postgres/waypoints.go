package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/steps"
)

// Recovery is serial, and 20 minutes of a busy store's WAL take a minute. So a base backup is first recovered to a WAYPOINT shortly
// before the story, shut down there, and kept. Later stories go on from the nearest one that precedes them.
//
// Invariant: a waypoint is the data folder of a server that was shut down in recovery, and is named by all the WAL that it has
// seen. So going on from it gives what recovering the base backup gives, and whatever goes wrong with one costs only time.

// waypointSpacing is how many bytes of WAL make a new waypoint worth its copying. Only tests change it.
var waypointSpacing uint64 = 256 << 20

// mostWaypoints bounds those of one backup. None is deleted before its folder is, so none goes while it is in use.
const mostWaypoints = 4

// A waypoint has followed the files of a series up to one.
type waypoint struct {
	dir  string
	next int
}

// waypointAt returns the place of one, whether or not it is there. A record may go on in the file that it has stopped at.
func (e *Engine) waypointAt(s *series, next int) waypoint {
	return waypoint{filepath.Join(e.Kept, s.files[next].name+"-"+s.archive.Digest(s.archivedNames(next+1))), next}
}

// nearestWaypoint returns the latest that precedes a file, which may be the base backup itself, and how many are kept.
func (e *Engine) nearestWaypoint(s *series, near int) (nearest waypoint, kept int) {
	nearest = waypoint{dir: e.BaseBackup}
	entries, _ := os.ReadDir(e.Kept) // there may be none
	for _, entry := range entries {
		next := slices.IndexFunc(s.files[:near+1], func(f walFile) bool { return strings.HasPrefix(entry.Name(), f.name) })
		if next > nearest.next && filepath.Base(e.waypointAt(s, next).dir) == entry.Name() {
			nearest = e.waypointAt(s, next)
		}
	}
	return nearest, len(entries)
}

// approach returns a waypoint that is not far before a file. It makes one if it must and can.
func (e *Engine) approach(ctx context.Context, bindir string, s *series, near int) waypoint {
	from, kept := e.nearestWaypoint(s, near)
	if e.Kept == "" || kept >= mostWaypoints || uint64(near-from.next)*s.size < waypointSpacing {
		return from
	}
	to := e.waypointAt(s, near)
	if advance(ctx, bindir, s, from, to) != nil { // the recovery that follows meets the same trouble, and says so
		return from
	}
	return to
}

// Approach is for engine.Distant.
func (e *Engine) Approach(ctx context.Context, clock int64) {
	bindir, err := e.findServer()
	if e.BaseBackup == "" || err != nil {
		return
	}
	if s, err := e.openSeries(ctx); err == nil {
		if near, err := s.before(ctx, clock-longestTransaction-2*maxSkew); err == nil {
			e.approach(ctx, bindir, s, near)
		}
	}
}

const (
	askedFor = jail.Home + "/asked" // has the name of the file that the server last asked for
	fedAll   = jail.Home + "/fed"
	// awaitFile always fails, so the server then looks in pg_wal. Only sleep is no builtin, and the others cost a process for each file.
	awaitFile = `case %f in *.history) exit 1;; esac; echo %f > /` + askedFor + `; until [ -e pg_wal/%f ] || [ -e /` + fedAll + ` ]; do sleep 0.02; done; exit 1`
)

// advance recovers from one waypoint to another, while the files between them arrive.
func advance(ctx context.Context, bindir string, s *series, from, to waypoint) (err error) {
	in := installation{bindir: bindir}
	if in.jail, err = jail.New(ctx, jail.Installation(bindir)); err != nil {
		return err
	}
	defer in.jail.Close()
	first, _, err := in.importWaypoint(ctx, s, from, "")
	if err != nil {
		return err
	}
	g, running := errgroup.WithContext(ctx)
	feeding, stop := context.WithCancel(running)
	g.Go(func() error {
		defer stop()
		return in.run(running, "", "postgres", serverArgs(imageDir, slices.Concat(recoverySettings, []string{
			"restore_command=" + awaitFile, "recovery_target_action=shutdown", "recovery_target_lsn=" + showLSN(s.lsnOf(to.next)),
			"unix_socket_directories=/" + jail.Home, "shared_buffers=512MB",
		})...)...)
	})
	g.Go(func() error {
		if err := in.feed(feeding, s, first, min(to.next+2, len(s.files))); feeding.Err() == nil {
			return err
		}
		return nil
	})
	if err := g.Wait(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to.dir), 0o700); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(to.dir), "draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := in.jail.Export(ctx, imageDir, draft, segmentName.MatchString); err != nil {
		return err
	}
	if err := os.Rename(draft, to.dir); !errors.Is(err, os.ErrExist) { // another command may have just made it
		return err
	}
	return nil
}

// feed gives a recovering server some files, and stays only a little ahead of it. It deletes them at its restartpoints.
func (in installation) feed(ctx context.Context, s *series, from, to int) error {
	const bytesAhead = 64 << 20
	recovering := steps.Begin(ctx, "recovering PostgreSQL")
	defer recovering.End()
	err := s.each(ctx, from, to, func(i int, contents []byte) error {
		for behind := i - max(2, int(bytesAhead/s.size)); behind > from && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			// It first asks for the file with its checkpoint, which may be far ahead.
			if asked, _ := in.jail.Root.ReadFile(askedFor); string(asked) >= s.files[behind].name { // it may not have asked yet
				break
			}
		}
		recovering.Report("%d of %d MB of WAL", uint64(i-from)*s.size>>20, uint64(to-from)*s.size>>20)
		return in.addWAL(s.files[i].name, contents)
	})
	return errors.Join(err, in.jail.Write(fedAll, strings.NewReader("")))
}

package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

// An image is a data folder that was shut down cleanly. It is an engine.Image.
type image struct {
	installation
	recording  *engine.Recording
	state      engine.State
	fromWAL    bool          // it is no dump
	dumped     engine.Dating // if it is one
	catalog    *catalog
	doubts     map[string]datedDoubt // by subject
	estimates  []estimate
	unreturned []*generator      // those that gave a recorded row a random value, which the copy lacks
	rights     map[login]*rights // of a dump's clients, where they are not all known
	largeFiles []string          // from the data folder
	lacksLog   bool              // the WAL archive ends before the recording does
	lacksZone  bool              // neither the backup nor the recording gives the server's time zone

	committedAt map[*engine.Request]int64 // what findCommits found before the catalog was read, by each transaction's last request
}

// A datedDoubt holds from a time on.
type datedDoubt struct {
	*engine.Doubt
	from int64
}

// Restore is for engine.Engine.
func (e *Engine) Restore(ctx context.Context, recording *engine.Recording, latest int64) (_ engine.Image, err error) {
	m := &image{recording: recording, fromWAL: e.Dump == "", catalog: new(catalog), doubts: map[string]datedDoubt{}}
	if m.bindir, err = e.findServer(); err != nil {
		return nil, err
	}
	if m.jail, err = jail.New(ctx, jail.Installation(m.bindir)); err != nil {
		return nil, err
	}
	if err := m.restore(ctx, e, latest); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// findServer returns the folder of the programs that suit the backup.
func (e *Engine) findServer() (_ string, err error) {
	var version []byte
	if e.BaseBackup != "" {
		if version, err = os.ReadFile(e.BaseBackup + "/PG_VERSION"); err != nil {
			return "", fmt.Errorf("base_backup must be a folder that pg_basebackup made in the plain format; unpack a tar file first: %w", err)
		}
	}
	return e.findBindir(strings.TrimSpace(string(version)))
}

func (m *image) restore(ctx context.Context, e *Engine, latest int64) (err error) {
	// The requests are decoded twice: now for their logins and transactions, and again once the catalog is known.
	m.decodeRecording()
	var s *server
	var log *wal
	if e.Dump != "" {
		s, err = m.loadDump(ctx, e.Dump, latest)
	} else {
		s, log, err = m.recover(ctx, e, latest)
	}
	if err != nil {
		return err
	}
	hasLimit := m.state.LacksSettings == nil || e.Settings["max_connections"] != ""
	if err := errors.Join(m.applySettings(s, e.Settings), m.findMostConnections(s, hasLimit)); err != nil {
		return err
	}
	if m.catalog, err = readCatalog(s); err != nil {
		return err
	}
	if len(m.catalog.tables) == 0 {
		return errors.New(strings.TrimSuffix("the backup has no tables: "+m.jail.LastLines(outputOf("psql")), ": "))
	}
	m.decodeRecording()
	all := transactions(m.recording)
	for _, t := range all {
		t.committedAt = m.committedAt[t.last()]
	}
	m.markRestored(all, latest)
	if m.fromWAL {
		m.doubtUnexplained(log, all)
		m.doubtUnlogged(log, all)
		m.noteLogged()
	} else {
		m.findSkew()
		if err := errors.Join(m.doubtRowSecurity(s), m.findRights(s)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(m.recording.Conns, func(c *engine.Conn) bool { return c.IsOlderThanLog() && c.Preamble == nil && len(c.Requests) > 0 }) {
		m.state.LacksSettings = &engine.Doubt{Why: "the settings of the connections from before the window were not kept", Remedy: "build the services with a later release"}
	}
	m.boundSkew(all)
	m.findStoreClocks(all)
	m.findOlderLocks()
	m.findPool(all)
	err = errors.Join(m.findLargeFiles(s), m.pinGeneratedValues(s), s.stop(syscall.SIGINT))
	m.doubtStoredPicks()
	return err
}

func (m *image) State() *engine.State { return &m.state }

func (m *image) Close() { m.jail.Close() }

// doubt notes that some subjects are uncertain from a time on.
func (m *image) doubt(subjects []string, from int64, d *engine.Doubt) {
	for _, subject := range subjects {
		if old, ok := m.doubts[subject]; !ok || from < old.from {
			m.doubts[subject] = datedDoubt{d, from}
		}
	}
}

func (m *image) Doubt(subject string, at int64) *engine.Doubt {
	if d := m.doubts[subject]; d.from <= at {
		return d.Doubt
	}
	return nil
}

func (m *image) Start(ctx context.Context) (engine.Server, error) {
	dir, err := m.jail.Fork(ctx, imageDir)
	if err != nil {
		return nil, err
	}
	clock, err := m.jail.NewClock(dir)
	if err != nil {
		return nil, err
	}
	err = errors.Join(clock.Set(m.state.At+m.state.Offset), m.copyLargeFiles(dir))
	var s *server
	if err == nil {
		s, err = m.start(ctx, dir)
	}
	if err != nil {
		clock.Close()
		return nil, err
	}
	s.clock = clock
	return s, nil
}

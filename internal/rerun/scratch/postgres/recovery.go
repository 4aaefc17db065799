package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

var (
	labelStart     = regexp.MustCompile(`START WAL LOCATION: (\w+/\w+) \(file (\w{24})\)`)
	segmentName    = regexp.MustCompile(`^[0-9A-F]{24}$`)
	checkpointTime = regexp.MustCompile(`Time of latest checkpoint: +(.*)`)
)

// recover restores the base backup, replays its WAL up to some time no later than latest, and returns the server.
func (m *image) recover(ctx context.Context, e *Engine, latest int64) (*server, *wal, error) {
	log, err := m.importBackup(ctx, e)
	if err != nil {
		return nil, nil, err
	}
	if err := log.readCommits(ctx); err != nil {
		return nil, nil, err
	}
	all := transactions(m.recording)
	m.state.Offset = log.align(all, m.recording.ClockOffset(), latest)
	began, err := m.backupTime(ctx)
	if err != nil {
		return nil, nil, err
	}
	if began.UnixMicro() > latest+m.state.Offset {
		return nil, nil, fmt.Errorf("the base backup is of %s, which is after the change; use an older one", began.Format(time.RFC3339))
	}
	if log.forks && log.firstAfter(latest+m.state.Offset) == nil {
		return nil, nil, errors.New("wal_archive has a later timeline, and that of the base backup has no commit after the change, so a failover may have come between; use a base backup from after it, or an archive without it")
	}
	log.begun = began.Add(time.Second).UnixMicro()
	if lacking := log.firstLacking(all, m.state.Offset); lacking != nil {
		if !m.recording.Whole && lacking.last().Sent < latest {
			return nil, nil, engine.ErrNeedsWholeWindow
		}
		latest = min(latest, lacking.last().Sent)
		m.lacksLog = true
	}
	surelyQuiet := quietTime(all, m.recording.From, latest)
	const longestTransaction = 10_000_000 // µs
	if err := log.readTables(ctx, surelyQuiet-longestTransaction+m.state.Offset, m.recording.Until+m.state.Offset); err != nil {
		return nil, nil, err
	}
	log.readRows()
	m.state.Offset = log.findCommits(all, m.state.Offset)
	m.state.At, m.committedAt = quietTime(all, m.recording.From, latest), map[*engine.Request]int64{}
	for _, t := range all {
		m.committedAt[t.last()] = t.committedAt
	}

	// A server in single-user mode recovers, and then makes a superuser without our knowing the name of one.
	recovery := []string{"restore_command=false", "recovery_target_timeline=current", "recovery_target_action=promote", "default_transaction_read_only=off"}
	if next := log.firstAfter(m.state.At + m.state.Offset); next != nil {
		recovery = append(recovery, "recovery_target_lsn="+next.lsn, "recovery_target_inclusive=off")
	}
	const script = jail.Home + "/role.sql"
	err = errors.Join(m.trustEveryone(), m.jail.Write(imageDir+"/recovery.signal", strings.NewReader("")),
		m.jail.Write(script, strings.NewReader("create role "+superuser+" superuser login\n")))
	if err != nil {
		return nil, nil, err
	}
	if err := m.run(ctx, script, "postgres", append(append([]string{"--single"}, serverArgs(imageDir, recovery...)...), "template1")...); err != nil {
		return nil, nil, fmt.Errorf("the base backup cannot be recovered to the time of the change: %w", err)
	}
	s, err := m.start(ctx, imageDir)
	return s, log, err
}

// importBackup copies the base backup into the jail, with the archived WAL that follows it.
func (m *image) importBackup(ctx context.Context, e *Engine) (*wal, error) {
	label, _ := os.ReadFile(e.BaseBackup + "/backup_label") // the match fails without it
	start := labelStart.FindStringSubmatch(string(label))
	if start == nil {
		return nil, fmt.Errorf("%s has no backup_label that can be read, so it is not a base backup; make one with pg_basebackup", e.BaseBackup)
	}
	if spaces, _ := os.ReadDir(e.BaseBackup + "/pg_tblspc"); len(spaces) > 0 {
		return nil, errors.New("the base backup has tablespaces, which are outside its folder; use a dump")
	}
	if err := errors.Join(m.jail.Import(ctx, e.BaseBackup, imageDir), m.jail.Mkdir(walDir)); err != nil {
		return nil, err
	}
	for _, name := range []string{"standby.signal", "postmaster.pid"} {
		_ = m.jail.Root.Remove(imageDir + "/" + name) // most backups have neither
	}
	if _, err := m.jail.Root.Stat(imageDir + "/postgresql.conf"); err != nil { // Debian keeps it in /etc
		m.state.LacksSettings = &engine.Doubt{Why: "the base backup has no postgresql.conf", Remedy: "copy the server's postgresql.conf into the base backup"}
		if err := m.jail.Write(imageDir+"/postgresql.conf", strings.NewReader("max_connections = 1000\n"+m.timeZoneSetting())); err != nil {
			return nil, err
		}
	}
	archived, err := os.ReadDir(e.WALArchive)
	if err != nil {
		return nil, err
	}
	first, forks := start[2], false
	for _, file := range archived {
		forks = forks || segmentName.MatchString(file.Name()) && file.Name()[:8] > first[:8]
		if name := strings.TrimSuffix(file.Name(), ".partial"); segmentName.MatchString(name) && name[:8] == first[:8] && name >= first {
			if err := m.jail.Import(ctx, e.WALArchive+"/"+file.Name(), walDir+"/"+name); err != nil {
				return nil, err
			}
		}
	}
	return &wal{installation: m.installation, start: start[1], firstSegment: first, forks: forks}, nil
}

// backupTime returns the second in which the backup began.
func (m *image) backupTime(ctx context.Context) (time.Time, error) {
	if err := m.run(ctx, "", "pg_controldata", "/"+imageDir); err != nil {
		return time.Time{}, err
	}
	output, err := m.jail.Root.ReadFile(outputOf("pg_controldata"))
	match := checkpointTime.FindSubmatch(output)
	if match == nil {
		return time.Time{}, errors.Join(errors.New("pg_controldata does not give the time of the backup"), err)
	}
	return time.Parse(time.ANSIC, string(match[1]))
}

package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/steps"
)

const walDir = imageDir + "/pg_wal"

// longestTransaction is for how long before its commit a transaction's writes are looked for, in µs.
const longestTransaction = 10_000_000

var recoverySettings = []string{"recovery_target_timeline=current", "recovery_target_inclusive=off", "wal_recycle=off"}

// recover restores the base backup, replays its WAL up to some time no later than latest, and returns the server.
func (m *image) recover(ctx context.Context, e *Engine, latest int64) (*server, *wal, error) {
	files, err := e.openSeries(ctx)
	if err != nil {
		return nil, nil, err
	}
	if spaces, _ := os.ReadDir(e.BaseBackup + "/pg_tblspc"); len(spaces) > 0 {
		return nil, nil, errors.New("the base backup has tablespaces, which are outside its folder; use a dump")
	}
	offset := m.recording.ClockOffset()
	log, err := readWAL(ctx, files, min(m.recording.From, latest)-longestTransaction-maxSkew+offset, m.recording.Until+2*maxSkew+offset)
	if err != nil {
		return nil, nil, err
	}
	if _, err := os.Stat(e.BaseBackup + "/postgresql.conf"); err != nil { // Debian keeps it in /etc
		m.state.LacksSettings = &engine.Doubt{Why: "the base backup has no postgresql.conf", Remedy: "copy the server's postgresql.conf into the base backup"}
	}
	var zone string
	if m.state.LacksSettings != nil {
		zone = m.timeZoneSetting()
	}
	first, began, err := m.importWaypoint(ctx, files, e.approach(ctx, m.bindir, files, log.from), zone)
	if err != nil {
		return nil, nil, err
	}
	if err := m.chooseTime(log, began, latest); err != nil {
		return nil, nil, err
	}

	recovery, end := slices.Concat(recoverySettings, []string{"restore_command=false", "recovery_target_action=promote", "default_transaction_read_only=off"}), log.to
	if next := log.firstAfter(m.state.At + m.state.Offset); next != nil {
		recovery = append(recovery, "recovery_target_lsn="+showLSN(next.lsn))
	}
	if uint64(end-first)*files.size > waypointSpacing/4 {
		recovery = append(recovery, "shared_buffers=512MB")
	}
	defer steps.Begin(ctx, "recovering PostgreSQL to the story, over %d MB of WAL", uint64(end-first)*files.size>>20).End()
	if err := files.each(ctx, first, end, func(i int, contents []byte) error { return m.addWAL(files.files[i].name, contents) }); err != nil {
		return nil, nil, err
	}
	// A server in single-user mode recovers, and then makes a superuser without our knowing the name of one.
	const script = jail.Home + "/role.sql"
	if err := m.jail.Write(script, strings.NewReader("create role "+superuser+" superuser login\n")); err != nil {
		return nil, nil, err
	}
	if err := m.run(ctx, script, "postgres", append(append([]string{"--single"}, serverArgs(imageDir, recovery...)...), "template1")...); err != nil {
		return nil, nil, fmt.Errorf("the base backup cannot be recovered to the time of the change: %w", err)
	}
	s, err := m.start(ctx, imageDir)
	return s, log, err
}

// chooseTime finds the store's clock, and the time of the image. It is given when the backup began.
func (m *image) chooseTime(log *wal, began time.Time, latest int64) error {
	all := transactions(m.recording)
	m.state.Offset = log.align(all, m.recording.ClockOffset(), latest)
	if began.UnixMicro() > latest+m.state.Offset {
		return fmt.Errorf("the base backup is of %s, which is after the change; use an older one", began.Format(time.RFC3339))
	}
	if log.forks && log.firstAfter(latest+m.state.Offset) == nil {
		return errors.New("wal_archive has a later timeline, and that of the base backup has no commit after the change, so a failover may have come between; use a base backup from after it, or an archive without it")
	}
	log.begun = max(log.begun, began.Add(time.Second).UnixMicro())
	if lacking := log.firstLacking(all, m.state.Offset); lacking != nil {
		if !m.recording.Whole && lacking.last().Sent < latest {
			return engine.ErrNeedsWholeWindow
		}
		latest = min(latest, lacking.last().Sent)
		m.lacksLog = true
	}
	m.state.Offset = log.findCommits(all, m.state.Offset)
	m.state.At, m.committedAt = quietTime(all, m.recording.From, latest), map[*engine.Request]int64{}
	for _, t := range all {
		m.committedAt[t.last()] = t.committedAt
	}
	return nil
}

var (
	checkpointTime = regexp.MustCompile(`Time of latest checkpoint: +(.*)`)
	checkpointRedo = regexp.MustCompile(`Latest checkpoint's REDO location: +(\w+)/(\w+)`)
)

// importWaypoint copies one into the jail, ready to recover. It returns the first file that this needs, and the second in which
// its checkpoint began. A backup with no settings is given some more.
func (in installation) importWaypoint(ctx context.Context, s *series, from waypoint, settings string) (first int, began time.Time, err error) {
	const ours = "# from Reprise\n"
	j := in.jail
	if err := errors.Join(j.Import(ctx, from.dir, imageDir), j.Mkdir(walDir), in.trustEveryone(), j.Write(imageDir+"/recovery.signal", strings.NewReader(""))); err != nil {
		return 0, began, err
	}
	for _, name := range []string{"standby.signal", "postmaster.pid"} {
		_ = j.Root.Remove(imageDir + "/" + name) // most backups have neither
	}
	if has, err := j.Root.ReadFile(imageDir + "/postgresql.conf"); err != nil || bytes.HasPrefix(has, []byte(ours)) {
		if err := j.Write(imageDir+"/postgresql.conf", strings.NewReader(ours+"max_connections = 1000\n"+settings)); err != nil {
			return 0, began, err
		}
	}
	if err := in.run(ctx, "", "pg_controldata", "/"+imageDir); err != nil {
		return 0, began, err
	}
	output, err := j.Root.ReadFile(outputOf("pg_controldata"))
	at, redo := checkpointTime.FindStringSubmatch(string(output)), checkpointRedo.FindStringSubmatch(string(output))
	if at == nil || redo == nil {
		return 0, began, errors.Join(errors.New("pg_controldata does not give the time of the backup"), err)
	}
	if from.next > 0 { // a base backup begins at its label
		first = min(s.placeOf(max(hexadecimal(redo[1])<<32|hexadecimal(redo[2]), s.start)), from.next)
	}
	began, err = time.Parse(time.ANSIC, at[1])
	return first, began, err
}

// addWAL gives the server a file, which has its name only once it is whole.
func (in installation) addWAL(name string, contents []byte) error {
	const draft = walDir + "/draft"
	if err := in.jail.Write(draft, bytes.NewReader(contents)); err != nil {
		return err
	}
	return in.jail.Root.Rename(draft, walDir+"/"+name)
}

func showLSN(lsn uint64) string { return fmt.Sprintf("%X/%X", lsn>>32, uint32(lsn)) }

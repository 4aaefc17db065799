package mysql

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const imageDir = jail.Home + "/image"

// An image is a data folder that was shut down cleanly. It is an engine.Image.
type image struct {
	jail     *jail.Jail
	command  []string
	state    engine.State
	tables   map[string]bool     // by name alone, in lower case
	uses     map[string][]string // the words of each view, routine and trigger, and the tables that a foreign key links
	routines map[string]bool
	// events has the SQL of each scheduled one, and runsEvents says that the real server may run those. A copy never does.
	events                    []string
	runsEvents, mayLackEvents bool
	doubts                    map[string]*engine.Doubt
	rights                    rights
	// doubtOfAll is about every table, or nil.
	doubtOfAll *engine.Doubt
}

// options make the server start in a jail, let anyone in, and keep it from changing anything by its own clock. They overrule the settings.
var options = strings.Fields(`--skip-networking --skip-grant-tables --skip-log-bin --loose-mysqlx=0 --performance-schema=0 --loose-event-scheduler=0 --loose-skip-ssl
	--innodb-buffer-pool-size=32M --loose-innodb-log-file-size=8M --innodb-flush-log-at-trx-commit=0 --innodb-doublewrite=0 --innodb-use-native-aio=0
	--innodb-buffer-pool-dump-at-shutdown=0 --innodb-buffer-pool-load-at-startup=0 --lock-wait-timeout=1 --max-connections=10000 --tmpdir=. --secure-file-priv=`)

var lacksSettings = &engine.Doubt{
	Why:    "a backup lacks the server's timeouts and its level of isolation",
	Remedy: "give the store its settings in the file of --scratch; {} says that all are as by default",
}

// Restore is for engine.Engine.
func (e *Engine) Restore(ctx context.Context, recording *engine.Recording, latest int64) (engine.Image, error) {
	program, err := jail.FindProgram(e.Bindir, "mysqld", "mariadbd")
	if err != nil {
		return nil, err
	}
	saved, err := recording.Date(e.Snapshot+e.Dump, latest)
	if err != nil {
		return nil, err
	}
	m := &image{tables: map[string]bool{}, uses: map[string][]string{}, routines: map[string]bool{}, doubts: map[string]*engine.Doubt{}}
	m.rights.shown = map[[2]string]bool{}
	m.state = engine.State{At: saved.From, Offset: recording.ClockOffset(), Skew: recording.Skew(), Dating: &saved}
	if e.Settings == nil {
		m.state.LacksSettings = lacksSettings
	}
	if err := m.applySettings(program, e); err != nil {
		return nil, err
	}
	if m.jail, err = jail.New(ctx, jail.Installation(filepath.Dir(program))); err != nil {
		return nil, err
	}
	if err := m.restore(ctx, e, m.usualDatabase(recording)); err != nil {
		m.Close()
		return nil, err
	}
	m.learn(recording, saved)
	return m, nil
}

func (m *image) restore(ctx context.Context, e *Engine, database string) (err error) {
	if e.Snapshot != "" {
		err = m.jail.Import(ctx, e.Snapshot, imageDir)
	} else {
		err = m.initialize(ctx)
	}
	if err != nil {
		return err
	}
	if _, err := m.jail.Root.Stat(imageDir + "/ibdata1"); err != nil && e.Snapshot != "" {
		return errors.New("snapshot must be a copy of the server's data folder, and has no file ibdata1; give the output of mysqldump as dump")
	}
	s, err := m.start(ctx, imageDir)
	if err != nil {
		return err
	}
	if m.state.Greeting = withoutChance(s.admin.greeting); e.Dump != "" {
		m.events, err = s.admin.load(e.Dump, database)
		m.mayLackEvents = m.events == nil
	}
	if err == nil {
		err = m.readCatalog(s.admin)
	}
	if err == nil && e.Snapshot != "" {
		m.readAccounts(s.admin)
	}
	if err != nil {
		return err
	}
	return errors.Join(s.admin.Close(), s.daemon.Stop())
}

// usualDatabase returns the one that most recorded connections logged in to, or "".
func (m *image) usualDatabase(recording *engine.Recording) (usual string) {
	uses := map[string]int{}
	for _, c := range recording.Conns {
		if options := m.newDecoder(c, c.Requests[:min(len(c.Requests), 1)]).options; len(options) > fixedOptions {
			name := string(options[fixedOptions:])
			if uses[name]++; uses[name] > uses[usual] {
				usual = name
			}
		}
	}
	return usual
}

// initialize makes an empty data folder. MariaDB starts on one that has no files, since it is not to read its users.
func (m *image) initialize(ctx context.Context) error {
	if err := m.jail.Mkdir(imageDir); err != nil || strings.HasSuffix(m.command[0], "mariadbd") {
		return err
	}
	const log = jail.Home + "/initialize.log"
	args := slices.Concat(m.command, []string{"--datadir=/" + imageDir, "--tmpdir=/" + jail.Home, "--initialize-insecure"})
	process, err := m.jail.Start(ctx, jail.Command{Args: args, Dir: imageDir, Output: log})
	if err == nil && m.jail.Wait(ctx, process) != nil {
		return errors.New("mysqld could not make a data folder: " + m.jail.LastLines(log))
	}
	return err
}

// readCatalog finds the tables, and what links them.
func (m *image) readCatalog(admin *client) error {
	const own = " not in ('mysql', 'sys', 'information_schema', 'performance_schema')"
	link := func(name, definition string) {
		statements, _ := wordsOf(definition)
		m.uses[name] = union(m.uses[name], slices.Concat(statements...))
		if m.callsUnfollowed(definition) {
			m.uses[name] = union(m.uses[name], []string{unknownCall})
		}
	}
	// A default that only reads the clock or is a constant makes no statement on its table differ.
	linkDefault := func(name, definition string) {
		if m.callsUnfollowed(definition) || strings.Contains(definition, "nextval") {
			link(name, definition)
		}
	}
	for _, part := range []struct {
		sql  string
		note func(name, text string)
	}{
		{"table_name, coalesce(engine, '') from information_schema.tables where table_schema", m.noteTable},
		{"routine_name, '' from information_schema.routines where routine_schema", func(name, _ string) { m.routines[name] = true }},
		{"table_name, view_definition from information_schema.views where table_schema", link},
		{"event_object_table, action_statement from information_schema.triggers where trigger_schema", link},
		{"table_name, concat(column_default) from information_schema.columns where column_default like '%(%' and table_schema", linkDefault},
		{"table_name, referenced_table_name from information_schema.referential_constraints where constraint_schema", func(child, parent string) {
			link(child, "`"+parent+"`")
			link(strings.ToLower(parent), "`"+child+"`")
		}},
		{"routine_name, routine_definition from information_schema.routines where routine_schema", link},
	} {
		rows, err := admin.run("select " + part.sql + own)
		if err != nil && !strings.Contains(err.Error(), "mysql.proc") { // MariaDB has no routines without that table
			return err
		}
		for _, row := range rows {
			part.note(strings.ToLower(row[0]), row[1])
		}
	}
	m.doubtEvents(admin)
	return nil
}

// doubtEvents doubts the tables that a scheduled event may change.
func (m *image) doubtEvents(admin *client) {
	// MariaDB does not list them while it reads no users. MySQL has no such table, and nor has a copy from a dump.
	for _, list := range []string{"select event_definition from information_schema.events", "select body from mysql.event"} {
		rows, _ := admin.run(list + " where status = 'ENABLED'")
		m.events = append(m.events, slices.Concat(rows...)...)
	}
	for _, sql := range m.events {
		statements, _ := wordsOf(sql)
		reached := m.reach(slices.Concat(statements...))
		for table := range m.tables {
			if m.runsEvents && (slices.Contains(reached, table) || slices.Contains(reached, "execute")) {
				m.doubts[table] = &engine.Doubt{Why: "a scheduled event may change " + table + ", and a copy runs none", Remedy: engine.ApplyLive}
			}
		}
	}
}

func (m *image) noteTable(name, storage string) {
	if m.tables[name] = true; storage != "" && storage != "InnoDB" {
		m.doubts[name] = &engine.Doubt{Why: name + " is not a table of InnoDB, so a copy does not follow its locks", Remedy: engine.ApplyLive}
	}
}

// reach returns some words, and those that they lead to.
func (m *image) reach(words []string) []string {
	words = union(words, nil)
	for i := 0; i < len(words); i++ {
		for _, used := range m.uses[words[i]] {
			if !slices.Contains(words, used) {
				words = append(words, used)
			}
		}
	}
	return words
}

// callsWriter reports whether some words lead to a routine that may write.
func (m *image) callsWriter(words []string) bool {
	return slices.ContainsFunc(m.reach(words), func(word string) bool { return m.routines[word] && hasAny(m.uses[word], writing) })
}

// learn fills in the recorded requests, and doubts what a copy cannot make as they did.
func (m *image) learn(recording *engine.Recording, saved engine.Dating) {
	decoders := map[*engine.Conn]*decoder{}
	for _, c := range recording.Conns {
		decoders[c] = m.newDecoder(c, nil)
		for _, r := range c.Requests {
			decoders[c].decode(r)
		}
	}
	saved.Mark(recording, saved.From)
	older := &engine.Doubt{Why: "a transaction that began before the window may have changed or locked it", Remedy: engine.EarlierWindow}
	for _, d := range decoders {
		if d.older {
			m.doubtOfAll = older
		}
	}
	for _, r := range recording.Requests {
		if m.noteRights(r); r.Omitted && !r.Restored {
			m.doubtOfAll = older
		}
		for _, subject := range r.Changes {
			if r.Random && !r.Restored {
				m.doubts[subject] = &engine.Doubt{Why: r.Text + " may have stored there what the store picked at random", Remedy: engine.ApplyLive}
			}
		}
	}
}

func (m *image) State() *engine.State { return &m.state }
func (m *image) Close()               { m.jail.Close() }

func (m *image) Doubt(subject string, _ int64) *engine.Doubt {
	if m.doubtOfAll != nil {
		return m.doubtOfAll
	}
	return m.doubts[subject]
}

func (m *image) Start(ctx context.Context) (engine.Server, error) {
	dir, err := m.jail.Fork(ctx, imageDir)
	if err != nil {
		return nil, err
	}
	return m.start(ctx, dir)
}

package postgres

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const (
	dumpFile   = jail.Home + "/dump"
	scriptFile = jail.Home + "/dump.sql"
)

// loadDump makes a new cluster, and returns its server with the dump loaded.
func (m *image) loadDump(ctx context.Context, dump string, latest int64) (_ *server, err error) {
	if m.dumped, err = m.recording.Date(dump, latest); err != nil {
		return nil, err
	}
	m.state.At, m.state.Offset = m.dumped.From, m.recording.ClockOffset()
	m.state.LacksSettings = &engine.Doubt{Why: "a dump does not give the server's timeouts or isolation level", Remedy: "use a base backup with its WAL"}
	// A dump does not say how many connections the server allowed.
	limit := fmt.Sprintln("max_connections =", 100+2*min(len(m.recording.Conns), 1000))
	if err := errors.Join(m.importDump(ctx, dump), m.makeCluster(ctx, limit+m.timeZoneSetting())); err != nil {
		return nil, err
	}
	s, err := m.start(ctx, imageDir)
	if err != nil {
		return nil, err
	}
	database, err := m.makeRolesAndDatabase(s)
	if err != nil {
		return nil, err
	}
	// Errors are usual here, such as a role that exists already. One that matters shows when the answers are checked.
	return s, m.run(ctx, scriptFile, "psql", "-Xq", "-o", "/dev/null", "-h", "/"+s.sockets, "-U", superuser, "-d", "dbname='"+quoteSetting.Replace(database)+"'")
}

// makeCluster makes an empty one, with some lines of configuration.
func (m *image) makeCluster(ctx context.Context, settings string) error {
	if err := m.run(ctx, "", "initdb", "-D", "/"+imageDir, "-U", superuser, "-A", "trust", "--no-sync", "--no-locale", "-E", "UTF8"); err != nil {
		return err
	}
	return errors.Join(m.trustEveryone(), m.jail.Write(imageDir+"/postgresql.auto.conf", strings.NewReader(settings)))
}

var quoteSetting = strings.NewReplacer(`\`, `\\`, `'`, `\'`)

func (in installation) trustEveryone() error {
	return in.jail.Write(hbaFile, strings.NewReader("local all all trust\n"))
}

// importDump puts the dump in the jail as a script. It may be one already, or in pg_dump's custom format, and either may be gzipped.
func (m *image) importDump(ctx context.Context, dump string) error {
	f, err := os.Open(dump)
	if err != nil {
		return err
	}
	defer f.Close()
	contents := bufio.NewReader(f)
	begins := func(magic string) bool {
		b, _ := contents.Peek(len(magic)) // a shorter file does not
		return string(b) == magic
	}
	if begins("\x1f\x8b") {
		unpacked, err := gzip.NewReader(contents)
		if err != nil {
			return fmt.Errorf("%s: %w", dump, err)
		}
		contents = bufio.NewReader(unpacked)
	}
	if !begins("PGDMP") {
		return m.jail.Write(scriptFile, contents)
	}
	if err := m.jail.Write(dumpFile, contents); err != nil {
		return err
	}
	return m.run(ctx, "", "pg_restore", "-f", "/"+scriptFile, "/"+dumpFile)
}

var roleInDump = regexp.MustCompile(`^(?:ALTER .* OWNER|GRANT .*) TO ("(?:[^"]|"")+"|\w+)`)

// makeRolesAndDatabase makes what a dump of one database leaves out, and returns the database that most connections use.
func (m *image) makeRolesAndDatabase(s *server) (database string, err error) {
	roles, uses := map[string]bool{}, map[string]int{}
	database = "postgres"
	for _, c := range m.recording.Conns {
		if startup := m.startupOf(c); startup != nil {
			roles[quoteName(startup["user"])] = true
			uses[databaseOf(startup)]++
			if uses[databaseOf(startup)] > uses[database] {
				database = databaseOf(startup)
			}
		}
	}
	script, err := m.jail.Root.Open(scriptFile)
	if err != nil {
		return "", err
	}
	defer script.Close()
	for lines := bufio.NewReader(script); err != io.EOF; {
		var line []byte
		if line, err = lines.ReadSlice('\n'); err != nil && err != io.EOF && err != bufio.ErrBufferFull {
			return "", err
		}
		if bytes.HasPrefix(line, []byte("ALTER ")) || bytes.HasPrefix(line, []byte("GRANT ")) {
			if match := roleInDump.FindSubmatch(line); match != nil {
				roles[string(match[1])] = true
			}
		}
	}
	// A dump does not say which roles were superusers, so all are.
	statements := []string{"create database " + quoteName(database)}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		statements = append(statements, "create role "+role+" superuser login")
	}
	for _, sql := range statements {
		if _, err := s.query("postgres", sql); err != nil && !errors.As(err, new(*serverError)) { // it may exist, or be reserved
			return "", err
		}
	}
	return database, nil
}

// doubtRowSecurity doubts the tables whose policies a client may bypass only because the copy has made it a superuser.
func (m *image) doubtRowSecurity(s *server) error {
	const list = `select lower(relname) from pg_class, pg_roles where relrowsecurity and rolsuper and not rolbypassrls and rolname = %s`
	asked := map[[2]string]bool{}
	for _, c := range m.recording.Conns {
		startup := m.startupOf(c)
		login := [2]string{databaseOf(startup), startup["user"]}
		if asked[login] || !slices.Contains(m.catalog.databases, login[0]) {
			continue
		}
		asked[login] = true
		tables, err := s.query(login[0], fmt.Sprintf(list, quoteText(login[1])))
		if err != nil {
			return err
		}
		m.doubt(slices.Concat(tables...), 0, &engine.Doubt{
			Why: "the dump does not say whether row security applies to " + login[1], Remedy: "use a base backup, or the output of pg_dumpall", Constant: true,
		})
	}
	return nil
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

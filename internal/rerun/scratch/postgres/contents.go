package postgres

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/stores"
)

// This file exports a copy for a kept incident, and loads it again. The whole schema is kept, since another build may use any of it.
// A row is kept if a column by which the story looks rows up has one of the story's values, or if a kept row refers to it.

// loaded is an image of such contents.
type loaded struct {
	*image
	partial map[string]*engine.Rows
}

// Load is for engine.Loader.
func (e *Engine) Load(ctx context.Context, c engine.Contents, recording *engine.Recording, state engine.State) (_ engine.Image, err error) {
	m := &image{recording: recording, state: state}
	if m.bindir, err = e.findBindir(""); err != nil {
		return nil, err
	}
	if m.jail, err = jail.New(ctx, jail.Installation(m.bindir)); err != nil {
		return nil, err
	}
	if err := m.load(ctx, c); err != nil {
		m.Close()
		return nil, err
	}
	return loaded{m, c.Partial}, nil
}

func (m *image) load(ctx context.Context, c engine.Contents) error {
	const connections = 500
	if err := errors.Join(m.jail.Write(scriptFile, strings.NewReader(c.Script)), m.makeCluster(ctx, fmt.Sprintln("max_connections =", connections))); err != nil {
		return err
	}
	s, err := m.start(ctx, imageDir)
	if err != nil {
		return err
	}
	if err := m.run(ctx, scriptFile, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-o", "/dev/null", "-h", "/"+s.sockets, "-U", superuser, "-d", "postgres"); err != nil {
		return err
	}
	if m.catalog, err = readCatalog(s); err != nil {
		return err
	}
	return errors.Join(m.applySettings(s, c.Settings), s.stop(syscall.SIGINT))
}

// Lacks is for engine.Loaded.
func (l loaded) Lacks(r *engine.Request) string {
	words := wordsIn(r)
	if r.Ends && detailOf(r).statements == 1 || len(words) == 0 || slices.Contains([]string{"create", "alter", "drop", "lock", "truncate"}, words[0]) {
		return ""
	}
	for _, table := range r.Subjects {
		part := l.partial[table]
		if part == nil || slices.Contains(part.Statements, checksum(r.Statement)) || !l.catalog.isUsedBy(r, table) {
			continue
		}
		if !l.catalog.looksUpKept(r, table, part) {
			return "it may need rows of " + table + " that the incident did not touch, and that were not kept"
		}
	}
	return ""
}

// isUsedBy reports whether a request names a table, by itself or in a view, a function or a trigger. Its Subjects may have many more.
func (c *catalog) isUsedBy(r *engine.Request, table string) bool {
	return c.involves(wordsIn(r), len(r.Changes) > 0, func(words []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return c.tables[word] == table })
	})
}

// isCheckedBy reports whether a request writes to a table that has a foreign key with another.
func (c *catalog) isCheckedBy(r *engine.Request, table string) bool {
	return len(r.Changes) > 0 && slices.ContainsFunc(wordsIn(r), func(word string) bool { return slices.Contains(c.fires[word], table) })
}

func checksum(statement string) uint32 { return crc32.ChecksumIEEE([]byte(statement)) }

func isPlainInsert(words []string) bool {
	return words[0] == "insert" && !slices.Contains(words, "from")
}

// comparedIn returns the words of a statement's conditions that are tested for equality.
func comparedIn(words []string) (compared []string) {
	inCondition := false
	for i, word := range words {
		inCondition = word == "where" || word == "on" || inCondition && word != "set" && word != "order"
		if inCondition && (word == "=" || word == "in") && i+1 < len(words) {
			compared = append(compared, words[i-1], words[i+1])
		}
	}
	return compared
}

// valuesOf returns a request's parameters and constants.
func valuesOf(r *engine.Request) (values []string) {
	for _, v := range r.Values {
		values = append(values, strings.Trim(v, "'"))
	}
	words := wordsIn(r)
	if len(words) > 0 && !isPlainInsert(words) {
		words = comparedIn(words)
	}
	for _, word := range words {
		if digits.FindString(word) == word {
			values = append(values, word)
		}
	}
	return values
}

const (
	listSettings = `select name, setting from pg_file_settings where applied and name in (select name from pg_settings where context = 'user')
		and (name ~ '_timeout$|^default_transaction|^search_path$' or lower(name) in ('timezone', 'datestyle', 'intervalstyle'))`
	// listColumns gives each table's name and subject, and each of its columns with whether that begins an index.
	listColumns = `select c.oid::regclass, lower(r.relname), attname, exists (select from pg_index where indrelid = c.oid and indkey[0] = attnum)
		from pg_class c join pg_class r on r.oid = coalesce(pg_partition_root(c.oid), c.oid) join pg_attribute on attrelid = c.oid
		where c.oid >= 16384 and c.relkind = 'r' and c.relpersistence <> 't' and attnum > 0 and not attisdropped order by c.oid, attnum`
	listReferences = `select format('insert into reprise_kept select p.tableoid, p.ctid from %s p join %s c on %s
			join reprise_kept k on (k.rel, k.place) = (c.tableoid, c.ctid) on conflict do nothing;', confrelid::regclass, conrelid::regclass,
			(select string_agg(format('p.%I = c.%I', pa.attname, ca.attname), ' and ') from unnest(confkey, conkey) as u (p, c)
				join pg_attribute pa on (pa.attrelid, pa.attnum) = (confrelid, u.p) join pg_attribute ca on (ca.attrelid, ca.attnum) = (conrelid, u.c)))
		from pg_constraint where contype = 'f' order by oid`
)

// inDump matches what a new cluster has already, or may lack: our own role, and a locale.
var inDump = regexp.MustCompile(`(?m)^CREATE ROLE ` + superuser + `;$|^\\(un)?restrict .*$|(^CREATE DATABASE .* ENCODING = '\w+').*(;)$`)

// Export is for engine.Exporter.
func (s *server) Export(reach *engine.Reach) (c engine.Contents, err error) {
	c.Settings, c.Partial = map[string]string{}, map[string]*engine.Rows{}
	settings, err := s.query("template1", listSettings)
	if err != nil {
		return c, err
	}
	for _, row := range settings {
		c.Settings[row[0]] = row[1]
	}
	for _, database := range s.catalog.databases {
		if reach == nil {
			break
		}
		if err := s.cut(database, reach, &c); err != nil {
			return c, fmt.Errorf("choosing the rows to keep: %w", err)
		}
	}
	const exported = jail.Home + "/exported.sql"
	err = s.run(s.ctx, "", "pg_dumpall", "--no-role-passwords", "--no-tablespaces", "--no-subscriptions", "--no-sync", "-h", "/"+s.sockets, "-U", superuser, "-l", "template1", "-f", "/"+exported)
	if err != nil {
		return c, err
	}
	script, err := s.jail.Root.ReadFile(exported)
	c.Script = string(inDump.ReplaceAll(script, []byte("$2$3")))
	return c, err
}

// A table is one that is being cut.
type table struct {
	name, subject    string
	columns, indexed []string
}

// cut deletes the rows of a database that a story does not reach, and notes what is left.
func (s *server) cut(database string, reach *engine.Reach, c *engine.Contents) error {
	columns, err := s.query(database, listColumns)
	if err != nil {
		return err
	}
	var tables []*table
	for _, row := range columns {
		if len(tables) == 0 || tables[len(tables)-1].name != row[0] {
			tables = append(tables, &table{name: row[0], subject: row[1]})
		}
		t := tables[len(tables)-1]
		if t.columns = append(t.columns, row[2]); row[3] == "t" {
			t.indexed = append(t.indexed, row[2])
		}
	}
	marking, parts := "set session_replication_role = replica; create temp table reprise_kept (rel oid, place tid, primary key (rel, place));", map[*table]*engine.Rows{}
	for _, t := range tables {
		var condition string
		parts[t], condition = t.reachedBy(reach, s.catalog)
		marking += fmt.Sprintf("insert into reprise_kept select tableoid, ctid from only %s where %s;", t.name, condition)
	}
	if err := s.markRows(database, marking); err != nil {
		return err
	}
	for _, t := range tables {
		const remove = `with gone as (delete from only %s t where not exists (select from reprise_kept k where (k.rel, k.place) = (t.tableoid, t.ctid)) returning 1)
			select count(*) from gone; select count(*) from only %[1]s`
		counts, err := s.query(database, fmt.Sprintf(remove, t.name))
		if err != nil {
			return err
		}
		if counts[0][0] != "0" {
			c.Partial[t.subject] = parts[t]
		}
		if counts[1][0] != "0" {
			c.Held = append(c.Held, fmt.Sprintf("%s of the rows of %s", counts[1][0], t.name))
		}
	}
	return nil
}

// markRows runs the statements that mark some rows, and then marks all that those refer to.
func (s *server) markRows(database, marking string) error {
	references, err := s.query(database, listReferences)
	if err != nil {
		return err
	}
	for marked := ""; ; marking = "" {
		count, err := s.query(database, marking+strings.Join(slices.Concat(references...), "")+"select count(*) from reprise_kept")
		if err != nil || count[0][0] == marked {
			return err
		}
		marked = count[0][0]
	}
}

// reachedBy returns the part of the table that a story needs, and the condition on its rows.
func (t *table) reachedBy(reach *engine.Reach, c *catalog) (*engine.Rows, string) {
	const shortestID = 3 // a shorter value is in most tables by chance
	isWhole, columns, values, statements := slices.Contains(reach.Whole, t.subject), slices.Clone(t.indexed), map[string]bool{reach.About: true}, map[uint32]bool{}
	for _, r := range reach.Requests {
		isOwn, words := c.isUsedBy(r, t.subject) || c.isCheckedBy(r, t.subject), wordsIn(r)
		for _, v := range valuesOf(r) {
			if isOwn || len(v) >= shortestID {
				values[v] = true
			}
		}
		if !isOwn {
			continue
		}
		statements[checksum(r.Statement)] = true
		for _, column := range t.columns {
			if slices.Contains(comparedIn(words), strings.ToLower(column)) {
				columns = append(columns, column)
			}
		}
	}
	part := &engine.Rows{Values: slices.Sorted(maps.Keys(values)), Statements: slices.Sorted(maps.Keys(statements))}
	if isWhole {
		return part, "true"
	}
	var quoted []string
	for _, v := range part.Values {
		if strings.ToValidUTF8(v, "") == v && !strings.Contains(v, "\x00") {
			quoted = append(quoted, quoteText(v))
		}
	}
	conditions := []string{"false"}
	for _, column := range union(columns, nil) {
		part.Columns = append(part.Columns, slices.Concat(stores.Words(quoteName(strings.ToLower(column)))...)...)
		conditions = append(conditions, fmt.Sprintf("%s::text in (%s)", quoteName(column), strings.Join(quoted, ", ")))
	}
	return part, strings.Join(conditions, " or ")
}

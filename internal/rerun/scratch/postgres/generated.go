package postgres

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An INSERT that returned a generated id must generate it again, since later requests name it. So its sequence is set just
// before it runs. A random default is replaced by one that looks its value up, by a sequence that is set in the same way.

// A pin is the next value of a sequence, for one statement.
type pin struct {
	sequence string // as regclass takes it
	value    int64
	random   bool // any value would do, so the pin holds however the statement has moved
}

// A generator is a column with a default that differs from row to row.
type generator struct {
	table, column, typeName, expression string
	sequence                            string
	random                              bool // it picks, and its values can be pinned
	picks                               bool // chance or the server's own state decides its values
	pinned                              bool // a recorded statement returned its value
	shared                              bool // another column has the same sequence
}

type columnID struct{ database, table, number string }

const listGenerators = `select attrelid, attnum, attrelid::regclass, attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid),
		coalesce(pg_get_serial_sequence(attrelid::regclass::text, attname), substring(pg_get_expr(adbin, adrelid) from '^nextval\(''([^'']*)''::regclass\)$'))
	from pg_attribute left join pg_attrdef on (adrelid, adnum) = (attrelid, attnum)
	where attrelid >= 16384 and not attisdropped and attgenerated = '' and (atthasdef or attidentity <> '') order by 1, 2`

// unpinned is a number beyond those of the recorded values.
const unpinned = "1000000000000"

const makeLookup = `create schema if not exists reprise; grant usage on schema reprise to public;
	create table if not exists reprise.pins (number bigint primary key, value text);
	create or replace function reprise.pinned(regclass) returns text language plpgsql security definer
	as $$ declare n bigint := nextval($1); begin return (select value from reprise.pins where number = n); end $$;`

// A pinner finds the pins of the recorded statements.
type pinner struct {
	server     *server
	generators map[columnID]*generator
	returned   map[[2]string][]*generator // by database and statement, for each column that it returns; most are nil
	values     map[string][]string        // by database, the rows of reprise.pins
}

func (m *image) pinGeneratedValues(s *server) error {
	p := &pinner{s, map[columnID]*generator{}, map[[2]string][]*generator{}, map[string][]string{}}
	byDatabase := map[string][]*generator{}
	var others []*generator // that pick, and cannot be pinned
	for _, database := range m.catalog.databases {
		rows, err := s.query(database, listGenerators)
		if err != nil {
			return err
		}
		for i, row := range rows {
			g := &generator{table: row[2], column: row[3], typeName: row[4], expression: row[5], sequence: row[6]}
			isText := g.typeName == "uuid" || g.typeName == "text" || strings.HasPrefix(g.typeName, "character")
			if isText && (strings.Contains(g.expression, "random") || strings.Contains(g.expression, "uuid")) {
				g.random, g.sequence = true, fmt.Sprint("reprise.next_", i)
			}
			g.picks = g.random || m.catalog.involves(slices.Concat(stores.Words(g.expression)...), false, func(words []string) bool {
				return slices.ContainsFunc(words, m.catalog.isUnfollowed)
			})
			if g.picks && !g.random {
				others = append(others, g)
			} else if g.random || g.sequence != "" && strings.Contains(g.typeName, "int") {
				p.generators[columnID{database, row[0], row[1]}], byDatabase[database] = g, append(byDatabase[database], g)
			}
		}
	}
	for _, c := range m.recording.Conns {
		if err := p.findPins(c); err != nil {
			return err
		}
	}
	for database, generators := range byDatabase {
		if err := p.prepare(database, generators); err != nil {
			return fmt.Errorf("preparing the sequences and defaults: %w", err)
		}
	}
	for _, g := range others {
		p.noteUnreturned(g)
	}
	return p.rewindCalled()
}

func (p *pinner) databaseOf(c *engine.Conn) string {
	startup := p.server.startupOf(c)
	if startup == nil {
		startup = p.server.usualStartup(c)
	}
	return databaseOf(startup)
}

func (p *pinner) findPins(c *engine.Conn) error {
	database := p.databaseOf(c)
	for i, r := range c.Requests {
		d := detailOf(r)
		if r.Restored || d.statements != 1 || !slices.Contains(d.words, "insert") {
			continue
		}
		rows, key := rowsIn(r.Answer), [2]string{database, d.parse.Query}
		if len(rows) == 0 {
			continue
		}
		if _, known := p.returned[key]; !known {
			generators, err := p.describe(p.server.open(c, c.Requests[:i]), d)
			if err != nil {
				return err
			}
			p.returned[key] = generators
		}
		for column, g := range p.returned[key] {
			if g != nil && column < len(rows[0]) {
				p.addPin(d, g, database, rows, column)
			}
		}
	}
	return nil
}

// describe returns the generator of each column that a statement returns without having given it a value.
func (p *pinner) describe(s *session, d *detail) (generators []*generator, err error) {
	var answer []byte
	if err = s.connect(); err == nil {
		defer s.conn.Close()
		answer, err = s.call(&pgproto3.Parse{Query: d.parse.Query, ParameterOIDs: d.parse.ParameterOIDs}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Sync{})
	}
	if errors.As(err, new(*serverError)) { // the check will show it
		return nil, nil
	}
	for _, m := range split(answer) {
		var description pgproto3.RowDescription
		if m.Kind != 'T' || description.Decode(m.Body) != nil {
			continue
		}
		for _, field := range description.Fields {
			g := p.generators[columnID{databaseOf(s.startup), fmt.Sprint(field.TableOID), fmt.Sprint(field.TableAttributeNumber)}]
			if g != nil && g.isGivenBy(d) {
				g = nil
			}
			generators = append(generators, g)
		}
	}
	return generators, err
}

func (p *pinner) addPin(d *detail, g *generator, database string, rows [][][]byte, column int) {
	isBinary := formatOf(d.formats, column) == 1
	if g.random {
		g.pinned = true
		d.pins = append(d.pins, pin{g.sequence, int64(len(p.values[database]) + 1), !p.server.catalog.involves(slices.Concat(stores.Words(g.expression)...), false, isByTime)})
		for _, row := range rows {
			text := string(row[column])
			if isBinary && g.typeName == "uuid" {
				text = hex.EncodeToString(row[column])
			}
			p.values[database] = append(p.values[database], fmt.Sprintf("(%d, %s)", len(p.values[database])+1, quoteText(text)))
		}
		return
	}
	// An upsert may return the id of an older row.
	if n := integerIn(rows[0][column], isBinary); n > 0 && !slices.Contains(d.words, "update") {
		d.pins = append(d.pins, pin{g.sequence, n, false})
		g.pinned = true
	}
}

var timedID = regexp.MustCompile(`^uuid_?(generate_)?v[167]`)

// isByTime reports whether some words may make an id that sorts by when it was made.
func isByTime(words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return stores.ReadsClock(word) || timedID.MatchString(word) })
}

// prepare replaces a database's random defaults, and sets each of its sequences to where it was.
func (p *pinner) prepare(database string, generators []*generator) error {
	var sql strings.Builder
	if values := p.values[database]; len(values) > 0 {
		fmt.Fprintf(&sql, "%s insert into reprise.pins values %s;", makeLookup, strings.Join(values, ", "))
	}
	for _, g := range generators {
		g.shared = slices.ContainsFunc(generators, func(other *generator) bool { return other != g && other.sequence == g.sequence })
		if g.random {
			p.noteUnreturned(g)
		}
		if g.random && g.pinned {
			fmt.Fprintf(&sql, "create sequence %s start %s; select nextval('%[1]s');", g.sequence, unpinned)
			fmt.Fprintf(&sql, "alter table %s alter %s set default coalesce(reprise.pinned('%s')::%s, (%s)::%[4]s);", g.table, quoteName(g.column), g.sequence, g.typeName, g.expression)
		} else if !g.random {
			if err := p.rewind(database, g); err != nil {
				return err
			}
		}
	}
	_, err := p.server.query(database, sql.String())
	return err
}

// noteUnreturned notes a generator that picks, if the recording may insert a row whose value it does not return.
func (p *pinner) noteUnreturned(g *generator) {
	c, table := p.server.catalog, g.subject()
	insertsIndirectly := func(r *engine.Request) bool { // by a function, a trigger or COPY
		if r.Restored || r.Ends || !slices.Contains(r.Changes, table) {
			return false
		}
		words := wordsIn(r)
		if into := target(detailOf(r)); into != nil && into[0] == table && detailOf(r).statements == 1 {
			return false
		}
		return c.involvesBy(words, c.triggers, func(words []string) bool {
			return slices.Contains(words, table) && intersects(words, []string{"insert", "copy", "merge"})
		})
	}
	if slices.ContainsFunc(p.draws(g), func(d draw) bool { return d.first == 0 }) || slices.ContainsFunc(p.server.recording.Requests, insertsIndirectly) {
		p.markRandom(g)
		p.server.unreturned = append(p.server.unreturned, g)
	}
}

func quoteText(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// pin sets the sequences for a statement, and returns a function that puts them back at the highest value that they have given.
// Once a table's writes are out of their recorded order, its ids are whatever its sequence gives.
func (s *session) pin(like engine.Likeness) (unpin func() error, err error) {
	database := databaseOf(s.startup)
	var undo strings.Builder
	if like.Twin != nil {
		for _, p := range detailOf(like.Twin).pins {
			s.server.freed[p.sequence] = s.server.freed[p.sequence] || !p.random && !like.InOrder
			if s.server.freed[p.sequence] {
				continue
			}
			sequence := quoteText(p.sequence)
			was, err := s.server.query(database, fmt.Sprintf("select last_value, is_called from %s; select setval(%s, %d, false)", p.sequence, sequence, p.value))
			if err != nil {
				return nil, err
			}
			fmt.Fprintf(&undo, "select setval(%s, %s, '%s') where coalesce(pg_sequence_last_value(%[1]s) < %[2]s, true);", sequence, was[0][0], was[0][1])
		}
	}
	return func() (err error) {
		if undo.Len() > 0 {
			_, err = s.server.query(database, undo.String())
		}
		return err
	}, nil
}

package postgres

import (
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A whole fleet writes to the story's tables, and a copy makes one statement at a time. So it needs to know which rows each touches.
// SQL alone cannot show that, but the copy's catalog can. A table is KEYED if nothing links its rows to each other or to another
// table, and every unique index has the first column of its primary key.
//
// Invariant: a statement is given a key only if it can read, lock, change or collide with no row that has another. Equal values
// always get one key, however they are spelt. Any other statement is about all of its subjects.

// A keyedTable is one such.
type keyedTable struct {
	column  string
	typeOID uint32
	// takesAnyRow says that a row can be refused only for its primary key, or a NULL.
	takesAnyRow bool
}

const listKeyedTables = `select lower(c.relname), lower(a.attname), a.atttypid,
		not exists (select from pg_constraint where conrelid = c.oid and contype = 'c')
		and not exists (select from pg_index where indrelid = c.oid and not indisprimary and (indisunique or indexprs is not null or indpred is not null))
		and not exists (select from pg_attribute where attrelid = c.oid and attnum > 0 and (atttypid >= 10000 or attgenerated <> ''))
	from pg_class c join pg_index p on p.indrelid = c.oid and p.indisprimary join pg_attribute a on (a.attrelid, a.attnum) = (c.oid, p.indkey[0])
	where c.oid >= 16384 and c.relkind = 'r' and not (c.relhastriggers or c.relhasrules or c.relrowsecurity or c.relhassubclass) and a.attgenerated = ''
		and not exists (select from pg_inherits where inhrelid = c.oid)
		and not exists (select from pg_collation where oid = a.attcollation and not collisdeterministic)
		and not exists (select from pg_attribute where attrelid = c.oid and (attidentity <> '' or attnum <> a.attnum and lower(attname) = lower(a.attname)))
		and not exists (select from pg_index i where indrelid = c.oid and (indisexclusion or indisunique and not exists (
			select from generate_series(0, i.indnkeyatts - 1) k where (i.indkey[k], i.indclass[k], i.indcollation[k]) = (a.attnum, p.indclass[0], p.indcollation[0]))))
		and not exists (select from pg_operator where oid >= 16384 and oprname = '=' and oprleft < 16384 and oprright < 16384)`

// listNamesakes lists every name that a statement may take for a table's.
const listNamesakes = `select lower(relname) from pg_class where oid >= 16384 and relkind not in ('i', 'I', 't')`

// readKeys finds the keyed tables. One that shares its name, in any schema or database, is not.
func (c *catalog) readKeys(s *server) error {
	c.keyed = map[string]keyedTable{}
	namesakes := map[string]int{}
	for _, database := range c.databases {
		tables, err := s.query(database, listKeyedTables)
		if err != nil {
			return err
		}
		for _, t := range tables {
			typeOID, _ := strconv.ParseUint(t[2], 10, 32) // it is a number
			c.keyed[t[0]] = keyedTable{t[1], uint32(typeOID), t[3] == "t"}
		}
		names, err := s.query(database, listNamesakes)
		if err != nil {
			return err
		}
		for _, name := range names {
			namesakes[name[0]]++
		}
	}
	for name, n := range namesakes {
		if n > 1 {
			delete(c.keyed, name)
		}
	}
	return nil
}

// A parsedSQL is what is the same in every execution of some SQL.
type parsedSQL struct {
	statements [][]string // their words
	effects    []*effect
	// The rest is set only if it is one statement that fixes the key of a keyed table.
	table string
	key   stores.Operand
	blind bool // its answer is the same whatever the row holds
}

func (c *catalog) parse(sql string) *parsedSQL {
	if known, ok := c.parsed.Load(sql); ok {
		return known.(*parsedSQL)
	}
	p := &parsedSQL{statements: stores.Words(sql)}
	for _, words := range p.statements {
		p.effects = append(p.effects, c.effectOf(words))
	}
	if row, ok := stores.ConfineSQL(sql); ok && slices.Equal(p.effects[0].subjects, []string{row.Table}) {
		table, isKeyed := c.keyed[row.Table]
		key, isFixed := row.Fixed[table.column]
		isDefined := func(word string) bool { return c.uses[word] != nil }
		if isKeyed && isFixed && !slices.ContainsFunc(slices.Concat(p.statements[0], c.fires[row.Table]), isDefined) {
			p.table, p.key, p.blind = row.Table, key, row.Blind && table.takesAnyRow
		}
	}
	c.parsed.Store(sql, p)
	return p
}

// partsOf returns those of one execution. Bind is nil for a simple query.
func (c *catalog) partsOf(p *parsedSQL, parse *pgproto3.Parse, bind *pgproto3.Bind) (asks, changes []engine.Part) {
	if key := c.keyOf(p, parse, bind); key != "" {
		part := []engine.Part{{Subject: p.table, Key: key}}
		if p.effects[0].writes {
			changes = part
		}
		if !p.blind {
			asks = part
		}
		return asks, changes
	}
	for _, e := range p.effects {
		if asks = append(asks, engine.Whole(e.subjects)...); e.writes {
			changes = append(changes, engine.Whole(e.subjects)...)
		}
	}
	return asks, changes
}

// keyOf returns "" if the statement may touch any row.
func (c *catalog) keyOf(p *parsedSQL, parse *pgproto3.Parse, bind *pgproto3.Bind) string {
	typeOID, i := c.keyed[p.table].typeOID, p.key.Parameter-1
	isText := typeOID == pgtype.TextOID || typeOID == pgtype.VarcharOID
	switch {
	case p.table == "", i < 0 && isText && !p.key.Quoted:
		return ""
	case i < 0:
		return keyOfValue(typeOID, []byte(p.key.Text), false)
	case bind == nil || i >= len(bind.Parameters):
		return ""
	case i < len(parse.ParameterOIDs) && parse.ParameterOIDs[i] != 0 && parse.ParameterOIDs[i] != typeOID && (!isText || parse.ParameterOIDs[i] != pgtype.TextOID):
		return ""
	}
	return keyOfValue(typeOID, bind.Parameters[i], formatOf(bind.ParameterFormatCodes, i) == 1)
}

var plainUUID = regexp.MustCompile(`^[0-9a-f]{32}$`)

// keyOfValue returns "" for a value that may have another spelling which it cannot see through.
func keyOfValue(typeOID uint32, b []byte, isBinary bool) string {
	text := strings.ToLower(string(b)) // as a literal's has been put
	switch typeOID {
	case pgtype.TextOID, pgtype.VarcharOID: // the client's encoding may be any, and a column that is too short drops spaces
		if !slices.ContainsFunc(b, func(c byte) bool { return c < ' ' || c > '~' || c == '\\' || c == '\'' }) {
			return strings.TrimRight(text, " ")
		}
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		if n, err := strconv.ParseInt(text, 10, 64); !isBinary && err == nil {
			return strconv.FormatInt(n, 10)
		} else if isBinary && len(b) == map[uint32]int{pgtype.Int2OID: 2, pgtype.Int4OID: 4, pgtype.Int8OID: 8}[typeOID] {
			return strconv.FormatInt(int64(binary.BigEndian.Uint64(append(slices.Clip(b), make([]byte, 8)...)))>>(64-8*len(b)), 10)
		}
	case pgtype.UUIDOID:
		if text = strings.ReplaceAll(text, "-", ""); isBinary {
			text = hex.EncodeToString(b)
		}
		return plainUUID.FindString(text)
	}
	return ""
}

// Parts is for engine.Divided.
func (m *image) Parts(r *engine.Request) (asks, changes []engine.Part) {
	return detailOf(r).asks, detailOf(r).changes
}

// Bytes is for engine.Large.
func (m *image) Bytes() int64 { return m.jail.Bytes() }

package postgres

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// The subjects that are not tables.
const (
	advisoryLocks = "advisory locks"
	otherLocks    = "the locks or sessions that it asks about"
	theClock      = engine.TheClock
)

// A catalog is what the restored databases say of their tables, views and functions. Names are in lower case and without
// their schemas, so that two things of one name count as one. The zero catalog knows nothing.
type catalog struct {
	tables    map[string]string   // the root of each table's partitions; sequences are here too
	files     map[string]string   // the table of each DATABASE/FILENODE
	sequences []string            // those that are no column's
	times     map[string][]string // the tables and views of each column that holds a date or a time
	unlogged  []string            // tables
	uses      map[string][]string // the words that define each view, function or policy
	fires     map[string][]string // what else a write to each table involves: triggers, rules and foreign keys
	triggers  map[string][]string // the functions among those, and the rules
	volatile  map[string]bool     // the functions, not written in SQL, that the server says may answer otherwise at each call
	texts     map[string][]string // the tables and views of each column that sorts by the server's locale
	unique    map[string][]string // the tables of each column that is unique by itself
	collating []string            // the views and functions that sort or compare those
	// The database with the most tables, and their owner.
	database, owner string
	databases       []string

	keyed map[string]keyedTable

	effects sync.Map // of statements, by their words
	parsed  sync.Map // see parse
}

const (
	listDatabases = `select datname from pg_database where datallowconn and not datistemplate order by 1`
	listTables    = `select lower(c.relname), lower(r.relname), d.oid || '/' || pg_relation_filenode(c.oid), c.relpersistence, pg_get_userbyid(c.relowner),
		c.relkind = 'S' and not exists (select from pg_depend where objid = c.oid and deptype in ('a', 'i'))
		from pg_class c join pg_class r on r.oid = coalesce(pg_partition_root(c.oid), c.oid), pg_database d
		where c.oid >= 16384 and c.relkind in ('r', 'p', 'm', 'f', 'S') and d.datname = current_database() order by c.oid`
	listDefinitions = `select 'uses', lower(relname), pg_get_viewdef(oid) from pg_class where oid >= 16384 and relkind = 'v'
		union all select 'uses', lower(proname), coalesce(nullif(prosrc, ''), pg_get_functiondef(oid)) from pg_proc where oid >= 16384 and prokind in ('f', 'p')
		union all select 'uses', lower(tablename), concat(qual, ' ', with_check) from pg_policies
		union all select 'uses', lower(relname), inhrelid::regclass::text from pg_inherits join pg_class on oid = inhparent and relkind = 'r'
		union all select 'triggers', lower(relname), tgfoid::regproc::text from pg_trigger join pg_class c on c.oid = tgrelid and not tgisinternal
		union all select 'fires', lower(relname), tgconstrrelid::regclass::text from pg_trigger join pg_class c on c.oid = tgrelid and tgconstrrelid <> 0
		union all select 'fires', lower(relname), pg_get_expr(adbin, adrelid) from pg_attrdef join pg_class c on c.oid = adrelid
		union all select 'triggers', lower(tablename), definition from pg_rules where schemaname <> 'pg_catalog'`
	listVolatile = `select lower(proname) from pg_proc join pg_language l on l.oid = prolang
		where provolatile = 'v' and lanname in ('internal', 'c') and prorettype::regtype::text !~ 'trigger|handler|internal'`
)

func readCatalog(s *server) (*catalog, error) {
	c := &catalog{tables: map[string]string{}, files: map[string]string{}, uses: map[string][]string{}, fires: map[string][]string{}, texts: map[string][]string{}, times: map[string][]string{}}
	c.triggers, c.unique, c.volatile = map[string][]string{}, map[string][]string{}, map[string]bool{}
	databases, err := s.query("template1", listDatabases)
	if err != nil {
		return nil, err
	}
	most := 0
	for _, database := range databases {
		tables, err := s.query(database[0], listTables)
		if err != nil {
			return nil, err
		}
		c.databases = append(c.databases, database[0])
		if len(tables) > most {
			most, c.database, c.owner = len(tables), database[0], tables[0][4]
		}
		for _, t := range tables {
			c.tables[t[0]], c.files[t[2]] = t[1], t[1]
			if t[5] == "t" {
				c.sequences = append(c.sequences, t[1])
			}
			if t[3] == "u" {
				c.unlogged = append(c.unlogged, t[1])
			}
		}
		for list, tables := range map[string]map[string][]string{listTextColumns: c.texts, listTimeColumns: c.times, listUniqueColumns: c.unique} {
			columns, err := s.query(database[0], list)
			if err != nil {
				return nil, err
			}
			for _, column := range columns {
				tables[column[0]] = append(tables[column[0]], column[1])
			}
		}
		volatile, err := s.query(database[0], listVolatile)
		if err != nil {
			return nil, err
		}
		for _, function := range volatile {
			c.volatile[function[0]] = true
		}
		definitions, err := s.query(database[0], listDefinitions)
		if err != nil {
			return nil, err
		}
		for _, d := range definitions {
			list := map[string]map[string][]string{"uses": c.uses, "fires": c.fires, "triggers": c.fires}[d[0]]
			words := slices.Concat(stores.Words(d[2])...)
			list[d[1]] = union(list[d[1]], words)
			if d[0] == "triggers" {
				c.triggers[d[1]] = union(c.triggers[d[1]], words)
			}
			if c.collates(words, true) {
				c.collating = append(c.collating, d[1])
			}
		}
	}
	return c, c.readKeys(s)
}

func (c *catalog) allTables() []string { return union(slices.Collect(maps.Values(c.tables)), nil) }

// tablesOf returns the tables that a commit in the WAL may have written. One that shows no write may have made them all long before.
func (c *catalog) tablesOf(commit *commit) (tables []string) {
	if commit.drops || len(commit.files) == 0 {
		return c.allTables()
	}
	for _, file := range commit.files {
		if table, ok := c.files[file]; ok {
			tables = append(tables, table)
		}
	}
	return union(tables, nil)
}

// An effect is what a statement may do, with the views, functions and triggers that it involves.
type effect struct {
	subjects    []string
	writes      bool // or takes a lock
	excludes    bool // see engine.Meaning
	calls       bool // some function
	racy        bool // see engine.Meaning
	sleeps      bool
	compares    bool // see engine.Meaning
	byChance    bool // chance or the server's own state may decide it
	storesPick  bool // it may store such a value, or a random id, other than by a default
	sessionLock int  // 1 if it takes an advisory lock that outlasts its transaction, and -1 if it frees one
}

var (
	writingWord      = regexp.MustCompile(`^(insert|update|delete|merge|truncate|copy|lock|share|create|alter|drop|refresh|nextval|setval|pg_.*advisory.*)$`)
	excludingWord    = regexp.MustCompile(`^(lock|truncate|alter|drop|refresh|reindex|cluster|vacuum)$`)
	sequenceFunction = regexp.MustCompile(`^(nextval|setval|currval|lastval)$`)
	sessionLock      = regexp.MustCompile(`^pg_(try_)?advisory_lock`)
	sqlName          = regexp.MustCompile(`^[a-z_]\w*$`)
	notAFunction     = regexp.MustCompile(`^(count|sum|min|max|avg|coalesce|exists|in|any|and|or|not|from|where|on|as|select|now)$`)
)

func (c *catalog) effectOf(words []string) *effect {
	key := strings.Join(words, " ")
	if known, ok := c.effects.Load(key); ok {
		return known.(*effect)
	}
	e, seen, readsClock := new(effect), map[string]bool{}, false
	for i, word := range words {
		// A table that the catalog lacks is a subject too, so that the check shows that it is missing.
		called := i+1 < len(words) && words[i+1] == "("
		e.calls = e.calls || called && sqlName.MatchString(word) && !notAFunction.MatchString(word)
		if i > 0 && sqlName.MatchString(word) && (words[i-1] == "into" || i == 1 && words[0] == "update" || !called && (words[i-1] == "from" || words[i-1] == "join")) {
			e.subjects = append(e.subjects, word)
		}
	}
	var fired []string
	var visit func(words []string)
	visit = func(words []string) {
		e.writes = e.writes || slices.ContainsFunc(words, writingWord.MatchString)
		e.excludes = e.excludes || slices.ContainsFunc(words, excludingWord.MatchString)
		for i, word := range words {
			if sequenceFunction.MatchString(word) {
				e.subjects = append(e.subjects, c.sequenceIn(words[i:])...)
			}
			if seen[word] {
				continue
			}
			seen[word], readsClock = true, readsClock || stores.ReadsClock(word)
			switch root, isTable := c.tables[word]; {
			case isTable:
				e.subjects = append(e.subjects, root)
			case word == "execute": // a statement that is made at run time, or was prepared in SQL
				e.subjects, e.writes = append(e.subjects, c.allTables()...), true
			case word == "nowait", word == "locked", word == "pg_locks", strings.HasPrefix(word, "pg_stat"):
				e.subjects = append(e.subjects, otherLocks)
			case strings.HasPrefix(word, "pg_sleep"):
				e.sleeps = true
			case strings.HasPrefix(word, "pg_") && strings.Contains(word, "advisory"):
				e.subjects = append(e.subjects, advisoryLocks)
				if sessionLock.MatchString(word) {
					e.sessionLock = 1
				} else if strings.Contains(word, "unlock") {
					e.sessionLock = -1
				}
			}
			visit(c.uses[word])
			fired = append(fired, c.fires[word]...)
		}
	}
	visit(words)
	for e.writes && len(fired) > 0 {
		next := fired
		fired = nil
		visit(next)
	}
	e.compares = c.involves(words, e.writes, comparesClock)
	e.byChance = c.involves(words, e.writes, c.isByChance)
	e.storesPick = e.writes && c.involvesBy(words, c.triggers, func(words []string) bool { return slices.ContainsFunc(words, c.isUnfollowed) })
	e.racy = e.writes && seen["select"] && seen["from"] && !seen["for"] && !seen["lock"]
	if len(e.subjects) == 0 && (readsClock || e.sleeps) {
		e.subjects = []string{theClock}
	}
	e.subjects = union(e.subjects, nil)
	c.effects.Store(key, e)
	return e
}

// sequenceIn returns the sequence that some words begin by calling a function on. If that is not written out, it may be any.
func (c *catalog) sequenceIn(call []string) []string {
	if len(call) > 2 && strings.HasPrefix(call[2], "'") {
		name := slices.Concat(stores.Words(strings.Trim(call[2], "'"))...)
		if len(name) == 1 && c.tables[name[0]] != "" {
			return name
		}
	}
	return c.allTables()
}

// involves reports whether a test holds of a statement's words, or of those of a view, a function or a trigger that it may run.
// The defaults of columns do not count, since their values show only where a statement names them.
func (c *catalog) involves(words []string, writes bool, test func(words []string) bool) bool {
	if !writes {
		return c.involvesBy(words, nil, test)
	}
	return c.involvesBy(words, c.fires, test)
}

// involvesBy is involves, given what the statement sets off on each table.
func (c *catalog) involvesBy(words []string, fired map[string][]string, test func(words []string) bool) bool {
	seen := map[string]bool{}
	var visit func(words []string) bool
	visitUses := func(word string) bool {
		isNew := !seen[word]
		seen[word] = true
		return isNew && c.uses[word] != nil && visit(c.uses[word])
	}
	visit = func(words []string) bool {
		return test(words) || slices.ContainsFunc(words, func(word string) bool {
			return visitUses(word) || slices.ContainsFunc(fired[word], visitUses)
		})
	}
	return visit(words)
}

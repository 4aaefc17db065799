package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A dump has a table's rows and its grants. It lacks where the rows lie, and so which of them a LIMIT meets first. It also lacks the
// roles, so the copy makes each a superuser. This file doubts the answers that either may decide.

// doubtPick doubts an answer that may be of some rows out of many, taken in the order in which they lie.
func (m *image) doubtPick(r *engine.Request, answer []byte) *engine.Doubt {
	d := detailOf(r)
	if m.fromWAL || r.Ends && d.statements == 1 {
		return nil
	}
	picksInside := func(words []string) bool { // those of a view or a function are in no order
		return slices.IsSorted(words) && (slices.Contains(words, "limit") || intersects(words, goByOrder)) && !slices.Contains(words, "order")
	}
	rows := len(rowsIn(answer))
	words := d.words
	if q, ok := m.asSortable(r); ok { // the session has judged its last limit
		words = m.catalog.parse(q.body).statements[0]
	}
	isEmpty := rows == 0 && len(r.Changes) == 0
	if (isEmpty || !m.catalog.dependsOnOrder(wordsIn(r))) && !m.catalog.picksRows(words, rows) && (d.statements == 1 || !m.catalog.picksRows(wordsIn(r), -1)) && !m.catalog.involves(d.words, len(r.Changes) > 0, picksInside) {
		return nil
	}
	return &engine.Doubt{Why: picksByPlace, Remedy: "use a base backup"}
}

// goByOrder are the aggregates and the window functions whose values depend on the order of their rows.
var goByOrder = strings.Fields(`array_agg string_agg json_agg jsonb_agg json_arrayagg json_object_agg json_objectagg xmlagg any_value
	row_number ntile lag lead first_value last_value nth_value`)

// dependsOnOrder reports whether some words call one of those, or have DISTINCT ON, with no order that tells the rows apart.
func (c *catalog) dependsOnOrder(words []string) bool {
	for i, word := range words[:max(len(words)-1, 0)] {
		var scope []string
		switch {
		case word == "distinct" && words[i+1] == "on":
			scope = outermost(words[i:closing(words, i)])
		case slices.Contains(goByOrder, word) && words[i+1] == "(":
			end := closing(words, i+2)
			if end+2 < len(words) && words[end+1] == "over" {
				end = closing(words, end+3)
			}
			scope = words[i:end]
		default:
			continue
		}
		if !c.sortsUniquely(scope, words) {
			return true
		}
	}
	return false
}

// closing returns where the brackets end that some word is in, or the number of words.
func closing(words []string, at int) int {
	for depth := 0; at < len(words); at++ {
		if words[at] == "(" {
			depth++
		} else if words[at] == ")" && depth == 0 {
			return at
		} else if words[at] == ")" {
			depth--
		}
	}
	return len(words)
}

// sortsUniquely reports whether a part of a query has an ORDER BY with a unique column of one of the query's tables.
func (c *catalog) sortsUniquely(part, query []string) bool {
	at := slices.Index(part, "order")
	return at >= 0 && slices.ContainsFunc(part[at:closing(part, at)], func(word string) bool { return intersects(c.unique[word], query) })
}

// onlyAsksForOne reports whether the query that begins at some word asks only whether there is a row.
func onlyAsksForOne(words []string, from int) bool {
	return from > 1 && words[from-2] == "exists" || from+2 < len(words) && words[from+1] == "1" && words[from+2] == "from"
}

// picksRows reports whether a query among some words has a limit, and no order that tells its rows apart. Rows is how many the whole returned, or -1.
func (c *catalog) picksRows(words []string, rows int) bool {
	for i, word := range words {
		if word != "limit" && word != "offset" && (word != "fetch" || i == 0) {
			continue
		}
		from, isSorted := queryBefore(words, i)
		if query := words[from:i]; isSorted { // rows may tie, unless it is by an id
			isSorted = c.sortsUniquely(query, query)
		}
		most, err := strconv.Atoi(words[min(i+1, len(words)-1)])
		hasAll := from == 0 && words[0] == "select" && !slices.Contains(words, "offset") && (rows == 0 || err == nil && 0 < rows && rows < most)
		if !isSorted && !onlyAsksForOne(words, from) && !hasAll && !c.findsOneRow(words[from:i]) {
			return true
		}
	}
	return false
}

const listUniqueColumns = `select lower(attname), lower(relname) from pg_index join pg_class c on c.oid = indrelid
	join pg_attribute on (attrelid, attnum) = (indrelid, indkey[0]) where indrelid >= 16384 and indisunique and indnkeyatts = 1 and indpred is null`

// findsOneRow reports whether a query is of one table, and gives a value to one of its unique columns.
func (c *catalog) findsOneRow(query []string) bool {
	at := slices.Index(query, "from") + 1
	if at == 0 || at == len(query) || intersects(query, []string{"or", "in"}) {
		return false
	}
	condition, isAlone := conditionAfter(query[at+1:])
	unique := slices.DeleteFunc(slices.Clone(condition), func(word string) bool { return !slices.Contains(c.unique[word], query[at]) })
	return isAlone && fixes(condition, unique, func(word string) bool { return !sqlName.MatchString(word) })
}

// queryBefore returns where the query begins that has a word, and whether that has an ORDER BY before the word.
func queryBefore(words []string, at int) (from int, isSorted bool) {
	for depth := 0; at > 0; at-- {
		switch word := words[at-1]; {
		case word == ")":
			depth++
		case word == "(" && depth == 0:
			return at, isSorted
		case word == "(":
			depth--
		case word == "order" && depth == 0:
			isSorted = true
		}
	}
	return 0, isSorted
}

// A login is a user in a database.
type login struct{ database, user string }

func (m *image) loginOf(c *engine.Conn) login {
	startup := m.startupOf(c)
	if startup == nil {
		startup = m.usualStartup(c)
	}
	return login{databaseOf(startup), startup["user"]}
}

// rights are what a dump and a recording show that a login may do.
type rights struct {
	granted map[string][]string // by table, in lower case; a table that is not listed allows everything
	// shown is for the tables of which the dump has neither owner nor grants. It has the verbs that the real server took on each.
	shown      map[string][]string
	statements map[string]bool // those that the real server took from it
}

// listRights gives each table and view with its owner, whether it has any grant, and what is granted to a role that the copy made a superuser.
const listRights = `select lower(relname), relowner::regrole, relacl is not null,
		(select lower(string_agg(privilege_type, ' ')) from aclexplode(relacl) where grantee in (0, r.oid))
	from pg_class c, pg_roles r where c.oid >= 16384 and relkind in ('r', 'p', 'v', 'm') and rolname = %s and rolsuper and not rolbypassrls and relowner <> r.oid`

// findRights fills in those of each recorded login.
func (m *image) findRights(s *server) error {
	m.rights = map[login]*rights{}
	named := map[login]map[string]bool{} // the words of the statements that the real server took
	taken := map[login][][]string{}      // and those statements
	for _, c := range m.recording.Conns {
		who := m.loginOf(c)
		if m.rights[who] == nil {
			m.rights[who], named[who] = &rights{map[string][]string{}, map[string][]string{}, map[string]bool{}}, map[string]bool{}
		}
		for _, r := range c.Requests {
			if r.IsAboutData() && !r.Unanswered && !m.rights[who].statements[r.Statement] && errorIn(r.Answer) == nil {
				m.rights[who].statements[r.Statement] = true
				for _, word := range detailOf(r).words {
					named[who][word] = true
				}
				taken[who] = append(taken[who], wordsIn(r))
			}
		}
	}
	for who, has := range m.rights {
		if !slices.Contains(m.catalog.databases, who.database) {
			continue
		}
		tables, err := s.query(who.database, fmt.Sprintf(listRights, quoteText(who.user)))
		if err != nil {
			return err
		}
		// To use a table that has no grants takes its owner's rights. If the dump names no owner either, it was made without rights.
		actsAs := map[string]bool{}
		for _, t := range tables {
			actsAs[t[1]] = actsAs[t[1]] || t[2] == "f" && named[who][t[0]]
		}
		for _, t := range tables {
			if !actsAs[t[1]] && (t[2] == "t" || t[1] != superuser) {
				has.granted[t[0]] = strings.Fields(t[3])
			} else if t[2] == "f" && t[1] == superuser {
				has.shown[t[0]] = verbsOn(t[0], taken[who])
			}
		}
	}
	return nil
}

// doubtRights doubts the answer to a statement that may need a right which its role is not shown to have.
func (m *image) doubtRights(r *engine.Request) *engine.Doubt {
	if len(m.rights) == 0 || detailOf(r).parse == nil || r.Ends && detailOf(r).statements == 1 {
		return nil
	}
	var lacking string
	own := wordsIn(r)
	for who, has := range m.rights {
		if len(r.Conn.Requests) > 0 && who != m.loginOf(r.Conn) { // a rerun's own connection may be of any
			continue
		}
		m.catalog.involvesBy(own, m.catalog.triggers, func(words []string) bool {
			// The server checks a statement's rights whatever its rows, but those of a function or a trigger only as it runs.
			if !has.statements[strings.TrimPrefix(r.Statement, "prepare "+detailOf(r).parse.Query+";")] || !slices.Equal(words, own) {
				lacking = max(lacking, lackingRight(has.granted, words))
			}
			return false
		})
	}
	if lacking == "" {
		return nil
	}
	return &engine.Doubt{Why: "it may need the right to " + lacking + ", which the dump does not show its role to have", Remedy: "use a base backup, or the output of pg_dumpall"}
}

// Premise is for engine.Premised.
func (m *image) Premise(r *engine.Request) (premise string) {
	for who, has := range m.rights {
		if right := lackingRight(has.shown, wordsIn(r)); right != "" && (len(r.Conn.Requests) == 0 || who == m.loginOf(r.Conn)) {
			premise = max(premise, "its role may "+right)
		}
	}
	return premise
}

// verbsOn returns the rights that some statements may have needed on a table.
func verbsOn(table string, statements [][]string) (verbs []string) {
	for _, words := range statements {
		if slices.Contains(words, table) {
			verbs = union(verbs, verbsIn(words))
		}
	}
	return verbs
}

func verbsIn(words []string) []string {
	return slices.DeleteFunc([]string{"select", "insert", "update", "delete", "truncate", "alter", "drop"}, func(verb string) bool {
		return !slices.Contains(words, verb) && (verb != "select" || !intersects(words, []string{"where", "returning"}))
	})
}

// lackingRight names a right that some words may need and that is not among those of its table, or returns "".
func lackingRight(byTable map[string][]string, words []string) string {
	for _, table := range words {
		if granted, isLimited := byTable[table]; isLimited {
			for _, verb := range verbsIn(words) {
				if !slices.Contains(granted, verb) {
					return verb + " on " + table
				}
			}
		}
	}
	return ""
}

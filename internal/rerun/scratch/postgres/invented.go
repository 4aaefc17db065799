package postgres

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// This file finds the answers that show a value which the copy made up.

// An estimate is the ids that a copy gives a column, where the real store may have given others.
type estimate struct {
	*generator
	from, to int64
	checked  []string // the statements whose recorded answers show such ids, so that the rehearsal checks them
	listed   bool     // one of those selects the column itself
	drawn    bool     // the recording inserts such a row
}

// DoubtAnswer is for engine.Image.
func (m *image) DoubtAnswer(r *engine.Request, answer []byte) *engine.Doubt {
	for _, e := range m.estimates {
		if e.isShownBy(r, answer) && !slices.Contains(e.checked, r.Statement) || !e.listed && (e.mayDecide(r, m.catalog) || e.isCopiedBy(r, m.catalog)) {
			return &engine.Doubt{
				Why:    fmt.Sprintf("it may show or compare a new %s of %s, and neither the WAL nor a recorded answer says exactly where that sequence was", e.column, e.table),
				Remedy: engine.ApplyLive,
			}
		}
	}
	return cmp.Or(m.doubtChance(r, answer), m.doubtLocale(r, answer), m.doubtZone(r), m.doubtPick(r, answer), m.doubtRights(r))
}

var (
	// followed matches the volatile functions that a copy does as the real server would: those of sequences, locks, the clock and the session.
	followed = regexp.MustCompile(`^((next|set|curr|last)val|clock_timestamp|timeofday|pg_sleep\w*|pg_\w*advisory\w*|set_config|pg_notify)$`)
	// ownState matches what tells of the server itself, though it is not volatile.
	ownState = regexp.MustCompile(`^(tablesample|xmin|pg_stat\w*|pg_locks|pg_backend_pid|(txid|pg)_current\w*|inet_(client|server)_\w+|pg_(postmaster_start|conf_load)_time)$`)
	makesID  = regexp.MustCompile(`^(gen_random|uuid_generate|uuidv)`)
)

// isUnfollowed reports whether a word of SQL gives something that a copy cannot give as the real server would.
func (c *catalog) isUnfollowed(word string) bool {
	return c.volatile[word] && !followed.MatchString(word) || ownState.MatchString(word)
}

// isByChance reports whether such a word may decide a statement. A new row's random id decides nothing, unless it is sorted by.
func (c *catalog) isByChance(words []string) bool {
	isSorting := false
	return slices.ContainsFunc(words, func(word string) bool {
		isSorting = isSorting || word == "order"
		return c.isUnfollowed(word) && (isSorting || !makesID.MatchString(word))
	})
}

// doubtChance doubts the answer to a statement that chance decides, or the server's own state, or that may show or test a random default
// which the real server gave a recorded row, and no INSERT returned.
func (m *image) doubtChance(r *engine.Request, answer []byte) *engine.Doubt {
	if detailOf(r).byChance {
		return &engine.Doubt{Why: "it depends on chance, or on the server's own state", Remedy: engine.ApplyLive}
	}
	for _, g := range m.unreturned {
		if g.mayBeReadBy(r, answer, m.catalog) {
			return &engine.Doubt{Why: fmt.Sprintf("it may show or test a %s of %s that the store picked at random, and that no INSERT returned", g.column, g.table), Remedy: engine.ApplyLive}
		}
	}
	return nil
}

// mayBeReadBy reports whether a request may depend on the column's values in rows other than those that it inserts.
func (g *generator) mayBeReadBy(r *engine.Request, answer []byte, c *catalog) bool {
	words, column := wordsIn(r), strings.ToLower(g.column)
	switch {
	case !slices.Contains(r.Subjects, g.subject()), r.Ends && detailOf(r).statements == 1, !c.isUsedBy(r, g.subject()):
		return false
	case len(words) > 0 && isPlainInsert(words) && !slices.Contains(words, "conflict"):
		return false
	}
	words = slices.Clone(detailOf(r).words)
	if returning := slices.Index(words, "returning"); returning > 0 && words[0] == "insert" && !slices.Contains(words, "conflict") {
		words = words[:returning]
	}
	for i, word := range words {
		if word == column && g.isID() && isLookedUp(words, i) {
			words[i] = ""
		}
	}
	namesColumn := func(words []string) bool { return slices.Contains(words, column) }
	if c.involvesBy(words, c.triggers, namesColumn) {
		return true
	}
	isUnseen := detailOf(r).statements > 1 || !slices.Contains(words, g.subject())
	return (len(rowsIn(answer)) > 0 || len(r.Changes) > 0) && (hasWholeRows(words) || isUnseen && g.mayBeShownBy(r))
}

var idMaker = regexp.MustCompile(`uuid|md5|gen_random`)

// isID reports whether the generator's values are too many to guess. A client that names one has then read it, and the rehearsal checks that read.
func (g *generator) isID() bool { return g.random && idMaker.MatchString(g.expression) }

// isLookedUp reports whether the column at some word is in a condition that gives it a parameter or a constant, alone or in a row.
func isLookedUp(words []string, at int) bool {
	rest := words[at+1:]
	for len(rest) > 2 && rest[0] == "," {
		rest = rest[2:]
	}
	if len(rest) > 0 && rest[0] == ")" {
		rest = rest[1:]
	}
	if len(rest) > 2 && rest[1] == "(" {
		rest = []string{rest[0], rest[2]}
	}
	return slices.Contains(words[:at], "where") && len(rest) > 1 && (rest[0] == "=" || rest[0] == "in") && strings.IndexAny(rest[1], "$'") == 0
}

// hasWholeRows reports whether some words may ask for those.
func hasWholeRows(words []string) bool {
	for i, word := range words {
		if word == "*" && i > 0 && words[i-1] != "(" || strings.Contains(word, "json") {
			return true
		}
	}
	return false
}

// doubtStoredPicks doubts the tables in which a recorded statement may have left what the copy picks otherwise.
func (m *image) doubtStoredPicks() {
	for _, r := range m.recording.Requests {
		if r.Restored {
			continue
		}
		copiesDefault := len(r.Changes) > 1 && slices.ContainsFunc(m.unreturned, func(g *generator) bool {
			return g.isSelectedBy(wordsIn(r)) && g.mayBeReadBy(r, r.Answer, m.catalog)
		})
		if detailOf(r).storesPick || copiesDefault {
			m.doubt(r.Changes, r.Sent, &engine.Doubt{Why: r.Text + " may have stored there what the store picked at random", Remedy: engine.ApplyLive, Constant: true})
		}
	}
}

// isCopiedBy reports whether a request may store the ids in another table, by a query or a trigger.
func (e *estimate) isCopiedBy(r *engine.Request, c *catalog) bool {
	table, column := e.subject(), strings.ToLower(e.column)
	if !e.drawn && e.from != 1 || !slices.Contains(r.Subjects, table) || !slices.ContainsFunc(r.Changes, func(other string) bool { return other != table && c.tables[other] != "" }) {
		return false
	}
	byTrigger := slices.ContainsFunc(c.fires[table], func(word string) bool { return slices.Contains(c.uses[word], column) })
	return byTrigger || slices.Contains(wordsIn(r), "select") && e.mayBeShownBy(r)
}

// estimate notes that a column's ids from some value on may not be the real ones.
func (p *pinner) estimate(g *generator, draws []draw, from int64) {
	e := estimate{generator: g, from: from, to: from + logged, drawn: len(draws) > 0} // a rerun may draw more than the recording
	for _, d := range draws {
		e.to += 2 * d.count
	}
	for _, r := range p.server.recording.Requests {
		if !r.Restored && e.isShownBy(r, r.Answer) {
			e.checked, e.listed = union(e.checked, []string{r.Statement}), e.listed || g.isSelectedBy(detailOf(r).words)
		}
	}
	if len(draws) > 0 {
		p.markRandom(g)
	}
	for _, r := range p.server.recording.Requests {
		if !r.Restored && !e.listed && e.isCopiedBy(r, p.server.catalog) {
			copies := slices.DeleteFunc(slices.Clone(r.Changes), func(table string) bool { return table == e.subject() })
			p.server.doubt(copies, r.Sent, &engine.Doubt{
				Why: fmt.Sprintf("%s may have copied a new %s of %s, which the copy can only estimate", r.Text, e.column, e.table), Remedy: engine.ApplyLive, Constant: true,
			})
		}
	}
	p.server.estimates = append(p.server.estimates, e)
}

// markRandom marks the recorded requests that may show a value of a column which the copy cannot generate again.
func (p *pinner) markRandom(g *generator) {
	for _, r := range p.server.recording.Requests {
		r.Random = r.Random || g.mayBeShownBy(r)
	}
}

var digits = regexp.MustCompile(`\d+`)

func (e *estimate) isShownBy(r *engine.Request, answer []byte) bool {
	if !e.mayBeShownBy(r) {
		return false
	}
	holds := func(n int64) bool { return e.from <= n && n <= e.to }
	for _, row := range rowsIn(answer) {
		for i, value := range row {
			text := timestamp.ReplaceAllString(string(value), "")
			if formatOf(detailOf(r).formats, i) == 1 && holds(integerIn(value, true)) ||
				slices.ContainsFunc(digits.FindAllString(text, -1), func(number string) bool { return holds(integerIn([]byte(number), false)) }) {
				return true
			}
		}
	}
	return false
}

var inequality = regexp.MustCompile(`^([<>]=?|between)$`)

// mayDecide reports whether a request may compare the ids with a bound, as a poll does with its cursor, or with one that may be among them.
// A table that is empty may have had any ids before, so a view or a function of it counts too.
func (e *estimate) mayDecide(r *engine.Request, c *catalog) bool {
	words, column, wasEmpty := detailOf(r).words, strings.ToLower(e.column), e.from == 1
	if !e.drawn && !wasEmpty || !slices.Contains(r.Subjects, e.subject()) {
		return false
	}
	isAmong := func(text string) bool {
		n := integerIn([]byte(text), false)
		return e.from <= n && n <= e.to
	}
	for i, word := range words {
		if word == "=" || word == "in" {
			beside := words[max(i-1, 0):min(i+2, len(words))]
			if slices.Contains(beside, column) && slices.ContainsFunc(slices.Concat(words[i:], r.Values), isAmong) {
				return true
			}
		}
		if inequality.MatchString(word) && slices.Contains(words[max(i-1, 0):min(i+2, len(words))], column) || wasEmpty && slices.Contains(c.uses[word], column) {
			return true
		}
	}
	return false
}

// isSelectedBy reports whether a statement has the column, or whole rows, in its first list and outside any call.
func (g *generator) isSelectedBy(words []string) bool {
	for i := 1; i < slices.Index(words, "from"); i++ {
		if (words[i] == "*" || words[i] == strings.ToLower(g.column)) && words[i-1] != "(" {
			return true
		}
	}
	return false
}

func (g *generator) subject() string {
	return strings.Join(slices.Concat(stores.Words(g.table)...), "")
}

// mayBeShownBy reports whether a request may return the generator's column. One that names the table does only if it
// also names the column, other than to sort by it, or asks for whole rows.
func (g *generator) mayBeShownBy(r *engine.Request) bool {
	d, table := detailOf(r), g.subject()
	if !slices.Contains(r.Subjects, table) || r.Ends && d.statements == 1 {
		return false
	}
	sorting := false
	for i, word := range d.words[min(1, len(d.words)):] {
		before := d.words[i]
		sorting = word == "order" || sorting && word != ")"
		isWholeRow := word == "*" && before != "(" || strings.Contains(word, "json")
		if isWholeRow || word == strings.ToLower(g.column) && !sorting {
			return true
		}
	}
	return d.statements > 1 || !slices.Contains(d.words, table)
}

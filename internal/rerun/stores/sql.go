package stores

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// This file is a grammar of the plain forms of SELECT, INSERT, UPDATE and DELETE, each on one table. A statement is understood
// only if the grammar takes it to its last token. Any other may touch everything. Its rows widen a scope, and never excuse a guess.

var (
	// sqlFunctions give a result that depends on their arguments alone, or that any run might give.
	sqlFunctions = setOf(`abs any array_agg avg bool_and bool_or ceil coalesce concat count date_trunc floor gen_random_uuid greatest json_agg
		json_build_object jsonb_agg jsonb_build_object jsonb_set least length lower max min nullif random round string_agg sum to_timestamp trim upper`)
	sqlClocks = setOf(`clock_timestamp current_date current_time current_timestamp localtime localtimestamp now statement_timestamp timeofday
		transaction_timestamp 'now' 'today' 'tomorrow' 'yesterday'`)
	// sqlKeywords are never taken for names. They may come before a parenthesis without calling anything.
	sqlKeywords = setOf(`all and array as asc between by case cast collate cross desc distinct else end except exists fetch filter for from full group
		having ilike in inner intersect into is join lateral left like limit natural not offset on only or order over returning right select set some
		table tablesample then union using values when where window with`)
	sqlOperators = setOf("= <> != < > <= >= + - * / % || -> ->> like ilike")
	// sqlExactCasts leave a parameter's value as it is.
	sqlExactCasts = setOf("bigint int int4 int8 integer text uuid varchar")
)

// A parser reads one statement. Once it has failed, it takes no more tokens.
type parser struct {
	tokens     []token
	parameters []value
	at         int
	failed     bool

	op     *op
	column string // that the values which are being read belong to, if that is known
	stores bool   // they are stored, and not compared or returned
}

// parseSQL returns what a statement does.
func parseSQL(tokens []token, parameters []value) *op {
	p := &parser{tokens: tokens, parameters: parameters, op: &op{scope: scope{tables: []string{}}}}
	switch {
	case p.take("select"):
		p.selection()
	case p.take("insert", "into"):
		p.insertion()
	case p.take("update"):
		p.update()
	case p.take("delete", "from"):
		p.op.verb = deletes
		p.table()
		p.op.scope.fixed = p.where()
		p.returning()
	}
	if p.failed || p.at < len(tokens) {
		p.op = p.notUnderstood()
	} else {
		p.op.writes = p.op.verb != selects
	}
	return p.op
}

// notUnderstood returns the op of any other statement. It may write, unless it is a query that calls no unknown function and takes no lock.
func (p *parser) notUnderstood() *op {
	o := &op{writes: p.tokens[0].text != "select" && p.tokens[0].text != "with", readsClock: slices.ContainsFunc(p.parameters, value.isClock)}
	for i, t := range p.tokens {
		isCall := (t.kind == wordToken || t.kind == nameToken) && i+1 < len(p.tokens) && p.tokens[i+1].text == "("
		isBuiltIn := (sqlKeywords[t.text] || sqlFunctions[t.text] || sqlClocks[t.text]) && (i == 0 || p.tokens[i-1].text != ".")
		o.writes = o.writes || isCall && !isBuiltIn || t.kind == invalidToken || t.kind == wordToken && sqlWrites[t.text]
		o.readsClock = o.readsClock || sqlClocks[t.text] || strings.Contains(t.text, clockMark)
	}
	o.writesClock = o.writes && o.readsClock
	return o
}

var sqlWrites = setOf("delete insert into merge share update")

func (p *parser) peek(ahead int) token {
	if p.failed || p.at+ahead >= len(p.tokens) {
		return token{}
	}
	return p.tokens[p.at+ahead]
}

// take passes some keywords or symbols if they all come next, and reports whether they do.
func (p *parser) take(texts ...string) bool {
	for i, text := range texts {
		if t := p.peek(i); t.text != text || t.kind != wordToken && t.kind != symbolToken {
			return false
		}
	}
	p.at += len(texts)
	return true
}

// takeAny is take for the first of some phrases that comes next.
func (p *parser) takeAny(phrases ...string) bool {
	next := p.peek(0).text
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.HasPrefix(phrase, next) && p.take(strings.Fields(phrase)...) })
}

func (p *parser) require(holds bool) { p.failed = p.failed || !holds }

func (p *parser) list(item func()) {
	item()
	for p.take(",") {
		item()
	}
}

func (p *parser) parenthesized(item func()) {
	p.require(p.take("("))
	p.list(item)
	p.require(p.take(")"))
}

func (p *parser) atName() bool {
	t := p.peek(0)
	return t.kind == nameToken || t.kind == wordToken && !sqlKeywords[t.text]
}

func (p *parser) name() string {
	p.require(p.atName())
	text := p.peek(0).text
	p.at++
	return text
}

func (p *parser) names() (all []string) {
	p.parenthesized(func() { all = append(all, p.name()) })
	return all
}

func (p *parser) alias() {
	if p.take("as") || p.atName() {
		p.name()
	}
}

// table reads the statement's table. The server's own change with every statement.
func (p *parser) table() {
	p.take("public", ".")
	name := p.name()
	if p.take(".") {
		name += "." + p.name()
	}
	p.require(!strings.HasPrefix(name, "pg_") && !strings.HasPrefix(name, "information_schema."))
	p.op.scope.tables = []string{name}
	p.alias()
}

func (p *parser) outputs() {
	p.list(func() {
		p.expression()
		p.alias()
	})
}

func (p *parser) selection() {
	p.op.verb = selects
	p.take("distinct")
	p.outputs()
	if !p.take("from") {
		return
	}
	p.table()
	p.op.scope.fixed = p.where()
	for p.takeAny("group by", "order by") {
		p.list(func() {
			p.expression()
			p.takeAny("asc", "desc")
			p.takeAny("nulls first", "nulls last")
		})
	}
	for p.takeAny("limit", "offset") {
		p.amount()
	}
	if p.takeAny("for update", "for no key update", "for share", "for key share") {
		p.op.verb = locks
		p.takeAny("nowait", "skip locked")
	}
}

func (p *parser) insertion() {
	p.op.verb = inserts
	p.table()
	var columns []string
	if p.peek(0).text == "(" {
		columns = p.names()
	}
	p.require(p.take("values"))
	p.op.scope.fixed = p.row(columns)
	for p.take(",") {
		row := p.row(columns)
		maps.DeleteFunc(p.op.scope.fixed, func(column string, v value) bool { return row[column] != v })
	}
	if p.take("on", "conflict") {
		p.onConflict()
	}
	p.returning()
}

// row reads one row of an INSERT, and returns its known values by column.
func (p *parser) row(columns []string) map[string]value {
	row := map[string]value{}
	p.stores = true
	p.parenthesized(func() {
		p.column = ""
		if len(columns) > 0 {
			p.column, columns = columns[0], columns[1:]
		}
		if e := p.expression(); e.value != nil && p.column != "" {
			row[p.column] = *e.value
		}
	})
	p.stores, p.column = false, ""
	return row
}

// onConflict reads the rest of an upsert. That may touch an older row, which shares only the conflict's columns.
func (p *parser) onConflict() {
	p.op.verb = upserts
	var target []string
	if p.peek(0).text == "(" {
		target = p.names()
	}
	maps.DeleteFunc(p.op.scope.fixed, func(column string, _ value) bool { return !slices.Contains(target, column) })
	if p.op.updatesOlderRow = !p.take("do", "nothing"); p.op.updatesOlderRow {
		p.require(p.take("do", "update"))
		for _, column := range p.assignments() {
			delete(p.op.scope.fixed, column)
		}
		p.where()
	}
}

func (p *parser) update() {
	p.op.verb = updates
	p.table()
	changed := p.assignments()
	p.op.scope.fixed = p.where()
	for _, column := range changed {
		delete(p.op.scope.fixed, column)
	}
	p.returning()
}

// assignments reads a SET clause, and returns its columns.
func (p *parser) assignments() (columns []string) {
	p.require(p.take("set"))
	p.stores = true
	p.list(func() {
		p.column = p.name()
		p.require(p.take("="))
		columns = append(columns, p.column)
		p.expression()
	})
	p.stores, p.column = false, ""
	return columns
}

func (p *parser) returning() {
	if p.take("returning") {
		p.outputs()
	}
}

// where reads a WHERE clause, if there is one, and returns the columns that it fixes.
func (p *parser) where() map[string]value {
	if !p.take("where") {
		return nil
	}
	return p.expression().fixes
}

// An expression has at most one of these set, by its form.
type expression struct {
	column string
	value  *value
	fixes  map[string]value // it is true only of rows that have these
}

func (p *parser) expression() expression {
	e := p.conjunction()
	for p.take("or") {
		p.conjunction()
		e = expression{}
	}
	return e
}

func (p *parser) conjunction() expression {
	e := p.term()
	for p.take("and") {
		fixes := map[string]value{}
		maps.Copy(fixes, e.fixes)
		maps.Copy(fixes, p.term().fixes)
		e = expression{fixes: fixes}
	}
	return e
}

// term reads operands and the operators between them. Precedence does not matter, since only a term with one operator has a form.
func (p *parser) term() expression {
	if p.take("not") {
		p.term()
		return expression{}
	}
	e, outer := p.operand(), p.column
	if e.column != "" {
		p.column = e.column
	}
	for {
		left, operator := e, p.peek(0).text
		e = expression{}
		switch {
		case p.takeAny("is not", "is"):
			p.require(p.takeAny("null", "true", "false"))
		case p.takeAny("not in", "in"):
			p.parenthesized(func() { p.expression() })
		case p.takeAny("+", "-"):
			p.amount()
		case sqlOperators[operator] && p.take(operator):
			if right := p.operand(); operator == "=" && left.column != "" && right.value != nil {
				e.fixes = map[string]value{left.column: *right.value}
			}
		default:
			p.column = outer
			return left
		}
	}
}

// amount is operand for one that names no row.
func (p *parser) amount() expression {
	named := len(p.op.values)
	e := p.operand()
	p.op.values = p.op.values[:named]
	return e
}

func (p *parser) operand() expression {
	e := p.primary()
	for p.take("::") {
		if !sqlExactCasts[p.name()] || e.value == nil {
			e = expression{}
		}
	}
	return e
}

func (p *parser) primary() (e expression) {
	t := p.peek(0)
	switch {
	case p.take("count", "(", "*", ")"), p.take("default"), p.take("*"):
	case p.take("-"), p.peek(1).kind == stringToken && p.takeAny("interval", "date", "timestamp", "timestamptz"):
		p.amount()
	case p.take("("):
		e = p.expression()
		p.require(p.take(")"))
	case p.takeAny("null", "true", "false"):
		e.value = &value{shown: t.text}
	case t.kind == stringToken:
		return p.constant(literal(t.text[1 : len(t.text)-1]))
	case t.kind == numberToken:
		return p.constant(literal(t.text))
	case t.kind == parameterToken:
		n, _ := strconv.Atoi(t.text[1:]) // a number that is too large fails below
		p.require(n >= 1 && n <= len(p.parameters))
		if !p.failed {
			return p.constant(p.parameters[n-1])
		}
	case t.kind == wordToken && sqlClocks[t.text]:
		e = p.constant(value{shown: clockMark})
		p.take("(", ")")
	case sqlFunctions[t.text] && p.take(t.text, "("):
		if !p.take(")") {
			p.take("distinct")
			p.list(func() { p.expression() })
			p.require(p.take(")"))
		}
	default:
		e.column = p.name()
		if !p.take(".", "*") && p.take(".") {
			e.column = p.name()
		}
	}
	return e
}

// constant passes a token that stands for a value.
func (p *parser) constant(v value) expression {
	p.at++
	if v.isClock() {
		p.op.readsClock, p.op.writesClock = p.op.readsClock || !p.stores, p.op.writesClock || p.stores
	}
	if v.text != "" {
		p.op.values = append(p.op.values, cell{p.column, v.text})
	}
	return expression{value: &v}
}

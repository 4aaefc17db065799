package stores

import (
	"maps"
	"slices"
	"strconv"
)

// A Confined is a statement on one table, whose every row has one value in each of some columns, both before and after it.
// That says nothing of the rows that an INSERT collides with, or of what a view or a trigger makes of it. Only a catalog can.
type Confined struct {
	Table string
	Fixed map[string]Operand // by column
	// Blind says that it inserts one row or adds to one, and so answers alike whatever the table holds.
	Blind bool
}

// An Operand is a parameter, from 1 on, or else a literal in lower case.
type Operand struct {
	Parameter int
	Text      string
	Quoted    bool
}

// ConfineSQL reports false unless some SQL is one statement that the grammar understands, with no cast.
func ConfineSQL(sql string) (Confined, bool) {
	statements := splitSQL(sql)
	if len(statements) != 1 || slices.Contains(statements[0], token{symbolToken, "::"}) {
		return Confined{}, false
	}
	// Each operand becomes a parameter whose text is its place.
	tokens, operands := slices.Clone(statements[0]), map[string]Operand{}
	var places []value
	for i, t := range tokens {
		var operand Operand
		switch t.kind {
		case parameterToken:
			operand.Parameter, _ = strconv.Atoi(t.text[1:]) // the server refuses one that is too large
		case stringToken:
			operand = Operand{Text: t.text[1 : len(t.text)-1], Quoted: true}
		case numberToken:
			operand = Operand{Text: t.text}
		default:
			continue
		}
		name := "$" + strconv.Itoa(len(places)+1)
		tokens[i], operands[name], places = token{parameterToken, name}, operand, append(places, value{text: name})
	}
	conflict := slices.Index(tokens, token{wordToken, "conflict"})
	o := parseSQL(tokens, places)
	if o.verb == notUnderstood || len(o.scope.tables) != 1 {
		return Confined{}, false
	}
	c, fixed := Confined{Table: o.scope.tables[0], Fixed: map[string]Operand{}}, o.scope.fixed
	if o.verb == upserts { // whose scope has only the columns that it shares with an older row
		action := tokens[conflict:]
		action = action[slices.Index(action, token{wordToken, "do"})+1:]
		fixed = parseSQL(tokens[:conflict-1], places).scope.fixed
		maps.DeleteFunc(fixed, func(column string, _ value) bool { return isAssigned(action, column) })
		c.Blind = action[0].text == "update" && onlyAdds(action) && !slices.ContainsFunc(tokens[:conflict], func(t token) bool { return t.text == "default" })
	}
	for column, v := range fixed {
		if operand, ok := operands[v.text]; ok {
			c.Fixed[column] = operand
		}
	}
	return c, true
}

func isAssigned(tokens []token, column string) bool {
	for i, t := range tokens[:len(tokens)-1] {
		if t.text == column && tokens[i+1] == (token{symbolToken, "="}) {
			return true
		}
	}
	return false
}

// onlyAdds reports whether the action of an upsert only stores values and sums, with no condition and no answer.
func onlyAdds(action []token) bool {
	return !slices.ContainsFunc(action, func(t token) bool {
		return t.kind == symbolToken && !slices.Contains([]string{"=", "+", "-", ",", "."}, t.text) || t.kind == wordToken && (t.text == "where" || t.text == "returning")
	})
}

package postgres

import (
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A kept incident has only some rows of a table: all in which one of some columns has one of some values. So a new statement has the
// rows that it needs only if, wherever it names the table, its condition gives such a column such a value. A join gives a column
// whatever another table holds, and the text of a view or a function is not looked into.

// looksUpKept reports whether a request is seen to need only the kept rows of a table.
func (c *catalog) looksUpKept(r *engine.Request, table string, kept *engine.Rows) bool {
	isKept := func(word string) bool {
		n, err := strconv.Atoi(strings.TrimPrefix(word, "$"))
		switch {
		case word[0] == '$' && err == nil && detailOf(r).statements > 1: // whose parameters are listed together
			return !slices.ContainsFunc(r.Values, func(v string) bool { return !slices.Contains(kept.Values, strings.Trim(v, "'")) })
		case word[0] == '$' && err == nil:
			return 0 < n && n <= len(r.Values) && slices.Contains(kept.Values, strings.Trim(r.Values[n-1], "'"))
		}
		return (err == nil || word[0] == '\'') && slices.Contains(kept.Values, strings.Trim(word, "'"))
	}
	for _, words := range stores.Words(r.Statement) {
		namesInside := func(inner []string) bool {
			return !slices.Equal(inner, words) && slices.ContainsFunc(inner, func(word string) bool { return c.tables[word] == table })
		}
		if c.involves(words, len(r.Changes) > 0, namesInside) {
			return false
		}
		for i, word := range words {
			if c.tables[word] != table || i > 0 && words[i-1] == "into" && words[0] != "merge" {
				continue
			}
			condition, isAlone := conditionAfter(words[i+1:])
			from, _ := queryBefore(words, i)
			isJoinedToUpdate := i > 0 && words[i-1] == "from" && slices.Contains(words[from:i], "set")
			if !isAlone || isJoinedToUpdate || i == 0 || !slices.Contains([]string{"from", "update", "only"}, words[i-1]) || !fixes(condition, kept.Columns, isKept) {
				return false
			}
		}
	}
	return true
}

// conditionAfter returns the WHERE of the query in which some words follow a table's name, and reports whether that has no other table.
func conditionAfter(words []string) (condition []string, isAlone bool) {
	clause, depth := "from", 0
	for _, word := range words {
		depth += map[string]int{"(": 1, ")": -1}[word]
		switch {
		case depth < 0, depth == 0 && slices.Contains([]string{"group", "order", "limit", "offset", "for", "returning", "union", "except", "intersect"}, word):
			return condition, true
		case clause == "where":
			condition = append(condition, word)
		case depth > 0:
		case word == "where", word == "set":
			clause = word
		case word == "join", word == "using", word == "from", word == "," && clause == "from":
			return nil, false
		}
	}
	return condition, true
}

// fixes reports whether every row that meets a condition has a kept value in one of some columns.
func fixes(condition, columns []string, isKept func(word string) bool) bool {
	holds := func(part []string) bool { return fixes(part, columns, isKept) }
	if parts := splitAt(condition, "or"); len(parts) > 1 {
		return !slices.ContainsFunc(parts, func(part []string) bool { return !holds(part) })
	}
	if parts := splitAt(condition, "and"); len(parts) > 1 {
		return slices.ContainsFunc(parts, holds)
	}
	switch n := len(condition); {
	case n > 2 && condition[0] == "(" && condition[n-1] == ")" && !slices.Contains(condition[:2], "select"):
		return holds(condition[1 : n-1])
	case n == 3 && condition[1] == "=":
		return slices.Contains(columns, condition[0]) && isKept(condition[2]) || slices.Contains(columns, condition[2]) && isKept(condition[0])
	case n > 4 && condition[1] == "in" && condition[2] == "(" && slices.Contains(columns, condition[0]):
		return !slices.ContainsFunc(condition[3:n-1], func(word string) bool { return word != "," && !isKept(word) })
	}
	return false
}

// splitAt splits some words at an operator, outside any parentheses.
func splitAt(words []string, operator string) (parts [][]string) {
	depth, from := 0, 0
	for i, word := range words {
		depth += map[string]int{"(": 1, ")": -1}[word]
		if depth == 0 && word == operator {
			parts, from = append(parts, words[from:i]), i+1
		}
	}
	return append(parts, words[from:])
}

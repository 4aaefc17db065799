package stores

import (
	"regexp"
	"slices"
)

var (
	// sqlMeasures compare or subtract what is on their two sides, and sqlTimeFunctions take times.
	sqlMeasures      = setOf("< > <= >= - between overlaps")
	sqlTimeFunctions = setOf("age date_bin date_part date_trunc extract to_char tsrange tstzrange")
	plainName        = regexp.MustCompile(`^[\pL_]`)
	plainAmount      = regexp.MustCompile(`^[$.]?\d`)
)

// measuredNames returns the names that any statement may use as times, without returning them or reading the clock.
// What is compared with a number is no time, and a parameter that is one counts as a reading of the clock.
func measuredNames(tokens []token) (names []string) {
	words := wordsOf(tokens)
	// addOperand adds the names from one word on, up to a keyword or a comma outside any parenthesis that it has entered.
	addOperand := func(at, step int) {
		for depth := 0; 0 <= at && at < len(words); at += step {
			switch word := words[at]; {
			case word == "(":
				depth += step
			case word == ")":
				depth -= step
			case sqlKeywords[word], word == ",":
				if depth <= 0 {
					return
				}
			case plainName.MatchString(word) && !sqlFunctions[word]:
				names = append(names, word)
			}
		}
	}
	for i := 1; i+1 < len(words); i++ {
		if sqlTimeFunctions[words[i]] {
			addOperand(i+1, 1)
		} else if sqlMeasures[words[i]] && !plainAmount.MatchString(words[i+1]) {
			addOperand(i-1, -1)
			addOperand(i+1, 1)
		}
	}
	return names
}

// measuresDefaultOf reports whether a statement may use as a time a column that a write left to its default or to a trigger, which may store now().
func (o *op) measuresDefaultOf(w *op) bool {
	return (w.addsRows() || w.verb == updates || w.verb == notUnderstood) && o.scope.overlaps(w.scope) &&
		slices.ContainsFunc(o.measured, func(name string) bool { return !slices.Contains(w.given, name) })
}

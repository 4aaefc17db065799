package postgres

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// doubtLacking doubts the answer to a request that may reach a row which the dump lacks.
func (m *image) doubtLacking(r *engine.Request) *engine.Doubt {
	for _, write := range m.lacking {
		if intersects(write.Changes, r.Subjects) && mayReach(r, write) {
			return &engine.Doubt{Why: "the dump lacks " + write.Text + ", whose transaction began before the window", Remedy: engine.EarlierWindow}
		}
	}
	return nil
}

// mayReach reports whether a request may touch a write's rows. Other values rule that out only if they are of the same column.
// A commit has no rows but those of its transaction's statements, which are judged by themselves.
func mayReach(r, write *engine.Request) bool {
	isCommit := func(r *engine.Request) bool { return r.Ends && detailOf(r).statements == 1 }
	return mayShareRow(write, r) || !isCommit(write) && !isCommit(r) && !intersects(keysOf(detailOf(write)), keysOf(detailOf(r)))
}

// keysOf returns the columns that have a given value in every row which a statement touches.
func keysOf(d *detail) (columns []string) {
	words := d.words
	if d.statements != 1 || intersects(words[1:], []string{"select", "join", "using", "or", "not", "conflict"}) {
		return nil
	}
	if into := target(d); into != nil {
		return slices.DeleteFunc(slices.Clone(into[1:]), func(word string) bool { return !sqlName.MatchString(word) })
	}
	from, where := slices.Index(words, "from"), slices.Index(words, "where")
	if where < 0 || from >= 0 && (words[0] == "update" || from > where || slices.Contains(words[from:where], ",")) {
		return nil
	}
	for i := where + 1; i+2 < len(words); i++ {
		if words[i+1] == "=" && strings.IndexAny(words[i+2], "$'") == 0 {
			columns = append(columns, words[i])
		}
	}
	return columns
}

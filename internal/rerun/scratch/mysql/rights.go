package mysql

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A copy lets anyone do anything, and the real server may refuse a statement that the recording lacks. So that needs evidence.
// A snapshot has the accounts. If each that may use a database may write all of it, no right is in doubt. If some may not, the recording
// must show the same kind of statement on the same table. A dump has no accounts, and the recording must show that kind on some table;
// unless it shows it on the same one, that is a premise.

// rights are what is known of them.
type rights struct {
	hasAccounts, areLimited bool
	shown                   map[[2]string]bool // by verb and table, which is "" for any
}

// readAccounts looks at the grants, if the backup has any.
func (m *image) readAccounts(admin *client) {
	const all, some = "concat(select_priv, insert_priv, update_priv, delete_priv)", " where user not in ('', 'PUBLIC', 'mariadb.sys') and user not like 'mysql.%'"
	grants, err := admin.run("select " + all + " from mysql.user" + some + " union all select " + all + " from mysql.db" + some + " union all select 'table' from mysql.tables_priv" + some)
	m.rights.hasAccounts = err == nil
	m.rights.areLimited = slices.ContainsFunc(slices.Concat(grants...), func(granted string) bool { return granted != "YYYY" && granted != "NNNN" })
}

// needs returns the verbs and tables of a request's own statements. Routines, views and triggers run with the rights of their definers.
func (m *image) needs(r *engine.Request) (all [][2]string) {
	for statement := range strings.SplitSeq(r.Statement, ";") {
		words := strings.Fields(statement)
		if len(words) == 0 || !r.IsAboutData() || words[0] != "select" && !slices.Contains(writing, words[0]) {
			continue
		}
		verbs := words[:1:1]
		if slices.Contains(words, "duplicate") {
			verbs = append(verbs, "update")
		}
		for _, verb := range verbs {
			all = append(all, [2]string{verb, ""})
			for _, word := range words {
				if m.tables[word] {
					all = append(all, [2]string{verb, word})
				}
			}
		}
	}
	return all
}

// noteRights takes a recorded request.
func (m *image) noteRights(r *engine.Request) {
	const denied = "42000" // the state of every such refusal
	if len(r.Answer) > headerSize && (r.Answer[headerSize] != refusal || !strings.Contains(string(r.Answer), denied)) {
		for _, right := range m.needs(r) {
			m.rights.shown[right] = true
		}
	}
}

// doubtRights doubts the answer to a statement that the real server may refuse. A service that uses a store is taken to be let read it.
func (m *image) doubtRights(r *engine.Request) *engine.Doubt {
	if m.rights.hasAccounts && !m.rights.areLimited {
		return nil
	}
	for _, right := range m.needs(r) {
		if !m.rights.shown[right] && right != [2]string{"select", ""} && (right[1] == "" || m.rights.areLimited) {
			why := "neither the backup nor the recording shows that its account may " + strings.TrimSpace(right[0]+" "+right[1])
			return &engine.Doubt{Why: why, Remedy: "give a snapshot, or pull a window that has such a statement"}
		}
	}
	return nil
}

// Premise is for engine.Premised.
func (m *image) Premise(r *engine.Request) string {
	if m.runsEvents && m.mayLackEvents {
		return "no scheduled event runs, which a dump shows only with --events"
	}
	for _, right := range m.needs(r) {
		if !m.rights.hasAccounts && right[1] != "" && !m.rights.shown[right] {
			return "its account may " + right[0] + " on " + right[1]
		}
	}
	return ""
}

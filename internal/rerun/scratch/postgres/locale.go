package postgres

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A copy that is made from a dump has the C locale, and the real store may have any.

const listTextColumns = `select lower(attname), lower(relname) from pg_attribute join pg_class on oid = attrelid
	where attrelid >= 16384 and attcollation = 100` // the default one

// doubtLocale doubts an answer that may depend on the locale, if that is not known.
func (m *image) doubtLocale(r *engine.Request, answer []byte) *engine.Doubt {
	words, rows := detailOf(r).words, rowsIn(answer)
	if m.fromWAL {
		return nil
	}
	isNotASCII := func(text string) bool { return utf8.ValidString(text) && utf8.RuneCountInString(text) < len(text) }
	foldsCase := intersects(words, []string{"lower", "upper", "initcap", "ilike"}) &&
		(slices.ContainsFunc(r.Values, isNotASCII) || slices.ContainsFunc(slices.Concat(rows...), func(value []byte) bool { return isNotASCII(string(value)) }))
	if !foldsCase && !m.catalog.collates(words, len(rows) > 1) && !intersects(words, m.catalog.collating) {
		return nil
	}
	return &engine.Doubt{Why: "it sorts or compares text, and a dump does not give the server's locale", Remedy: "use a base backup"}
}

// collates reports whether a statement may sort or compare a column of text. A plain ORDER BY matters only if it returns several rows.
func (c *catalog) collates(words []string, several bool) bool {
	isText := func(i int) bool { return 0 <= i && i < len(words) && intersects(c.texts[words[i]], words) }
	for i, word := range words {
		switch {
		case word == "order" && (several || intersects(words[i:], []string{"limit", "fetch", "offset", ")"}) || slices.Contains(words, "distinct")):
			for j := i; j < len(words) && !slices.Contains([]string{"limit", "for", "returning", "from", "where"}, words[j]); j++ {
				if isText(j) {
					return true
				}
			}
		case (word == "min" || word == "max") && isText(i+2):
			return true
		case (word == "between" || strings.TrimSuffix(word, "=") == "<" || strings.TrimSuffix(word, "=") == ">") && (isText(i-1) || isText(i+1)):
			return true
		}
	}
	return false
}

// timeZoneSetting is for a backup that lacks the server's configuration. It gives the zone that a recorded login was told,
// unless that login chose it, or else UTC.
func (m *image) timeZoneSetting() string {
	zone := ""
	for _, r := range m.recording.Requests {
		if r.Login && !setsTimeZone(m.startupOf(r.Conn)) {
			zone = cmp.Or(settingsIn(r.Answer)["TimeZone"], zone)
		}
	}
	m.lacksZone = zone == ""
	return "timezone = '" + quoteSetting.Replace(cmp.Or(zone, "UTC")) + "'\n"
}

const listTimeColumns = `select lower(attname), lower(relname) from pg_attribute join pg_class on oid = attrelid
	where attrelid >= 16384 and format_type(atttypid, null) ~ 'time|date|tstz|tsrange'`

// doubtZone doubts the answer to a statement that involves any date or time, if the zone is not known.
func (m *image) doubtZone(r *engine.Request) *engine.Doubt {
	if !m.lacksZone || setsTimeZone(m.startupOf(r.Conn)) || !m.catalog.involves(wordsIn(r), len(r.Changes) > 0, m.catalog.hasTime) {
		return nil
	}
	return &engine.Doubt{Why: "it may depend on the server's time zone, which neither the backup nor a recorded login gives", Remedy: "use a base backup that has postgresql.conf"}
}

// wordsIn returns those of all a request's statements.
func wordsIn(r *engine.Request) []string {
	return slices.Concat(append(stores.Words(r.Statement), detailOf(r).words)...)
}

var timeWord = regexp.MustCompile(`^(date|time|timetz|timestamp|timestamptz|now|age|extract|to_char|to_date|to_timestamp|timezone|timeofday|(date|current|local|make)_?(date|time|trunc|part|bin)\w*|\w+_timestamp)$`)

// hasTime reports whether some words name a column, a type or a function of time, or ask for whole rows that have such a column.
func (c *catalog) hasTime(words []string) bool {
	if slices.ContainsFunc(words, func(word string) bool { return timeWord.MatchString(word) || intersects(c.times[word], words) }) {
		return true
	}
	return hasWholeRows(words) && slices.ContainsFunc(slices.Collect(maps.Values(c.times)), func(tables []string) bool { return intersects(tables, words) })
}

func setsTimeZone(startup map[string]string) bool {
	return strings.Contains(strings.ToLower(fmt.Sprint(startup)), "timezone") // as a parameter, or among its options
}

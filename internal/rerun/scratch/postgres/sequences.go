package postgres

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// target returns the words of an INSERT from its table up to its values, or nil if a statement has no INSERT.
func target(d *detail) []string {
	at := slices.Index(d.words, "insert") + 2
	if at < 2 || at >= len(d.words) {
		return nil
	}
	rest := d.words[at:]
	return rest[:max(slices.IndexFunc(rest, func(word string) bool { return word == "values" || word == "select" }), 1)]
}

// isGivenBy reports whether an INSERT names the generator's column, and so does not use its default.
func (g *generator) isGivenBy(d *detail) bool {
	return slices.Contains(target(d), strings.ToLower(g.column))
}

// A draw is a recorded INSERT that took values from a sequence.
type draw struct {
	*engine.Request
	first, count int64 // the first is 0 unless the statement returned it
}

// draws returns those that the image lacks, in order of sending.
func (p *pinner) draws(g *generator) (all []draw) {
	table := slices.Concat(stores.Words(g.table)...)
	for _, r := range p.server.recording.Requests {
		d := detailOf(r)
		if into := target(d); r.Restored || into == nil || !slices.Contains(table, into[0]) || g.isGivenBy(d) {
			continue
		}
		next := draw{Request: r}
		for _, tag := range outline(r.Answer) {
			_, _ = fmt.Sscanf(tag, "INSERT 0 %d", &next.count) // other tags do not count
		}
		next.count = max(next.count, 1) // one that fails has taken a value too
		if i := slices.IndexFunc(d.pins, func(p pin) bool { return p.sequence == g.sequence }); i >= 0 {
			next.first = d.pins[i].value
		}
		all = append(all, next)
	}
	return all
}

// logged is how many values the WAL takes from a sequence beyond the one that is drawn.
const logged = 32

// rewind sets a sequence to where it was at the time of the image. The WAL has it ahead, even by a draw that the image lacks.
// If no recorded INSERT returned a value, where it was is an estimate.
func (p *pinner) rewind(database string, g *generator) error {
	draws := p.draws(g)
	if !g.pinned && !p.server.fromWAL {
		return nil
	}
	rows, err := p.server.query(database, fmt.Sprintf("select (select max(%s) from %s), last_value, is_called and log_cnt = 0 from %s", quoteName(g.column), g.table, g.sequence))
	if err != nil {
		return err
	}
	highest, _ := strconv.ParseInt(rows[0][0], 10, 64) // NULL is 0
	last, _ := strconv.ParseInt(rows[0][1], 10, 64)
	next, mayBeAhead := highest+1, rows[0][2] == "t" && last != highest
	switch {
	case g.pinned && !g.shared:
		next = pinUnreturned(g, draws, highest)
	case !mayBeAhead || !p.server.fromWAL:
		return nil
	case g.shared || last < highest || last > next+logged:
		p.estimate(g, draws, last+1)
		return nil
	default:
		p.estimate(g, draws, next)
	}
	_, err = p.server.query(database, fmt.Sprintf("select setval(%s, %d, false)", quoteText(g.sequence), next))
	return err
}

// pinUnreturned gives the draws that did not return their values those that the others leave free. It returns the first value of all.
func pinUnreturned(g *generator, draws []draw, highest int64) (start int64) {
	taken, earlier := map[int64]bool{}, int64(0)
	for _, d := range draws {
		switch {
		case d.first == 0 && start == 0:
			earlier += d.count
		case d.first != 0 && (start == 0 || d.first < start):
			start = d.first
		}
		for i := int64(0); d.first != 0 && i < d.count; i++ {
			taken[d.first+i] = true
		}
	}
	start = max(start-earlier, highest+1)
	next := start
	for _, d := range draws {
		for taken[next] {
			next++
		}
		if d.first == 0 {
			detail := detailOf(d.Request)
			detail.pins = append(detail.pins, pin{g.sequence, next, false})
			next += d.count
		}
	}
	return start
}

// integerIn returns the value of a column, or 0 if it is not a number.
func integerIn(value []byte, isBinary bool) int64 {
	text, base := string(value), 10
	if isBinary {
		text, base = hex.EncodeToString(value), 16
	}
	n, err := strconv.ParseInt(text, base, 64)
	if err != nil {
		return 0
	}
	return n
}

var plainNextval = regexp.MustCompile(`^select nextval \( ('[\w.]+') \)( as \w+)?$`)

// rewindCalled sets each sequence that the recording calls by itself to the first value that it gave after the time of the image.
// If an INSERT draws on it earlier, that is too high, and the rehearsal shows it.
func (p *pinner) rewindCalled() error {
	first := map[[2]string]int64{} // by database and name
	for _, r := range p.server.recording.Requests {
		d := detailOf(r)
		call, rows := plainNextval.FindStringSubmatch(strings.Join(d.words, " ")), rowsIn(r.Answer)
		if !p.server.fromWAL || r.Restored || call == nil || len(rows) != 1 || len(rows[0]) != 1 {
			continue
		}
		key, n := [2]string{p.databaseOf(r.Conn), call[1]}, integerIn(rows[0][0], formatOf(d.formats, 0) == 1)
		first[key] = min(n, cmp.Or(first[key], n))
	}
	for key, n := range first {
		_, err := p.server.query(key[0], fmt.Sprintf("set local search_path = public; select setval(%s, %d, false)", key[1], n))
		if err != nil && !errors.As(err, new(*serverError)) { // the rehearsal will show it
			return err
		}
	}
	return nil
}

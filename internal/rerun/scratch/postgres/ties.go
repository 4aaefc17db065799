package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// Rows that no ORDER BY tells apart come in the order in which they lie, which a dump lacks. So a read of a dump is made twice more,
// with its ties broken by the values that it returns: upwards, and downwards. Every other order lies between those two.
//
// Invariant: an answer is a guess if the two have other rows. If they have the same rows in another order, it comes with that order.

const picksByPlace = "it takes some rows that no ORDER BY tells from others, and a dump does not give the order in which they lie"

var queryEnd = regexp.MustCompile(`(?is)^(.*?)(\slimit\s+\$?\d+)?(\sfor\s+(?:update|share|no\s+key\s+update|key\s+share)\b[\w\s,."]*?)?[\s;]*$`)

// A sortable is a read that can be given more to sort by, between its body and its end.
type sortable struct {
	body, end           string
	isSorted, isLimited bool
}

// asSortable reports false of a request that is no such read, or is not of a dump.
func (m *image) asSortable(r *engine.Request) (q sortable, ok bool) {
	d := detailOf(r)
	if m.dumped == (engine.Dating{}) || d.statements != 1 || len(r.Subjects) == 0 || r.Random || d.words[0] != "select" && d.words[0] != "with" {
		return q, false
	}
	parts := queryEnd.FindStringSubmatch(d.parse.Query)
	body := m.catalog.parse(parts[1])
	if len(body.statements) != 1 || body.effects[0].writes || body.effects[0].sleeps {
		return q, false
	}
	outer := outermost(body.statements[0])
	q = sortable{body: parts[1], end: parts[2], isSorted: slices.Contains(outer, "order"), isLimited: parts[2] != ""}
	if strings.HasSuffix(strings.ToLower(parts[3]), "locked") { // any other lock leaves out no row, and might wait
		q.end += parts[3]
	}
	whole := outermost(d.words)
	return q, q.isLimited == slices.Contains(whole, "limit") && !intersects(whole, []string{"offset", "fetch"}) && !intersects(outer, []string{"limit", "for"})
}

// outermost returns the words that are in no brackets.
func outermost(words []string) (outer []string) {
	depth := 0
	for _, word := range words {
		switch {
		case word == "(":
			depth++
		case word == ")":
			depth--
		case depth == 0:
			outer = append(outer, word)
		}
	}
	return outer
}

// by returns the query with its ties broken by its first columns, in a direction.
func (q sortable) by(columns int, direction string) string {
	keys := make([]string, columns)
	for i := range keys {
		keys[i] = fmt.Sprint(i+1, " ", direction)
	}
	joint := "\norder by " // the body may end in a comment
	if q.isSorted {
		joint = "\n, "
	}
	return q.body + joint + strings.Join(keys, ", ") + q.end
}

// judgeOrder completes the answer to a request that follows other writes than it did in the recording.
func (s *session) judgeOrder(r *engine.Request, a *engine.Answer) error {
	m, d, rows := s.server.image, detailOf(r), rowsIn(a.Bytes)
	q, isSortable := m.asSortable(r)
	switch {
	case len(rows) == 0 || m.dumped == engine.Dating{}:
		return nil
	case isSortable && (q.isLimited || q.isSorted && len(rows) > 1):
	case d.statements == 1 && len(r.Subjects) > 0 && !intersects(outermost(d.words), []string{"order", "insert"}) && !m.catalog.sortsUniquely(d.words, d.words):
		slices.Reverse(rows)
		offerOrder(a, rows)
		return nil
	default:
		return nil
	}
	up, down, err := s.breakTies(d, q, a.Bytes, len(rows[0]))
	switch {
	case errors.As(err, new(*serverError)): // as for a column of json, which has no order
		if m.catalog.picksRows(d.words, len(rows)) {
			a.Guess, a.Margin = picksByPlace, 1 // which no rehearsal has
		}
	case err != nil:
		return err
	case !equalRows(sortedRows(up), sortedRows(down)):
		a.Guess, a.Margin = picksByPlace, 1
	case equalRows(up, down) || len(up) != len(rows):
	case equalRows(up, rows):
		offerOrder(a, down)
	default:
		offerOrder(a, up)
	}
	return nil
}

// breakTies returns the rows of a query that has had an answer, both ways. It leaves the session as it was.
func (s *session) breakTies(d *detail, q sortable, answer []byte, columns int) (up, down [][][]byte, err error) {
	bind := cmp.Or(d.bind, new(pgproto3.Bind))
	if bytes.HasSuffix(answer, encode(&pgproto3.ReadyForQuery{TxStatus: 'T'})) {
		if _, err := s.aside("savepoint reprise", nil, new(pgproto3.Bind)); err != nil {
			return nil, nil, err
		}
		defer func() {
			for _, sql := range []string{"rollback to reprise", "release reprise"} {
				_, failure := s.aside(sql, nil, new(pgproto3.Bind))
				err = cmp.Or(failure, err)
			}
		}()
	}
	if up, err = s.aside(q.by(columns, "asc"), d.parse.ParameterOIDs, bind); err == nil {
		down, err = s.aside(q.by(columns, "desc"), d.parse.ParameterOIDs, bind)
	}
	return up, down, err
}

// aside runs a statement without touching the client's unnamed one.
func (s *session) aside(sql string, types []uint32, like *pgproto3.Bind) ([][][]byte, error) {
	const name = "reprise"
	bind := *like
	bind.DestinationPortal, bind.PreparedStatement = name, name
	answer, err := s.call(
		&pgproto3.Close{ObjectType: 'P', Name: name}, &pgproto3.Close{ObjectType: 'S', Name: name},
		&pgproto3.Parse{Name: name, Query: sql, ParameterOIDs: types}, &bind, &pgproto3.Execute{Portal: name},
		&pgproto3.Close{ObjectType: 'P', Name: name}, &pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Sync{})
	return rowsIn(answer), err
}

// offerOrder gives an answer another order of its rows, if that is another.
func offerOrder(a *engine.Answer, rows [][][]byte) {
	if equalRows(rows, rowsIn(a.Bytes)) {
		return
	}
	a.HasMoreOrders = len(rows) > 2
	for _, m := range split(a.Bytes) {
		if m.Kind != 'D' {
			a.OtherOrder = append(binary.BigEndian.AppendUint32(append(a.OtherOrder, m.Kind), uint32(4+len(m.Body))), m.Body...)
			continue
		}
		a.OtherOrder, rows = append(a.OtherOrder, encode(&pgproto3.DataRow{Values: rows[0]})...), rows[1:]
	}
}

func compareRows(a, b [][]byte) int { return slices.CompareFunc(a, b, bytes.Compare) }

func sortedRows(rows [][][]byte) [][][]byte {
	return slices.SortedFunc(slices.Values(rows), compareRows)
}

func equalRows(a, b [][][]byte) bool { return slices.CompareFunc(a, b, compareRows) == 0 }

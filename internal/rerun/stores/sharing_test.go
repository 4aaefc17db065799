package stores

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestOnlyAWriteThatMayChangeAnAnswerBearsOnIt(t *testing.T) {
	call := func(text string, sent int64) (Protocol, *Call) {
		if strings.Contains(text, " t ") {
			return Postgres, &Call{Sent: sent, Request: append(binary.BigEndian.AppendUint32([]byte("Q"), uint32(len(text)+5)), text+"\x00"...)}
		}
		request := fmt.Appendf(nil, "*%d\r\n", len(strings.Fields(text)))
		for word := range strings.FieldsSeq(text) {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(word), word)
		}
		return Redis, &Call{Sent: sent, Request: request}
	}
	const (
		add   = "insert into t (k) values ('a') on conflict do nothing"
		count = "insert into t (k, n) values ('a', 1) on conflict (k) do update set n = n + 1"
	)
	for _, c := range [][3]string{
		{add, "select n from t where k = 'a'", "bears"}, {add, "select n from t where k = 'b'", ""}, {add, "select n from t where other = 'b'", "bears"},
		{add, add, "bears"}, {add, strings.Replace(add, "'a'", "'b'", 1), ""},
		{count, count, ""}, {count, count + " returning n", "bears"}, {count, count + " where n < 9", "bears"},
		{"select n from t where k = 'a'", "select n from t where k = 'a'", ""},
		{"incr a", "incr a", "counts"}, {"incr a", "get a", "bears"}, {"set a 1", "incr a", "bears"}, {"incr a", "incr b", ""}, {"incr a", "set a 1", ""},
	} {
		protocol, write := call(c[0], 2e6)
		_, early := call(c[1], 1e6)
		_, late := call(c[1], 3e6)
		found, got := (&Server{Protocol: protocol, Recorded: []*Call{write}}).Bearings([]*Call{early, late}, nil, 0), ""
		for _, b := range found[late] {
			got = map[bool]string{true: "counts", false: "bears"}[b.Counts]
		}
		if got != c[2] || len(found[early]) > 0 {
			t.Errorf("%q on %q: %q, not %q; and on an earlier one, %v", c[0], c[1], got, c[2], found[early])
		}
	}
}

// A rerun's calls begin at the change, so they lack the preparing of a statement, which no checkpoint may have either.
func TestAStatementThatWasPreparedInTheRunUpKeepsItsScope(t *testing.T) {
	const sql = "select n from t where k = $1"
	name := fmt.Sprintf("stmtcache_%.24x", sha256.Sum256([]byte(sql)))
	call := func(m pgproto3.FrontendMessage) *Call {
		b, _ := m.Encode(nil) // it is short
		return &Call{Sent: 1, Request: b}
	}
	server := &Server{Protocol: Postgres, Recorded: []*Call{call(&pgproto3.Parse{Name: name, Query: sql}), call(&pgproto3.Query{String: "insert into t (k) values ('a')"})}}
	for key, want := range map[string]int{"a": 1, "b": 0} {
		read := call(&pgproto3.Bind{PreparedStatement: name, Parameters: [][]byte{[]byte(key)}})
		if found := server.Bearings([]*Call{read}, nil, 0)[read]; len(found) != want {
			t.Errorf("%d writes bear on a read of %s", len(found), key)
		}
	}
}

func TestAnotherClientThatOnlyEndsASessionBearsOnNothing(t *testing.T) {
	call := func(sent int64, messages ...pgproto3.FrontendMessage) *Call {
		c := &Call{Sent: sent}
		for _, m := range messages {
			c.Request, _ = m.Encode(c.Request) // it is short
		}
		return c
	}
	for sql, want := range map[string]int{"-- ping": 0, "insert into t (k) values ('a')": 1} {
		others := &Server{Protocol: Postgres, Recorded: []*Call{call(1, &pgproto3.Query{String: sql}, new(pgproto3.Terminate))}, Preamble: func(int) []byte { return nil }}
		others.DecodeSessions()
		read := call(2, &pgproto3.Query{String: "select n from t where k = 'a'"})
		if found := (&Server{Protocol: Postgres}).Bearings([]*Call{read}, IndexWrites(others.Recorded), 0)[read]; len(found) != want {
			t.Errorf("after %q, %d writes bear on a read", sql, len(found))
		}
	}
}

package stores

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

const (
	ms    = 1000
	clock = 1_800_000_000_000_000
	gone  = -1
)

// request encodes SQL, or a Redis command if it begins with a capital.
func request(text string) []byte {
	if text[0] >= 'a' {
		return postgresBytes('Q', text+"\x00")
	}
	words := strings.Fields(text)
	b := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(word), word)
	}
	return b
}

// ofRedis returns an answer if a request is a Redis command, and otherwise "".
func ofRedis(request, answer string) string {
	if request[0] >= 'a' {
		return ""
	}
	return answer
}

// An asking is a request, and when each run makes it, in ms. Each process has one connection.
type asking struct {
	process int
	text    string
	was, is int64
	answer  string
}

// answer encodes a value as one row of PostgreSQL's. What is in that protocol already, or in that of Redis, stays as it is.
func answer(text string) []byte {
	if text == "" || strings.ContainsAny(text, "\x00\r") {
		return []byte(text)
	}
	return postgresBytes('D', "\x00\x01"+string(binary.BigEndian.AppendUint32(nil, uint32(len(text))))+text)
}

// stage returns a server that was asked some things, and a rerun's calls to it.
func stage(all ...asking) (s *Server, rerun []*Call) {
	s = new(Server)
	for i, a := range all {
		at := func(t, recorded int64) *Call {
			return &Call{Conn: a.process, Process: a.process, Sent: t * ms, Clock: clock + t*ms, Request: request(a.text), Reads: []Read{{uint64(i), t*ms + 200, recorded*ms + 200}}}
		}
		twin := at(a.was, a.was)
		twin.Answer, s.Recorded = answer(a.answer), append(s.Recorded, twin)
		if a.is != gone {
			rerun = append(rerun, at(a.is, a.was))
			rerun[len(rerun)-1].Twin = twin
		}
	}
	s.Protocol = ProtocolOf(s.Recorded)
	return s, rerun
}

func guesses(all ...asking) []Guess {
	s, rerun := stage(all...)
	return s.Check(rerun, 0, 2*ms)
}

// The write was at 20 ms and stays there. The other request was at 10 ms, and is now at 30.
func TestARequestThatPassesAWriteIsAGuessIfThatMayTouchIt(t *testing.T) {
	for _, c := range []struct {
		passes, write string
		guess         bool
	}{
		{"select n from a where k = 1", "update a set n = 2 where k = 1", true},
		{"select n from a where k = 1", "update a set n = 2 where k = 2", false},
		{"select n from a where k = 1", "update b set n = 2 where k = 1", true},
		{"update a set n = n + 1 where k = 1", "update b set n = 2 where k = 3", true},
		{"select 1", "delete from a", false},
		{`select n from public."A" where "A".k = 1`, "update a set n = 2 where k = '1'", true},
		{"select n from a where k = 1 or k = 2", "update a set n = 2 where k = 2", true},
		{"select n from a where k = 1 and not j = 3", "update a set n = 2 where j = 4", true},
		{"select n from a where k = 1", "update a set k = 1 where k = 2", true},
		{"select n from a where k = 1", "update a set n = 1 where j = 2", true},
		{"select n from a where k > 1", "insert into a (k) values (0)", true},
		{"select n from a where k = 1 + 1", "insert into a (k) values (2)", true},
		{"select count(*) from a where k = 1", "insert into a (k, n) values (2, lower('x'))", false},
		{"select n from a where k = 1", "insert into a (k) values (2), (1)", true},
		{"select n from a where k = 1", "insert into a (j, k) values (1, 2) on conflict (j) do update set n = 1", true},
		{"select n from a where j = 2", "insert into a (j, k) values (1, 2) on conflict (j) do update set n = 1", false},
		{"select n from b, a where k = 1", "delete from a where k = 2", true},
		{"select n from b join a on a.k = b.k", "delete from a where k = 2", true},
		{"select n from b where k in (select k from a)", "delete from a", true},
		{"select n from b where k = 1", "select book(7)", true},
		{"select n from a where k = 1", "with x as (update a set n = 1 returning k) select k from x", true},
		{"select n from a where k = 1", "truncate b", true},
		{"select n from a where k = 1", "select n from a where k = 1", false},
		{"select n from a where k = 1 for update", "select n from a where k = 1 for update", true},
		{"insert into a (k) values (1)", "insert into a (k) values (2)", false},
		{"insert into a (k) values (1) returning id", "insert into a (k) values (2) returning id", true},
		{"insert into a (k) values (1)", "delete from a where k = 1", true},
		{"select n from a where ends > now()", "delete from b", true},
		{"select b.v from a x, a b where x.k = 1", "update a set v = 1 where k = 2", true},
		{"select n from a where at = '2026-01-01 01:00:00+01'", "delete from a where at = '2026-01-01T00:00:00Z'", true},
		{"select n from a where id = 'A0EEBC99-9C0B'", "delete from a where id = 'a0eebc999c0b'", true},
		{"select n from a where id = 'seat-1'", "delete from a where id = 'seat-2'", false},
		{"select n from a_2026", "delete from a", true},
		{`select n from "order-items"`, `delete from "order-items"`, true},
		{"select n from b join c on b.k = c.k, a", "delete from a", true},
		{"select n from (select k from b where k = 1) x, a", "delete from a", true},
		{"GET a", "SET a 1", true},
		{"GET a", "SET b a", false},
		{"MGET b a", "INCR a", true},
		{"SET a 2", "SET a 1", false},
		{"SET a 2 NX", "DEL b a", true},
		{"GET a", "EVAL script 1 b a", true},
		{"GET a", "EVAL script 0", true},
		{"GET a", "FLUSHALL", true},
		{"TTL a", "SET b 1", true},
	} {
		found := guesses(asking{0, c.passes, 10, 30, ofRedis(c.passes, "_\r\n")}, asking{1, c.write, 20, 20, ""})
		if (len(found) > 0) != c.guess {
			t.Errorf("%s passes %s: %+v", c.passes, c.write, found)
		}
	}
}

func TestWhatElseMakesAGuess(t *testing.T) {
	const read, write = "select n from a where k = 1", "update a set n = 2 where k = 1"
	for name, c := range map[string]struct {
		askings []asking
		words   string
	}{
		"nothing has moved":             {[]asking{{0, read, 10, 10, ""}, {1, write, 10, 10, ""}}, ""},
		"both have moved alike":         {[]asking{{0, read, 10, 50, ""}, {1, write, 10, 50, ""}}, ""},
		"it stays on its side":          {[]asking{{0, read, 10, 40, ""}, {1, write, 50, 50, ""}}, ""},
		"the write is gone":             {[]asking{{1, write, 10, gone, ""}, {0, read, 20, 20, ""}}, "not in the rerun"},
		"a later write is gone":         {[]asking{{0, read, 10, 10, ""}, {1, write, 20, gone, ""}}, ""},
		"it passes only the write":      {[]asking{{1, "begin", 5, 5, ""}, {1, write, 20, 20, ""}, {1, "commit", 50, 50, ""}, {0, read, 10, 30, ""}}, ""},
		"it passes the commit":          {[]asking{{1, "begin", 1, 1, ""}, {1, write, 5, 5, ""}, {1, "commit", 20, 20, ""}, {0, read, 10, 30, ""}}, "before it"},
		"two writes change places":      {[]asking{{0, "SET a 1", 10, 30, ""}, {1, "SET a 2", 20, 20, ""}, {2, "GET a", 900, 900, ""}}, "changed places"},
		"it passes an expiry":           {[]asking{{1, "SET a 1 PX 50", 0, 0, ""}, {0, "GET a", 40, 60, ""}}, "expiry"},
		"it is still before that":       {[]asking{{1, "SET a 1 PX 50", 0, 0, ""}, {0, "GET a", 20, 40, ""}}, ""},
		"an older key may have expired": {[]asking{{0, "GET a", 10, 900, "$1\r\n1\r\n"}}, "may expire"},
		"it is seen to last":            {[]asking{{0, "GET a", 10, 900, "$1\r\n1\r\n"}, {1, "GET a", 950, 950, "$1\r\n1\r\n"}}, ""},
		"it was set to last":            {[]asking{{1, "SET a 1", 0, 0, ""}, {0, "GET a", 10, 900, "$1\r\n1\r\n"}}, ""},
		"it was not there":              {[]asking{{0, "GET a", 10, 900, "$-1\r\n"}}, ""},
		"a stored time has changed":     {[]asking{{1, "update a set n = now() where k = 1", 10, 30, ""}, {0, read, 50, 50, ""}}, "another time"},
		"an unrecorded writer":          {[]asking{{0, read, 10, 30, "1"}, {1, read, 40, 40, "2"}}, "not recorded"},
		"a view that is seen to change": {[]asking{{0, "select n from v", 5, 5, "1"}, {1, write, 10, 30, ""}, {0, "select n from v", 20, 20, "2"}}, "comes after"},
		"a rival passes an EXEC":        {[]asking{{0, "WATCH a", 5, 5, ""}, {1, "SET a 1", 10, 30, ""}, {0, "EXEC", 20, 20, ""}}, "watches a"},
		"two updates collide":           {[]asking{{0, "update a set s = 1 where k = 1", 10, 30, ""}, {1, "update a set s = 1 where k = 2", 20, 20, refused}}, "it"},
		"no sign of one":                {[]asking{{0, read, 10, 30, "1"}, {1, read, 40, 40, "1"}}, ""},
	} {
		found := guesses(c.askings...)
		if (len(found) > 0) != (c.words != "") || len(found) > 0 && !strings.Contains(found[0].Why, c.words) {
			t.Errorf("%s: %+v", name, found)
		}
	}
}

var constantTable = []asking{
	{2, "select n from halls where id = 7", 1, 1, "1"}, {1, "insert into bookings (k) values (5)", 3, 3, ""},
	{2, "select n from halls where id = 6", 5, 5, "9"}, {0, "select n from halls where id = 7", 10, 30, "1"},
	{1, "insert into bookings (k) values (1)", 20, 20, ""}, {2, "select n from halls where id = 6", 25, 25, "9"},
}

func TestWhatTheSchemaMayLinkIsAGuess(t *testing.T) {
	const price, book = "select price from halls where id = 1", "insert into bookings (k) values (1)"
	for name, c := range map[string]struct {
		askings []asking
		guess   bool
	}{
		"a view":                        {[]asking{{0, "select n from free_seats where k = 1", 10, 30, ""}, {1, book, 20, 20, ""}}, true},
		"a view with a join":            {[]asking{{0, "select n from free_seats where hall = 7", 10, 30, ""}, {1, book, 20, 20, ""}}, true},
		"a trigger":                     {[]asking{{0, "update totals set n = 0", 1, 1, ""}, {0, "select n from totals", 10, 30, ""}, {1, book, 20, 20, ""}}, true},
		"a trigger for each row":        {[]asking{{0, "update seats set n = 0 where k = 1", 1, 1, ""}, {0, "select n from seats where k = 1", 10, 30, ""}, {1, book, 20, 20, ""}}, true},
		"a foreign key":                 {[]asking{{0, "insert into seats (id) values (1)", 10, 30, ""}, {1, book, 20, 20, ""}}, true},
		"a deletion that cascades":      {[]asking{{0, "delete from seats where id = 1", 10, 30, ""}, {1, "select * from bookings", 20, 20, ""}}, true},
		"a unique value that was freed": {[]asking{{0, "update a set s = 2 where k = 1", 10, 30, ""}, {1, "update a set s = 1 where k = 2", 20, 20, ""}}, true},
		"one that a deletion freed":     {[]asking{{0, "delete from a where k = 1", 10, 30, ""}, {1, "insert into a (k, s) values (2, 5)", 20, 20, ""}}, true},

		"a column that is not unique":   {[]asking{{0, "update a set s = 'paid' where k = 1", 10, 30, ""}, {1, "update a set s = 'paid' where k = 2", 20, 20, ""}}, false},
		"a log of other things":         {[]asking{{0, "insert into visits (who) values ('ann')", 10, 30, ""}, {1, book, 20, 20, ""}}, false},
		"the same answer on both sides": {[]asking{{0, price, 10, 30, "9"}, {1, book, 20, 20, ""}, {2, price, 50, 50, "9"}}, false},
		"a view that such a write once left alone": {[]asking{
			{2, price, 1, 1, "9"}, {1, "insert into bookings (k) values (5)", 3, 3, ""}, {2, price, 5, 5, "9"},
			{0, "select price from halls where id = 2", 10, 30, "8"}, {1, book, 20, 20, ""},
		}, true},
		"a table that is constant throughout": {constantTable, false},
		"two tables with the same keys": {[]asking{
			{2, "insert into visits (seat) values ('seat-1')", 1, 1, ""}, {2, "insert into bookings (k) values ('seat-1')", 3, 3, ""},
			{0, "insert into visits (seat) values ('seat-2')", 10, 30, ""}, {1, "select count(*) from bookings where k = 'seat-3'", 20, 20, "0"},
		}, false},
	} {
		if found := guesses(c.askings...); (len(found) > 0) != c.guess {
			t.Errorf("%s: %+v", name, found)
		}
	}
}

func TestRequestsThatDifferOnlyInTheTimeHaveOneShape(t *testing.T) {
	shape := func(text string) string { return Redis.Shape(request(text), clock) }
	if shape("ZADD a 1800000000123 2027-01-15T08:00:00.5Z") != shape("ZADD a 1800000000456 2027-01-15T08:00:01.25Z") {
		t.Error("readings of the clock tell two requests apart")
	}
	if shape("SET a 1500000000") == shape("SET a 1500000001") {
		t.Error("a number that is far from the clock is taken for a reading of it")
	}
}

func TestAStatementIsFoundInMemoryOnlyIfItsHashMatches(t *testing.T) {
	const sql = "select 1"
	sum := sha256.Sum256([]byte(sql))
	name := fmt.Sprintf("stmtcache_%x", sum[:24])
	page := make([]byte, pageSize)
	copy(page[100:], name+sql)
	for i, word := range []int{pageSize + 100, len(name), pageSize + 100 + len(name), len(sql)} {
		binary.LittleEndian.PutUint64(page[8*i:], uint64(word))
	}
	if got := (Memory{pageSize: page}).Statements()[name].SQL; got != sql {
		t.Errorf("it finds %q", got)
	}
	page[100+len(name)]++
	if got := (Memory{pageSize: page}).Statements(); len(got) > 0 {
		t.Errorf("it finds %q", got)
	}
}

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

// The other request was at 11 ms and stays there. The first was at 10 ms, and is now at 12, which is within the model's own error.
func TestARequestThatPassesAnotherIsAGuessUnlessTheProtocolSaysThatTheyCommute(t *testing.T) {
	for _, c := range []struct {
		passes, other string
		guess         bool
	}{
		{"select n from a where k = 1", "update a set n = 2 where k = 1", true},
		{"select n from a where k = 1", "update a set n = 2 where k = 2", true},
		{"select n from free_seats", "insert into bookings (k) values (1)", true},
		{"insert into a (k) values (1)", "insert into b (k) values (2)", true},
		{"select n from a", "select n from b", true},
		{"select n from b where k = 1", "select book(7)", true},
		{"select 1", "delete from a", false},
		{"set search_path to north", "delete from a", false},
		{"GET a", "SET a 1", true},
		{"GET a", "SET b a", false},
		{"GET a", "GET a", false},
		{"INCR a", "INCR b", false},
		{"MGET b a", "INCR a", true},
		{"SET a 2", "SET a 1", false},
		{"SET a 2 NX", "DEL b a", true},
		{"GET a", "EVAL script 1 b a", true},
		{"GET a", "EVAL script 0", true},
		{"GET a", "FLUSHALL", true},
	} {
		found := guesses(asking{0, c.passes, 10, 12, ofRedis(c.passes, "_\r\n")}, asking{1, c.other, 11, 11, ""})
		if (len(found) > 0) != c.guess {
			t.Errorf("%s passes %s: %+v", c.passes, c.other, found)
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
		"both have moved alike":         {[]asking{{0, read, 10, 50, ""}, {1, write, 10, 50, ""}}, "another time"},
		"it stays on its side":          {[]asking{{0, read, 10, 40, ""}, {1, write, 50, 50, ""}}, "30ms late"},
		"the write is gone":             {[]asking{{1, write, 10, gone, ""}, {0, read, 20, 20, ""}}, "not in the rerun"},
		"a later write is gone":         {[]asking{{0, read, 10, 10, ""}, {1, write, 20, gone, ""}}, ""},
		"it passes the commit":          {[]asking{{1, "begin", 1, 1, ""}, {1, write, 5, 5, ""}, {1, "commit", 20, 20, ""}, {0, read, 10, 30, ""}}, "before it"},
		"two writes change places":      {[]asking{{0, "SET a 1", 10, 30, ""}, {1, "SET a 2", 20, 20, ""}, {2, "GET a", 900, 900, ""}}, "changed places"},
		"it passes an expiry":           {[]asking{{1, "SET a 1 PX 50", 0, 0, ""}, {0, "GET a", 40, 60, ""}}, "expiry"},
		"it is still before that":       {[]asking{{1, "SET a 1 PX 50", 0, 0, ""}, {0, "GET a", 20, 40, ""}}, "20ms late"},
		"an older key may have expired": {[]asking{{0, "GET a", 10, 900, hit}}, "890ms late"},
		"another client may hold it":    {[]asking{{0, "SET a x NX", 10, 900, ok}}, "another client"},
		"a late write that is not read": {[]asking{{0, "SET a 1", 10, 900, ok}, {1, "GET b", 950, 950, hit}}, ""},
		"one that is":                   {[]asking{{0, "SET a 1", 10, 900, ok}, {1, "GET a", 950, 950, hit}}, "another time"},
		"a stored time has changed":     {[]asking{{1, "update a set n = now() where k = 1", 10, 30, ""}, {0, read, 50, 50, ""}}, "another time"},
		"a rival passes an EXEC":        {[]asking{{0, "WATCH a", 5, 5, ""}, {1, "SET a 1", 10, 30, ""}, {0, "EXEC", 20, 20, ""}}, "watches a"},
	} {
		expect(t, name, guesses(c.askings...), c.words)
	}
}

func TestAViewThatTheRecordingShowsUnchangedIsAGuess(t *testing.T) {
	found := guesses([]asking{
		{2, "select n from halls where id = 7", 1, 1, "1"}, {1, "insert into bookings (k) values (5)", 3, 3, ""},
		{2, "select n from halls where id = 6", 5, 5, "9"}, {0, "select n from halls where id = 7", 10, 30, "1"},
		{1, "insert into bookings (k) values (1)", 20, 20, ""}, {2, "select n from halls where id = 6", 25, 25, "9"},
	}...)
	expect(t, "a view that is constant in the recording", found, "may now come before it")
}

func TestALoginThatTheRecordingLacksIsAGuess(t *testing.T) {
	s, rerun := stage(asking{0, "select 1", 10, 10, ""})
	login := &Call{Conn: 1, Sent: 20 * ms, Request: []byte("\x00\x00\x00\x09\x00\x03\x00\x00\x00"), Reads: []Read{{9, 21 * ms, 21 * ms}}}
	expect(t, "a new connection", s.Check(append(rerun, login), 0, 2*ms), "no room")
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

package stores

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

var (
	idle          = string(ready("I"))
	inTransaction = string(ready("T"))
	refused       = string(postgresBytes('E', "C23505\x00\x00")) + idle
)

const ok, one, hit = "+OK\r\n", ":1\r\n", "$1\r\n1\r\n"

// expect checks that some guess has some words in it, or with none, that there is no guess.
func expect(t *testing.T, name string, found []Guess, words string) {
	t.Helper()
	if slices.ContainsFunc(found, func(g Guess) bool { return strings.Contains(g.Why, words) }) != (words != "") {
		t.Errorf("%s: want %q, got %+v", name, words, found)
	}
}

func TestAStatementHasRowsOnlyIfAllOfItIsUnderstood(t *testing.T) {
	for read, apart := range map[string]bool{
		"select n from a where k = 1":                                              true,
		"select x.n, count(*) c from a x where (x.k = 1 and n > 2) group by 1":     true,
		"select * /* a /* nested */ comment */ from a where k = 1 and j in (1, 2)": true,
		"select n from a where (j = 1 or j = 2) and k = 1 order by n desc limit 1": true,

		"select count(*) filter (where k = 1) from a":                                  false,
		"select count(*) filter (where k = 1 and paid) from a where j = 3":             false,
		`select n from a where k = 1 and s <> E'\'--' or true`:                         false,
		"select n from a where k = 1 and s <> $$--$$ or true":                          false,
		"select n from a /* /* */ where k = 1 -- */":                                   false,
		"select n from a where (j = 1 and k = 1 and j = 1) is false":                   false,
		"select n from a where (j = 1 and k = 1 and j = 1) = paid":                     false,
		"select n from a where k = 1 union table a":                                    false,
		"select n from a where k = 1 and s = 'never closed":                            false,
		"select sum(n) over (order by j) from a where j between 1 and k = 1 and j = 2": false,
	} {
		s, rerun := stage(asking{0, read, 10, 30, ""}, asking{1, "update a set n = 2 where k = 2", 20, 20, ""})
		if found := s.Bearings(rerun[:1], nil, 0); len(found) == 0 != apart {
			t.Errorf("%s: %+v", read, found)
		}
	}
}

func TestARecordedAnswerHoldsOnlyIfItIsShownTo(t *testing.T) {
	const first, second = "insert into log (k, s) values (1, 'x')", "insert into log (k, s) values (1, 'w')"
	const soon = "1800000001000" // 1 s after the clock's start
	pay := func(begin string) []asking {
		return []asking{
			{0, begin, 0, 0, inTransaction}, {0, "select n from a where k = 1", 1, 1, inTransaction},
			{0, "update a set n = n - 1 where k = 1", 5, 50, inTransaction}, {0, "commit", 6, 51, idle},
			{1, begin, 20, 20, inTransaction}, {1, "update a set n = n - 1 where k = 2", 21, 21, inTransaction}, {1, "commit", 22, 22, idle},
		}
	}
	for name, c := range map[string]struct {
		askings []asking
		words   string
	}{
		"swapped inserts":                {[]asking{{0, first, 10, 30, ""}, {1, second, 20, 20, ""}}, "before it"},
		"and a read of both":             {[]asking{{0, first, 10, 30, ""}, {1, second, 20, 20, ""}, {2, "select s from log where k = 1 order by id", 90, 90, ""}}, "changed places"},
		"a stored time that is returned": {[]asking{{0, "update a set done = now() where k = 1 returning done > due", 10, 900, "f"}}, "late"},
		"a partial index":                {[]asking{{0, "update a set active = false where id = 1", 10, 30, ""}, {1, "insert into a (id, active) values (2, true)", 20, 20, ""}}, "before it"},
		"a foreign key to its own table": {[]asking{{0, "insert into a (id) values (1)", 10, 30, ""}, {1, "insert into a (id, parent) values (2, 1)", 20, 20, ""}}, "it"},
		"an insert that is rolled back": {[]asking{
			{0, second, 1, 30, idle}, {1, "begin", 10, 10, inTransaction}, {1, first, 20, 20, inTransaction}, {1, "rollback", 90, 90, idle},
		}, "it"},
		"a commit that failed": {[]asking{
			{0, first, 1, 50, idle}, {1, "begin", 10, 10, inTransaction}, {1, second, 20, 20, inTransaction}, {1, "commit", 25, 25, refused},
		}, "it"},
		"a chained transaction": {[]asking{
			{1, "begin", 1, 1, inTransaction}, {1, "commit and chain", 2, 2, inTransaction}, {1, first, 3, 3, inTransaction}, {1, "commit", 20, 20, idle},
			{0, "select s from log", 10, 30, ""},
		}, "before it"},
		"one that began before the log": {[]asking{{1, first, 3, 3, inTransaction}, {1, "commit", 20, 20, idle}, {0, "select s from log", 10, 30, ""}}, "before it"},
		"serializable transactions":     {pay("begin isolation level serializable"), "before it"},
		"those that read committed":     {pay("begin isolation level read committed"), "before it"},
		"a transaction that idles":      {[]asking{{0, "begin", 1, 1, inTransaction}, {0, first, 2, 2, inTransaction}, {0, "commit", 5, 900, idle}}, "late"},
		"a function, much later":        {[]asking{{0, "select is_open(1)", 10, 900, "t"}}, "late"},
		"a function, a little later":    {[]asking{{0, "select is_open(1)", 10, 30, "t"}}, "20ms late"},
		"a default time":                {[]asking{{1, first, 1, 500, ""}, {0, "select at from log where k = 1", 900, 900, "2027-01-15 09:00:00.001+01"}}, "another time"},
		"one that is compared":          {[]asking{{1, first, 1, 500, ""}, {0, "select at > closes from log join lots using (k)", 900, 900, "f"}}, "another time"},
		"a time that a trigger stores":  {[]asking{{1, "update log set state = 'done' where k = 1", 1, 500, ""}, {0, "select at > due from log where k = 1", 900, 900, "f"}}, "another time"},
		"a swap within the tolerance":   {[]asking{{0, "INCR a", 10, 12, one}, {1, "INCR a", 11, 11, ":2\r\n"}}, "it"},

		"PEXPIREAT":                  {[]asking{{1, "SET a 1", 0, 0, ok}, {1, "PEXPIREAT a " + soon, 1, 1, one}, {0, "GET a", 10, 1500, hit}}, "expiry"},
		"PXAT":                       {[]asking{{1, "SET a 1 PXAT " + soon, 1, 1, ok}, {0, "GET a", 10, 1500, hit}}, "expiry"},
		"an older counter":           {[]asking{{0, "INCR a", 10, 1500, ":2\r\n"}}, "late"},
		"a lock that was free":       {[]asking{{0, "SET a x NX EX 60", 10, 1500, ok}}, "late"},
		"a script that is loaded":    {[]asking{{0, "SCRIPT LOAD x", 10, 30, hit}, {1, "EVALSHA x 1 a", 20, 20, one}}, "it"},
		"a message after a ping":     {[]asking{{0, "PUBLISH a 1", 10, 30, one}, {1, "PING", 10, 10, "+PONG\r\n>3\r\n$7\r\nmessage\r\n$1\r\na\r\n" + hit}}, "unasked"},
		"one on another channel":     {[]asking{{0, "PUBLISH b 1", 10, 12, one}, {1, "PING", 10, 10, "+PONG\r\n>3\r\n$7\r\nmessage\r\n$1\r\na\r\n" + hit}}, ""},
		"a server that is loading":   {[]asking{{0, "SET a 1", 10, 500, ok}, {1, "GET b", 490, 490, "-LOADING wait\r\n"}}, "failed to"},
		"a write that waits in turn": {[]asking{{1, "MULTI", 1, 1, ok}, {1, "INCR a", 2, 2, "+QUEUED\r\n"}, {1, "EXEC", 20, 20, "*1\r\n" + one}, {0, "GET a", 10, 30, "_\r\n"}}, "before it"},
	} {
		expect(t, name, guesses(c.askings...), c.words)
	}
}

func TestAnAnswerFromAConnectionWithOtherSettingsIsAGuess(t *testing.T) {
	for _, c := range []struct{ own, other, read, words string }{
		{"set search_path to north", "set search_path to south", "select n from a", "other settings"},
		{"set search_path to north", "set search_path to north", "select n from a", ""},
		{"select 1", "select set_config('app.tenant', '7', false)", "select n from a", "other settings"},
		{"PING", "SELECT 3", "GET a", "other settings"},
	} {
		s, rerun := stage(asking{0, c.own, 1, 1, ""}, asking{1, c.other, 2, 2, ""}, asking{0, c.read, 10, 10, ""})
		rerun[2].Conn = 1
		expect(t, c.other, s.Check(rerun, 0, 2*ms), c.words)
	}
}

func TestAnAnswerAboutAnotherTimeIsAGuess(t *testing.T) {
	const read = "select n from slots where at = "
	for _, c := range []struct {
		was, is string
		sent    int64
		words   string
	}{
		{read + "'2027-01-16 15:00:00'", read + "'2027-01-16 09:00:00'", 10, "another request"},
		{"GET order:1800000501", "GET order:1800000502", 10, "another request"},
		{"ZADD seen 1800000000010 x", "ZADD seen 1800000000030 x", 30, "20ms late"},
	} {
		s, rerun := stage(asking{0, c.was, 10, c.sent, ofRedis(c.was, one)})
		rerun[0].Request = request(c.is)
		expect(t, c.is, s.Check(rerun, 0, 2*ms), c.words)
	}
}

func TestABinaryValueTellsRowsApartOnlyIfItsTypeDoes(t *testing.T) {
	for _, c := range []struct {
		typeOID uint32
		bits    uint64
		bearing int
	}{{pgtype.Float8OID, math.Float64bits(2), 1}, {pgtype.Int8OID, 2, 1}, {pgtype.Int8OID, 3, 0}} {
		s, rerun := stage(asking{0, "select 1", 10, 30, ""}, asking{1, "update a set n = 0 where k = 2", 20, 20, ""})
		b, _ := (&pgproto3.Parse{Query: "select n from a where k = $1", ParameterOIDs: []uint32{c.typeOID}}).Encode(nil)
		b, _ = (&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{binary.BigEndian.AppendUint64(nil, c.bits)}}).Encode(b)
		rerun[0].Request, s.Recorded[0].Request = b, b
		if found := s.Bearings(rerun[:1], nil, 0); len(found) != c.bearing {
			t.Errorf("%+v: %v", c, found)
		}
	}
}

func TestARequestThatMovesIntoAStallOrOutOfOneIsAGuess(t *testing.T) {
	for _, c := range []struct {
		quick, slow int64 // when each is sent in the rerun
		words       string
	}{{11, 700, ""}, {650, 700, "slow to answer"}, {1500, 700, "slow to answer"}, {2500, 700, "late"}, {90, 700, "slow to answer"}, {10, 2500, "another time"}} {
		s, rerun := stage(asking{0, "INCR a", 10, c.quick, one}, asking{1, "INCR b", 700, c.slow, one})
		s.Recorded[1].Reads[0].Time += 1000 * ms
		rerun[1].Reads[0].Time += 1000 * ms
		rerun[1].Reads[0].RecordedAt += 1000 * ms
		expect(t, "a stall", s.Check(rerun, 0, 2*ms), c.words)
	}
}

func TestAWaitInVainIsAGuessOnceTheLockComesLater(t *testing.T) {
	const update = "update a set n = 1 where k = 1"
	s, rerun := stage(asking{0, "begin", 1, 900, inTransaction}, asking{0, update, 2, 901, inTransaction}, asking{1, update, 10, 10, ""})
	s.Recorded[2].Reads, rerun[2].Reads = nil, nil
	if found := s.Check(rerun, 0, 2*ms); !slices.ContainsFunc(found, func(g Guess) bool { return g.Process == 1 }) {
		t.Errorf("the process that waits has no guess: %+v", found)
	}
}

func FuzzAnySQLIsChecked(f *testing.F) {
	for _, sql := range []string{"insert into a (k) values ($1), (2) on conflict (k) do update set n = a.n + 1", "update a set", "do $x$ . :: $x$", "select ("} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		s, rerun := stage(asking{0, "select 1", 10, 300, ""}, asking{1, "truncate a", 20, 20, ""}, asking{2, "select n from a", 5, 400, ""})
		rerun[0].Request = postgresBytes('Q', sql+"\x00")
		s.Recorded[0].Request = rerun[0].Request
		expect(t, sql, s.Check(rerun, 0, 2*ms), "select n from a")
	})
}

func TestTheEndOfASessionThatMayHoldALockIsAWrite(t *testing.T) {
	s, rerun := stage(asking{0, "select pg_advisory_lock(1)", 1, 1, idle}, asking{0, "end", 10, 50, ""}, asking{1, "select pg_try_advisory_lock(1)", 20, 20, idle})
	for _, c := range []*Call{s.Recorded[1], rerun[1]} {
		c.Request, c.Reads = postgresBytes('X', ""), nil
	}
	expect(t, "a late end", s.Check(rerun, 0, 2*ms), "the end of a session")
}

// The hold that it confirms was made before the window.
func TestALateRequestMayMissATimerFromBeforeTheWindow(t *testing.T) {
	for _, late := range []string{"POST /confirm?id=seat-7 HTTP/1.1\r\nHost: a\r\n\r\n", "get seat\r\n"} {
		s, rerun := stage(asking{0, "a", 10, 1500, ""})
		s.Protocol, rerun[0].Request, s.Recorded[0].Request = Unknown, []byte(late), []byte(late)
		expect(t, late, s.Check(rerun, 0, 2*ms), "a timer")
	}
}

func TestASettingFromBeforeTheWindowCountsToo(t *testing.T) {
	s, rerun := stage(asking{0, "select n from a", 10, 10, ""})
	s.Preamble = func(conn int) []byte { return request("set search_path to " + []string{"north", "south"}[conn]) }
	rerun[0].Conn = 1
	expect(t, "another connection", s.Check(rerun, 0, 2*ms), "other settings")
}

func TestARequestThatMovesIntoAShortStallIsAGuess(t *testing.T) {
	quick := &Sample{Sent: 0, Ended: ms, Answered: true}
	h := HealthOf([]*Sample{quick, {Sent: 1000 * ms, Ended: 1200 * ms, Answered: true}})
	if h.Doubt(quick, 1100*ms, true) == "" || h.Doubt(quick, 500*ms, true) != "" {
		t.Error("it is not a guess exactly within the stall")
	}
}

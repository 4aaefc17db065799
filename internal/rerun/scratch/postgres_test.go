package scratch

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

// A statement is some SQL on a numbered connection, or "login", "cancel N" or "close". A connection with no login is older than the log.
// The recorded answer is its rows, of one value each, and its tag, with commas between. Its times are in ms.
type statement struct {
	conn          int
	sql, answer   string
	was, is, took int64
}

func wire(messages ...pgproto3.Message) (b []byte) {
	for _, m := range messages {
		b, _ = m.Encode(b) // none is too long
	}
	return b
}

var startup = &pgproto3.StartupMessage{ProtocolVersion: 3 << 16, Parameters: map[string]string{"user": "shop"}}

func (s statement) key(backend uint32) pgproto3.Message {
	return &pgproto3.BackendKeyData{ProcessID: backend + uint32(s.conn), SecretKey: []byte("abcd")}
}

// exchange returns the statement's bytes, and those of its answer. The connections' backends are numbered from some value.
func (s statement) exchange(backend uint32, status byte) (request, answer []byte) {
	var other uint32
	if _, err := fmt.Sscanf(s.sql, "cancel %d", &other); err == nil {
		return wire(&pgproto3.CancelRequest{ProcessID: backend + other, SecretKey: []byte("abcd")}), nil
	}
	ready := &pgproto3.ReadyForQuery{TxStatus: status}
	if s.sql == "login" {
		return wire(startup), wire(&pgproto3.ParameterStatus{Name: "TimeZone", Value: "Asia/Tokyo"}, s.key(backend), ready)
	}
	parts := strings.Split(s.answer, ",")
	for _, row := range parts[:len(parts)-1] {
		answer = append(answer, wire(&pgproto3.DataRow{Values: [][]byte{[]byte(row)}})...)
	}
	return wire(&pgproto3.Query{String: s.sql}), append(answer, wire(&pgproto3.CommandComplete{CommandTag: []byte(parts[len(parts)-1])}, ready)...)
}

func recordingOf(statements []statement, backend uint32) (*engine.Recording, map[statement]*engine.Request) {
	const epoch = 1_700_000_000e6 // µs
	recording, recorded, status := &engine.Recording{From: 1, WindowFrom: 2, Until: 60e6}, map[statement]*engine.Request{}, map[int]byte{}
	process := new(window.Process)
	for _, s := range statements {
		if s.conn > len(recording.Conns) {
			c := &engine.Conn{Process: process, Opening: &baseline.Opening{Life: new(baseline.Life), Opened: 1}}
			if s.sql != "login" {
				c.Opening.Opened, c.Preamble = 0, wire(startup, s.key(backend))
			}
			recording.Conns = append(recording.Conns, c)
		}
		c := recording.Conns[s.conn-1]
		if s.sql == "close" {
			c.Opening.ClosedAt = s.was * 1000
			continue
		}
		status[s.conn] = cmp.Or(map[string]byte{"begin": 'T', "commit": 'I'}[s.sql], status[s.conn], 'I')
		if strings.HasSuffix(s.sql, "-- in a transaction") {
			status[s.conn] = 'T'
		}
		answered := (s.was+s.took)*1000 + 200
		r := &engine.Request{Conn: c, Index: len(c.Requests), Sent: s.was * 1000, ClientClock: epoch + s.was*1000, Answered: answered, Finished: answered}
		r.Bytes, r.Answer = s.exchange(backend, status[s.conn])
		recorded[s], c.Requests, recording.Requests = r, append(c.Requests, r), append(recording.Requests, r)
	}
	return recording, recorded
}

// rerunOnPostgres returns the rows and error codes of a rerun on a real copy, each with its time in ms, and its guesses. The change is at 50 ms.
// Its dump is given the evidence of a base backup: that the server has no settings of its own, and no other client.
func rerunOnPostgres(t *testing.T, backend uint32, statements []statement) (answers, guesses string) {
	return rerunOnDump(t, backend, statements, func(c *Copy, state *engine.State) { c.store.onlyRecorded, state.LacksSettings = true, nil })
}

func rerunOnDump(t *testing.T, backend uint32, statements []statement, addEvidence func(*Copy, *engine.State)) (answers, guesses string) {
	e := &postgres.Engine{Dump: t.TempDir() + "/dump.sql"}
	const dump = `create table stock (n int); insert into stock values (1); create table bids (who text, u uuid default gen_random_uuid());`
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.WriteFile(e.Dump, []byte(dump), 0o600))
	recording, recorded := recordingOf(statements, backend)
	image, err := e.Restore(t.Context(), recording, 50_000)
	must(err)
	defer image.Close()
	p := &plan{recording: recording, image: image}
	must(p.rehearse(t.Context()))
	p.index(stores.Postgres)
	c := &Copy{store: &store{engine: e, plans: []*plan{p}}, run: Run{Window: new(window.Window), Tolerance: 1000}}
	addEvidence(c, image.State())
	must(c.start(t.Context()))
	defer c.server.Close()
	for conn, cl := range c.clients {
		cl.left, cl.decode = true, image.Decoder(conn, cl.past)
		cl.deliver = func(r simkernel.Reply) { answers, guesses = answers+describe(r), guesses+r.Guess+r.Remedy }
	}
	for _, s := range slices.SortedFunc(slices.Values(statements), func(a, b statement) int { return cmp.Compare(a.is, b.is) }) {
		c.advance(s.is * 1000)
		if cl, twin := c.clients[recording.Conns[s.conn-1]], recorded[s]; twin == nil {
			cl.Close(c.now)
		} else if !twin.Restored {
			r := &engine.Request{Conn: twin.Conn, Bytes: twin.Bytes, Sent: c.now}
			cl.decode(r)
			cl.ask(r, p.steps[twin])
		}
	}
	c.advance(recording.Until)
	must(c.err)
	return strings.TrimSpace(answers), guesses
}

func describe(r simkernel.Reply) (text string) {
	if r.MayTimeOut {
		text = "may time out: "
	}
	messages, _ := protocols.SplitPostgres(r.Bytes)
	for _, m := range messages {
		var failure pgproto3.ErrorResponse
		if m.Kind == 'D' {
			text += fmt.Sprintf("%s@%d ", m.Body[6:], r.At/1000)
		} else if m.Kind == 'E' && failure.Decode(m.Body) == nil {
			text += fmt.Sprintf("%s@%d ", failure.Code, r.At/1000)
		}
	}
	return text
}

func TestACopyOfPostgresGivesTheRealAnswerOrAGuess(t *testing.T) {
	needs.Programs(t)
	const add, get, try, pooler = "update stock set n = n + 1", "select n from stock", "select pg_try_advisory_lock(1)", 1 << 29
	const ann, bob = "insert into bids (who) values ('ann')", "insert into bids (who) values ('Bob')"
	const heavy = "select count(*) from stock, generate_series(1, 3000) a, generate_series(1, 3000) b"
	// again shows that a statement is always slow, so that no stall explains its time.
	again := func(sql, answer string) statement { return statement{2, sql, answer, 3000, 3000, 300} }
	const scan = "select count(*) from stock, generate_series(1, n * 3000) a, generate_series(1, n * 3000) b"
	timeout := func(ms int) statement {
		return statement{2, fmt.Sprint("set statement_timeout = ", ms), "SET", 950, 100, 0}
	}
	// hold is a transaction from 200 to 900 ms.
	hold := func(sql, tag string, others ...statement) []statement {
		return append([]statement{{1, "begin", "BEGIN", 200, 200, 0}, {1, sql, tag, 210, 210, 0}, {1, "commit", "COMMIT", 900, 900, 0}}, others...)
	}
	for name, c := range map[string]struct {
		backend        uint32
		statements     []statement
		answers, guess string
	}{
		"a cancel after a recorded login": {0, hold(add, "UPDATE 1", statement{2, "login", "", 950, 100, 0}, statement{2, add, "UPDATE 1", 1000, 300, 0}, statement{3, "cancel 2", "", 2000, 500, 0}), "57014@500", ""},
		"a cancel of a slow statement":    {0, []statement{{1, get, "1,SELECT 1", 100, 800, 300}, {2, "cancel 1", "", 900, 900, 0}}, "", "may have interrupted"},
		"a cancel of one that waits":      {0, hold("lock stock", "LOCK TABLE", statement{2, get, "1,SELECT 1", 1000, 300, 300}, statement{3, "cancel 2", "", 2000, 700, 0}, again(get, "1,SELECT 1")), "57014@700 1@3300", ""},
		"a stall":                         {0, []statement{{1, get, "1,SELECT 1", 60, 60, 0}, {1, "select count(*) from stock", "1,SELECT 1", 100, 2000, 600}}, "", "slow to answer"},
		"a query that is slow itself":     {0, []statement{{1, get, "1,SELECT 1", 60, 60, 0}, {1, heavy, "9000000,SELECT 1", 100, 2000, 600}}, "", "slow to answer"},
		"work after a wait":               {0, hold("lock stock", "LOCK TABLE", statement{2, get, "1,SELECT 1", 1500, 300, 300}, again(get, "1,SELECT 1")), "1@1200 1@3300", ""},
		"a slow write that waits":         {0, hold("update stock set n = 5", "UPDATE 1", statement{2, add, "UPDATE 1", 1500, 300, 300}, again(add, "UPDATE 1")), "", "how much of its work"},
		"a slow write of a transaction": {0, []statement{
			{1, "begin", "BEGIN", 100, 900, 0}, {1, add, "UPDATE 1", 110, 910, 300}, {1, "commit", "COMMIT", 500, 1300, 0}, {2, add, "UPDATE 1", 1000, 1000, 0},
		}, "", "may hold a lock"},

		"work that outlasts a timeout":  {0, hold("lock stock", "LOCK TABLE", timeout(800), statement{2, get, "1,SELECT 1", 1500, 300, 300}, again(get, "1,SELECT 1")), "", "statement_timeout"},
		"work within a timeout":         {0, hold("lock stock", "LOCK TABLE", timeout(2000), statement{2, get, "1,SELECT 1", 1500, 300, 300}, again(get, "1,SELECT 1")), "1@1200 1@3300", ""},
		"a table's lock in a slow read": {0, hold("lock stock", "LOCK TABLE", statement{2, get, "1,SELECT 1", 1500, 100, 300}, again(get, "1,SELECT 1")), "", "may hold a lock"},
		"a row's lock in a slow read":   {0, hold(add, "UPDATE 1", statement{2, get, "2,SELECT 1", 1500, 100, 300}, again(get, "2,SELECT 1")), "1@400 2@3300", ""},
		"a slow query of an emptied table": {0, []statement{
			{1, scan, "9000000,SELECT 1", 100, 100, 600}, {1, scan, "9000000,SELECT 1", 1000, 3000, 600}, {2, "update stock set n = 0", "UPDATE 1", 2000, 2000, 0},
		}, "", "other writes now precede"},
		"a quick query of a filled table": {0, []statement{
			{1, "update stock set n = 0", "UPDATE 1", 100, 100, 0}, {1, scan, "0,SELECT 1", 1000, 3000, 0}, {2, add, "UPDATE 1", 2000, 2000, 0},
		}, "", "other writes now precede"},
		"a date in an unknown zone": {0, []statement{{1, "select to_timestamp(n * 72000)::date from stock", "1970-01-01,SELECT 1", 100, 300, 0}, {2, add, "UPDATE 1", 200, 200, 0}}, "", "time zone"},
		"an unchanged answer that lacks an older transaction's row": {0, []statement{
			{1, ann + " -- in a transaction", "INSERT 0 1", 10, 10, 0}, {1, "commit", "COMMIT", 20, 20, 0},
			{1, "select count(*) from bids, stock where who = 'ann' and n > 1", "0,SELECT 1", 100, 300, 0}, {2, add, "UPDATE 1", 200, 200, 0},
		}, "", "before the window"},

		"rows with no order":     {0, []statement{{1, ann, "INSERT 0 1", 100, 300, 0}, {2, bob, "INSERT 0 1", 200, 200, 0}, {3, "select who from bids", "ann,Bob,SELECT 2", 900, 900, 0}}, "Bob@900 ann@900", ""},
		"rows in text's order":   {0, []statement{{1, ann, "INSERT 0 1", 100, 100, 0}, {2, "select who from bids order by who", "ann,SELECT 1", 200, 400, 0}, {1, bob, "INSERT 0 1", 300, 300, 0}}, "", "locale"},
		"the server's time zone": {0, []statement{{1, "login", "", 60, 60, 0}, {1, "select extract(timezone from now())", "32400,SELECT 1", 100, 300, 0}}, "32400@300", ""},
		"an unreturned default":  {0, []statement{{1, ann, "INSERT 0 1", 100, 300, 0}, {2, "select u from bids", "f00d,SELECT 1", 200, 200, 0}}, "", "at random"},

		"a lock before an older connection's close": {0, []statement{{1, "close", "", 100, 900, 0}, {2, try, "t,SELECT 1", 500, 500, 0}}, "", "lock from before the window"},
		"a lock that a late close frees":            {0, []statement{{1, "login", "", 60, 60, 0}, {1, try, "t,SELECT 1", 70, 70, 0}, {1, "close", "", 100, 900, 0}, {2, try, "t,SELECT 1", 500, 500, 0}}, "t@70 f@500", ""},
		"a lock after it":                           {0, []statement{{1, "close", "", 100, 300, 0}, {2, try, "t,SELECT 1", 500, 500, 0}}, "t@500", ""},
		"a row of an older transaction": {0, []statement{
			{1, ann + " -- in a transaction", "INSERT 0 1", 10, 10, 0}, {1, "commit", "COMMIT", 20, 20, 0},
			{1, "select count(*) from bids where who = 'ann'", "0,SELECT 1", 100, 300, 0}, {2, ann, "INSERT 0 1", 200, 200, 0},
		}, "", "before the window"},
		"another row of its table": {0, []statement{
			{1, ann + " -- in a transaction", "INSERT 0 1", 10, 10, 0}, {1, "commit", "COMMIT", 20, 20, 0},
			{1, "select count(*) from bids where who = 'Bob'", "0,SELECT 1", 100, 300, 0}, {2, bob, "INSERT 0 1", 200, 200, 0},
		}, "", "before the window"},
		"a row of it with a computed key": {0, []statement{
			{1, "insert into bids (who) values (lower('Ann')) -- in a transaction", "INSERT 0 1", 10, 10, 0}, {1, "commit", "COMMIT", 20, 20, 0},
			{1, "select count(*) > 1 from bids where who = 'ann'", "f,SELECT 1", 100, 300, 0}, {2, ann, "INSERT 0 1", 200, 200, 0},
		}, "", "before the window"},
		"a time with no zone": {0, []statement{{1, "select to_timestamp(n * 36000) < '1970-01-02' from stock", "t,SELECT 1", 100, 300, 0}, {2, add, "UPDATE 1", 200, 200, 0}}, "", "time zone"},
		"a random row":        {0, []statement{{1, get + " order by random() limit 1", "1,SELECT 1", 100, 300, 0}, {2, "insert into stock values (2)", "INSERT 0 1", 200, 200, 0}}, "", "chance"},

		"a pool that may be used up": {pooler, hold(add, "UPDATE 1", statement{2, get, "2,SELECT 1", 1000, 300, 0}), "", "pooler"},
		"a pool that has room":       {pooler, []statement{{1, "begin", "BEGIN", 200, 200, 0}, {2, get, "1,SELECT 1", 300, 500, 0}, {1, "commit", "COMMIT", 900, 900, 0}}, "1@500", ""},
		"no pool":                    {0, hold(add, "UPDATE 1", statement{2, get, "2,SELECT 1", 1000, 300, 0}), "1@300", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers, guesses := rerunOnPostgres(t, c.backend, c.statements)
			if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || answers != c.answers) {
				t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
			}
		})
	}
}

func TestADumpHasNoSettingsAndShowsNoOtherClient(t *testing.T) {
	needs.Programs(t)
	const add, get = "update stock set n = n + 1", "select n from stock"
	transaction := func(sql, tag string, commits int64, others ...statement) []statement {
		return append([]statement{{1, "begin", "BEGIN", 200, 200, 0}, {1, sql, tag, 210, 210, 0}, {1, "commit", "COMMIT", 400, commits, 0}}, others...)
	}
	race := []statement{{1, get, "1,SELECT 1", 100, 300, 0}, {2, add, "UPDATE 1", 200, 200, 0}}
	for name, c := range map[string]struct {
		declared   bool
		statements []statement
		guess      string
	}{
		"a race":                    {true, race, ""},
		"one with no declaration":   {false, race, "only_recorded_clients"},
		"a new wait for a lock":     {true, transaction("lock stock", "LOCK TABLE", 400, statement{2, get, "1,SELECT 1", 900, 300, 0}), "waits for a lock"},
		"a transaction that idles":  {true, transaction(add, "UPDATE 1", 30_000), "idle for longer"},
		"transactions that overlap": {true, transaction(get, "1,SELECT 1", 400, statement{2, add, "UPDATE 1", 900, 300, 0}), "overlaps another"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, guesses := rerunOnDump(t, 0, c.statements, func(rerun *Copy, _ *engine.State) { rerun.store.onlyRecorded = c.declared })
			if !strings.Contains(guesses, c.guess) || c.guess == "" && guesses != "" {
				t.Errorf("the guesses are %q", guesses)
			}
		})
	}
}

func TestAControlTimesOutWhereTheBackupMayLackATimeout(t *testing.T) {
	needs.Programs(t)
	readAt := func(at int64) []statement {
		return []statement{
			{1, "begin", "BEGIN", 200, 200, 0}, {1, "lock stock", "LOCK TABLE", 210, 210, 0}, {1, "commit", "COMMIT", 800, 800, 0},
			{2, "select n from stock", "1,SELECT 1", 900, at, 0},
		}
	}
	for name, c := range map[string]struct {
		statements          []statement
		declared, isControl bool
		answers             string
	}{
		"a long wait":               {readAt(300), false, false, "may time out: 1@800"},
		"its control":               {readAt(300), false, true, "55P03@"},
		"a short one":               {readAt(750), false, true, "1@800"},
		"a long one, with settings": {readAt(300), true, true, "1@800"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers, _ := rerunOnDump(t, 0, c.statements, func(rerun *Copy, s *engine.State) {
				s.IsLogged, s.LacksSettings, rerun.run.TimesOut = func(string) bool { return true }, nil, c.isControl
				if c.declared {
					rerun.store.entry.Settings = map[string]string{}
				}
			})
			if !strings.Contains(answers, c.answers) || c.answers == "1@800" && answers != c.answers {
				t.Errorf("the answers are %q, want %q", answers, c.answers)
			}
		})
	}
}

func TestALittleMoreWorkIsAGuess(t *testing.T) {
	r := request("", 0, 200, 0)
	r.Subjects = []string{"stock"}
	x := &exchange{call: call{Request: r}, twin: &step{Request: r, work: 100}, due: 200}
	if x.findOtherWork(engine.Answer{Work: 80_000}) == nil {
		t.Error("a query that now works for 80 ms keeps its recorded 0.2 ms")
	}
}

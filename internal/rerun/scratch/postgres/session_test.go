package postgres

import (
	"os"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

const began = 1_800_000_000_000_000 // µs

// A bench is a real server that was restored from a dump, and one session with it.
type bench struct {
	*testing.T
	conn    *engine.Conn
	image   engine.Image
	server  engine.Server
	session engine.Session
	decode  func(*engine.Request)
}

// newBench takes the recorded statements, each followed by the one value that it returned.
func newBench(t *testing.T, dump string, recorded ...string) *bench {
	needs.Programs(t)
	b := &bench{T: t, conn: &engine.Conn{Process: new(window.Process), Opening: &baseline.Opening{Opened: 1}}}
	record := func(request pgproto3.Message, answer ...pgproto3.Message) {
		at := began + 1000*int64(len(b.conn.Requests))
		answer = append(answer, &pgproto3.ReadyForQuery{TxStatus: 'I'})
		b.conn.Requests = append(b.conn.Requests, &engine.Request{Conn: b.conn, Bytes: encode(request), Answer: encode(answer...), Sent: at, ClientClock: at, Answered: at + 100, Finished: at + 100})
	}
	record(&pgproto3.StartupMessage{ProtocolVersion: 3 << 16, Parameters: map[string]string{"user": "shop"}})
	for i := 0; i < len(recorded); i += 2 {
		record(&pgproto3.Query{String: recorded[i]}, &pgproto3.DataRow{Values: [][]byte{[]byte(recorded[i+1])}})
	}
	e := &Engine{Dump: t.TempDir() + "/dump.sql"}
	err := os.WriteFile(e.Dump, []byte(dump), 0o644)
	b.must(err)
	b.image, err = e.Restore(t.Context(), &engine.Recording{Conns: []*engine.Conn{b.conn}, Requests: b.conn.Requests, From: began}, began)
	b.must(err)
	t.Cleanup(b.image.Close)
	b.server, err = b.image.Start(t.Context())
	b.must(err)
	t.Cleanup(b.server.Close)
	b.session, b.decode = b.server.Open(b.conn, b.conn.Requests[:1]), b.image.Decoder(b.conn, b.conn.Requests[:1])
	return b
}

func (b *bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) request(sql string) *engine.Request {
	r := &engine.Request{Conn: b.conn, Bytes: encode(&pgproto3.Query{String: sql})}
	b.decode(r)
	return r
}

func (b *bench) send(sql string, like engine.Likeness) engine.Answer {
	answer, err := b.session.Send(b.request(sql), like)
	b.must(err)
	return answer
}

func TestAnOldIDThatIsGivenAgainLeavesItsSequenceWhereItWas(t *testing.T) {
	const insert = "insert into items (label) values ('a') returning id"
	b := newBench(t, "create table items (id serial primary key, label text); insert into items values (2, 'b');", insert, "1")
	b.send(insert, engine.Likeness{Twin: b.conn.Requests[1], InOrder: true})
	answer := b.send(insert, engine.Likeness{})
	if rows := rowsIn(answer.Bytes); len(rows) != 1 || string(rows[0][0]) != "3" {
		t.Errorf("the next insert gives %q", answer.Bytes)
	}
}

func TestATransactionThatIdlesTimesOutByTheRerunsClock(t *testing.T) {
	b := newBench(t, "create table items (id int); alter database shop set idle_in_transaction_session_timeout = '1h';")
	answer := b.send("begin", engine.Likeness{})
	if answer.Alarm == 0 {
		t.Fatal("the session is never shown the time")
	}
	b.must(b.server.SetClock(began + 3601e6))
	_, err := b.session.Poll(true)
	b.must(err)
	answer = b.send("commit", engine.Likeness{})
	if e := errorIn(answer.Bytes); e == nil || e.Code != "25P03" || !answer.End {
		t.Errorf("an hour later, the commit gives %q", answer.Bytes)
	}
}

func TestSequencesAreSubjectsAndRowSecurityIsADoubt(t *testing.T) {
	b := newBench(t, `create sequence tickets; create table items (id int default nextval('tickets'), label text);
		create table secrets (id int); alter table secrets enable row level security;`)
	for _, sql := range []string{"select nextval('public.tickets')", "select nextval('tick' || 'ets')", "insert into items (label) values ('a')"} {
		if r := b.request(sql); !intersects(r.Changes, []string{"tickets"}) {
			t.Errorf("%s changes %v", sql, r.Changes)
		}
	}
	if b.image.Doubt("secrets", began) == nil || b.image.Doubt("items", began) != nil {
		t.Error("a table is not doubted exactly if it has row security")
	}
}

func TestAnIDFromASequenceThatTheWALHasAheadIsAGuess(t *testing.T) {
	b := newBench(t, "create table tickets (id serial, label text); select setval('tickets_id_seq', 133);")
	s := b.server.(*server)
	s.fromWAL = true
	b.must(s.pinGeneratedValues(s))
	b.send("insert into tickets (label) values ('134')", engine.Likeness{})
	for sql, want := range map[string]bool{
		"select 'ticket ' || id from tickets":   true,
		"select * from tickets":                 true,
		"select label from tickets order by id": false,
		"select count(id) from tickets":         false,
	} {
		if doubt := b.image.DoubtAnswer(b.request(sql), b.send(sql, engine.Likeness{}).Bytes); doubt != nil != want {
			t.Errorf("the doubt about %s is %v", sql, doubt)
		}
	}
}

func TestAComparisonWithTheIDsOfAnEmptiedTableIsAGuess(t *testing.T) {
	b := newBench(t, `create table jobs (id serial, n int); select setval('jobs_id_seq', 33);
		create view fresh as select n from jobs where id > 5;`)
	s := b.server.(*server)
	s.fromWAL = true
	b.must(s.pinGeneratedValues(s))
	b.send("insert into jobs (n) values (0)", engine.Likeness{})
	for sql, want := range map[string]bool{
		"select count(*) from jobs where id > 5":      true,
		"select count(*) from jobs j where 5 <= j.id": true,
		"select count(*) from fresh":                  true,
		"select count(id) from jobs where n > 5":      false,
	} {
		if doubt := b.image.DoubtAnswer(b.request(sql), b.send(sql, engine.Likeness{}).Bytes); doubt != nil != want {
			t.Errorf("the doubt about %s is %v", sql, doubt)
		}
	}
}

func TestOnlyAStatementAboutTextDependsOnADumpsLocale(t *testing.T) {
	b := newBench(t, `create table sessions (id text); create table items (id int); create view first as select min(id) from sessions;`)
	for sql, want := range map[string]bool{
		"select id from sessions order by id limit 1":   true,
		"select count(*) from sessions where id >= 'm'": true,
		"select * from first":                           true,
		"select count(*) from sessions where id = 'm'":  false,
		"select id from items order by id limit 1":      false,
	} {
		if doubt := b.image.DoubtAnswer(b.request(sql), b.send(sql, engine.Likeness{}).Bytes); doubt != nil != want {
			t.Errorf("the doubt about %s is %v", sql, doubt)
		}
	}
}

func TestAnEstimatedIDThatIsCopiedIsAGuess(t *testing.T) {
	b := newBench(t, "create table jobs (id serial); create table tickets (job int); select setval('jobs_id_seq', 33);")
	s := b.server.(*server)
	s.fromWAL = true
	b.must(s.pinGeneratedValues(s))
	for _, sql := range []string{"insert into jobs default values", "insert into tickets select id from jobs", "select job from tickets"} {
		if b.image.DoubtAnswer(b.request(sql), b.send(sql, engine.Likeness{}).Bytes) != nil {
			return
		}
	}
	t.Error("an estimated id is believed once it is in another table")
}

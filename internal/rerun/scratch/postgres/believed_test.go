package postgres

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// expectDoubts makes some statements. Each must be doubted with a text, or not at all if that is "".
func (b *bench) expectDoubts(want map[string]string) {
	b.Helper()
	for sql, text := range want {
		r, answer := b.request(sql), b.send(sql, engine.Likeness{})
		why := answer.Guess
		if doubt := b.image.DoubtAnswer(r, answer.Bytes); doubt != nil {
			why += doubt.Why
		}
		for _, subject := range r.Subjects {
			if doubt := b.image.Doubt(subject, began+1e6); doubt != nil {
				why += doubt.Why
			}
		}
		if !strings.Contains(why, text) || text == "" && why != "" {
			b.Errorf("the doubt about %s is %q, want %q", sql, why, text)
		}
	}
}

func TestARandomValueThatNoInsertReturnedIsAGuess(t *testing.T) {
	b := newBench(t, `create table codes (id int, code uuid default gen_random_uuid()); create table lots (id int, lot int default random() * 100);
		create table shown (code uuid default gen_random_uuid()); create table draws (n float); create table notes (id int, code uuid default gen_random_uuid());
		create function note() returns int language sql as $$ insert into notes (id) values (1) returning id $$;
		create view listed as select code as c from codes; insert into shown values (null);`,
		"insert into codes (id) values (1) returning id", "1", "insert into lots (id) values (1) returning id", "1", "select note()", "1",
		"insert into shown default values returning code", "8e0d2b1c-0000-4000-8000-000000000001", "insert into draws values (random()) returning 1", "1")
	b.send("insert into codes (id) values (1)", engine.Likeness{})
	b.expectDoubts(map[string]string{
		"select code from codes":                   "no INSERT returned",
		"select * from codes":                      "no INSERT returned",
		"select c from listed":                     "no INSERT returned",
		"select count(*) from lots where lot > 50": "no INSERT returned",
		"select code from notes":                   "no INSERT returned",
		"select count(*) from draws where n > 0.5": "picked at random",
		"select id from codes where code > '8e0d2b1c-0000-4000-8000-000000000001'":            "no INSERT returned",
		"select id from codes where (code, id) = ('8e0d2b1c-0000-4000-8000-000000000001', 1)": "",
		"select count(*) from lots where lot = '50'":                                          "no INSERT returned",
		"select id from codes":                      "",
		"select * from codes where id = 2":          "",
		"insert into codes (id) values (3)":         "",
		"select code from shown where code is null": "",
		"update codes set id = 1 where id = 1":      "",
		"select pg_try_advisory_xact_lock(1)":       "",
	})
}

func TestEveryFunctionThatTheServerCallsVolatileIsFollowedOrAGuess(t *testing.T) {
	b := newBench(t, "create table items (id int);")
	functions, err := b.server.(*server).query("shop", "select distinct proname from pg_proc where provolatile = 'v' and prolang = 12 and prorettype in (16, 20, 23, 25, 701, 1184, 2950)")
	b.must(err)
	if len(functions) < 50 {
		t.Fatalf("the server lists only %v", functions)
	}
	for _, name := range slices.Concat(functions...) {
		isFollowed := slices.ContainsFunc([]string{"advisory", "nextval", "setval", "currval", "lastval", "clock_timestamp", "timeofday", "set_config"}, func(part string) bool { return strings.Contains(name, part) })
		doubt := b.image.DoubtAnswer(b.request("select id from items order by "+name+"()"), nil)
		if byChance := doubt != nil && strings.Contains(doubt.Why, "chance"); byChance == isFollowed {
			t.Errorf("the doubt about %s is %v", name, doubt)
		}
	}
}

func TestADumpDoesNotGiveTheRowThatALimitMeetsFirst(t *testing.T) {
	b := newBench(t, `create table jobs (id int primary key, queue int); insert into jobs values (1, 1), (2, 1), (3, 3);
		create view next as select id from jobs limit 1;`)
	const lie = "order in which they lie"
	b.expectDoubts(map[string]string{
		"select id from jobs where queue = 1 limit 1":                            lie,
		"select id from jobs fetch first row only":                               lie,
		"update jobs set queue = queue where id = (select id from jobs limit 1)": lie,
		"select (select id from jobs limit 1) from jobs order by id":             lie,
		"select id from jobs order by queue limit 1":                             lie,
		"select id from jobs order by queue limit 1 for update":                  lie,
		"select id from jobs order by queue desc limit 1":                        "",
		"select id from jobs order by id limit 1 for update":                     "",
		"select id from jobs where queue = 3 limit 1":                            "",
		"select id from next":                                                    lie,
		"select id from jobs where queue = 1 order by id limit 1":                "",
		"select queue from jobs where id = 1 limit 1":                            "",
		"select id from jobs where queue = 2 limit 1":                            "",
		"select id from jobs limit 10":                                           "",
		"select 1 from jobs limit 1":                                             "",
		"select count(*) from jobs where exists (select id from jobs limit 1)":   "",
	})
}

func TestADumpDoesNotBreakATie(t *testing.T) {
	b := newBench(t, `create table jobs (id int primary key, queue int, due date, note json default '{}');
		insert into jobs values (1, 1, '2027-01-01'), (2, 1, '2027-01-01'), (3, 3, '2027-01-02'), (4, 3, '2027-01-03');`)
	const lie = "order in which they lie"
	b.image.(*image).lacksZone = false
	for _, begin := range []string{"select 1", "begin"} {
		b.send(begin, engine.Likeness{})
		b.expectDoubts(map[string]string{
			"select id from jobs order by due limit 1 for update skip locked":                              lie,
			"select id from jobs order by due limit 1 for update of jobs nowait;":                          lie,
			"select id from jobs order by due limit 1 /* app */":                                           lie,
			"select id from jobs order by due for update skip locked limit 1":                              lie,
			"select id, note from jobs order by due limit 1":                                               lie,
			"select j.id, k.id from jobs j join jobs k using (queue) order by j.id limit 1":                lie,
			"update jobs set queue = queue where id = (select id from jobs order by due limit 1)":          lie,
			"select id from jobs where queue = 3 order by due limit 1 for update skip locked":              "",
			"select distinct on (queue) id from jobs order by queue":                                       lie,
			"select distinct on (queue) id from jobs":                                                      lie,
			"select id from (select id, row_number() over (order by queue) n from jobs) j where n = 1":     lie,
			"select string_agg(id::text, ',') from jobs":                                                   lie,
			"select distinct on (queue) id from jobs order by queue, id":                                   "",
			"select id, row_number() over (partition by queue order by id) from jobs order by id":          "",
			"select string_agg(id::text, ',' order by id) from jobs":                                       "",
			"select queue from jobs order by due limit 1":                                                  "",
			"select id, note from jobs order by id limit 1":                                                "",
			"update jobs set queue = queue where id = (select id from jobs order by due, id limit 1)":      "",
			"select id from jobs where queue = 3 -- the open ones\norder by due limit 1 for no key update": "",
		})
		for sql, want := range map[string]int{ // how many orders the answer has, up to 3
			"select id from jobs where queue = 1 order by due limit 10":                     2,
			"select id from jobs where queue = 1 order by due":                              2,
			"select id from jobs where queue = 1":                                           2,
			"with j as (select id from jobs where queue = 1 order by due) select id from j": 2,
			"with j as (select id from jobs order by id) select id from j":                  1,
			"select id from jobs order by due":                                              3,
			"select id from jobs":                                                           3,
			"select id from jobs where queue = 3 order by due limit 10":                     1,
			"select queue from jobs where queue = 1":                                        1,
			"select id from jobs order by due, id":                                          1,
		} {
			a := b.send(sql, engine.Likeness{})
			rows, others := rowsIn(a.Bytes), rowsIn(a.OtherOrder)
			isOther := !equalRows(rows, others) && equalRows(sortedRows(rows), sortedRows(others)) && slices.Equal(outline(a.Bytes), outline(a.OtherOrder))
			if a.Failed || a.Guess != "" || isOther != (want > 1) || a.HasMoreOrders != (want > 2) {
				t.Errorf("%s gives %q or %q, with the guess %q", sql, rows, others, a.Guess)
			}
		}
	}
}

func TestADumpVouchesOnlyForTheRightsThatItOrTheRecordingShows(t *testing.T) {
	b := newBench(t, `create table cases (id int); create table audit (id int); create table own (id int); create table staffs (id int); create table others (id int);
		create function close_case() returns void language plpgsql as $$ begin update audit set id = 0; end $$;
GRANT select, insert ON cases, audit TO shop;
ALTER TABLE own OWNER TO shop;
GRANT select ON staffs TO staff;
ALTER TABLE others OWNER TO staff;
`, "select count(*) from staffs", "0", "select close_case()", "")
	b.expectDoubts(map[string]string{
		"update audit set id = 1":      "update on audit",
		"select close_case()":          "update on audit",
		"delete from staffs":           "delete on staffs",
		"select id from others":        "select on others",
		"insert into cases values (1)": "",
		"delete from own":              "",
		"select count(*) from staffs":  "",
	})
}

func TestARightThatADumpWithNoOwnersCannotShowIsAPremise(t *testing.T) {
	b := newBench(t, "create table cases (id int); create table audit (id int);", "select count(*) from cases", "0")
	for sql, want := range map[string]string{"select id from cases": "", "delete from cases": "its role may delete on cases", "select id from audit": "its role may select on audit"} {
		if got := b.image.(*image).Premise(b.request(sql)); got != want {
			t.Errorf("the premise of %s is %q", sql, got)
		}
	}
}

func TestANewStatementHasItsRowsOnlyIfItGivesAKeptColumnAKeptValue(t *testing.T) {
	b := newBench(t, `create table shipments (id text, depot text); create table trucks (id text, depot text); create view fleet as select * from trucks;`)
	kept := loaded{b.image.(*image), map[string]*engine.Rows{"trucks": {Columns: []string{"id", "depot"}, Values: []string{"s1", "7"}}}}
	for sql, lacks := range map[string]bool{
		"select count(*) from trucks t join shipments s on t.depot = s.depot where s.id = $1":    true,
		"select count(*) from shipments s, trucks t where t.depot = s.depot and s.id = $1":       true,
		"select id from trucks where depot = (select depot from shipments where id = $1)":        true,
		"select id from shipments where id = $1 and exists (select from trucks)":                 true,
		"update shipments s set depot = t.depot from trucks t where s.id = $1":                   true,
		"select id from trucks where depot = $2 and id <> $1":                                    true,
		"select id from trucks where id = $1 or depot like 'h%'":                                 true,
		"select id from trucks where not id = $1":                                                true,
		"select id from fleet where depot = (select depot from shipments where id = $1)":         true,
		"select depot from trucks t where (t.id = $1) and (depot = $2 or depot is null) limit 1": false,
		"update trucks set depot = $2, id = id where id in ($1, 7)":                              false,
		"insert into trucks select $1, $2 where not exists (select 1 from trucks where id = $1)": false,
		"insert into trucks values ($1, $2) on conflict (id) do update set depot = trucks.depot": false,
	} {
		r := &engine.Request{Conn: b.conn, Bytes: encode(&pgproto3.Parse{Query: sql}, &pgproto3.Bind{Parameters: [][]byte{[]byte("s1"), []byte("hamburg")}}, &pgproto3.Execute{}, &pgproto3.Sync{})}
		if b.decode(r); kept.Lacks(r) != "" != lacks {
			t.Errorf("%s lacks %q", sql, kept.Lacks(r))
		}
	}
}

func TestALimitsRivalsAreCountedWithItsParameters(t *testing.T) {
	b := newBench(t, "create table jobs (id int, queue int); insert into jobs values (1, 1), (2, 1), (3, 3);")
	b.send("begin", engine.Likeness{})
	for _, order := range []string{"", "order by queue"} {
		for queue, isGuess := range map[string]bool{"1": true, "3": false} {
			parse, bind := &pgproto3.Parse{Query: "select id from jobs where queue = $1 " + order + " limit $2"}, &pgproto3.Bind{Parameters: [][]byte{[]byte(queue), []byte("1")}}
			r := &engine.Request{Conn: b.conn, Bytes: encode(parse, bind, &pgproto3.Execute{}, &pgproto3.Sync{})}
			b.decode(r)
			if a, err := b.session.Send(r, engine.Likeness{}); err != nil || a.Failed || a.Guess != "" != isGuess {
				t.Errorf("queue %s %s gives %+v, %v", queue, order, a, err)
			}
		}
	}
}

func TestAnIDThatIsInOrderOfTimeIsNotGivenAgainAfterOtherWrites(t *testing.T) {
	const insert, id = "insert into claims default values returning id", "8e0d2b1c-0000-4000-8000-000000000001"
	for maker, isKept := range map[string]bool{"gen_random_uuid": true, "uuid_by_time": false} {
		b := newBench(t, `create function uuid_by_time() returns uuid language sql as
			$$ select (lpad(to_hex(extract(epoch from clock_timestamp())::bigint), 12, '0') || left(md5(random()::text), 20))::uuid $$;
			create table claims (id uuid default `+maker+"());", insert, id)
		if answer := b.send(insert, engine.Likeness{Twin: b.conn.Requests[1]}); strings.Contains(string(answer.Bytes), id) != isKept {
			t.Errorf("with %s, the answer is %q", maker, answer.Bytes)
		}
	}
}

package mysql

import (
	"os"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/test/needs"
)

// restoredFrom returns the image of a dump, for one connection to the database shop.
func restoredFrom(t *testing.T, dump string, settings map[string]string) (*image, error) {
	needs.Programs(t)
	e := &Engine{Dump: t.TempDir() + "/dump.sql", Bindir: os.Getenv("REPRISE_TEST_MYSQL_BINDIR"), Settings: settings}
	must(0, os.WriteFile(e.Dump, []byte(dump), 0o600))
	c := &engine.Conn{Preamble: packet(preamble.MySQLLogin, append(slices.Clone(adminOptions), "shop"...))}
	m, err := e.Restore(t.Context(), &engine.Recording{Conns: []*engine.Conn{c}, Requests: []*engine.Request{{}}}, 0)
	if err != nil {
		return nil, err
	}
	t.Cleanup(m.Close)
	return m.(*image), nil
}

func meaningOf(m *image, sql string) *engine.Request {
	r := &engine.Request{Bytes: queryOf(sql)}
	m.Decoder(&engine.Conn{Preamble: packet(preamble.MySQLLogin, adminOptions)}, nil)(r)
	return r
}

func TestOnlyAKnownFunctionIsBelieved(t *testing.T) {
	m := must(restoredFrom(t, `CREATE TABLE stock (n int, at datetime default current_timestamp());
CREATE TABLE lots (n int default (rand() * 9));
CREATE VIEW mine AS SELECT n FROM stock WHERE n = connection_id();
`, nil))
	for sql, want := range map[string]bool{
		"select n from stock order by rand()":                                      true,
		"select sys_guid() from stock":                                             true,
		"select n from stock where n < @@server_id":                                true,
		"select n from mine":                                                       true,
		"insert into lots values ()":                                               true,
		"select count(*), coalesce(max(n), 0) from stock where n in (1) or (n>2)":  false,
		"insert into shop.stock (n) values (length('rand()'))":                     false,
		"with few (n) as (select n from stock) select cast(n as char(9)) from few": false,
	} {
		if r := meaningOf(m, sql); r.Random != want {
			t.Errorf("%s is taken to be by chance: %v", sql, r.Random)
		}
	}
}

func TestEverySpellingOfASequencesNextValueWrites(t *testing.T) {
	m := &image{tables: map[string]bool{"tickets": true}}
	for _, sql := range []string{"select next value for tickets", "SELECT NEXT VALUE FOR `tickets`", "select nextval(tickets)", "select setval(tickets, 7)"} {
		if r := meaningOf(m, sql); !slices.Equal(r.Changes, []string{"tickets"}) || r.Random {
			t.Errorf("%s changes %v", sql, r.Changes)
		}
	}
}

func TestATableThatAScheduledEventChangesIsInDoubt(t *testing.T) {
	const dump = "CREATE TABLE holds (n int);\nCREATE TABLE stock (n int);\n/*!50106 DROP EVENT IF EXISTS `lapse` */;\nDELIMITER ;;\n" +
		"/*!50106 CREATE*/ /*!50117 DEFINER=`app`@`%`*/ /*!50106 EVENT `lapse` ON SCHEDULE EVERY 1 SECOND ENABLE DO delete from holds */ ;;\nDELIMITER ;\n"
	for scheduler, want := range map[string]bool{"ON": true, "OFF": false} {
		if m := must(restoredFrom(t, dump, map[string]string{"event_scheduler": scheduler})); m.Doubt("holds", 0) != nil != want || m.Doubt("stock", 0) != nil {
			t.Errorf("with the scheduler %s, the doubts are %v", scheduler, m.doubts)
		}
	}
}

func TestSettingsHaveTheirVariablesNamesAndBindInSimulatedTime(t *testing.T) {
	const dump = "CREATE TABLE stock (n int);\n" // which names no database
	if _, err := restoredFrom(t, dump, map[string]string{"time_zone": "Europe/Berlin"}); err == nil || !strings.Contains(err.Error(), "time zone") {
		t.Errorf("a named zone gives %v", err)
	}
	m := must(restoredFrom(t, dump, map[string]string{"time_zone": "+02:00", "tx_isolation": "READ-COMMITTED", "max_connections": "10", "wait_timeout": "600"}))
	if m.state.MostConnections != 10 {
		t.Errorf("it lets in %d connections", m.state.MostConnections)
	}
	s := started(t, m)
	if zone := must(s.admin.run("select @@time_zone"))[0][0]; zone != "+02:00" {
		t.Errorf("the zone is %s", zone)
	}
	_, ask := olderSession(s)
	for _, c := range []struct {
		at      int64
		isGuess bool
	}{{0, false}, {599e6, false}, {1200e6, true}} {
		must(0, s.SetClock(clock+c.at))
		if a := ask(queryOf("select n from stock")); a.Guess != "" != c.isGuess {
			t.Errorf("after %d µs the guess is %q", c.at, a.Guess)
		}
	}
}

func TestARightThatNothingShowsIsAGuess(t *testing.T) {
	for known, want := range map[[2]bool][]bool{
		{false, false}: {false, false, true, true, false}, // a dump
		{true, false}:  {false, false, false, false, false},
		{true, true}:   {false, true, true, true, true},
	} {
		m := &image{tables: map[string]bool{"cases": true, "audit": true}, rights: rights{known[0], known[1], map[[2]string]bool{}}}
		recorded := meaningOf(m, "insert into cases values (1)")
		recorded.Answer = packet(1, []byte{okay, 1, 0})
		m.noteRights(recorded)
		for i, sql := range []string{"insert into cases values (2)", "insert into audit values (2)", "delete from cases", "insert into cases values (2) on duplicate key update n = 1", "select n from audit"} {
			if doubt := m.DoubtAnswer(meaningOf(m, sql), nil); doubt != nil != want[i] {
				t.Errorf("with accounts %v, the doubt about %s is %v", known, sql, doubt)
			}
		}
	}
}

func TestWhatADumpMayLackIsAPremise(t *testing.T) {
	m := &image{tables: map[string]bool{"cases": true, "audit": true}, rights: rights{shown: map[[2]string]bool{}}, runsEvents: true}
	recorded := meaningOf(m, "insert into cases values (1)")
	recorded.Answer = packet(1, []byte{okay, 1, 0})
	m.noteRights(recorded)
	if shown, other := m.Premise(recorded), m.Premise(meaningOf(m, "insert into audit values (2)")); shown != "" || other != "its account may insert on audit" {
		t.Errorf("the premises are %q and %q", shown, other)
	}
	if m.mayLackEvents = true; m.Premise(recorded) == "" {
		t.Error("a dump that did not look for events has none")
	}
}

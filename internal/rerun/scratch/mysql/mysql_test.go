package mysql

import (
	"context"
	"database/sql"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/test/needs"
)

const dump = `/*M!999999\- enable the sandbox mode */
-- Host: localhost    Database: shop
CREATE TABLE stock (id int primary key auto_increment, item varchar(20) unique, n int,
  at timestamp default current_timestamp);
CREATE TABLE log (item varchar(20));
CREATE TABLE notes (text varchar(20)) ENGINE=MyISAM;
INSERT INTO stock (item, n) VALUES ('a;', 1);
CREATE VIEW plenty AS SELECT item FROM stock WHERE n > 1;
DELIMITER ;;
CREATE TRIGGER noted AFTER UPDATE ON stock FOR EACH ROW BEGIN
  INSERT INTO log VALUES (NEW.item);
END ;;
DELIMITER ;
`

const clock = 1_700_000_000e6 // µs

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func restored(t *testing.T) *image {
	needs.Programs(t)
	t.Parallel()
	e := &Engine{Dump: t.TempDir() + "/dump.sql", Bindir: os.Getenv("REPRISE_TEST_MYSQL_BINDIR"), Settings: map[string]string{"innodb_lock_wait_timeout": "7"}}
	must(0, os.WriteFile(e.Dump, []byte(dump), 0o600))
	m := must(e.Restore(t.Context(), &engine.Recording{Requests: []*engine.Request{{}}}, 0))
	t.Cleanup(m.Close)
	return m.(*image)
}

func started(t *testing.T, m *image) *server {
	s := must(m.Start(t.Context()))
	t.Cleanup(s.Close)
	must(0, s.SetClock(clock))
	return s.(*server)
}

// A tap keeps what passes on a connection.
type tap struct {
	net.Conn
	written, read []byte
}

func (c *tap) Write(b []byte) (int, error) {
	c.written = append(c.written, b...)
	return c.Conn.Write(b)
}

func (c *tap) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read = append(c.read, b[:n]...)
	return n, err
}

// conversation returns the requests that a real driver makes of a server, with their answers.
func conversation(t *testing.T, s *server, use func(*sql.DB)) (c *engine.Conn) {
	wire, config := &tap{Conn: must(s.daemon.Dial())}, must(driver.ParseDSN("app:secret@tcp(store)/shop?parseTime=true&time_zone='%2B00:00'"))
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return wire, nil }
	db := sql.OpenDB(must(driver.NewConnector(config)))
	db.SetMaxOpenConns(1)
	use(db)
	must(0, db.Close())
	e, c := new(Engine), new(engine.Conn)
	for read := wire.read[e.CutRequest(wire.read):]; len(wire.written) > 0; {
		r := &engine.Request{Conn: c, Bytes: wire.written[:e.CutRequest(wire.written)]}
		size, whole := e.CutAnswer(r.Bytes, read)
		if !whole {
			t.Fatalf("no answer to %q is found in %q", r.Bytes, read)
		}
		r.Answer, read, wire.written = read[:size], read[size:], wire.written[len(r.Bytes):]
		c.Requests = append(c.Requests, r)
	}
	return c
}

func TestACopyAnswersARealDriverAsTheServerDid(t *testing.T) {
	m := restored(t)
	c := conversation(t, started(t, m), func(db *sql.DB) {
		var item string
		count := must(db.Prepare("select n from stock where item = ?"))
		must(0, count.QueryRow("a;").Scan(&item))
		tx := must(db.Begin())
		must(tx.Exec("update `stock` set n = n + ? where item = ?", 1, "a;"))
		must(0, tx.Commit())
		must(0, db.QueryRow("select item from plenty").Scan(&item))
		if _, err := db.Exec("insert into stock (item) values (?)", "a;"); err == nil {
			t.Error("the dump's index is missing")
		}
		must(0, count.QueryRow("a;").Scan(&item))
	})
	decode, session := m.Decoder(c, nil), started(t, m).Open(c, nil)
	var meanings []string
	for _, r := range c.Requests {
		decode(r)
		if a := must(session.Send(r, engine.Likeness{})); !r.Login && !m.Same(r, a.Bytes) || a.Guess+r.Unsupported != "" {
			t.Errorf("%s gets %q, and not %q: %s", r.Text, a.Bytes, r.Answer, a.Guess+r.Unsupported)
		}
		if r.IsAboutData() {
			meanings = append(meanings, strings.Trim(r.Text, `"`)+" changes "+strings.Join(r.Changes, ","))
		}
	}
	want := []string{
		"select n from stock where item = ? -- ?1=a; changes ", "update `stock` set n = n + ? where item = ? -- ?1=1 ?2=a; changes log,stock", "COMMIT changes log,stock",
		"select item from plenty changes ", "insert into stock (item) values (?) -- ?1=a; changes log,stock", "select n from stock where item = ? -- ?1=a; changes ",
	}
	if !slices.Equal(meanings, want) {
		t.Errorf("the requests are %q", meanings)
	}
	if m.Doubt("notes", 0) == nil || m.Doubt("stock", 0) != nil {
		t.Error("only a table that is not InnoDB's should be in doubt")
	}
}

// olderSession returns a function that makes a request on a connection from before the log, which has prepared statement 9.
func olderSession(s *server) (engine.Session, func(request []byte) engine.Answer) {
	options := append(slices.Clone(adminOptions), "shop"...)
	options[0] |= withDatabase
	c := &engine.Conn{Preamble: slices.Concat(
		packet(preamble.MySQLLogin, options), packet(preamble.MySQLSetting, []byte("\x03set time_zone = '+01:00'")),
		packet(preamble.MySQLStatement, []byte("\x09\x00\x00\x00select concat('n=', n) from stock for update")),
	)}
	session, decode := s.Open(c, nil), s.Decoder(c, nil)
	return session, func(request []byte) engine.Answer {
		r := &engine.Request{Conn: c, Bytes: request}
		decode(r)
		return must(session.Send(r, engine.Likeness{}))
	}
}

func execution(id uint32) []byte {
	return packet(0, binary.LittleEndian.AppendUint32([]byte{execute}, id), []byte{0, 1, 0, 0, 0})
}

func TestACopyKeepsItsLocksAndItsClockInSimulatedTime(t *testing.T) {
	s := started(t, restored(t))
	holder, ask := olderSession(s)
	waiter, askAgain := olderSession(s)
	if a := ask(queryOf("select now()")); !strings.Contains(string(a.Bytes), "2023-11-14 23:13:20") {
		t.Errorf("the time is %q", a.Bytes)
	}
	lock := func() {
		t.Helper()
		ask(queryOf("begin"))
		ask(queryOf("update stock set n = n + 1"))
		if a := askAgain(execution(9)); a.Wait != engine.ForLock || a.Alarm != clock+7e6 {
			t.Fatalf("a locked row gives %+v", a)
		}
	}
	lock()
	ask(queryOf("commit"))
	if a := must(waiter.Poll(false)); !strings.Contains(string(a.Bytes), "n=2") {
		t.Errorf("after the commit, the answer is %+v", a)
	}
	lock()
	must(0, holder.Close())
	if a := must(waiter.Poll(false)); !strings.Contains(string(a.Bytes), "n=2") {
		t.Errorf("after the holder has gone, the answer is %+v", a)
	}
	lock()
	must(0, s.SetClock(clock+7e6))
	if a := must(waiter.Poll(true)); a.Guess == "" {
		t.Errorf("a timeout gives %+v", a)
	}

	const fresh = "select concat('new ', item) from stock"
	id := stores.MySQLStatementID([]byte(fresh))
	if a := ask(packet(0, []byte{prepare}, []byte(fresh))); binary.LittleEndian.Uint32(a.Bytes[headerSize+1:]) != id || !strings.Contains(string(ask(execution(id)).Bytes), "new a;") {
		t.Errorf("a new statement is prepared as %q, or cannot be run", a.Bytes)
	}
}

package protocols

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bradfitz/gomemcache/memcache"
	driver "github.com/go-sql-driver/mysql"
	"go.mongodb.org/mongo-driver/v2/bson"
	mongodb "go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/test/needs"
)

// These tests decode what the usual clients exchange with real servers. Those of PostgreSQL, Redis and NATS are in test/verdicts.

// A tap decodes the connections to one server's socket.
type tap struct {
	dir, socket string

	mu         sync.Mutex
	operations []*Operation
}

func newTap(t *testing.T) *tap {
	needs.Programs(t)
	t.Parallel()
	dir := must.Get(os.MkdirTemp("", "reprise-server-")) // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	return &tap{dir: dir, socket: dir + "/server.sock"}
}

// serve runs the server until the test ends.
func (p *tap) serve(t *testing.T, command ...string) {
	server := exec.CommandContext(t.Context(), command[0], command[1:]...)
	must.Get(0, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's end has killed it
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		c, err := net.Dial("unix", p.socket)
		if err == nil {
			c.Close()
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func (p *tap) DialContext(context.Context, string, string) (net.Conn, error) {
	c, err := net.Dial("unix", p.socket)
	return &tapped{Conn: c, tap: p}, err
}

type tapped struct {
	net.Conn
	*tap
	session Session
}

func (c *tapped) decode(feed func(uint64, []byte) Decoded, b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range feed(1, b).Operations {
		if !slices.Contains(c.operations, o) {
			c.operations = append(c.operations, o)
		}
	}
}

func (c *tapped) Write(b []byte) (int, error) {
	c.decode(c.session.Wrote, b)
	return c.Conn.Write(b)
}

// Read cuts the answers small.
func (c *tapped) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 7)])
	c.decode(c.session.Read, b[:n])
	return n, err
}

// expect demands that each line is found in some operation, in order.
func (p *tap) expect(t *testing.T, want ...string) {
	t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	var all []string
	for _, o := range p.operations {
		line := fmt.Sprintf("%s | %s | %s | %s", o.Name(), o.Request, strings.ReplaceAll(o.Answer, "\n", "; "), o.Outcome)
		for all = append(all, line); len(want) > 0 && strings.Contains(line, want[0]); {
			want = want[1:]
		}
	}
	if len(want) > 0 {
		t.Errorf("%q is not among:\n%s", want[0], strings.Join(all, "\n"))
	}
}

func TestMemcached(t *testing.T) {
	p := newTap(t)
	p.serve(t, "memcached", "-u", must.Get(user.Current()).Username, "-s", p.socket)
	c := memcache.New(p.socket)
	c.DialContext, c.Timeout = p.DialContext, time.Hour
	must.Get(0, c.Set(&memcache.Item{Key: "rooms", Value: []byte("110")}))
	must.Get(c.Increment("rooms", 10))
	must.Get(c.GetMulti([]string{"rooms", "none"}))
	_, _ = c.Get("none")
	_ = c.Add(&memcache.Item{Key: "rooms", Value: []byte("END\r\n")})
	p.expect(t, "SET | set rooms 0 0 3 110 | STORED", "INCR | incr rooms 10 | 120", "GETS | gets rooms none | rooms=120", "gets none | (miss)", "| NOT_STORED")
}

func TestMySQL(t *testing.T) {
	p := newTap(t)
	must.Get(0, os.MkdirAll(p.dir+"/data/shop", 0o700))
	p.serve(t, "/usr/sbin/mariadbd", "--no-defaults", "--user="+must.Get(user.Current()).Username, "--datadir="+p.dir+"/data", "--socket="+p.socket,
		"--skip-networking", "--skip-grant-tables", "--skip-innodb", "--default-storage-engine=memory")
	config := driver.NewConfig()
	config.DBName, config.DialFunc = "shop", p.DialContext
	db := sql.OpenDB(must.Get(driver.NewConnector(config)))
	defer db.Close()
	must.Get(db.Exec("create table seats (id int primary key, name varchar(20), price double, at datetime)"))
	must.Get(db.Exec("insert into seats values (?, ?, ?, '2027-01-08 15:04:05')", -7, nil, 1.5))
	_, _ = db.Exec("insert into seats (id) values (-7)")
	row := []any{new(any), new(any), new(any), new(any)}
	must.Get(0, db.QueryRow("select * from seats where id = ? or name = ?", -7, "x").Scan(row...))
	must.Get(0, db.QueryRow("select * from seats").Scan(row...))
	_ = db.QueryRow("select id from seats where id = 1").Scan(row...)
	p.expect(t, "CREATE | create table", "PREPARE | insert into", "INSERT seats", "-- ?1=-7 ?2=NULL ?3=1.5 | 1 row", "| ERROR 1062 #23000: Duplicate entry",
		"SELECT seats", "?1=-7 ?2=x | id=-7 name=NULL price=1.5 at=2027-01-08 15:04:05.000000; 1 row",
		"select * from seats | id=-7 name=NULL price=1.5 at=2027-01-08 15:04:05; 1 row", "where id = 1 | 0 rows")
}

func TestMongoDB(t *testing.T) {
	if _, err := exec.LookPath("mongod"); err != nil {
		t.Skip("Debian has no mongod; conda-forge has")
	}
	p, ctx := newTap(t), t.Context()
	p.serve(t, "mongod", "--dbpath", p.dir, "--bind_ip", p.socket, "--unixSocketPrefix", p.dir)
	client := must.Get(mongodb.Connect(options.Client().SetDialer(p).SetDirect(true).SetServerSelectionTimeout(time.Hour)))
	defer func() { must.Get(0, client.Disconnect(ctx)) }()
	rooms, room := client.Database("hotel").Collection("rooms"), bson.D{{Key: "_id", Value: 3}, {Key: "count", Value: 110}}
	must.Get(rooms.InsertOne(ctx, room))
	_, _ = rooms.InsertOne(ctx, room)
	must.Get(0, rooms.FindOne(ctx, bson.M{"count": 110}).Err())
	p.expect(t, "insert rooms", `{"_id":3,"count":110} | {"n":1`, "| 1 row", "| E11000 duplicate key",
		`find rooms | {"find":"rooms","filter":{"count":110}`, `"firstBatch":[{"_id":3,"count":110}]`, "| 1 row")
}

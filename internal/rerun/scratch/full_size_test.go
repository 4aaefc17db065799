//go:build measure

package scratch

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/steps"
)

// These measure the stores' preparation on a made-up recording of the production profile at full size, against real servers:
//
//	go test -tags measure ./internal/rerun/scratch -run AtFullSize -v

var backupAge = flag.Duration("backup-age", 20*time.Second, "for how long orders have come between the base backup and the recording")

const fullClients, ownClients, ordersPerSecond = 96, 3, 5000

// prepare does what a story's first verdict does, and logs how long each step takes.
func (m *madeUp) prepare(t *testing.T, e engine.Engine) {
	slices.SortStableFunc(m.Requests, func(a, b *engine.Request) int { return cmp.Compare(a.Sent, b.Sent) })
	p, last, lastCPU := &plan{recording: &m.Recording}, time.Now(), ownCPU()
	step := func(format string, args ...any) {
		t.Logf("%6.2f s, %5.2f s of this process's CPU: %s", time.Since(last).Seconds(), (ownCPU() - lastCPU).Seconds(), fmt.Sprintf(format, args...))
		last, lastCPU = time.Now(), ownCPU()
	}
	p.image = must.Get(e.Restore(steps.WithListener(t.Context(), steps.Listener{Say: func(line string) { t.Log(line) }, Advanced: func() {}}), p.recording, madeUpChange))
	defer p.image.Close()
	step("restoring, for %d requests on %d connections", len(m.Requests), len(m.Conns))
	p.leaveOutOthers()
	step("leaving out")
	must.Do(t, p.rehearse(t.Context()))
	step("rehearsing %d requests", len(p.requests))
	p.index(e.Protocol())
	step("indexing")
	server := must.Get(p.image.Start(t.Context()))
	step("starting a copy")
	server.Close()
	for _, subject := range []string{"bookings", "lanes"} {
		if d := p.image.Doubt(subject, madeUpUntil-50_000); d != nil {
			t.Errorf("%s: %s", subject, d.Why)
		}
	}
	if len(p.wrong)+len(p.undated) > 0 {
		t.Errorf("%d answers about %d subjects are wrong, and %d subjects are undated", len(p.wrong), len(p.failed), len(p.undated))
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // the arguments are valid
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestRedisAtFullSize(t *testing.T) {
	m, counts := newMadeUp(fullClients/3, 1, 8, redisCommand("hello", "3")), map[string]int{}
	customers := rand.NewZipf(m.random, 1.2, 1, 100_000)
	for at := int64(madeUpFrom + 1000); at < madeUpUntil; at += 1 + int64(m.random.ExpFloat64()*1e6/ordersPerSecond) {
		client, hold := m.random.IntN(fullClients/3), fmt.Sprint("hold:SHP-", at)
		if m.random.IntN(3) == 0 { // the others are notices from other regions
			key := fmt.Sprint("orders:customer-", customers.Uint64())
			counts[key]++
			m.add(client, at, 100, redisCommand("incr", key), fmt.Appendf(nil, ":%d\r\n", 1000+counts[key]))
			m.add(client, at+300, 100, redisCommand("get", hold), []byte("_\r\n"))
		}
		m.add(client, at+900, 100, redisCommand("set", hold, `{"Order":"ORD-1"}`, "ex", "600", "NX", "get"), []byte("_\r\n"))
	}
	m.prepare(t, &redis.Engine{Lasting: []string{"orders:*"}})
}

func TestPostgresAtFullSize(t *testing.T) {
	ctx, bindir := t.Context(), must.Get(filepath.Glob("/usr/lib/postgresql/*/bin"))[0]
	j := must.Get(jail.New(ctx, jail.Installation(bindir)))
	defer j.Close()
	run := func(args ...string) {
		args[0] = bindir + "/" + args[0]
		if err := j.Run(ctx, jail.Command{Args: args, Dir: jail.Home, Output: jail.Home + "/out"}); err != nil {
			t.Fatal(err, j.LastLines(jail.Home+"/out"))
		}
	}
	const data = jail.Home + "/live/data"
	run("initdb", "/"+data, "--username=shop", "--no-sync", "--no-locale", "--wal-segsize=1")
	clock := must.Get(j.NewClock(data))
	defer clock.Close()
	must.Do(t, clock.Set(madeUpFrom-backupAge.Microseconds()-5e6))
	must.Do(t, j.Mkdir(jail.Home+"/live/sockets"))
	pid := must.Get(j.Start(ctx, jail.Command{Dir: data, Output: jail.Home + "/log", Args: []string{
		bindir + "/postgres", "-D", "/" + data, "-k", "/" + jail.Home, "--listen_addresses=", "--fsync=off", "--wal_keep_size=100GB", "--autovacuum=off",
	}}))
	var conn net.Conn
	must.Eventually(t, "the server listens", func() (err error) {
		if pidFile, _ := j.Root.ReadFile(data + "/postmaster.pid"); !strings.Contains(string(pidFile), "\nready") { // it may not be there yet
			return os.ErrNotExist
		}
		conn, err = j.Dial(jail.Home + "/.s.PGSQL.5432")
		return err
	})
	defer conn.Close()
	call := func(request []byte) (answer []byte) {
		must.Get(conn.Write(request))
		for buffer := make([]byte, 4096); len(answer) < 6 || string(answer[len(answer)-6:len(answer)-1]) != "Z\x00\x00\x00\x05"; {
			answer = append(answer, buffer[:must.Get(conn.Read(buffer))]...)
		}
		return answer
	}
	login := wire(&pgproto3.StartupMessage{ProtocolVersion: 3 << 16, Parameters: map[string]string{"user": "shop", "database": "postgres"}})
	call(login)
	call(wire(&pgproto3.Query{String: `create table bookings (shipment text, order_id text, booked_at timestamptz not null, primary key (shipment, order_id));
		create table lanes (lane text primary key, orders bigint not null)`}))
	run("pg_basebackup", "-h", "/"+jail.Home, "-U", "shop", "-D", "base", "--checkpoint=fast", "--no-sync")
	statements := wire(
		&pgproto3.Parse{Name: "look", Query: "SELECT order_id, booked_at FROM bookings WHERE shipment = $1 ORDER BY order_id <> $2, booked_at LIMIT 1"},
		&pgproto3.Parse{Name: "hold", Query: "INSERT INTO bookings (shipment, order_id, booked_at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"},
		&pgproto3.Parse{Name: "count", Query: "INSERT INTO lanes (lane, orders) VALUES ($1, 1) ON CONFLICT (lane) DO UPDATE SET orders = lanes.orders + 1"})
	call(slices.Concat(statements, wire(&pgproto3.Sync{})))

	m := newMadeUp(fullClients, ownClients, 18, slices.Concat(login, statements))
	lanes := rand.NewZipf(m.random, 1.2, 1, 400)
	call(wire(&pgproto3.Query{String: fmt.Sprintf(`do $$ begin for n in 1..%d loop
		insert into bookings values ('SHP-' || md5((n %% 54)::text)::char(6) || '-' || lpad(n::text, 8, '0'), 'ORD-ED2903-' || n || '-A', now());
		insert into lanes values ('lane-' || (400 * random() ^ 4)::int, 1) on conflict (lane) do update set orders = lanes.orders + 1;
		commit; end loop; end $$`, int(backupAge.Seconds()*ordersPerSecond))}))
	for n, at := 0, int64(madeUpFrom-15e6); at < madeUpUntil+6e6; n, at = n+1, at+1e6/ordersPerSecond {
		isRecorded, client := at > madeUpFrom+200_000 && at < madeUpUntil, m.random.IntN(fullClients)
		if !isRecorded && n%5 != 0 { // which spares this test some time
			continue
		}
		shipment, order := fmt.Appendf(nil, "SHP-%06X-%08d", n%54, n), fmt.Appendf(nil, "ORD-%06X-%08d-A", n%54, n)
		if n%10 == 0 { // no value then shows which commit is its own
			shipment, order = fmt.Append(nil, n), []byte("A")
		}
		look := wire(&pgproto3.Bind{PreparedStatement: "look", Parameters: [][]byte{shipment, order}}, &pgproto3.Execute{}, &pgproto3.Sync{})
		book := wire(
			&pgproto3.Bind{PreparedStatement: "hold", ParameterFormatCodes: []int16{0, 0, 1}, Parameters: [][]byte{shipment, order, binary.BigEndian.AppendUint64(nil, uint64(at-946_684_800e6))}}, &pgproto3.Execute{},
			&pgproto3.Bind{PreparedStatement: "count", Parameters: [][]byte{fmt.Append(nil, "lane-", lanes.Uint64())}}, &pgproto3.Execute{}, &pgproto3.Sync{})
		must.Do(t, clock.Set(at))
		booked, trip := call(book), []int64{500, 40_500, 70_500}[client%3]
		if isRecorded {
			m.add(client, at-2*trip-100, trip, look, wire(&pgproto3.BindComplete{}, &pgproto3.CommandComplete{CommandTag: []byte("SELECT 0")}, &pgproto3.ReadyForQuery{TxStatus: 'I'}))
			m.add(client, at, trip, book, booked)
		}
	}
	must.Do(t, j.Signal(ctx, pid, syscall.SIGINT))
	must.Do(t, j.Wait(context.WithoutCancel(ctx), pid))
	e := &postgres.Engine{BaseBackup: t.TempDir(), WALArchive: t.TempDir(), Kept: t.TempDir()}
	must.Do(t, j.Export(ctx, jail.Home+"/base", e.BaseBackup, func(string) bool { return false }))
	must.Do(t, j.Export(ctx, data+"/pg_wal", e.WALArchive, func(string) bool { return false }))
	j.Close()
	began := time.Now()
	e.Approach(ctx, madeUpFrom)
	t.Logf("%6.2f s: the waypoint, of %d MB of WAL in all", time.Since(began).Seconds(), len(must.Get(os.ReadDir(e.WALArchive))))
	m.prepare(t, e)
}

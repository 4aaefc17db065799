package postgres

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

// A primary is a real server that has had a base backup, and keeps all its WAL, in files of 1 MB. Its clock is set by the test.
type primary struct {
	*server
	t      testing.TB
	engine *Engine
}

func newPrimary(t testing.TB, schema string) *primary {
	needs.Programs(t)
	ctx, m := t.Context(), &image{recording: new(engine.Recording)}
	m.bindir = must.Get(new(Engine).findBindir(""))
	m.jail = must.Get(jail.New(ctx, jail.Installation(m.bindir)))
	t.Cleanup(m.Close)
	must.Do(t, m.run(ctx, "", "initdb", "/"+imageDir, "--username="+superuser, "--no-sync", "--no-locale", "--wal-segsize=1"))
	must.Do(t, m.jail.Write(imageDir+"/postgresql.conf", strings.NewReader("wal_keep_size = 100GB\nmax_prepared_transactions = 2\nmax_connections = 300\n")))
	must.Do(t, m.jail.Write(hbaFile, strings.NewReader("local all all trust\nlocal replication all trust\n")))
	clock := must.Get(m.jail.NewClock(imageDir))
	t.Cleanup(clock.Close)
	must.Do(t, clock.Set(time.Now().UnixMicro()))
	p := &primary{must.Get(m.start(ctx, imageDir)), t, &Engine{BaseBackup: t.TempDir(), WALArchive: t.TempDir()}}
	p.clock = clock
	p.do(schema)
	must.Do(t, m.run(ctx, "", "pg_basebackup", "-h", "/"+p.sockets, "-U", superuser, "-D", "base", "--checkpoint=fast", "--no-sync"))
	must.Do(t, m.jail.Export(ctx, jail.Home+"/base", p.engine.BaseBackup, func(string) bool { return false }))
	return p
}

func (p *primary) do(statements ...string) {
	for _, sql := range statements {
		must.Get(p.query("postgres", "set search_path = public; "+sql))
	}
}

// archive stops the server, and fills the engine's archive.
func (p *primary) archive() {
	must.Do(p.t, p.stop(syscall.SIGINT))
	must.Do(p.t, p.jail.Export(p.ctx, walDir, p.engine.WALArchive, func(name string) bool { return !segmentName.MatchString(name) }))
}

// varied returns a primary that has added the row n to ticks at n seconds after a clock, amid every kind of record that a reader must pass.
func varied(t *testing.T, ticks int) (p *primary, from int64) {
	p = newPrimary(t, "create table ticks (n int primary key); create table bulk (b text); alter table bulk alter b set storage external")
	from = p.clock.Now + 10e6
	random := rand.New(rand.NewPCG(1, 2))
	for n := range ticks {
		must.Do(t, p.clock.Set(from+int64(n)*1e6))
		tick := fmt.Sprintf("insert into ticks values (%d)", n)
		p.do(fmt.Sprintf("insert into bulk select repeat('x', %d) from generate_series(1, 100)", random.IntN(4000)))
		switch random.IntN(12) {
		case 0:
			p.do("begin; savepoint a; " + tick + "; release a; create table other (); drop table other; prepare transaction 'a'")
			must.Get(p.query("postgres", "commit prepared 'a'"))
		case 1:
			p.do("begin; savepoint a; " + tick + "; release a; update ticks set n = n where n = 0; commit")
		case 2:
			p.do(tick, "truncate bulk", "checkpoint")
		case 3:
			p.do(tick, "select pg_logical_emit_message(false, '', repeat('long', 700000))")
		case 4:
			p.do(tick, "select pg_switch_wal()")
		default:
			p.do(tick, "begin; insert into ticks values (-1); rollback")
		}
	}
	p.archive()
	return p, from
}

// rowsAt restores a store for a recording that asks nothing at a clock, and returns the highest tick and how many there are.
func rowsAt(t *testing.T, e *Engine, clock int64) string {
	conn := &engine.Conn{Process: new(window.Process), Opening: &baseline.Opening{Life: new(baseline.Life), Opened: 1}}
	conn.Requests = []*engine.Request{{Conn: conn, Bytes: []byte("X\x00\x00\x00\x04"), Sent: clock, ClientClock: clock}}
	m := must.Get(e.Restore(t.Context(), &engine.Recording{Conns: []*engine.Conn{conn}, Requests: conn.Requests, From: clock, Until: clock}, clock))
	defer m.Close()
	s := must.Get(m.Start(t.Context()))
	defer s.Close()
	return fmt.Sprint(must.Get(s.(*server).query("postgres", "select max(n), count(*) from public.ticks")))
}

// A counted is an archive that notes which of its files are read.
type counted struct {
	folder
	read sync.Map
}

func (c *counted) Read(ctx context.Context, name string) ([]byte, error) {
	c.read.Store(name, true)
	return c.folder.Read(ctx, name)
}

func TestRecovery(t *testing.T) {
	const ticks = 150
	p, from := varied(t, ticks)
	files := must.Get(p.engine.openSeries(t.Context()))

	t.Run("the log is read as pg_waldump reads it, from any file", func(t *testing.T) {
		_ = p.run(t.Context(), "", "pg_waldump", "-p", "/"+walDir, "-s", showLSN(files.start)) // it fails at the end of every log
		var want []string
		dumped := regexp.MustCompile(`lsn: (\w+)/(\w+),.* desc: COMMIT(?:_PREPARED \d+:)? (\S+ \S+) UTC(; rels:)?`)
		for _, match := range dumped.FindAllStringSubmatch(string(must.Get(p.jail.Root.ReadFile(outputOf("pg_waldump")))), -1) {
			want = append(want, fmt.Sprint(hexadecimal(match[1])<<32|hexadecimal(match[2]), must.Get(time.Parse(time.DateTime, match[3])).UnixMicro(), match[4] != ""))
		}
		for n := int64(-20); n < ticks; n += 7 {
			log := must.Get(readWAL(t.Context(), files, from+n*1e6, from+(n+30)*1e6))
			var got []string
			written := map[int64][]string{}
			for _, c := range log.commits {
				got, written[c.clock] = append(got, fmt.Sprint(c.lsn, c.clock, c.drops)), union(written[c.clock], c.files)
			}
			if at := slices.Index(want, got[0]); at < 0 || !slices.Equal(got, want[at:min(at+len(got), len(want))]) {
				t.Fatalf("from tick %d the commits are\n%v\nand pg_waldump has\n%v", n, got, want)
			}
			for tick := max(n, 0); tick <= min(n+30, ticks-1); tick++ {
				if files := written[from+tick*1e6]; len(files) < 2 {
					t.Errorf("from tick %d, tick %d has written only %v", n, tick, files)
				}
			}
		}
	})

	t.Run("a waypoint changes no row, and spares the log before it", func(t *testing.T) {
		defer func(was uint64) { waypointSpacing = was }(waypointSpacing)
		waypointSpacing = 8 << 20
		e := *p.engine
		e.Kept = t.TempDir()
		check := func(e Engine, tick int64) (read int) {
			archive := &counted{folder: folder(e.WALArchive)}
			e.Archive = archive
			if got, want := rowsAt(t, &e, from+tick*1e6+500_000), fmt.Sprintf("[[%d %d]]", tick, tick+1); got != want {
				t.Errorf("at tick %d the rows are %s", tick, got)
			}
			for range archive.read.Range {
				read++
			}
			return read
		}
		cold := check(*p.engine, 140)
		for _, tick := range []int64{90, 3, 140, 95} {
			check(e, tick)
		}
		kept := must.Get(filepath.Glob(e.Kept + "/*/global/pg_control"))
		if read := check(e, 141); len(kept) != 2 || read > cold*2/3 {
			t.Errorf("it has read %d files, and %d with no waypoint; the waypoints are %v", read, cold, kept)
		}
	})

	t.Run("the files that a window needs stay the same as the archive grows", func(t *testing.T) {
		names, goesOn, err := p.engine.NeededWAL(t.Context(), from+50e6)
		must.Do(t, err)
		for _, f := range files.files[len(names)+8:] {
			must.Do(t, os.Remove(filepath.Join(p.engine.WALArchive, f.archived)))
		}
		if fewer, _, err := p.engine.NeededWAL(t.Context(), from+50e6); !goesOn || !slices.Equal(names, fewer) || err != nil {
			t.Errorf("it needs %v, and of a shorter archive %v: %v", names, fewer, err)
		}
	})
}

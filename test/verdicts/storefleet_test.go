package verdicts

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

// A storeFleet is some replicas of the program in testdata/stores, with a live PostgreSQL, Redis and memcached, and their backups.
type storeFleet struct {
	*fleet
	pause     time.Duration // the program's
	bin, live string        // the folders of PostgreSQL's programs and of its files
	keys      atomic.Int64
}

func newStoreFleet(t *testing.T, pause time.Duration) *storeFleet {
	return newStoreFleetOf(t, pause, 2, 0)
}

func newStoreFleetOf(t *testing.T, pause time.Duration, replicas, workers int) *storeFleet {
	needs.Programs(t)
	f := &storeFleet{fleet: newFleet(t), pause: pause}
	f.workers = workers
	f.startPostgres()
	f.serve(f.live, "redis-server", "--bind", f.host, "--save", "", "--requirepass", "secret")
	f.awaitListener(6379)
	f.tool("redis-cli", "-h", f.host, "-a", "secret", "save")
	f.serve(f.live, "memcached", "-l", f.host)
	f.awaitListener(11211)
	const wal, only = "base_backup: base, wal_archive: archive", ", only_recorded_clients: true"
	for name, files := range map[string][2]string{
		"wal": {wal, "snapshot: dump.rdb" + only}, "declared": {wal + only, "snapshot: dump.rdb" + only},
		"dump": {"dump: dump.sql" + only, "snapshot: dump.rdb" + only}, "no snapshot": {wal, only[2:]},
	} {
		text := fmt.Sprintf("stores:\n- {address: %q, kind: postgres, %s}\n- {address: %q, kind: redis, %s}\n", f.at(5432), files[0], f.at(6379), files[1])
		text += fmt.Sprintf("- {address: %q, kind: memcached%s}\n", f.at(11211), only)
		f.must(os.WriteFile(f.scratchFile(name), []byte(text), 0o644))
	}
	for i := range replicas {
		f.processes = append(f.processes, map[string]any{
			"name": fmt.Sprint("desk-", i+1), "service": "desk", "host": "us-1", "command": []string{binaries + "/stores", "serve", f.at(desk + i)},
			"env": map[string]string{"PAUSE": pause.String(), "POSTGRES": "postgres://app:secret@" + f.at(5432) + "/races?sslmode=disable", "REDIS": f.at(6379), "MEMCACHED": f.at(11211)},
		})
	}
	f.up(desk, otherDesk, desk+replicas-1)
	return f
}

func (f *storeFleet) scratchFile(name string) string { return f.live + "/" + name + ".yaml" }

// tool runs a program to its end, in the stores' folder.
func (f *storeFleet) tool(command ...string) {
	f.Helper()
	if err := f.serve(f.live, command...).Wait(); err != nil {
		f.Fatalf("%v: %v", command, err)
	}
}

func (f *storeFleet) client(program string, args ...string) {
	f.Helper()
	f.tool(append([]string{f.bin + "/" + program, "-h", f.live, "-U", "owner"}, args...)...)
}

// startPostgres starts one with SCRAM, TLS and a WAL archive, and takes a base backup and a dump.
func (f *storeFleet) startPostgres() {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // the pattern is good
	if len(found) == 0 {
		f.Fatal("PostgreSQL is not installed")
	}
	f.bin, f.live = found[len(found)-1], f.folder()
	f.tool(f.bin+"/initdb", "-D", "data", "-U", "owner", "-A", "trust", "--no-sync")
	f.tool("mkdir", "archive")
	f.tool("openssl", "req", "-new", "-x509", "-nodes", "-subj", "/CN=store", "-keyout", "data/server.key", "-out", "data/server.crt")
	const access = "local all all trust\nlocal replication all trust\nhost all all 127.0.0.0/8 scram-sha-256\n"
	f.must(os.WriteFile(f.live+"/data/pg_hba.conf", []byte(access), 0o600))
	schema, err := os.ReadFile("testdata/stores/schema.sql")
	f.must(cmp.Or(err, os.WriteFile(f.live+"/schema.sql", schema, 0o644)))
	f.serve(f.live, f.bin+"/postgres", "-D", "data", "-h", f.host, "-k", f.live, "-F", "-N", "800", "--ssl=on", "--archive_mode=on", "--archive_command=cp %p ../partial && mv ../partial ../archive/%f")
	f.eventually("PostgreSQL is ready", func() bool { return exec.Command(f.bin+"/pg_isready", "-h", f.live).Run() == nil })
	f.client("psql", "-d", "postgres", "-v", "ON_ERROR_STOP=1", "-f", "schema.sql")
	f.client("pg_basebackup", "-D", "base", "-c", "fast", "-X", "none", "--no-sync")
	f.client("pg_dump", "-f", "dump.sql", "races")
}

// archive waits until the WAL archive has all that has been written.
func (f *storeFleet) archive() {
	f.client("psql", "-d", "postgres", "-At", "-o", "last", "-c", "select pg_walfile_name(pg_switch_wal())")
	last, err := os.ReadFile(f.live + "/last")
	f.must(err)
	f.eventually("the WAL is archived", func() bool {
		_, err := os.Stat(f.live + "/archive/" + strings.TrimSpace(string(last)))
		return err == nil
	})
}

// race makes two requests for a new key, one to each replica, and reports whether that went wrong.
func (f *storeFleet) race(path string, gap time.Duration, late [2]time.Duration) (key string, wrong bool) {
	key = fmt.Sprintf("key-%05d", f.keys.Add(1))
	var both sync.WaitGroup
	for i, who := range []string{"first", "second"} {
		if i > 0 {
			f.eventually("the first request has begun", func() bool { return f.printed("serving " + key) })
			time.Sleep(gap)
		}
		both.Go(func() {
			f.call("POST", desk+i, fmt.Sprintf("%s?key=%s&who=%s-%s&late=%v", path, key, who, key, late[i]))
		})
	}
	both.Wait()
	return key, f.printed("WRONG " + key)
}

// A pair is a recorded race.
type pair struct {
	path, key     string
	wrong         bool
	took          time.Duration
	first, second event
}

// stagePairs runs a race for each pair, all at once, until it ends as wanted. It does so at once unless the machine stalls.
func (f *storeFleet) stagePairs(pairs []*pair) {
	var all sync.WaitGroup
	for _, p := range pairs {
		all.Go(func() {
			for wrong := !p.wrong; wrong != p.wrong && !f.Failed(); {
				began := time.Now()
				p.key, wrong = f.race(p.path, f.gap(p), [2]time.Duration{})
				p.took = time.Since(began)
			}
		})
	}
	all.Wait()
}

func (f *storeFleet) gap(p *pair) time.Duration {
	if p.wrong {
		return f.pause / 2
	}
	return 2 * f.pause
}

// warmUp runs some races, and waits until a window would begin after their connections were made, statements prepared and scripts loaded.
func (f *storeFleet) warmUp(pairs []*pair) {
	f.stagePairs(pairs)
	time.Sleep(4 * time.Second) // two epochs
}

// pullPairs returns a window from a time on, with room for each pair to be delayed until it had ended, and finds their deliveries.
func (f *storeFleet) pullPairs(began time.Time, pairs []*pair) (window string) {
	longest := slices.MaxFunc(pairs, func(a, b *pair) int { return cmp.Compare(a.took, b.took) }).took
	window = f.pull(fmt.Sprint("window-", began.UnixMilli()), began, time.Now().Add(2*longest+f.pause))
	f.archive()
	deliveries := map[string]event{}
	for _, e := range list[event](f.fleet, "find", window, "&who=") {
		if _, rest, ok := strings.Cut(e.Body, "&who="); ok && e.Kind == "deliver" {
			who, _, _ := strings.Cut(rest, "&")
			deliveries[who] = e
		}
	}
	for _, p := range pairs {
		p.first, p.second = deliveries["first-"+p.key], deliveries["second-"+p.key]
	}
	return window
}

// reverse returns the delays that turn a pair's outcome: of the second until the first is done, or of the first until just before the second.
func (f *storeFleet) reverse(p *pair) [2]time.Duration {
	if p.wrong {
		return [2]time.Duration{1: max(p.took, f.pause*3/2)} // a lease outlasts its request
	}
	return [2]time.Duration{p.second.Time.Sub(p.first.Time) - f.pause/2}
}

// rerunArgs returns the command that delays a pair's requests, with a scratch file.
func (f *storeFleet) rerunArgs(window, file string, p *pair, late [2]time.Duration, output string) []string {
	args := []string{"rerun", window, "--scratch", f.scratchFile(file), "--symptom", "WRONG", "--about", p.key, "-o", output}
	for i, e := range []event{p.first, p.second} {
		if late[i] > 0 {
			args = append(args, "--delay", fmt.Sprint(e.ID, "=", late[i]))
		}
	}
	return args
}

// rerun returns that command's outcome, and checks that its window replays with no store.
func (f *storeFleet) rerun(window, file string, p *pair, late [2]time.Duration) (o outcome, took time.Duration) {
	f.Helper()
	dir, err := os.MkdirTemp(f.dir, "rerun-")
	f.must(err)
	defer os.RemoveAll(dir)
	began := time.Now()
	o = list[outcome](f.fleet, f.rerunArgs(window, file, p, late, dir)...)[0]
	took = time.Since(began)
	f.Logf("%s, %s of %s, late by %v, in %.1f s: %s. %s", file, p.path, p.key, late, took.Seconds(), o.Verdict, o.Reason)
	f.ok("replay", dir)
	return o, took
}

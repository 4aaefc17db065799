package verdicts

import (
	"fmt"
	"os"
	"time"
)

// declare writes a file for --scratch, and has later reruns use it.
func (f *fleet) declare(text string) {
	file, err := os.CreateTemp(f.dir, "outside-*.yaml")
	f.must(err)
	f.must(file.Close())
	f.must(os.WriteFile(file.Name(), []byte(text), 0o644))
	f.scratch = file.Name()
}

// These are nginx's defaults.
const usualTimeout, usualConnections = time.Minute, 512

func (f *fleet) declareProxy(port int, timeout time.Duration, connections int) {
	f.declare(fmt.Sprintf("proxies: [{address: %q, timeout: %v, max_connections: %d}]", f.at(port), timeout, connections))
}

// backedUp is a PostgreSQL and a Redis that have been backed up.
type backedUp struct {
	*storeFleet
	env   map[string]string // for the processes that use them
	redis *os.Process
}

// backedUpStores starts both, with some tables.
func (f *fleet) backedUpStores(schema string) *backedUp {
	s := &backedUp{storeFleet: &storeFleet{fleet: f}}
	s.startPostgres()
	s.sql(schema)
	s.redis = f.serve(s.live, "redis-server", "--bind", f.host, "--save", "", "--protected-mode", "no").Process
	f.awaitListener(6379)
	s.env = map[string]string{"POSTGRES": "postgres://app:secret@" + f.at(5432) + "/races?sslmode=disable", "REDIS": f.at(6379)}
	s.command("save")
	return s
}

func (s *backedUp) sql(text string) {
	s.client("psql", "-d", "races", "-v", "ON_ERROR_STOP=1", "-c", "set role app", "-c", text)
}

func (s *backedUp) command(words ...string) {
	s.tool(append([]string{"redis-cli", "-h", s.host}, words...)...)
}

// offer has later reruns use copies of both, of which the services are the only clients.
func (s *backedUp) offer() {
	s.archive()
	s.declare(fmt.Sprintf(`stores:
- {address: %q, kind: postgres, base_backup: %[3]s/base, wal_archive: %[3]s/archive, only_recorded_clients: true}
- {address: %[2]q, kind: redis, snapshot: %[3]s/dump.rdb, only_recorded_clients: true}`, s.at(5432), s.at(6379), s.live))
}

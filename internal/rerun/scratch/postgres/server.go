package postgres

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

const (
	imageDir  = jail.Home + "/image"
	hbaFile   = jail.Home + "/hba.conf"
	superuser = "reprise_scratch"

	manyConnections = 50 // half of the default limit
)

// settings override the backup's own. They make the server start in a jail and run fast, and none changes an answer.
var settings = strings.Fields(`
	port=5432 listen_addresses= ssl=off hba_file=/` + hbaFile + ` ident_file=/dev/null external_pid_file=/dev/null unix_socket_group= unix_socket_permissions=0777
	archive_mode=off primary_conninfo= synchronous_standby_names= archive_cleanup_command= recovery_end_command= hot_standby=off
	max_logical_replication_workers=0 max_parallel_workers_per_gather=0 autovacuum=off jit=off huge_pages=off shared_buffers=32MB
	fsync=off full_page_writes=off synchronous_commit=off wal_init_zero=off logging_collector=off log_destination=stderr log_statement=none
	log_line_prefix= log_checkpoints=off log_min_duration_statement=-1 log_min_messages=fatal`)

// FindServer returns an error unless some version of PostgreSQL is installed.
func FindServer() error {
	_, err := new(Engine).findBindir("")
	return err
}

// findBindir returns the folder of the programs of a major version, or of the newest if that is "".
func (e *Engine) findBindir(version string) (string, error) {
	var found []string
	if e.Bindir != "" {
		found = []string{e.Bindir + "/postgres"}
	} else {
		for _, pattern := range []string{"/usr/lib/postgresql/%s/bin/postgres", "/usr/pgsql-%s/bin/postgres"} {
			matches, _ := filepath.Glob(fmt.Sprintf(pattern, version+"*")) // a version is digits
			slices.Reverse(matches)
			found = append(found, matches...)
		}
		if program, err := exec.LookPath("postgres"); err == nil {
			found = append(found, program)
		}
	}
	if len(found) == 0 {
		return "", fmt.Errorf("no server of PostgreSQL %s is installed; install one, or give its folder as bindir", version)
	}
	program, err := filepath.EvalSymlinks(found[0])
	if err != nil {
		return "", fmt.Errorf("bindir must be the folder of PostgreSQL's programs: %w", err)
	}
	return filepath.Dir(program), nil
}

// An installation is PostgreSQL's programs in a jail.
type installation struct {
	jail   *jail.Jail
	bindir string
}

func outputOf(program string) string { return jail.Home + "/" + program + ".out" }

// run runs a program to its end.
func (in installation) run(ctx context.Context, input, program string, args ...string) error {
	output := outputOf(program)
	err := in.jail.Run(ctx, jail.Command{Args: append([]string{in.bindir + "/" + program}, args...), Dir: jail.Home, Input: input, Output: output})
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, in.jail.LastLines(output))
	}
	return nil
}

func serverArgs(dir string, more ...string) []string {
	args := []string{"-D", "/" + dir}
	for _, setting := range slices.Concat(settings, more, []string{"data_directory=/" + dir}) {
		args = append(args, "--"+setting)
	}
	return args
}

// A server is a running PostgreSQL. It is an engine.Server.
type server struct {
	*image
	ctx          context.Context
	dir, sockets string
	postmaster   jail.Process
	clock        *jail.Clock
	clients      []*client
	admins       map[string]*client // by database
	sessions     []*session
	freed        map[string]bool // the sequences that are no longer pinned
	logins       uint32
	patience     engine.Patience // see Limit
}

// start runs a server in a folder, and waits until it takes connections.
func (m *image) start(ctx context.Context, dir string) (s *server, err error) {
	s = &server{image: m, ctx: ctx, dir: dir, sockets: path.Dir(dir) + "/sockets", admins: map[string]*client{}, freed: map[string]bool{}}
	log := s.sockets + "/log"
	if err := m.jail.Mkdir(s.sockets); err != nil {
		return nil, err
	}
	more := []string{"unix_socket_directories=/" + s.sockets}
	if n := m.usedConnections(); n > manyConnections { // the live server may have been near its limit, and a copy has sessions of its own
		more = append(more, fmt.Sprint("max_connections=", min(2*n, 5000)+100))
	}
	args := append([]string{m.bindir + "/postgres"}, serverArgs(dir, more...)...)
	if s.postmaster, err = m.jail.Start(ctx, jail.Command{Args: args, Dir: dir, Output: log}); err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if state, _ := m.jail.Root.ReadFile(dir + "/postmaster.pid"); strings.Contains(string(state), "\nready") {
			return s, nil
		}
		if m.jail.Exited(s.postmaster) {
			return nil, fmt.Errorf("PostgreSQL did not start: %s", m.jail.LastLines(log))
		}
	}
	return nil, ctx.Err()
}

// usedConnections leaves out those of other clients that make no request of a copy.
func (m *image) usedConnections() (n int) {
	for _, c := range m.recording.Conns {
		if last := len(c.Requests) - 1; !c.IsOther || last >= 0 && !c.Requests[last].Restored {
			n++
		}
	}
	return n
}

// admin returns a superuser's connection to a database.
func (s *server) admin(database string) (c *client, err error) {
	if s.admins[database] == nil {
		s.admins[database], err = s.login(map[string]string{
			"user": superuser, "database": database, "statement_timeout": "0", "lock_timeout": "0", "search_path": "pg_catalog",
			"default_transaction_isolation": "read committed", "default_transaction_read_only": "off",
		})
		if err == nil {
			_, _ = s.admins[database].query("set idle_session_timeout = 0") // PostgreSQL 13 has none
		}
	}
	return s.admins[database], err
}

// query runs some statements in a database, as a superuser.
func (s *server) query(database, sql string) ([][]string, error) {
	c, err := s.admin(database)
	if err != nil {
		return nil, err
	}
	return c.query(sql)
}

// stop ends the server. SIGINT leaves its files ready for another start.
func (s *server) stop(signal syscall.Signal) error {
	for _, c := range s.clients {
		c.conn.Close()
	}
	for _, session := range s.sessions {
		_ = session.freeze(false) // its backend may be gone
	}
	return errors.Join(s.jail.Signal(s.ctx, s.postmaster, signal), s.jail.Wait(s.ctx, s.postmaster))
}

// SetClock is for engine.Server.
func (s *server) SetClock(clock int64) error { return s.clock.Set(clock) }

// Close is for engine.Server. Whatever it fails to end, ends with the jail.
func (s *server) Close() {
	s.clock.Close()
	_ = s.stop(syscall.SIGQUIT)
	_ = s.jail.Drop(s.ctx, s.dir)
}

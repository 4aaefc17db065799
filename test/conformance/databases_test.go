package conformance

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

var hosts atomic.Int32

// ownHost returns a loopback address that no other test is using, so that any port on it is free.
func ownHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 128+os.Getpid()>>8&63, os.Getpid()&255, hosts.Add(1))
}

// serveUntilReady starts a server, and waits for a probe of it to succeed.
func serveUntilReady(t *testing.T, server *exec.Cmd, probe ...string) {
	t.Helper()
	server.Stdout, server.Stderr = t.Output(), t.Output()
	if err := server.Start(); err != nil {
		t.Fatalf("%v; .ci/run installs the packages that the tests need", err)
	}
	for start := time.Now(); exec.Command(probe[0], probe[1:]...).Run() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("%s never became ready", server.Path)
		}
	}
}

// Debian's packages may have started servers of their own, on the usual ports.
const redisPort, postgresPort = "16379", "15432"

func startRedis(t *testing.T) string {
	needs.Programs(t)
	host := ownHost()
	server := command(t, "redis-server", "--bind", host, "--port", redisPort,
		"--dir", t.TempDir(), "--save", "", "--loglevel", "warning")
	serveUntilReady(t, server, "redis-cli", "-h", host, "-p", redisPort, "ping")
	return "REDIS=" + net.JoinHostPort(host, redisPort)
}

func startPostgres(t *testing.T) string {
	needs.Programs(t)
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // the pattern is good
	if len(installed) == 0 {
		t.Fatal("PostgreSQL is not installed; .ci/run installs the packages that the tests need")
	}
	bin, host := installed[len(installed)-1], ownHost()
	data, err := os.MkdirTemp("", "postgres") // another user cannot enter t.TempDir
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(data) })
	owner := unprivileged(t, data)
	tool := func(name string, args ...string) *exec.Cmd {
		c := command(t, filepath.Join(bin, name), append([]string{"-D", data}, args...)...)
		c.Dir, c.SysProcAttr = data, &syscall.SysProcAttr{Credential: owner}
		return c
	}
	run(t, tool("initdb", "--auth=trust", "--username=postgres", "--no-sync")).expect(t, 0)
	server := tool("postgres", "-h", host, "-p", postgresPort, "-k", "", "-F", "-c", "log_min_messages=fatal")
	serveUntilReady(t, server, filepath.Join(bin, "pg_isready"), "-h", host, "-p", postgresPort)
	return "POSTGRES=postgres://postgres@" + net.JoinHostPort(host, postgresPort)
}

// unprivileged gives dir to a user whom PostgreSQL will run as: it refuses root.
func unprivileged(t *testing.T, dir string) *syscall.Credential {
	if os.Getuid() != 0 {
		return nil
	}
	postgres, err := user.Lookup("postgres")
	must(t, err)
	uid, err := strconv.Atoi(postgres.Uid)
	must(t, err)
	gid, err := strconv.Atoi(postgres.Gid)
	must(t, err)
	must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

package conformance

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAServiceThatStartsBeforeItsAgentIsMissingUntilItHasARing(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "host")
	c := command(t, plain.shimmed.path(t), "-for", "1h", "timers")
	c.Env = []string{abi.EnvHost + "=" + path}
	out, err := c.StdoutPipe()
	must(t, err)
	must(t, c.Start())
	defer func() { _, _ = c.Process.Kill(), c.Wait() }()
	lines := bufio.NewScanner(out)
	if !lines.Scan() {
		t.Fatal("the service did not run")
	}
	go func() {
		for lines.Scan() {
			continue
		}
	}()

	d, err := hostdir.Open(path, hostdir.Config{Name: path})
	must(t, err)
	defer d.Close()
	if !sighted(t, d) {
		t.Error("the agent did not notice the service")
	}
	for start := time.Now(); sighted(t, d); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("the service is still not recorded")
		}
	}
	if rings, _, err := d.List(); len(rings) != 1 {
		t.Errorf("there are %d rings: %v", len(rings), err)
	}
}

// startWithItsWriterHeld starts an endless program, and returns once it has printed. Its first image's writer is held where
// it copies the binary, by the lock that another process of it would hold.
func startWithItsWriterHeld(t *testing.T) (r *recording, writer int, release func()) {
	var copied string
	t.Run("to learn the copy's name", func(t *testing.T) {
		ring := startEndless(t, "timers", allowed).ring()
		copied = unix.ByteSliceToString(ring.Binary[:])
	})
	r = record(t, usual)
	lock, err := os.Create(filepath.Join(r.host, "binaries", "."+copied))
	must(t, err)
	must(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	r.start("timers", plain.shimmed.path(t), "-for", "1h", "timers")
	r.awaitLines("timers", 1)
	r.until("its writer waits for the lock", func() bool {
		writer = childInFlock(r.processes["timers"].Process.Pid)
		return writer != 0
	})
	return r, writer, func() { must(t, errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_UN), lock.Close())) }
}

func TestAServiceRunsWhileItsFirstImageIsWritten(t *testing.T) {
	t.Parallel()
	r, _, release := startWithItsWriterHeld(t)
	r.end("timers", syscall.SIGKILL)
	release()
	r.checksAndReplays(r.finish())
}

func TestAConnectionFromBeforeTheAgentGetsTags(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	s, path := newStage(t, unhurried), filepath.Join(t.TempDir(), "host")
	s.env = append(s.env, abi.EnvHost+"="+path)
	s.start("server", sockets.shimmed.path(t), "lines", "server")
	s.start("client", sockets.shimmed.path(t), "lines", "client")
	defer func() {
		for _, c := range s.processes {
			_, _ = c.Process.Kill(), c.Wait()
		}
	}()
	s.awaitLines("client", 3)

	d, err := hostdir.Open(path, hostdir.Config{Name: path})
	must(t, err)
	defer d.Close()
	s.waitUntil("both ends tag their writes", func() bool {
		sighted(t, d)
		ids, _, err := d.List()
		must(t, err)
		tagging := 0
		for _, id := range ids {
			ring, err := d.OpenRing(id)
			must(t, err)
			if ring.State().TaggedWrites > 10 {
				tagging++
			}
			must(t, ring.Close())
		}
		return tagging == 2
	})
}

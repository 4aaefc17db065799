//go:build root

package conformance

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// Its 127.0.0.1 is not its neighbours', so it must not believe the host's listeners. A Unix socket
// is the one way to reach it, and would be tagged if it did.
func TestAProcessInAnotherNetworkHasOnlyOutsidePeers(t *testing.T) {
	t.Parallel()
	p := named("unix")
	p.from.build(t)
	r := record(t, usual)
	wrapper := r.in("apart")
	must(t, os.WriteFile(wrapper+".txt", []byte("#!/bin/sh\nexec unshare --net "+p.from.shimmed.path(t)+` "$@"`), 0o600))
	// A file that we wrote may still be open in another test's fork, and could not then be run.
	run(t, command(t, "install", wrapper+".txt", wrapper)).expect(t, 0)
	r.start("server", wrapper, p.name, "server")
	r.start("client", p.from.shimmed.path(t), p.name, "client")
	r.wait(0)
	w := r.finish()
	r.replays(w, "server", "client")
	for _, process := range w.Processes {
		if regenerates(t, w, process) {
			t.Errorf("%s took tagged bytes from another network", process.Name)
		}
	}
}

// Otherwise any user could have such a binary follow a tape of theirs, or write out its memory.
// The kernel tells a process that it is privileged when its real and effective groups differ.
func TestPrivilegedBinariesIgnoreTheirEnvironment(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "setgid")
	run(t, command(t, "install", "-m", "2755", "-g", strconv.Itoa(os.Getgid()+1), plain.shimmed.path(t), path)).expect(t, 0)
	c := command(t, path, "-for", "1ms", "features")
	c.Env = []string{abi.EnvTape + "=1", abi.EnvHost + "=" + t.TempDir()}
	run(t, c).expect(t, 0, "avx2=", "not recording a setuid or setcap binary")
}

func TestLockedGoroutinesHaveTheirOwnIdentities(t *testing.T) {
	tryProbes(t, probe{name: "impersonate"}, probe{name: "own-namespace"})
}

func TestAMappingShowsAWriterThatIgnoresTheLock(t *testing.T) {
	tryProbes(t, probe{name: "mapped-overwritten", fallback: "mapping", lasting: true})
}

// In a container the host folder may have another path than the agent's.
func TestAPrivilegedBinaryIsAHoleByAnyPathAndAfterItsEnd(t *testing.T) {
	t.Parallel()
	program, host, elsewhere := filepath.Join(t.TempDir(), "setgid"), filepath.Join(t.TempDir(), "host"), filepath.Join(t.TempDir(), "elsewhere")
	run(t, command(t, "install", "-m", "2755", "-g", strconv.Itoa(os.Getgid()+1), plain.shimmed.path(t), program)).expect(t, 0)
	must(t, openHost(t, host).Close())
	must(t, os.Symlink(host, elsewhere))
	c := command(t, program, "-for", "1ms", "timers")
	c.Env = []string{abi.EnvHost + "=" + elsewhere}
	run(t, c).expect(t, 0, "not recording a setuid or setcap binary")
	awaitNoClaim(t, host) // so only its note can show it
	if !sighted(t, openHost(t, host)) {
		t.Error("the next agent did not learn of the service")
	}
}

//go:build root

package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
)

// limitedUser runs no other test's processes, whose agents would take one with no label for an orphan.
const limitedUser = 61409

func (n *tenancy) openFor(user uint32) *hostdir.Dir {
	must(n.t, openHost(n.t, n.host).Close())
	d, err := hostdir.Open(n.host, hostdir.Config{Name: n.host, Successors: true, ServiceUsers: []uint32{user}})
	must(n.t, err)
	n.t.Cleanup(func() { must(n.t, d.Close()) })
	return d
}

func TestAListOfUsersHidesNoServiceThatMayUseTheFolder(t *testing.T) {
	t.Parallel()
	group := []uint32{uint32(os.Getgid())}
	for name, service := range map[string]func(*tenancy) *exec.Cmd{
		"its user is not listed": func(n *tenancy) *exec.Cmd { return n.as(neighbourUser, group, n.program, "closer") },
		"it is root's":           func(n *tenancy) *exec.Cmd { return n.as(0, nil, n.program, "closer") },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTenancy(t)
			d, c := n.openFor(serviceUser), service(n)
			end := startUntilEnded(t, c)
			if sighted(t, d) {
				t.Error("a recorded service is a hole")
			}
			rings, err := filepath.Glob(filepath.Join(n.host, "processes", "*.ring"))
			must(t, err)
			must(t, os.Remove(rings[0]))
			if !sighted(t, d) || d.Sighting().Pid() != c.Process.Pid {
				t.Errorf("its ring was deleted, and the hole is for pid %d", d.Sighting().Pid())
			}
			end()
			awaitNoSighting(t, d)
		})
	}
}

func TestAListOfUsersHidesNoServiceWithALimitOnItsResidentSet(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	d := n.openFor(limitedUser)
	end := startUntilEnded(t, n.as(limitedUser, nil, "prlimit", "--rss=1000000000", n.program, "closer"))
	sighted(t, d) // for its start
	if !sighted(t, d) {
		t.Error("it is running, and is not a hole")
	}
	end()
	awaitNoSighting(t, d)
}

//go:build root

package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// network makes a network namespace, and returns a fleet whose commands run inside it.
func network(t *testing.T, dir string) (f *fleet, pid int) {
	holder := exec.CommandContext(t.Context(), "sleep", "1h")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	f = &fleet{T: t, dir: dir}
	f.must(os.MkdirAll(dir, 0o755))
	f.must(holder.Start())
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid)) // it must outlast down
	f.must(err)
	t.Cleanup(func() { _, _ = namespace.Close(), holder.Wait() })
	f.within = []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), namespace.Fd())}
	f.ip("link set lo up")
	return f, holder.Process.Pid
}

func (f *fleet) ip(commands ...string) {
	f.Helper()
	cmd := f.command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if out, err := cmd.CombinedOutput(); err != nil {
		f.Fatalf("ip %v: %v: %s", commands, err, out)
	}
}

// Each machine is a network namespace with its own stand-in, and shares only the keys.
func TestFleetSpreadOverMachines(t *testing.T) {
	t.Parallel()
	addresses := []string{"10.99.0.1", "10.99.0.2", "10.99.0.3"}
	customers, _ := network(t, t.ArtifactDir())
	customers.ip("link add bridge0 type bridge", "addr add 10.99.0.254/24 dev bridge0", "link set bridge0 up")
	customers.ok("keys", customers.path("keys"))
	topology, err := exec.Command(program("larkspur-topology"), "-bin", binaries, "-machines", strings.Join(addresses, ","),
		"-checkpoint-every", epoch.String()).Output()
	customers.must(err)
	customers.must(os.WriteFile(customers.path("topology.yaml"), append(topology, oneThread...), 0o644))

	var machines []*fleet
	var starting sync.WaitGroup
	for i, address := range addresses {
		m, pid := network(t, customers.path(address))
		machines = append(machines, m)
		customers.ip(fmt.Sprintf("link add cable%d type veth peer name eth0 netns %d", i, pid), fmt.Sprintf("link set cable%d master bridge0 up", i))
		m.ip("addr add "+address+"/24 dev eth0", "link set eth0 up")
		t.Cleanup(m.down)
		starting.Go(func() {
			a := m.run("up", customers.path("topology.yaml"), "--dir", m.path("fleet"), "--machine", address, "--keys", customers.path("keys"))
			if a.code != 0 {
				t.Error(a)
			}
		})
	}
	if starting.Wait(); t.Failed() {
		return
	}

	machines[0].ok("peers", "add", "customers", "10.99.0.254")

	// The load begins at once, so connections are made as early as they can be.
	from := time.Now()
	customers.load("-for", (3 * epoch).String())(false)
	w := machines[0].pull(since(from))
	var services []node
	for _, m := range machines {
		m.down()
		services = append(services, m.services()...)
	}
	customers.replaysExactly(w, services)

	// Only the gateways have outside peers. Every other connection has tags from its start.
	type event struct{ ID, Process, Peer, Tag string }
	for _, e := range list[event](customers, customers.ok("events", w.path, "--kind", "deliver")) {
		if !strings.HasPrefix(e.Process, "gateway-") && (!strings.Contains(e.Peer, "-") || e.Tag == "none") {
			t.Fatalf("%s came from %q, which was not recognised as recorded at the time", e.ID, e.Peer)
		}
	}
}

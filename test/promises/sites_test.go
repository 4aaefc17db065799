//go:build knownfaults

package promises

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// In these scenarios each cluster is a site with a network namespace and a stand-in of its own.
// A bridge joins the sites and the client, so cuts and firewalls are the kernel's. They need root, ip, nft and util-linux.

// K5, and the control for the others: all four protocols cross machines, and one site is cut off for a while.
func TestKnownFaultAcrossMachines(t *testing.T) {
	onSites(t, func(s *sites) {
		c, w := s.load(recorded), s.watch()
		time.Sleep(4 * epoch)
		s.cable("ap", "down")
		time.Sleep(3 * epoch)
		s.cable("ap", "up")
		time.Sleep(3 * epoch)
		s.auditAll(s.awaitWhole(), w, c)
	})
}

// S2: no packet reaches a companion port from another machine.
func TestKnownFaultFirewall(t *testing.T) {
	onSites(t, func(s *sites) {
		for _, site := range clusters {
			s.note("block the companion ports", site)
			s.batch(s.inside(site, "nft", "-f", "-"),
				"add table ip firewall",
				"add chain ip firewall input { type filter hook input priority 0; }",
				"add rule ip firewall input iif eth0 udp dport 61000-65535 drop")
		}
		c, w, began := s.load(recorded), s.watch(), now()
		time.Sleep(10 * epoch)
		spans := s.awaitWhole()
		c.stop()
		for _, made := range c.between(span{From: began, To: now()}) {
			if made.err != nil {
				s.Errorf("HARM: %s failed: %v", made.id, made.err)
				break
			}
		}
		s.auditAll(spans, w, c)
	})
}

// Recorders that are cut off believe a lead of under 40 s, and wait for the link with a greater one.
var leads = []time.Duration{30 * time.Second, 100 * time.Second, 120 * time.Second}

// S3: a site is cut off, and restarts with its clocks far ahead. Soon after the link heals, the load stops.
// What the site sent before then must not turn up in the time that it was stamped with.
func TestKnownFaultSiteFarAhead(t *testing.T) {
	forEachLead(t, func(s *sites, lead time.Duration) {
		c, w := s.load(recorded), s.watch()
		s.restartAhead("ap", lead)
		time.Sleep(3 * epoch)
		s.note("stop the load")
		c.stop()
		time.Sleep(lead)
		s.auditAll(s.awaitSealing(), w, c)
	})
}

// A3: as S3, but the load goes on, and the site then restarts with its clocks corrected.
func TestKnownFaultSiteCorrected(t *testing.T) {
	forEachLead(t, func(s *sites, lead time.Duration) {
		c, w := s.load(recorded), s.watch()
		s.restartAhead("ap", lead)
		time.Sleep(3 * epoch)
		s.powerOff("ap")
		s.boot("ap", 0)()
		s.awaitSealing()
		time.Sleep(lead)
		s.auditAll(s.awaitSealing(), w, c)
	})
}

func forEachLead(t *testing.T, scenario func(s *sites, lead time.Duration)) {
	t.Parallel()
	for _, lead := range leads {
		t.Run(lead.String(), func(t *testing.T) {
			onSites(t, func(s *sites) { scenario(s, lead) })
		})
	}
}

// restartAhead cuts a site off, restarts it with its wall clocks ahead, and heals the link.
func (s *sites) restartAhead(site string, lead time.Duration) {
	s.awaitWhole()
	s.cable(site, "down")
	s.powerOff(site)
	s.clocksSplit = true
	started := s.boot(site, lead)
	time.Sleep(7 * epoch)
	s.count("services started while cut off", len(s.nodes(func(n node) bool { return n.Kind == "service" && n.Cluster == site && n.Running })))
	s.cable(site, "up")
	started()
}

type sites struct {
	*fleet
	holders map[string]int // for each site, a process that keeps its namespace
}

var isolated = flag.Bool("isolated", false, "this process has a network namespace of its own; set by the tests that need one")

// onSites runs the test again in a new network namespace, and there starts three sites for a scenario.
func onSites(t *testing.T, scenario func(*sites)) {
	t.Parallel()
	if !*isolated {
		only := "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"
		again := exec.Command(os.Args[0], "-isolated", "-test.v", "-test.run", only, "-seed", fmt.Sprint(*seed), "-long", long.String(),
			"-reprise", *reprise, "-witnesses", filepath.Dir(recordedWitness), "-keep", *keep, "-set", *set, "-multipath="+fmt.Sprint(*multipath))
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		out, err := again.CombinedOutput()
		for line := range strings.Lines(string(out)) {
			if strings.HasPrefix(line, " ") && !strings.Contains(line, "--- ") {
				fmt.Fprint(t.Output(), line)
			}
		}
		if err != nil {
			t.Errorf("%v; it ends:\n%s", err, out[max(0, len(out)-500):])
		}
		return
	}
	s := &sites{newFleet(t), map[string]int{}}
	s.batch(exec.Command("ip", "-batch", "-"), "link set lo up", "link add bridge0 type bridge", "addr add 10.99.0.254/24 dev bridge0", "link set bridge0 up")
	var machines, clusterList []object
	for _, site := range clusters {
		s.connect(site)
		machines = append(machines, object{"name": site, "address": addressOf(site).String()})
		clusterList = append(clusterList, object{"name": site, "recorders": 3, "machines": []string{site}})
		s.standIns = append(s.standIns, s.folderOf(site))
	}
	for i, name := range recorded {
		s.addresses[name] = netip.AddrPortFrom(addressOf(name[:2]), uint16(7001+10*i))
	}
	s.describe(recorded, object{"machines": machines, "clusters": clusterList}, nil)
	delete(s.topology, "links") // they would hide a small inversion
	s.config = filepath.Join(s.folderOf(clusters[0]), "config.yaml")
	if o := run("keys", filepath.Join(s.dir, "keys")); o.code != 0 {
		t.Fatal(o)
	}
	t.Cleanup(s.downAll)
	var starting []func()
	for _, site := range clusters {
		starting = append(starting, s.boot(site, 0))
	}
	for _, started := range starting {
		started()
	}
	s.findOutputs()
	if o := s.ask("peers", "add", "customers", "10.99.0.254"); o.code != 0 { // the test itself
		t.Fatal(o)
	}
	for _, name := range recorded { // up does not wait for a service to listen
		for _, via := range []string{"http", "grpc", "tcp", "udp"} {
			route := []fact.Hop{{Witness: s.address(name)}, {Witness: s.address(name), Via: via}}
			if !within(time.Minute, func() bool {
				_, err := post(http.DefaultClient, fact.Message{ID: "ready", Route: route})
				return err == nil
			}) {
				t.Fatalf("%s does not answer over %s", name, via)
			}
		}
	}
	scenario(s)
}

func addressOf(site string) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 99, 0, byte(1 + slices.Index(clusters, site))})
}

func (s *sites) folderOf(site string) string { return filepath.Join(s.dir, "fleet-"+site) }

// connect makes a site's namespace, and joins it to the bridge.
func (s *sites) connect(site string) {
	holder := exec.Command("sleep", "1h")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must(s.T, holder.Start())
	s.Cleanup(func() { _, _ = holder.Process.Kill(), holder.Wait() })
	s.holders[site] = holder.Process.Pid
	s.batch(exec.Command("ip", "-batch", "-"),
		fmt.Sprintf("link add cable-%s type veth peer name eth0 netns %d", site, holder.Process.Pid), "link set cable-"+site+" master bridge0 up")
	s.batch(s.inside(site, "ip", "-batch", "-"), "link set lo up", fmt.Sprintf("addr add %v/24 dev eth0", addressOf(site)), "link set eth0 up")
}

func (s *sites) inside(site string, command ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{fmt.Sprintf("--net=/proc/%d/ns/net", s.holders[site])}, command...)...)
}

// batch runs a command that reads its instructions from standard input.
func (s *sites) batch(cmd *exec.Cmd, lines ...string) {
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%v: %v: %s", lines, err, out)
	}
}

// cable sets a site's link up or down.
func (s *sites) cable(site, state string) {
	s.note("link "+state, site)
	s.batch(exec.Command("ip", "-batch", "-"), "link set cable-"+site+" "+state)
}

// boot starts a site whose wall clocks, of hosts and of recorders, are ahead by a lead.
// It returns a function that waits for the site to be recording.
func (s *sites) boot(site string, lead time.Duration) (started func()) {
	s.note("boot", site, lead)
	for _, node := range slices.Concat(s.topology["clusters"].([]object), s.topology["hosts"].([]object)) {
		if name := node["name"].(string); name[:2] == site {
			usual, _ := time.ParseDuration(hosts[name]) // a cluster has none
			node["clock_offset"] = (usual + lead).String()
		}
	}
	var said strings.Builder
	// Under the same boot id, recorders would carry on from the monotonic clock, and ignore the wall clocks.
	bootID := filepath.Join(s.dir, fmt.Sprint("boot-", s.counted("boot")))
	must(s.T, os.WriteFile(bootID, fmt.Appendf(nil, "%08x-0000-4000-8000-%012x\n", rand.Uint32(), rand.Uint64()>>16), 0o644))
	up := s.inside(site, "unshare", "--mount", "sh", "-c", `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`, bootID,
		*reprise, "up", s.write(site+".yaml", s.topology), "--dir", s.folderOf(site), "--machine", site, "--keys", filepath.Join(s.dir, "keys"))
	up.Stdout, up.Stderr = &said, &said
	must(s.T, up.Start())
	return func() {
		if err := up.Wait(); err != nil {
			s.Fatalf("NO HEALING: %s does not start: %v: %s", site, err, &said)
		}
	}
}

// powerOff kills all that runs at a site, and deletes what it kept in memory.
func (s *sites) powerOff(site string) {
	s.note("power off", site)
	nodes := s.nodes(func(n node) bool { return n.Cluster == site })
	agent := s.node(s.agentOf(site + "-1"))
	supervisor := agent.parent()
	freeze(append(nodes, supervisor)...)
	signal(syscall.SIGKILL, append(nodes, supervisor)...)
	within(time.Minute, func() bool { return run("ps", "--dir", s.folderOf(site)).code != 0 || !s.node(agent.Name).Running })
	must(s.T, os.RemoveAll(filepath.Dir(agent.HostDir)))
}

// downAll stops the sites together, since each waits for the whole fleet's last cut.
func (s *sites) downAll() {
	var stopping sync.WaitGroup
	for _, site := range clusters {
		stopping.Go(func() {
			if out, err := s.inside(site, *reprise, "down", "--dir", s.folderOf(site)).CombinedOutput(); err != nil {
				s.Errorf("%s does not stop: %v: %s", site, err, out)
			}
		})
	}
	stopping.Wait()
}

//go:build knownfaults || knownissues

package promises

import (
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Each scenario here deals, under load, a fault that broke a promise in 0.1 and that no storm deals.
// The bug's id is in journal/bugs. They take too long for make test.

// S1: one agent runs for a few seconds with another fleet's public key.
func TestKnownFaultWrongRecipient(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	foreign, recipient := filepath.Join(f.dir, "foreign"), filepath.Join(f.standIn(), "keys", "data.recipient")
	if o := run("keys", foreign); o.code != 0 {
		t.Fatal(o)
	}
	right, err := os.ReadFile(recipient)
	must(t, err)
	wrong, err := os.ReadFile(filepath.Join(foreign, "data.recipient"))
	must(t, err)
	time.Sleep(epoch)
	agent := f.agentOf("us-2")
	for _, key := range [][]byte{wrong, right} {
		f.note("change data.recipient, and kill agent and service", agent)
		must(t, os.WriteFile(recipient, key, 0o600))
		signal(syscall.SIGKILL, f.node(agent), f.node("us-2a"))
		time.Sleep(3 * epoch)
	}
	f.auditAll(f.awaitSealing(), w, c)
}

// S4: a declared host starts for the first time where it can reach its peers, but no recorder.
func TestKnownFaultDeclaredHostWithoutRecorders(t *testing.T) {
	const host, witness = "us-2", "us-2a"
	f := up(t, allBut(witness), object{"hosts": hostsBut(host)})
	w := f.watch()
	time.Sleep(epoch)

	if o := f.ask("hosts", "add", host, "--cluster", "us"); o.code != 0 {
		t.Fatal(o)
	}
	config, err := os.ReadFile(f.config)
	must(t, err)
	cutOff := filepath.Join(f.dir, "cut-off.yaml")
	address := regexp.MustCompile(`127(\.\d+){2}\.(\d+:\d+)`)
	must(t, os.WriteFile(cutOff, address.ReplaceAll(config, []byte("127.1.1.$2")), 0o644))
	hostDir, err := os.MkdirTemp("/dev/shm", "promises-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(hostDir) })
	startAgent := func(config string) (kill func()) {
		return f.startByHand("agent", nil, *reprise, "agent", "--inventory", "self", "--config", config, "--host", host, "--cluster", "us",
			"--data-dir", filepath.Join(f.dir, "agent"), "--host-dir", hostDir)
	}
	own := f.address("us-1a").Addr().As4()
	own[3] = 200
	f.addresses[witness] = netip.AddrPortFrom(netip.AddrFrom4(own), 7001)
	f.outputs[witness] = filepath.Join(f.dir, witness+".out")
	startWitness := func() (kill func()) {
		env := []string{"REPRISE_HOST=" + hostDir, "REPRISE_PROCESS=" + witness, "REPRISE_SERVICE=" + witness}
		return f.startByHand(witness, env, recordedWitness, witness, f.address(witness).String())
	}

	f.note("start a new host that reaches no recorder", host)
	killAgent, killWitness := startAgent(cutOff), startWitness()
	c := f.load(recorded)
	time.Sleep(8 * epoch)
	f.note("let it reach them, and restart its service", host)
	killAgent()
	startAgent(f.config)
	time.Sleep(2 * epoch)
	killWitness()
	killWitness = startWitness()
	spans := f.awaitSealing()
	killWitness()
	f.auditAll(spans, w, c)
}

// S5: a ring is deleted while the agent is stopped, and its process is then killed.
func TestKnownFaultDeletedRing(t *testing.T) {
	const victim = "us-2a"
	f := up(t, recorded, nil)
	c, w := f.load(allBut(victim)), f.watch() // so that nobody else needs its events
	time.Sleep(2 * epoch)
	agent := f.node(f.agentOf(hostOf(victim)))
	f.note("freeze agent", agent.Name)
	freeze(agent)
	time.Sleep(3 * epoch)
	must(t, filepath.WalkDir(agent.HostDir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".ring") {
			return nil
		}
		f.note("delete ring", path)
		return os.Remove(path)
	}))
	if f.counted("delete ring") == 0 {
		t.Fatal("the host folder has no ring to delete")
	}
	signal(syscall.SIGKILL, f.node(victim), agent)
	f.auditAll(f.awaitSealing(), w, c)
}

// A1: a host is stopped cleanly, and the fleet goes on without it.
func TestKnownFaultHostLeaves(t *testing.T) {
	const host, witness = "us-2", "us-2a"
	f := up(t, recorded, object{"fence_after": "5s"})
	c, w := f.load(allBut(witness)), f.watch()
	f.awaitSealing()
	w.stop()
	f.note("leave", host)
	f.down()
	f.topology["hosts"] = hostsBut(host)
	f.topology["processes"] = slices.DeleteFunc(f.topology["processes"].([]object), func(p object) bool { return p["host"] == host })
	f.start()
	f.auditAll(f.awaitSealing(), w, c)
}

// A2: a host restarts while its recorders are away. Nobody restarts its services afterwards.
func TestKnownFaultRebootWhileCutOff(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(2 * epoch)
	recorders := f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == "eu" })
	freeze(recorders...)
	f.note("reboot host", "eu-1")
	f.reboot("eu-1", false)
	pause(20*time.Second, recorders...)
	f.auditAll(f.awaitSealing(), w, c)
}

// A4: the only copy of some chunks is on a recorder that is away, while the other two answer.
func TestKnownFaultOnlyCopyIsAway(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(2 * epoch)
	recorders := f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == "us" })
	away, restored, behind := recorders[0], recorders[1], recorders[2]
	backup := filepath.Join(f.dir, "backup")
	f.note("back up one recorder, and freeze another", restored.Name, behind.Name)
	freeze(restored, behind)
	f.copy(restored.DataDir, backup)
	signal(syscall.SIGCONT, restored)
	time.Sleep(30 * time.Second)
	f.note("restore the backup, and freeze the third", away.Name)
	freeze(away)
	tamper(f.alive(restored.Name), func(dir string) {
		f.empty(dir)
		f.copy(backup, dir)
	})
	signal(syscall.SIGKILL, behind) // a paused one would still read what was sent to it
	time.Sleep(70 * time.Second)
	f.note("bring back", away.Name)
	signal(syscall.SIGCONT, away)
	f.auditAll(f.awaitWhole(), w, c)
}

// hostsBut lists the hosts of a topology that lacks one.
func hostsBut(lacking string) (list []object) {
	for name, offset := range hosts {
		if name != lacking {
			list = append(list, object{"name": name, "cluster": name[:2], "clock_offset": offset})
		}
	}
	return list
}

// startByHand starts a node that the stand-in does not supervise. Its output is appended to NAME.out and NAME.err.
func (f *fleet) startByHand(name string, env []string, program string, args ...string) (kill func()) {
	open := func(suffix string) *os.File {
		file, err := os.OpenFile(filepath.Join(f.dir, name+suffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		must(f.T, err)
		f.Cleanup(func() { file.Close() })
		return file
	}
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), open(".out"), open(".err")
	must(f.T, cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill() // it may have been killed already
		_ = cmd.Wait()
	}
	f.Cleanup(kill)
	return kill
}

package promises

import (
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// Each scenario here once broke a promise.

// A host that restarts while its recorders are away starts its services before its agent is ready.
// Whether or not they are recorded, no window may be sealed as though they had not run.
func TestHostReturnsBeforeItsRecorders(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch)
	recorders := f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == "eu" })
	freeze(recorders...)
	f.note("replace host", "eu-1")
	f.reboot("eu-1", true)
	pause(15*time.Second, recorders...)

	// They began in a hole, and are recorded now with no restart.
	f.auditAll(f.awaitSealing(), w, c)
}

// One flipped bit in the time that a node has saved once put its host 13 minutes ahead, and its tags
// then made holes in every process of the fleet.
func TestDamagedClockFiles(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch)
	for _, n := range f.nodes(func(n node) bool { return n.Name == f.agentOf("ap-1") || n.Name == "recorder-us-1" }) {
		f.note("flip a bit of the clock", n.Name)
		tamper(n, func(dir string) {
			path := filepath.Join(dir, "clock")
			text, err := os.ReadFile(path)
			must(t, err)
			text[regexp.MustCompile(`\d{16}`).FindIndex(text)[0]+6] ^= 1 // a thousand seconds
			must(t, os.WriteFile(path, text, 0o600))
		})
	}
	f.auditAll(f.awaitWhole(), w, c)
}

// A segment that runs on past a lost image ties later epochs to an earlier one. A replay once
// printed their lines in that order, and not in the order of time.
func TestLostImageKeepsOutputInOrder(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	victim := f.node("ap-1a")
	struck := false
	for range 3 {
		time.Sleep(epoch)
		f.note("pause service, then kill checkpoint", victim.Name)
		pause(2*epoch, victim)
		writer := checkpointer(victim)
		signal(syscall.SIGKILL, writer)
		struck = struck || writer.Running
	}
	if !struck {
		t.Error("no checkpoint's writer was ever found")
	}
	spans := f.awaitWhole()
	if whole, o := f.pull(spans[0]); o.code != 0 {
		t.Errorf("LOST: %v", o)
	} else {
		f.audit(whole, c)
	}
	w.stop()
}

// An agent that was frozen while it asked for the time once took the answer to be from the middle of
// its long wait, and leapt ahead of the fleet for good.
func TestAgentsFrozenWhileAskingTheTime(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	recorders := f.nodes(func(n node) bool { return n.Kind == "recorder" })
	agents := f.nodes(func(n node) bool { return n.Kind == "agent" })
	time.Sleep(epoch)
	f.note("pause all recorders, then all agents")
	freeze(recorders...)
	time.Sleep(1200 * time.Millisecond)
	freeze(agents...)
	time.Sleep(4 * epoch)
	signal(syscall.SIGCONT, recorders...)
	time.Sleep(200 * time.Millisecond)
	signal(syscall.SIGCONT, agents...)
	f.auditAll(f.awaitWhole(), w, c)
}

// A process that heard a tag from the future once ended its hole at once, so that a sealed window
// had its later events before the send that caused them.
func TestTagFromTheFuture(t *testing.T) {
	f := up(t, recorded, nil)
	time.Sleep(epoch)
	agent := f.node(f.agentOf("us-2"))
	freeze(agent)
	f.note("put a host's reading of the fleet's time ahead", agent.Host)
	page, err := os.OpenFile(filepath.Join(agent.HostDir, "host"), os.O_RDWR, 0)
	must(t, err)
	defer page.Close()
	var words [16]int64
	must(t, binary.Read(page, binary.LittleEndian, &words))
	offset := slices.IndexFunc(words[:], func(w int64) bool { return w > boot-1e6 && w < boot+1e6 })
	_, err = page.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(words[offset]+10e6)), 8*int64(offset))
	must(t, err)
	_, err = post(http.DefaultClient, fact.Message{ID: "ahead", Route: []fact.Hop{{Witness: f.address("us-2a")}, {Witness: f.address("us-1a"), Via: "tcp"}}})
	must(t, err)
	signal(syscall.SIGCONT, agent)
	time.Sleep(10 * time.Second)
	f.auditOrder(f.awaitSealing())
}

// A service whose host folder was deleted under it once ran on, unknown to the next agent, and
// windows were sealed without it.
func TestHostFolderIsDeleted(t *testing.T) {
	const victim = "us-2a"
	f := up(t, recorded, nil)
	c, w := f.load(allBut(victim)), f.watch() // so that nobody else needs its events
	time.Sleep(epoch)
	agent := f.node(f.agentOf(hostOf(victim)))
	f.note("delete the host folder, and kill only the agent", agent.Host)
	freeze(agent)
	signal(syscall.SIGKILL, f.node(victim)) // so that no agent ever hears of its next life
	time.Sleep(epoch)
	f.alive(victim)
	emptyHostFolder(agent)
	signal(syscall.SIGKILL, agent)
	time.Sleep(3 * epoch)
	f.note("kill service", victim)
	signal(syscall.SIGKILL, f.node(victim))
	f.auditAll(f.awaitSealing(), w, c)
}

// A process's first checkpoint has none before it to fall back on. Losing its writer is a hole, which must be owned up to.
func TestFirstCheckpointIsKilled(t *testing.T) {
	onlyIfLong(t, "Reprise's own tests cover it")
	const victim = "eu-1b"
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch)
	for tries, struck := 0, 0; struck < 4; tries++ {
		if tries == 20 {
			t.Fatal("NO FAULT: no first checkpoint's writer was ever found")
		}
		old, all := f.alive(victim), f.nodes(func(node) bool { return true })
		supervisor := old.parent()
		signal(syscall.SIGKILL, old)
		if born := awaitChild(supervisor, all); born.Running {
			began := now()
			if writer := checkpointer(born); writer.Running && now().Sub(began) < epoch/10 {
				f.note("kill first checkpoint", victim)
				signal(syscall.SIGKILL, []node{writer, born}[:1+struck%2]...) // every other time, its process too
				struck++
			}
		}
		time.Sleep(epoch / 3)
	}
	f.auditAll(f.awaitSealing(), w, c)
}

// A host's loss once left only 71 ms sealed, from before the services began, and pull would not fetch them.
func TestSealedTimeInWhichNothingRan(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	first := f.awaitSealing()[0]
	first.To = first.From.Add(time.Millisecond)
	f.auditAll([]span{first}, w, c)
}

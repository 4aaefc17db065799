//go:build root

package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const hostsBesideBriefStrays = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: called, cluster: us}, {name: tcp, cluster: us}, {name: unix, cluster: us}]
processes:
  - {name: called, host: called, command: [$PEER, serve, called, "tcp://127.0.0.1:7001"]}
  - {name: tcp, host: tcp, command: [$PEER, call, tcp, "tcp://127.0.0.1:7002"]}
  - {name: unix, host: unix, command: [$PEER, call, unix, "unix://@stray"]}
`

// S4: services with no agent come, have traffic with the fleet and are killed, all between two of the agents' checks.
// The network is the test's own, so that no other stray fills the agents' queues.
func TestAServiceWithNoAgentThatIsKilledUnseenIsAHole(t *testing.T) {
	killUnseen(t, func(*fleet, int) {})
}

// The agents' queues are full, and so is every slot for a note: with the service's own user's old notes, or with a stranger's.
func TestAFloodHidesNoServiceWithNoAgent(t *testing.T) {
	t.Parallel()
	for _, owner := range []int{0, 65534} {
		t.Run(fmt.Sprint("notes of user ", owner), func(t *testing.T) {
			killUnseen(t, func(f *fleet, holder int) {
				namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", holder))
				f.must(err)
				defer namespace.Close()
				floodContacts(f, namespace)
				var stat unix.Stat_t
				f.must(unix.Fstat(int(namespace.Fd()), &stat))
				prefix := fmt.Sprintf("/dev/shm/reprise-contact-%016x.00000000.", stat.Ino)
				clean := func() {
					notes, _ := filepath.Glob(prefix + "*") // the pattern is well formed
					for _, note := range notes {
						f.must(os.Remove(note))
					}
				}
				clean() // an earlier namespace may have had this inode
				t.Cleanup(clean)
				for slot := range 256 {
					f.must(os.Symlink("junk", fmt.Sprint(prefix, slot)))
					f.must(os.Lchown(fmt.Sprint(prefix, slot), owner, -1))
				}
			})
		})
	}
}

// floodContacts fills the queue of every agent in a network namespace.
func floodContacts(f *fleet, namespace *os.File) {
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	f.must(err)
	defer home.Close()
	f.must(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
	for n := range 256 {
		for full := false; !full; {
			sender, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
			f.must(err)
			full = unix.Sendto(sender, []byte{0}, unix.MSG_DONTWAIT, &unix.SockaddrUnix{Name: fmt.Sprint("@reprise-contacts-", n)}) != nil
			f.must(unix.Close(sender))
		}
	}
	f.must(unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
}

// killUnseen calls meddle once the agents are stopped, with the pid of a process in their network.
func killUnseen(t *testing.T, meddle func(f *fleet, holder int)) {
	t.Parallel()
	f, holder := network(t, t.ArtifactDir())
	fill := strings.NewReplacer("$PEER", program("peer")).Replace
	f.start(fill(hostsBesideBriefStrays))
	f.eventually("time is sealed", func() bool { return sealedThrough(f).After(time.Unix(1, 0)) })
	agents := f.nodes("agent")
	f.signal(syscall.SIGSTOP, agents...)
	defer f.signal(syscall.SIGCONT, agents...)
	meddle(f, holder)

	s, pids := span{From: time.Now()}, map[string]int{}
	for host, command := range map[string]string{
		"called": "$PEER call stray tcp://127.0.0.1:7001",
		"tcp":    "$PEER serve stray tcp://127.0.0.1:7002",
		"unix":   "$PEER serve stray unix://@stray",
	} {
		stray := f.command("/bin/sh", "-c", "ulimit -n 60; exec "+fill(command)) // the limit rules out recording at once
		stray.Env, stray.SysProcAttr = []string{"REPRISE_HOST=" + f.path("no-agent"), "PATH=" + os.Getenv("PATH")}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		f.must(stray.Start())
		f.eventually(host+" has heard from its stray", func() bool { return strings.Contains(f.read(f.node(host).Stdout), "hello from stray") })
		_, _ = stray.Process.Kill(), stray.Wait()
		pids[host] = stray.Process.Pid
	}
	f.signal(syscall.SIGCONT, agents...)
	resumed := time.Now()
	f.eventually("time is sealed again", func() bool { return sealedThrough(f).After(resumed) })

	s.To = resumed
	refusal, a := f.refused(s, "--wait", "30s")
	for host, pid := range pids {
		if !strings.Contains(fmt.Sprintf("%s", refusal.Holes), fmt.Sprintf("pid %d ", pid)) {
			t.Errorf("no hole names the stray of %s, pid %d: %v", host, pid, a)
		}
	}
}

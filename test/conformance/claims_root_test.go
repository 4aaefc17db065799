//go:build root

package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAServiceThatCannotReachTheFolderWhileTheAgentIsDownIsAHole(t *testing.T) {
	t.Parallel()
	t.Run("a read-only mount, and a /dev/shm of its own", func(t *testing.T) {
		n := newTenancy(t)
		must(t, openHost(t, n.host).Close())
		const script = `mount --bind -r "$REPRISE_HOST" "$1" && mount -t tmpfs none /dev/shm && REPRISE_HOST=$1 exec "$0" -for 1ms timers`
		inside := filepath.Join(filepath.Dir(n.program), "inside")
		must(t, os.Mkdir(inside, 0o755))
		for range 2 {
			run(t, n.as(0, nil, "unshare", "--mount", "sh", "-c", script, n.program, inside)).expect(t, 0, "not recording")
			wantOneSighting(t, n.host)
		}
	})
}

func TestOnlyTheListedUsersCanMakeAHole(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	must(t, openHost(t, n.host).Close()) // an agent with no list came before
	held, err := os.OpenFile(filepath.Join(n.host, abi.UnrecordedFile), os.O_WRONLY, 0)
	must(t, err)
	defer held.Close()
	open := func() *hostdir.Dir {
		d, err := hostdir.Open(n.host, hostdir.Config{Name: n.host, Successors: true, ServiceUsers: []uint32{serviceUser}})
		must(t, err)
		t.Cleanup(func() { must(t, d.Close()) })
		return d
	}

	// The stranger tries every way: both files, a descriptor from before, a note elsewhere, a claim, and a lock over all claims.
	must(t, open().Close())
	run(t, n.as(neighbourUser, nil, "sh", "-c", `echo >"$0"; true`, held.Name())).expect(t, 0)
	must(t, held.Truncate(1))
	defer startUntilEnded(t, n.as(neighbourUser, nil, n.program, "closer"))()
	locker, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	defer unix.Close(locker)
	var folder unix.Stat_t
	must(t, unix.Stat(n.host, &folder))
	for _, key := range []abi.ClaimKey{abi.InodeKey(folder.Dev, folder.Ino), abi.PathKey([]byte(n.host))} {
		must(t, unix.FcntlFlock(uintptr(locker), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: key.Start(), Len: abi.ClaimTags}))
	}
	d := open()
	if sighted(t, d) {
		t.Fatal("a user who runs no service made a hole")
	}

	service := n.as(serviceUser, nil, n.program, "closer")
	end := startUntilEnded(t, service)
	sighted(t, d) // for its start
	if seen := sighted(t, d); !seen || d.Sighting().Pid() != service.Process.Pid {
		t.Errorf("a listed user's service is running; a hole: %v, for pid %d", seen, d.Sighting().Pid())
	}
	end()
	awaitNoSighting(t, d)
	must(t, d.Close())
	run(t, n.as(serviceUser, nil, n.program, "-for", "1ms", "timers")).expect(t, 0, "not recording")
	if !sighted(t, open()) {
		t.Error("a listed user's service came and went while the agent was down, and is not a hole")
	}
}

// An exit waits tens of milliseconds for the kernel to free an asynchronous poll, and the parent waits for the exit.
func TestRootsDescendantHoldsItsClaimWithNoPollAndNoRights(t *testing.T) {
	t.Parallel()
	plain.build(t)
	allUsers := strings.Contains(read(t, "/proc/self/uid_map"), "4294967295") // a user namespace may lack the thread's
	oneUser := regexp.MustCompile(`^ *\d+ +\d+ +1\n$`).MatchString(read(t, "/proc/self/uid_map"))
	for name, forbidden := range map[string]bool{"as usual": false, "where a thread cannot change its user": true} {
		t.Run(name, func(t *testing.T) {
			d := openHost(t, filepath.Join(t.TempDir(), "host"))
			cannotDrop := forbidden || !allUsers
			if forbidden {
				forbid(t, unix.SYS_SETRESUID, unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))
			}
			c := command(t, plain.shimmed.path(t), "closer")
			c.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(abi.PathKey([]byte(d.Path()))), 1)}
			end := startUntilEnded(t, c)
			if !sighted(t, d) {
				t.Error("it is running, and has no claim")
			}
			proc := fmt.Sprint("/proc/", c.Process.Pid)
			if polls := strings.Contains(read(t, proc+"/maps"), "[aio]"); polls != (cannotDrop && !oneUser) {
				t.Errorf("whether it has an asynchronous poll is %v", polls)
			}
			threads, err := filepath.Glob(proc + "/task/*")
			must(t, err)
			for _, thread := range threads {
				// Only the thread that holds the claim has no stdout.
				_, err := os.Lstat(thread + "/fd/1")
				status, _ := os.ReadFile(thread + "/status") // one that could not give up its rights may have just ended
				rights := strings.Contains(string(status), "Uid:\t0") || !strings.Contains(string(status), "CapPrm:\t0000000000000000")
				if !cannotDrop && rights != (err == nil) {
					t.Errorf("a thread's stdout: %v; its status:\n%s", err, status)
				}
			}
			end()
			awaitNoSighting(t, d)
		})
	}
}

// Such a process can give up nothing but its capabilities, so a thread without those keeps no rights from it.
func TestRootsDescendantThatCanBeNoOtherUserNeedsNoPoll(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for _, name := range []string{"without the capabilities", "in a namespace of one user"} {
		t.Run(name, func(t *testing.T) {
			d := openHost(t, filepath.Join(t.TempDir(), "host"))
			c := command(t, plain.shimmed.path(t), "closer")
			c.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(abi.PathKey([]byte(d.Path()))), 1)}
			if name == "without the capabilities" {
				runtime.LockOSThread() // the thread ends with the test
				must(t, unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SETUID, 0, 0, 0))
				must(t, unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SETGID, 0, 0, 0))
			} else {
				one := []syscall.SysProcIDMap{{Size: 1}}
				c.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: one, GidMappings: one}
			}
			end := startUntilEnded(t, c)
			proc := fmt.Sprint("/proc/", c.Process.Pid)
			if claims, polls := sighted(t, d), strings.Contains(read(t, proc+"/maps"), "[aio]"); !claims || polls {
				t.Errorf("whether it has a claim is %v, and an asynchronous poll %v", claims, polls)
			}
			threads, err := filepath.Glob(proc + "/task/*")
			must(t, err)
			for _, thread := range threads {
				_, err := os.Lstat(thread + "/fd/1") // only the thread that holds the claim has no stdout
				if status := read(t, thread+"/status"); strings.Contains(status, "CapPrm:\t0000000000000000") != (err != nil) {
					t.Errorf("a thread's stdout: %v; its status:\n%s", err, status)
				}
			}
			end()
			awaitNoSighting(t, d)
		})
	}
}

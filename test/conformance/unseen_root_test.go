//go:build root

package conformance

import (
	endian "encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// No agent runs while a client, which can leave no note of its own, calls a recorded server and ends.
func TestARecordedProcessLeavesANoteForAnUnrecordedCaller(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for name, wanted := range map[string]bool{"hidden": true, "successor": true, "helper": false, "outside": false} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "host")
			d := openHost(t, path)
			server := command(t, plain.shimmed.path(t), "tcp", "server")
			server.Dir, server.Env = t.TempDir(), []string{abi.EnvHost + "=" + path}
			must(t, server.Start())
			var id uint64
			pollUntil(t, "the server has a ring", func() bool {
				rings, _, err := d.List()
				for _, ring := range rings {
					id = uint64(ring)
				}
				return err == nil && id != 0
			})
			must(t, d.Close())
			pollUntil(t, "no fork of this test holds the agent's lock", func() bool { return !eventfdsLocked(t, abi.PathKey([]byte(path)).Watch()) })
			page, err := os.ReadFile(filepath.Join(path, "host"))
			must(t, err)
			successors := endian.LittleEndian.Uint64(page[unsafe.Offsetof(abi.Host{}.Successors):])

			client := command(t, plain.shimmed.path(t), "-for", "20ms", "tcp", "client")
			switch name {
			case "hidden":
				const script = `exec 3<"$0"; mount -r -t tmpfs -o mode=755 none "$REPRISE_HOST" && mount -t tmpfs none /dev/shm && ulimit -n 60 && exec /proc/self/fd/3 "$@"`
				client = command(t, "unshare", append([]string{"--mount", "sh", "-c", script}, client.Args...)...)
				client.Env = []string{abi.EnvHost + "=" + path, "PATH=" + os.Getenv("PATH")}
			case "successor":
				client.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, successors, id+1)}
			case "helper":
				client.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, successors, id)}
			}
			client.Dir = server.Dir
			run(t, client).expect(t, 0)
			must(t, server.Wait())

			// The kernel may release the client's claim a little after it has ended, so the note itself is read.
			note, err := os.Stat(filepath.Join(path, abi.UnrecordedFile))
			must(t, err)
			if noted := note.Size() != 0; noted != wanted || noted && note.Size() != int64(client.Process.Pid) {
				t.Errorf("the note is for pid %d; the client had pid %d", note.Size(), client.Process.Pid)
			}
			if wanted && !sighted(t, openHost(t, path)) {
				t.Error("the next agent did not learn of the client")
			}
		})
	}
}

// eventfdsLocked reports whether anyone has a lock at an offset of the machine's eventfds.
func eventfdsLocked(t *testing.T, offset int64) bool {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	defer unix.Close(fd)
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	must(t, unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock))
	return lock.Type != unix.F_UNLCK
}

// Under a list of users, the recorded process can vouch only for its own.
func TestARecordedProcessLeavesANoteOnlyForAListedUsersSuccessor(t *testing.T) {
	t.Parallel()
	for user, wanted := range map[uint32]bool{serviceUser: true, neighbourUser: false} {
		t.Run(fmt.Sprint(user), func(t *testing.T) {
			n := newTenancy(t)
			d, err := hostdir.Open(n.host, hostdir.Config{Name: n.host, Successors: true, ServiceUsers: []uint32{serviceUser}})
			must(t, err)
			server := n.as(serviceUser, []uint32{uint32(os.Getgid())}, n.program, "tcp", "server")
			must(t, server.Start())
			address := filepath.Join(n.dir, "address")
			pollUntil(t, "the server listens", func() bool { return os.Chmod(address, 0o644) == nil })
			rings, _, err := d.List()
			must(t, err)
			if len(rings) != 1 {
				t.Fatalf("the rings are %v", rings)
			}
			must(t, d.Close())
			pollUntil(t, "no fork of this test holds the agent's lock", func() bool { return !eventfdsLocked(t, abi.PathKey([]byte(n.host)).Watch()) })
			page, err := os.ReadFile(filepath.Join(n.host, "host"))
			must(t, err)

			client := n.as(user, nil, n.program, "-for", "20ms", "tcp", "client")
			client.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, endian.LittleEndian.Uint64(page[unsafe.Offsetof(abi.Host{}.Successors):]), uint64(rings[0])+1)}
			run(t, client).expect(t, 0)
			_, _ = server.Process.Kill(), server.Wait()
			note, err := os.Stat(filepath.Join(n.host, abi.UnrecordedFile))
			must(t, err)
			if noted := note.Size() != 0; noted != wanted {
				t.Errorf("the note is for pid %d; the client had pid %d", note.Size(), client.Process.Pid)
			}
		})
	}
}

package conformance

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A stranger is another user of the host. Its locks need no rights.
type stranger struct {
	t  *testing.T
	fd int
}

func newStranger(t *testing.T) stranger {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Close(fd)) })
	return stranger{t, fd}
}

func (s stranger) lock(kind int16, start, length int64) {
	must(s.t, unix.FcntlFlock(uintptr(s.fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length}))
}

// awaitClaim returns the tag of someone else's claim under a key.
func (s stranger) awaitClaim(key abi.ClaimKey) int64 {
	for start := time.Now(); time.Since(start) < patience; time.Sleep(time.Millisecond) {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: key.Start(), Len: abi.ClaimTags}
		must(s.t, unix.FcntlFlock(uintptr(s.fd), unix.F_OFD_GETLK, &lock))
		if lock.Type != unix.F_UNLCK {
			return lock.Start - key.Start()
		}
	}
	s.t.Fatal("the process is running, and has no claim")
	return 0
}

func pageOf(t *testing.T, path string) *abi.Host {
	return (*abi.Host)(unsafe.Pointer(&[]byte(read(t, path, "host"))[0]))
}

// No check sees the stranger's lock, which ends as soon as the process has started.
func TestAClaimThatAStrangerPreventedIsTakenLater(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for _, name := range []string{"an unrecorded service", "a successor"} {
		t.Run(name, func(t *testing.T) {
			// On this file system no other test's folder takes the inode, and so the key, of one that is deleted.
			parent, err := os.MkdirTemp("/dev/shm", "stranger")
			must(t, err)
			t.Cleanup(func() { must(t, os.RemoveAll(parent)) })
			path := closedHost(t, parent)
			var folder unix.Stat_t
			must(t, unix.Stat(path, &folder))
			c := command(t, plain.shimmed.path(t), "closer")
			c.Env = []string{abi.EnvHost + "=" + path}
			keys := []abi.ClaimKey{abi.InodeKey(folder.Dev, folder.Ino), abi.PathKey([]byte(path))}
			if name == "a successor" {
				keys = []abi.ClaimKey{pageOf(t, path).Successors}
				c.Env = []string{fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(keys[0]), 1)}
			}

			s := newStranger(t)
			for _, key := range keys {
				s.lock(unix.F_WRLCK, key.Start(), abi.ClaimTags)
			}
			end := startUntilEnded(t, c)
			s.lock(unix.F_UNLCK, 0, 0)
			for _, key := range keys {
				s.awaitClaim(key)
			}
			d := openHost(t, path)
			if sighted(t, d); !sighted(t, d) {
				t.Error("it is running, and is not a hole")
			}
			end()
			awaitNoSighting(t, d)
		})
	}
}

func TestAStrangerCannotPassForTheParentOfASuccessor(t *testing.T) {
	t.Parallel()
	d := openHost(t, filepath.Join(t.TempDir(), "host"))
	childsInput, endChild, err := os.Pipe()
	must(t, err)
	defer childsInput.Close()
	defer endChild.Close()
	parent := command(t, plain.shimmed.path(t), "successor")
	parent.Env, parent.ExtraFiles = []string{abi.EnvHost + "=" + d.Path()}, []*os.File{childsInput}
	endParent, err := parent.StdinPipe()
	must(t, err)
	out, err := parent.StdoutPipe()
	must(t, err)
	must(t, parent.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)

	s, page := newStranger(t), pageOf(t, d.Path())
	s.lock(unix.F_RDLCK, page.Claims[1].Start()+s.awaitClaim(page.Successors), 1) // /proc/locks shows both to anyone
	must(t, endParent.Close())
	must(t, parent.Wait())
	for start := time.Now(); !sighted(t, d); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("the parent has ended, and the child is not a hole")
		}
	}
}

func TestAStrangerCannotEraseTheNoteOfAnUnrecordedService(t *testing.T) {
	t.Parallel()
	parent, err := os.MkdirTemp("/dev/shm", "stranger") // a note by reading needs tmpfs
	must(t, err)
	defer os.RemoveAll(parent)
	path := closedHost(t, parent)
	c := command(t, plain.shimmed.path(t), "-for", "1ms", "timers")
	c.Env = []string{abi.EnvHost + "=" + path}
	run(t, c).expect(t, 0, "not recording")
	must(t, os.Truncate(filepath.Join(path, abi.UnrecordedFile), 0))
	wantOneSighting(t, path)
}

package hostdir

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// Anyone can read a process's tag in /proc/locks, and take a stray's claims with it.
func TestAStrangerCannotPassARecordedProcessOffAsAStray(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	d, err := Open(path, Config{Name: path, ServiceUsers: []uint32{uint32(os.Getuid())}})
	must.Do(t, err)
	defer d.Close()
	service := exec.CommandContext(t.Context(), "sleep", "3600")
	must.Do(t, service.Start())
	defer func() { _, _ = service.Process.Kill(), service.Wait() }()
	pid, key := service.Process.Pid, abi.PathKey([]byte(path+".other"))
	process := uint64(key)
	store := func(resource int, value uint64) {
		must.Do(t, unix.Prlimit(pid, resource, &unix.Rlimit{Cur: value, Max: unix.RLIM_INFINITY}, nil))
	}
	store(unix.RLIMIT_RSS, abi.LabelOf([2]abi.ClaimKey{key, key}, process).Limit(uint64(pid)))

	locks := must.Get(eventFile())
	defer locks.Close()
	for _, key := range []abi.ClaimKey{abi.StrayKey(d.host.Network), abi.ContactKey(d.host.Network, abi.Serves, fmt.Sprint("unix-", path))} {
		must.Do(t, unix.FcntlFlock(locks.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: key.Start() + abi.ClaimTag(process), Len: 1}))
	}
	store(unix.RLIMIT_LOCKS, abi.Ancestry(key, process))
	if must.Get(d.CheckDialled(nil, []string{path})) {
		t.Error("a recorded process was taken for a stray")
	}
	store(unix.RLIMIT_LOCKS, abi.Ancestry(key, process+1))
	if !must.Get(d.CheckDialled(nil, []string{path})) {
		t.Error("an unrecorded process was not")
	}
}

func TestAStrayDoesNotHideThatTheFolderWasDeleted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	d := must.Get(Open(path, Config{Name: path}))
	defer d.Close()
	d.claims.stray(1)
	must.Do(t, os.RemoveAll(path))
	must.Do(t, d.checkStrays(false)) // so that List is reached, and says what to do
}

// servesAt is the datagram of a stray that listens at a Unix socket.
func servesAt(tag uint64, path string) []byte {
	key := abi.ContactKey(ownNetwork(), abi.Serves, "unix-"+path)
	return must.Get(binary.Append(nil, binary.LittleEndian, []uint64{tag, 0, uint64(key)}))
}

func TestANoteStandsOnceForADatagramThatThisAgentRefused(t *testing.T) {
	me := uint32(os.Getuid())
	for name, c := range map[string]struct {
		user                    uint32
		early, elsewhere, count bool
	}{
		"refused":              {user: me, count: true},
		"a stranger's":         {user: me + 1},
		"for an earlier agent": {user: me, early: true},
		"for another agent":    {user: me, elsewhere: true},
	} {
		path := filepath.Join(t.TempDir(), "host")
		leave := func(sockets uint64) {
			note := fmt.Sprintf("%s/%s%016x.%x", abi.NotesFolder, abi.ContactNote, ownNetwork(), abi.PathKey([]byte(path)))
			head := must.Get(binary.Append(nil, binary.LittleEndian, []uint64{77, sockets}))
			must.Do(t, os.Symlink(hex.EncodeToString(append(head, servesAt(1, path)...)), note))
			t.Cleanup(func() { must.Do(t, os.Remove(note)) })
		}
		if c.early {
			leave(^uint64(0))
		}
		d := must.Get(Open(path, Config{Name: path, ServiceUsers: []uint32{c.user}}))
		if c.elsewhere {
			leave(^d.claims.contactBit)
		} else if !c.early {
			leave(d.claims.contactBit)
		}
		for _, want := range []bool{c.count, false} {
			d.claims.notesDue = true // as after any datagram
			if hole := must.Get(d.CheckDialled(nil, []string{path})); hole != want || hole && d.Sighting().Pid() != 77 {
				t.Errorf("%s: a hole is %v, with pid %d", name, hole, d.Sighting().Pid())
			}
			delete(d.claims.strays, 1)
		}
		must.Do(t, d.Close())
	}
}

func TestAnotherUsersClaimsLeaveRoomForAStrays(t *testing.T) {
	for name, tag := range map[string]func(int) uint64{
		"many tags":       func(i int) uint64 { return uint64(2 + i) },
		"the stray's tag": func(int) uint64 { return 1 },
	} {
		path := filepath.Join(t.TempDir(), "host")
		d := must.Get(Open(path, Config{Name: path}))
		for i := range 2 * mostStrays {
			d.addContact(servesAt(tag(i), fmt.Sprint(path, i)), 66, 6000)
		}
		if must.Get(d.CheckDialled(nil, []string{path})) || d.Sighting() != 0 {
			t.Errorf("%s: the flood alone made a hole", name)
		}
		d.addContact(servesAt(1, path), 77, 7000)
		if !must.Get(d.CheckDialled(nil, []string{path})) {
			t.Errorf("%s: the stray was missed", name)
		}
		must.Do(t, d.Close())
	}
}

func TestALookForNotesIsBounded(t *testing.T) {
	folder, c := t.TempDir(), claims{notePrefix: "note.", users: []uint32{0x1f}}
	for i := range mostNotes {
		must.Do(t, os.Symlink("00", filepath.Join(folder, fmt.Sprint("note.", i))))
	}
	if names, crowded, err := c.listContactNotes(folder); len(names) != mostNotes || crowded || err != nil {
		t.Errorf("%d notes, crowded is %v: %v", len(names), crowded, err)
	}
	must.Do(t, os.Symlink("00", filepath.Join(folder, "note.last")))
	if names, crowded, err := c.listContactNotes(folder); len(names) != abi.ContactSlots || !slices.Contains(names, "note.0000001f.255") || !crowded || err != nil {
		t.Errorf("with one more: %d notes, crowded is %v: %v", len(names), crowded, err)
	}
}

package hostdir

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// crowded returns a host folder, and another folder with some names that begin with "junk".
func crowded(t *testing.T, names int) (d *Dir, folder string) {
	path, folder := filepath.Join(t.TempDir(), "host"), t.TempDir()
	d = must.Get(Open(path, Config{Name: path}))
	t.Cleanup(func() { must.Do(t, d.Close()) })
	for i := range names {
		must.Do(t, os.Symlink("junk", fmt.Sprint(folder, "/junk-", i)))
	}
	return d, folder
}

func TestALookForNotesKeepsNoOtherName(t *testing.T) {
	const names = 2000
	d, folder := crowded(t, names)
	must.Do(t, os.Symlink("junk", folder+"/note"))
	var found []string
	n := testing.AllocsPerRun(2, func() {
		found = nil
		must.Do(t, d.eachNote(folder, []string{"note"}, func(path string, _ *unix.Stat_t) { found = append(found, path) }))
	})
	if n >= names || len(found) != 1 {
		t.Errorf("a look beside %d other names makes %v allocations, and finds %q", names, n, found)
	}
}

// Otherwise a listing that is slow would have to be followed by another, without end.
func TestAClaimThatComesAndGoesDuringALookForNotesIsSeen(t *testing.T) {
	d, folder := crowded(t, 2)
	claim := must.Get(eventFile())
	defer claim.Close()
	turns := []int16{unix.F_RDLCK, unix.F_UNLCK}
	must.Do(t, d.eachNote(folder, []string{"junk"}, func(string, *unix.Stat_t) {
		lock := unix.Flock_t{Type: turns[0], Start: abi.PathKey([]byte(d.Path())).Start() + 7, Len: 1}
		must.Do(t, unix.FcntlFlock(claim.Fd(), unix.F_OFD_SETLK, &lock))
		turns, d.claims.checkedAt = turns[1:], time.Now().Add(-lookEvery)
	}))
	if d.Sighting() == 0 {
		t.Error("the claim was missed")
	}
}

func TestAnAgentKeepsNoStrangersNameFromDevShm(t *testing.T) {
	const names = 2000
	path := filepath.Join(t.TempDir(), "host")
	d := must.Get(Open(path, Config{Name: path, ServiceUsers: []uint32{uint32(os.Getuid()) + 1}}))
	defer d.Close()
	for i := range names {
		name := fmt.Sprintf("%s/crowd-%d-%d", abi.NotesFolder, os.Getpid(), i)
		must.Do(t, os.Symlink("junk", name))
		t.Cleanup(func() { must.Do(t, os.Remove(name)) })
	}
	if n := testing.AllocsPerRun(2, func() { must.Do(t, d.readNotesElsewhere()) }); n >= names {
		t.Errorf("each look makes %v allocations beside %d names of a stranger's", n, names)
	}
}

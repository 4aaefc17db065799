package world

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// SQLite, translated from C, calls open and not openat. Its files were once taken for devices, and every write failed.
func TestTheOldCallsOnPathsReachTheScratchLayer(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	lives, err := past.Lives(b.Window(), b.Now, b.Now)
	if err != nil {
		t.Fatal(err)
	}
	p := New(lives, []Actor{nil}, nil).processes[0]
	call := func(want unix.Errno, op abi.Op, flags uint64, paths ...string) {
		t.Helper()
		q := &Question{Record: abi.Record{Op: op}, Args: [6]uint64{1: flags}}
		for _, path := range paths {
			q.Inputs = append(q.Inputs, []byte(path+"\x00"))
		}
		var r abi.Record
		if p.answer(q, &r); min(r.Result, 0) != failure(want) {
			t.Errorf("%s of %q gave %d, and not %d", callName(op), paths, r.Result, failure(want))
		}
	}
	const create = unix.O_CREAT | unix.O_EXCL
	call(0, unix.SYS_MKDIR, 0, "db")
	call(0, unix.SYS_OPEN, create, "db/new")
	call(unix.EEXIST, unix.SYS_OPEN, create, "db/new")
	call(0, unix.SYS_RENAME, 0, "db/new", "db/journal")
	call(unix.ENOENT, unix.SYS_LSTAT, 0, "db/new")
	call(0, unix.SYS_STAT, 0, "db/journal")
	call(0, unix.SYS_UNLINK, 0, "db/journal")
	call(unix.ENOENT, unix.SYS_OPEN, 0, "db/journal")
	call(0, unix.SYS_RMDIR, 0, "db")
	call(unix.ENOENT, unix.SYS_STAT, 0, "db")
}

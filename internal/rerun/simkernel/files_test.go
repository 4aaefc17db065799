package simkernel

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// SQLite, translated from C, calls open and not openat. Its files were once taken for devices, and every write failed.
func TestTheOldCallsOnPathsReachTheScratchLayer(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	lives, err := baseline.Lives(b.Window(), b.Now, b.Now)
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

// Each of these once made SQLite call its database malformed, after a restart within a rerun.
func TestARestartedProcessFindsItsFilesInOneState(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	b.Start("a", 1)
	lives, err := baseline.Lives(b.Window(), b.Now, b.Now)
	if err != nil {
		t.Fatal(err)
	}
	w := New(lives, []Actor{nil, nil}, nil)
	first, next := w.processes[0], w.processes[1]
	first.leftLog, next.leftLog = true, true
	ask := func(p *process, q Question) (r abi.Record) {
		r.Op = q.Op
		p.answer(&q, &r)
		return r
	}
	journal := [][]byte{[]byte("journal\x00")}

	ask(first, Question{Record: abi.Record{Op: unix.SYS_OPENAT}, Args: [6]uint64{2: unix.O_CREAT | unix.O_EXCL}, Inputs: journal})
	if r := ask(next, Question{Record: abi.Record{Op: unix.SYS_STAT}, Inputs: journal}); r.Result != failure(unix.ENOENT) {
		t.Errorf("beside its recorded files, the next life finds the journal of a rerun: %d", r.Result)
	}
	if !first.leavesOtherFiles() {
		t.Error("nothing would be said of what the first life wrote")
	}

	const sizeAt = 48
	recorded := &baseline.Opening{Stat: make([]byte, 144), KnownSize: -1}
	binary.LittleEndian.PutUint64(recorded.Stat[sizeAt:], 4096)
	fd := int32(next.add(&handle{file: next.fileAt("db"), owner: next, recorded: recorded}))
	ask(next, Question{Record: abi.Record{Op: unix.SYS_PWRITE64, FD: fd, Result: 4}, Args: [6]uint64{3: 4096}, Inputs: [][]byte{[]byte("page")}})
	stat, _, _ := abi.NextPiece(ask(next, Question{Record: abi.Record{Op: unix.SYS_FSTAT, FD: fd}}).Data)
	if size := binary.LittleEndian.Uint64(stat[sizeAt:]); size != 4100 {
		t.Errorf("a file that has grown to 4100 bytes is said to have %d", size)
	}
}

func TestADriversSearchForDefaultsIsNoGuess(t *testing.T) {
	b := windowtest.New(t)
	b.Start("a", 1)
	lives, err := baseline.Lives(b.Window(), b.Now, b.Now)
	if err != nil {
		t.Fatal(err)
	}
	p := New(lives, []Actor{nil}, nil).processes[0]
	guesses := func(names ...string) int {
		for _, name := range names {
			p.answer(&Question{Record: abi.Record{Op: unix.SYS_STAT}, Inputs: [][]byte{[]byte(name + "\x00")}}, new(abi.Record))
		}
		return len(p.guesses())
	}
	if n := guesses("/var/run/postgresql", "/private/tmp", "/tmp", "/home/app/.postgresql/root.crt", "/home/app/.pgpass"); n != 0 {
		t.Errorf("the driver has made %d guesses", n)
	}
	if n := guesses("/tmp", "/home/app/settings"); n != 2 {
		t.Errorf("two other names have made %d", n)
	}
}

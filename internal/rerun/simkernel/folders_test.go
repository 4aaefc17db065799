package simkernel

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAFolderThatHoldsAFileCannotBeRemoved(t *testing.T) {
	for _, made := range []bool{false, true} {
		_, ps := changed(lifeOf("a", "h"))
		p := ps[0]
		p.leave(0, "")
		call := func(op abi.Op, name string, flags uint64) unix.Errno {
			return unix.Errno(max(0, -p.model(0, withFlags(onPath(op, toChange, name), flags)).Result))
		}
		if made {
			call(unix.SYS_MKDIRAT, "jobs", 0)
		}
		got := []unix.Errno{
			call(unix.SYS_OPENAT, "jobs/1", unix.O_CREAT|unix.O_EXCL), call(unix.SYS_UNLINKAT, "jobs", 0), call(unix.SYS_UNLINKAT, "jobs", unix.AT_REMOVEDIR),
		}
		want := []unix.Errno{0, unix.EISDIR, unix.ENOTEMPTY}
		if made {
			got = append(got, call(unix.SYS_UNLINKAT, "jobs/1", 0), call(unix.SYS_UNLINKAT, "jobs", unix.AT_REMOVEDIR), call(unix.SYS_OPENAT, "jobs/2", unix.O_CREAT))
			want = append(want, 0, 0, unix.ENOENT)
		}
		if !slices.Equal(got, want) {
			t.Errorf("made in the rerun: %v; the errors are %d, want %d", made, got, want)
		}
	}
}

func TestTwoFoldersOfTheRerunAreNotTheSameFile(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"))
	p := ps[0]
	p.leave(0, "")
	inode := func(name string) []byte {
		p.seq++
		stat, _, _ := abi.NextPiece(p.model(0, onPath(unix.SYS_NEWFSTATAT, toStat, name)).Data)
		return stat[:inodeAt+8]
	}
	p.model(0, onPath(unix.SYS_MKDIRAT, toChange, "a"))
	p.model(0, onPath(unix.SYS_MKDIRAT, toChange, "b"))
	if a, b, again := inode("a"), inode("b"), inode("a"); bytes.Equal(a, b) || !bytes.Equal(a, again) {
		t.Errorf("their devices and inodes are %x and %x, and then the first's are %x", a, b, again)
	}
}

// Before the change the process failed to make a file, and then made its folder and a link there.
func TestAFolderThatHasBeenMadeTakesFilesAndKeepsItsLinks(t *testing.T) {
	create, stat := withFlags(onPath(unix.SYS_OPENAT, toRead, "jobs/1"), unix.O_CREAT), onPath(unix.SYS_NEWFSTATAT, toStat, "jobs/link")
	_, p, now := afterLiveChanges(t, false, func(l fileLog) {
		l.call(create.Op, abi.Record{FD: -1, Digest: toRead, Result: failure(unix.ENOENT)})
		l.change(stat)
	})
	p.leftLog = false
	p.changePath(onPath(unix.SYS_MKDIRAT, toChange, "jobs"), true)
	p.changePath(onTwoPaths(unix.SYS_SYMLINKAT, "1", "jobs/link"), true)
	p.leftLog = true
	if made, found := p.model(now, create).Result, p.model(now, stat).Result; made < 0 || found < 0 {
		t.Errorf("making the file gives %d, and looking for the link gives %d", made, found)
	}
}

func TestACallOnAFolderThatTheRecordingDoesNotShowIsAssumed(t *testing.T) {
	create, stat := withFlags(onPath(unix.SYS_OPENAT, toRead, "jobs/1"), unix.O_CREAT|unix.O_TRUNC), onPath(unix.SYS_NEWFSTATAT, toStat, "jobs")
	for _, c := range []struct {
		name           string
		live, calls    []*Question
		fails, assumed bool
	}{
		{"a file in an unknown folder", nil, []*Question{create}, false, true},
		{"a file in a folder that was found", nil, []*Question{stat, create}, false, false},
		{"a file in a folder of the live run", []*Question{onPath(unix.SYS_MKDIRAT, toChange, "jobs")}, []*Question{create}, true, false},
		{"the removal of a folder that was found", nil, []*Question{stat, onPath(unix.SYS_UNLINKAT, toRemove, "jobs")}, false, true},
	} {
		w, p, now := afterLiveChanges(t, false, func(l fileLog) { l.change(stat) }, c.live...)
		var result int64
		for _, q := range c.calls {
			result = p.model(now, q).Result
		}
		if (result < 0) != c.fails || w.assumes("the recording") != c.assumed {
			t.Errorf("%s: the answer is %d, and the rerun assumes %v", c.name, result, w.outcome.Assumed)
		}
	}
}

// os.RemoveAll opens a folder by its parent's descriptor. That has another number in a rerun, so the call has another digest.
func TestAFolderThatIsOpenedByAnotherDescriptorIsListed(t *testing.T) {
	b := windowtest.New(t)
	log, open := fileLog{b.Start("a", 1)}, onPath(unix.SYS_OPENAT, toList, "snapshots")
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	log.list("old", "older")
	w, ps := studied(t, b, change)
	p := ps[0]
	opened := abi.Record{Kind: abi.Syscall, Op: open.Op, Seq: change.Seq + 1, Digest: toList, Result: 3}
	p.PathCalls, p.PathsKnown = []baseline.PathCall{{Record: opened, Args: open.Args, Inputs: open.Inputs}}, true
	p.fileAt("snapshots").folder = true

	folder := p.model(b.Now, onPath(unix.SYS_OPENAT, toList+100, "snapshots")).Result
	list := question(unix.SYS_GETDENTS64, folder, "")
	list.Result = 4096
	answer := p.model(b.Now, list)
	got, _, _ := abi.NextPiece(answer.Data)
	if want := append(folderEntry("old", unix.DT_DIR), folderEntry("older", unix.DT_DIR)...); !bytes.Equal(got, want) || len(w.outcome.Unanswered) > 0 {
		t.Errorf("the listing gives %d and %q; unanswered: %v", answer.Result, got, w.outcome.Unanswered)
	}
}

package simkernel

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The name "current" is a symbolic link to "snapshots", from before the window.
func TestTwoPathsToOneFolderAreNotSilentlyTakenToDiffer(t *testing.T) {
	w, p, now := afterLiveChanges(t, false, listsNew, onPath(unix.SYS_MKDIRAT, toChange, "current/new"))
	if got := p.lists(now); slices.Contains(got, "new") && !w.assumes("") {
		t.Errorf("the folder holds %v, and nothing is assumed", got)
	}
}

func TestAListingIsAssumedOnlyIfAnotherPathCouldChangeIt(t *testing.T) {
	for _, c := range []struct {
		name             string
		op               abi.Op
		path             string
		inRerun, assumed bool
	}{
		{"made live", unix.SYS_MKDIRAT, "current/new", false, true},
		{"removed live", unix.SYS_UNLINKAT, "current/oldest", false, true},
		{"made in the rerun", unix.SYS_MKDIRAT, "current/newest", true, true},
		{"made live, and not in the listing", unix.SYS_MKDIRAT, "logs/today", false, false},
		{"removed live, further down", unix.SYS_UNLINKAT, "snapshots/old/part", false, false},
	} {
		for _, restarts := range []bool{false, true} {
			q := onPath(c.op, toChange, c.path)
			live := []*Question{q}
			if c.inRerun {
				live = nil
			}
			w, p, now := afterLiveChanges(t, restarts, listsNew, live...)
			if c.inRerun {
				w.processes[0].model(now, q)
			}
			if p.leave(now, ""); len(p.lists(now)) == 0 || w.assumes("a link or a mount") != c.assumed {
				t.Errorf("%s, restarted: %v; the rerun assumes %v", c.name, restarts, w.outcome.Assumed)
			}
		}
	}
}

func TestALookupIsAssumedIfAnotherPathCouldChangeIt(t *testing.T) {
	for name, assumed := range map[string]bool{"snapshots/new": true, "snapshots/new/done": true, "snapshots/old": false} {
		stat := onPath(unix.SYS_NEWFSTATAT, toStat, name)
		w, p, now := afterLiveChanges(t, false, func(l fileLog) { l.finds(aDay) }, onPath(unix.SYS_MKDIRAT, toChange, "current/new"))
		if p.model(now, stat); w.assumes("") != assumed {
			t.Errorf("%s: the rerun assumes %v", name, w.outcome.Assumed)
		}
	}
}

// Only live, a process makes a name. Another lists that name by a path of its own, as in a second container.
func TestTheInodesOfTwoFoldersTellThemApart(t *testing.T) {
	listsWithInode := func(l fileLog, inode uint64) {
		entries := slices.Concat(folderEntry(".", unix.DT_DIR), folderEntry("new", unix.DT_DIR))
		binary.LittleEndian.PutUint64(entries, inode)
		l.open(toList, 0, 0)
		l.call(unix.SYS_GETDENTS64, abi.Record{FD: 3, Result: int64(len(entries)), Data: pieces(entries)})
		l.call(unix.SYS_GETDENTS64, abi.Record{FD: 3})
	}
	for inode, same := range map[uint64]bool{7: true, 8: false} {
		b := windowtest.New(t)
		maker, lister := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
		change := maker.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		call := maker.change(onPath(unix.SYS_MKDIRAT, toChange, "/out/new"))
		listsWithInode(maker, 7)
		listsWithInode(lister, inode)
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[0].PathsKnown, ps[1].PathsKnown = []baseline.PathCall{call}, true, true
		for i, folder := range []string{"/out", "/in"} {
			ps[i].model(b.Now, question(unix.SYS_GETDENTS64, ps[i].model(b.Now, onPath(unix.SYS_OPENAT, toList, folder)).Result, ""))
		}
		if w.assumes("a link or a mount") != same {
			t.Errorf("one folder: %v; the rerun assumes %v", same, w.outcome.Assumed)
		}
	}
}

// Only live, a process reads a file and removes it, as Raft does with an old snapshot. Then it is restarted.
func TestTheNextLifeReadsWhatOnlyTheLiveRunReadAndRemoved(t *testing.T) {
	const name, text = "/dev/shm/state", "index 7"
	for _, read := range []string{text, text[:3]} {
		b := windowtest.New(t)
		log, open := fileLog{b.Start("a", 1)}, onPath(unix.SYS_OPENAT, toRead, name)
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		opened := log.call(open.Op, abi.Record{FD: -1, Digest: toRead, Result: 3, Offset: 7, Sent: uint64(len(text))})
		log.read(read)
		log.call(unix.SYS_CLOSE, abi.Record{FD: 3})
		calls := []baseline.PathCall{{Record: opened, Args: open.Args, Inputs: open.Inputs}, log.change(onPath(unix.SYS_UNLINKAT, toRemove, name))}
		log.Add(abi.Record{Kind: abi.Exit})
		b.Start("a", 1)
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[0].PathsKnown, ps[1].PathsKnown = calls, true, true
		ps[0].pass(&abi.Record{Kind: abi.Exit})
		ps[1].succeed(b.Now)
		ps[1].leave(b.Now, "")
		if ends := ps[1].endsRun(open, b.Now); ends != (read != text) {
			t.Errorf("it had read %q; the rerun ends: %v", read, ends)
		} else if !ends && (ps[1].reads(ps[1].model(b.Now, open).Result) != text || !w.assumes("last seen")) {
			t.Errorf("the next life reads something else, or the rerun assumes only %v", w.outcome.Assumed)
		}
	}
}

// Only live, a process empties a folder and removes it. Then it is restarted.
func TestTheNextLifeFindsAFolderThatOnlyTheLiveRunRemoved(t *testing.T) {
	_, p, now := afterLiveChanges(t, true, func(fileLog) {},
		onPath(unix.SYS_UNLINKAT, toRemove, "snapshots/old"), withFlags(onPath(unix.SYS_UNLINKAT, toChange, "snapshots"), unix.AT_REMOVEDIR))
	p.leave(now, "")
	if stat := onPath(unix.SYS_NEWFSTATAT, toStat, "snapshots"); p.endsRun(stat, now) || !slices.Equal(p.lists(now), []string{"old"}) {
		t.Error("the rerun ends at the folder, or that lacks its file")
	}
	if !p.endsRun(onPath(unix.SYS_OPENAT, toRead, "snapshots/old"), now) {
		t.Error("the rerun goes on where the next life opens a file whose bytes are not known")
	}
}

// A process makes a file, and opens its folder to sync that. The recording has neither call.
func TestTheFolderOfANewFileExists(t *testing.T) {
	for file, folder := range map[string]string{"state": ".", "/data/state": "/data"} {
		_, ps := changed(lifeOf("a", "h"))
		ps[0].leave(0, "")
		ps[0].opens(file, unix.O_CREAT|unix.O_EXCL)
		if found, other := ps[0].opens(folder, 0), ps[0].opens("/dat", 0); found < 0 || other >= 0 {
			t.Errorf("opening %s gives %d, and /dat gives %d", folder, found, other)
		}
	}
}

// The name "latest" is a symbolic link to "v1". Live, the process finds it, removes "v1", and no longer finds it.
func TestANameThatVanishesAsAnotherIsRemovedLiveIsAssumed(t *testing.T) {
	b := windowtest.New(t)
	log, stat := fileLog{b.Start("a", 1)}, onPath(unix.SYS_NEWFSTATAT, toStat, "latest")
	log.change(stat)
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	removal := log.change(onPath(unix.SYS_UNLINKAT, toRemove, "v1"))
	log.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
	w, ps := studied(t, b, change)
	ps[0].PathCalls, ps[0].PathsKnown = []baseline.PathCall{removal}, true
	if r := ps[0].model(b.Now, stat); r.Result < 0 && !w.assumes("renamed or removed") {
		t.Errorf("it is not found, and the rerun assumes %v", w.outcome.Assumed)
	}
}

// The name "latest" is a symbolic link to "v1", from before the window. Only the live run removes "v1".
func TestALinkToANameThatOnlyTheLiveRunRemovedIsAssumed(t *testing.T) {
	for flags, assumed := range map[uint64]bool{0: true, unix.AT_SYMLINK_NOFOLLOW: false} {
		stat := onPath(unix.SYS_NEWFSTATAT, toStat, "latest")
		stat.Args[3] = flags
		looks := func(l fileLog) { l.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)}) }
		w, p, now := afterLiveChanges(t, false, looks, onPath(unix.SYS_UNLINKAT, toChange, "v1"))
		if p.model(now, stat); w.assumes("") != assumed {
			t.Errorf("flags %#x: the rerun assumes %v", flags, w.outcome.Assumed)
		}
	}
}

// The name "next" is a symbolic link to "v2". Live, the process does not find it, makes "v2", and finds it.
func TestANameThatAppearsAsAnotherIsMadeLiveIsAssumed(t *testing.T) {
	b := windowtest.New(t)
	log, stat := fileLog{b.Start("a", 1)}, onPath(unix.SYS_NEWFSTATAT, toStat, "next")
	log.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	made := log.change(onPath(unix.SYS_MKDIRAT, toChange, "v2"))
	log.change(stat)
	w, ps := studied(t, b, change)
	ps[0].PathCalls, ps[0].PathsKnown = []baseline.PathCall{made}, true
	if r := ps[0].model(b.Now, stat); r.Result == 0 && !w.assumes("renamed or removed") {
		t.Errorf("it is found, and the rerun assumes %v", w.outcome.Assumed)
	}
}

// Only live, a process removes "/out/job". Another has that folder as "/in", or else a folder of its own.
func TestAnotherProcessesRemovalByAnotherPathIsAssumed(t *testing.T) {
	lstat, list := onPath(unix.SYS_NEWFSTATAT, toStat, "/in/job"), onPath(unix.SYS_OPENAT, toList, "/in")
	lstat.Args[3] = unix.AT_SYMLINK_NOFOLLOW
	for _, c := range []struct {
		name           string
		look           *Question
		apart, assumed bool
	}{{"a lookup", lstat, false, true}, {"a listing", list, false, true}, {"a listing that lacked it before", list, true, false}} {
		b := windowtest.New(t)
		remover, looker := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
		change := remover.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		var times []int64
		if c.apart {
			looker.list()
			times, b.Now = append(times, b.Now), b.Now+1e6
		}
		call := remover.change(onPath(unix.SYS_UNLINKAT, toRemove, "/out/job"))
		looker.list()
		looker.call(lstat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[0].PathsKnown, ps[1].PathsKnown = []baseline.PathCall{call}, true, true
		for _, now := range append(times, b.Now) {
			if fd := ps[1].model(now, c.look).Result; fd >= 0 {
				ps[1].model(now, question(unix.SYS_GETDENTS64, fd, ""))
			}
		}
		if w.assumes("a link or a mount") != c.assumed {
			t.Errorf("%s: the rerun assumes %v", c.name, w.outcome.Assumed)
		}
	}
}

// Live, a process removes an empty folder. Its parent had been moved there only live, or is moved away only in the rerun.
func TestTheNextLifeIsGivenNothingUnderAFolderThatOneRunMoved(t *testing.T) {
	removal := withFlags(onPath(unix.SYS_UNLINKAT, toRemove, "new/part"), unix.AT_REMOVEDIR)
	for _, inRerun := range []bool{false, true} {
		b := windowtest.New(t)
		log := fileLog{b.Start("a", 1)}
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		var calls []baseline.PathCall
		if !inRerun {
			calls = append(calls, log.change(onTwoPaths(unix.SYS_RENAMEAT, "old", "new")))
		}
		calls = append(calls, log.change(removal))
		log.Add(abi.Record{Kind: abi.Exit})
		b.Start("a", 1)
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[0].PathsKnown, ps[1].PathsKnown = calls, true, true
		if inRerun {
			ps[0].changePath(onTwoPaths(unix.SYS_RENAMEAT, "new", "old"), true)
		}
		ps[0].pass(&abi.Record{Kind: abi.Exit})
		ps[1].succeed(b.Now)
		ps[1].leave(b.Now, "")
		if stat := onPath(unix.SYS_NEWFSTATAT, toStat, "new/part"); !ps[1].endsRun(stat, b.Now) && ps[1].model(b.Now, stat).Result == 0 {
			t.Errorf("moved in the rerun: %v; the next life finds it, and the rerun assumes %v", inRerun, w.outcome.Assumed)
		}
	}
}

package simkernel

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

const toStat, toChange = 20, 21

func withFlags(q *Question, flags uint64) *Question {
	q.Args[2] = flags
	return q
}

func onTwoPaths(op abi.Op, from, to string) *Question {
	q := onPath(op, toChange, from)
	q.Args[1], q.Args[2], q.Inputs = q.Args[0], q.Args[0], append(q.Inputs, []byte(to))
	return q
}

// afterLiveChanges returns the life that looks at a folder, after calls that only the live run made.
func afterLiveChanges(t *testing.T, restarts bool, looks func(fileLog), changes ...*Question) (w *World, p *process, now int64) {
	b := windowtest.New(t)
	log := fileLog{b.Start("a", 1)}
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	var calls []baseline.PathCall
	for _, q := range changes {
		calls = append(calls, log.change(q))
	}
	if restarts {
		log.Add(abi.Record{Kind: abi.Exit})
		log = fileLog{b.Start("a", 1)}
	}
	looks(log)
	w, ps := studied(t, b, change)
	p = ps[len(ps)-1]
	ps[0].PathCalls, ps[0].PathsKnown, p.PathsKnown = calls, true, true
	if restarts {
		ps[0].pass(&abi.Record{Kind: abi.Exit})
		p.succeed(b.Now)
	}
	return w, p, b.Now
}

func listsNew(l fileLog) { l.list("old", "new") }

func TestAListingLacksANameOfTheLiveRunOrSaysSo(t *testing.T) {
	for _, c := range []struct {
		name    string
		change  *Question
		assumed string // if the name cannot be taken out
	}{
		{"a hard link", onTwoPaths(unix.SYS_LINKAT, "snapshots/old", "snapshots/new"), ""},
		{"a symbolic link", onTwoPaths(unix.SYS_SYMLINKAT, "old", "snapshots/new"), ""},
		{"a FIFO", onPath(unix.SYS_MKNODAT, toChange, "snapshots/new"), ""},
		{"by mknod", onPath(unix.SYS_MKNOD, toChange, "snapshots/new"), ""},
		{"by link", onTwoPaths(unix.SYS_LINK, "snapshots/old", "snapshots/new"), ""},
		{"by symlink", onTwoPaths(unix.SYS_SYMLINK, "old", "snapshots/new"), ""},
		{"a file that may have been there", withFlags(onPath(unix.SYS_OPENAT, toChange, "snapshots/new"), unix.O_CREAT|unix.O_TRUNC), "may have made"},
		{"by an absolute path", onPath(unix.SYS_MKDIRAT, toChange, "/srv/snapshots/new"), "only one of the two is absolute"},
	} {
		for _, restarts := range []bool{false, true} {
			w, p, now := afterLiveChanges(t, restarts, listsNew, c.change)
			p.leave(now, "")
			if got := p.lists(now); c.assumed == "" && !slices.Equal(got, []string{"old"}) || c.assumed != "" && !w.assumes(c.assumed) {
				t.Errorf("%s, restarted: %v; the folder holds %v, and the rerun assumes %v", c.name, restarts, got, w.outcome.Assumed)
			}
		}
	}
}

// Before the change the process made and removed a name. Only the live run makes it again.
func TestANameThatIsUsedAgainLiveIsNotListed(t *testing.T) {
	makes := onPath(unix.SYS_MKDIRAT, toChange, "snapshots/new")
	_, p, now := afterLiveChanges(t, false, listsNew, makes)
	p.leftLog = false
	p.changePath(makes, true)
	p.changePath(onPath(unix.SYS_UNLINKAT, toRemove, "snapshots/new"), true)
	if p.leftLog = true; !slices.Equal(p.lists(now), []string{"old"}) {
		t.Errorf("the folder holds %v", p.lists(now))
	}
}

func TestTheNextLifeFindsNothingInAFolderOfTheLiveRun(t *testing.T) {
	stat := onPath(unix.SYS_NEWFSTATAT, toStat, "new/deep/done")
	writes := withFlags(onPath(unix.SYS_OPENAT, toChange+2, "new/deep/done"), unix.O_CREAT|unix.O_TRUNC)
	for name, changes := range map[string][]*Question{
		"which it moved something into": {onPath(unix.SYS_MKDIRAT, toChange, "new")},
		"which it wrote the file in":    {onPath(unix.SYS_MKDIRAT, toChange, "new"), onPath(unix.SYS_MKDIRAT, toChange+1, "new/deep"), writes},
	} {
		_, p, now := afterLiveChanges(t, true, func(l fileLog) { l.change(stat) }, changes...)
		if p.replays(t, stat, abi.Record{}); !p.leftLog || p.endsRun(stat, now) || p.model(now, stat).Result != failure(unix.ENOENT) {
			t.Errorf("a folder %s: the next life finds the file, or the rerun ends", name)
		}
	}
}

// Replicas on one host have folders of their own, whose last elements are the same.
func TestTheFolderOfAnotherReplicaIsNotAssumed(t *testing.T) {
	for removed, shared := range map[string]bool{"a/snapshots/x": false, "b/snapshots/x": true, "/srv/b/snapshots/x": true, "../snapshots/x": true} {
		b := windowtest.New(t)
		remover, looker := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
		change := remover.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		call := remover.change(onPath(unix.SYS_UNLINKAT, toRemove, removed))
		looker.list()
		looker.call(unix.SYS_NEWFSTATAT, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[0].PathsKnown, ps[1].PathsKnown = []baseline.PathCall{call}, true, true
		folder := ps[1].model(b.Now, onPath(unix.SYS_OPENAT, toList, "b/snapshots")).Result
		ps[1].model(b.Now, question(unix.SYS_GETDENTS64, folder, ""))
		ps[1].model(b.Now, onPath(unix.SYS_NEWFSTATAT, toStat, "b/snapshots/x"))
		if w.assumes("another process had made") != shared || w.assumes("it was missing") != shared {
			t.Errorf("%s was removed live, and the rerun assumes %v", removed, w.outcome.Assumed)
		}
	}
}

// Live, a process removes one name, looks for another and then makes it. That look owes nothing to the live run's changes.
func TestALookupBeforeTheNamesFirstChangeIsNotAssumed(t *testing.T) {
	b := windowtest.New(t)
	log, stat := fileLog{b.Start("a", 1)}, onPath(unix.SYS_NEWFSTATAT, toStat, "new")
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	removal := log.change(onPath(unix.SYS_UNLINKAT, toRemove, "old"))
	log.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
	calls := []baseline.PathCall{removal, log.change(onPath(unix.SYS_MKDIRAT, toChange, "new"))}
	w, ps := studied(t, b, change)
	ps[0].PathCalls, ps[0].PathsKnown = calls, true
	if r := ps[0].model(b.Now, stat); r.Result != failure(unix.ENOENT) || w.assumes("") {
		t.Errorf("the answer is %d, and the rerun assumes %v", r.Result, w.outcome.Assumed)
	}
}

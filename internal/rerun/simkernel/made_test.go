package simkernel

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

const aDay = 86400e6

// finds records a stat of a folder whose inode last changed some time ago.
func (l fileLog) finds(age int64) {
	stat := make([]byte, statSize)
	binary.LittleEndian.PutUint32(stat[modeAt:], unix.S_IFDIR)
	last := l.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	binary.LittleEndian.PutUint64(stat[changedAt:], uint64(last.Mono+last.Wall-age)/1e6)
	l.call(unix.SYS_NEWFSTATAT, abi.Record{FD: -1, Digest: toStat, Data: pieces(stat)})
}

// The name "next" is a symbolic link to "v2", from before the window. Only the live run makes "v2".
func TestALinkToANameThatOnlyTheLiveRunMadeIsAssumed(t *testing.T) {
	stat, mkdir := onPath(unix.SYS_NEWFSTATAT, toStat, "next"), onPath(unix.SYS_MKDIRAT, toChange, "v2")
	for _, c := range []struct {
		name    string
		live    []*Question
		looks   func(fileLog)
		assumed bool
	}{
		{"of unknown age", []*Question{mkdir}, func(l fileLog) { l.change(stat) }, true},
		{"new", []*Question{mkdir}, func(l fileLog) { l.finds(0) }, true},
		{"too old to be that", []*Question{mkdir}, func(l fileLog) { l.finds(aDay) }, false},
		{"in an old folder that was moved", []*Question{onTwoPaths(unix.SYS_RENAMEAT, "v1", "v2")}, func(l fileLog) { l.finds(aDay) }, true},
		{"too old for a new folder that was moved", []*Question{mkdir, onTwoPaths(unix.SYS_RENAMEAT, "v2", "v3")}, func(l fileLog) { l.finds(aDay) }, false},
		{"with nothing made", nil, func(l fileLog) { l.finds(0) }, false},
	} {
		for _, restarts := range []bool{false, true} {
			w, p, now := afterLiveChanges(t, restarts, c.looks, c.live...)
			if p.leave(now, ""); p.model(now, stat).Result != 0 || w.assumes(mayBeMadeLive) != c.assumed {
				t.Errorf("%s, restarted: %v; the rerun assumes %v", c.name, restarts, w.outcome.Assumed)
			}
		}
	}
}

// neighbours returns two processes of one host. The first has left its log, and the second has recorded some lookups.
func neighbours(t *testing.T, makes, looks func(fileLog)) (w *World, maker, looker *process, now int64) {
	b := windowtest.New(t)
	one, other := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
	change := one.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	makes(one)
	looks(other)
	w, ps := studied(t, b, change)
	return w, ps[0], ps[1], b.Now
}

func unixAddress(name string) string { return "\x01\x00" + name + "\x00" }

func (p *process) binds(now int64, name string) {
	fd := p.model(now, question(unix.SYS_SOCKET, unix.AF_UNIX, "", unix.SOCK_STREAM)).Result
	p.model(now, question(unix.SYS_BIND, fd, unixAddress(name)))
}

// A process makes "/out/job". Another has that folder as "/in", or has a link to that name.
func TestANameThatAnotherProcessMakesOnlyInTheRerunIsAssumed(t *testing.T) {
	lstat, mkdir := onPath(unix.SYS_NEWFSTATAT, toStat, "/in/job"), onPath(unix.SYS_MKDIRAT, toMake, "/out/job")
	lstat.Args[3] = unix.AT_SYMLINK_NOFOLLOW
	looks := func(l fileLog) {
		l.list()
		l.call(lstat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)})
	}
	for _, look := range []*Question{lstat, onPath(unix.SYS_NEWFSTATAT, toStat, "link"), onPath(unix.SYS_OPENAT, toList, "/in")} {
		for _, how := range []string{"a folder", "a socket", "as it did live"} {
			w, maker, looker, now := neighbours(t, func(l fileLog) {
				if how == "as it did live" {
					l.change(mkdir)
				}
			}, looks)
			if how == "a socket" {
				maker.binds(now, "/out/job")
			} else {
				maker.model(now, mkdir)
			}
			if fd := looker.model(now, look).Result; fd >= 0 {
				looker.model(now, question(unix.SYS_GETDENTS64, fd, ""))
			}
			if assumed := w.assumes(mayBeMadeInRerun) || w.assumes(mayLackNewName); assumed == (how == "as it did live") {
				t.Errorf("%s, looked for as %s: the rerun assumes %v", how, look.Input(0), w.outcome.Assumed)
			}
		}
	}
}

func TestTheNameOfASocketThatOnlyTheLiveRunMadeIsAssumed(t *testing.T) {
	listens := func(l fileLog) {
		l.call(unix.SYS_SOCKET, abi.Record{FD: -1, Result: 5})
		l.call(unix.SYS_GETSOCKNAME, abi.Record{FD: 5, Data: pieces([]byte(unixAddress("/run/api")), int32Bytes(11))})
	}
	for _, inRerunToo := range []bool{false, true} {
		w, maker, looker, now := neighbours(t, listens, func(l fileLog) { l.list("api"); l.finds(0) })
		if inRerunToo {
			maker.binds(now, "/run/api")
		}
		list := question(unix.SYS_GETDENTS64, looker.model(now, onPath(unix.SYS_OPENAT, toList, "/run")).Result, "")
		list.Result = 100
		looker.model(now, list)
		looker.model(now, onPath(unix.SYS_NEWFSTATAT, toStat, "/run/api"))
		if w.assumes(socketMadeLive) == inRerunToo || w.assumes(mayBeMadeLive) == inRerunToo {
			t.Errorf("made in the rerun too: %v; the rerun assumes %v", inRerunToo, w.outcome.Assumed)
		}
	}
}

func TestAProcessFindsTheNameOfASocketThatItHasBound(t *testing.T) {
	_, p, now := afterLiveChanges(t, false, func(l fileLog) { l.list() })
	p.binds(now, "snapshots/api")
	stat, _, _ := abi.NextPiece(p.model(now, onPath(unix.SYS_NEWFSTATAT, toStat, "snapshots/api")).Data)
	if len(stat) < statSize || binary.LittleEndian.Uint32(stat[modeAt:])&unix.S_IFMT != unix.S_IFSOCK || !slices.Equal(p.lists(now), []string{"api"}) {
		t.Errorf("its stat is %v, and its folder holds %v", stat, p.lists(now))
	}
}

// Only the live run makes "v2". By the process's clock, the name that leads there is then an hour old.
func TestASteppedClockDoesNotHideANameOfTheLiveRun(t *testing.T) {
	const hour = 3600e6
	// Each gives how far a clock is from the fleet's: the host's when the name is made, and the process's then and at the lookup.
	for name, c := range map[string]struct{ host, before, after int64 }{
		"a fault in force throughout": {0, hour, hour},
		"a slow host is set right":    {-hour, -hour, 0},
	} {
		b := windowtest.New(t)
		log, stat := fileLog{b.Start("a", 1)}, make([]byte, statSize)
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		log.change(onPath(unix.SYS_MKDIRAT, toChange, "v2"))
		binary.LittleEndian.PutUint64(stat[changedAt:], uint64(b.Now+c.host)/1e6)
		found := log.call(unix.SYS_NEWFSTATAT, abi.Record{FD: -1, Digest: toStat, Data: pieces(stat)})
		w, ps := studied(t, b, change)
		p, right := ps[0], found.Time-found.Mono
		p.LeastWall, p.MostWall, found.Wall = right+c.before, right+c.after, right+c.after
		if p.noteAnswer(onPath(unix.SYS_NEWFSTATAT, toStat, "next"), &found); !w.assumes(mayBeMadeLive) {
			t.Errorf("%s: the rerun assumes %v", name, w.outcome.Assumed)
		}
	}
}

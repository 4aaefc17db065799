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

const toList, toMake = 6, 7

func (l fileLog) list(names ...string) {
	var entries []byte
	for _, name := range names {
		entries = append(entries, folderEntry(name, unix.DT_DIR)...)
	}
	l.open(toList, 0, 0)
	l.call(unix.SYS_GETDENTS64, abi.Record{FD: 3, Result: int64(len(entries)), Data: pieces(entries)})
	l.call(unix.SYS_GETDENTS64, abi.Record{FD: 3})
	l.call(unix.SYS_CLOSE, abi.Record{FD: 3})
}

func onPath(op abi.Op, digest uint32, name string) *Question {
	q := question(op, unix.AT_FDCWD, name)
	q.Digest = digest
	return q
}

func (l fileLog) change(q *Question) baseline.PathCall {
	return baseline.PathCall{Record: l.call(q.Op, abi.Record{FD: -1, Digest: q.Digest}), Args: q.Args, Inputs: q.Inputs}
}

func (p *process) lists(now int64) (names []string) {
	q := question(unix.SYS_GETDENTS64, p.model(now, onPath(unix.SYS_OPENAT, toList, "snapshots")).Result, "")
	for q.Result = 40; ; { // room for one entry at a time
		entry, _, _ := abi.NextPiece(p.model(now, q).Data)
		if len(entry) == 0 {
			return names
		}
		name, _, _ := bytes.Cut(entry[entryNameAt:], []byte{0})
		names = append(names, string(name))
	}
}

// Live, a process makes one snapshot and removes another. In the rerun it makes a different one, and removes none.
func TestAFolderHoldsTheNamesOfTheRerun(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := windowtest.New(t)
		first := fileLog{b.Start("a", 1)}
		change := first.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		calls := []baseline.PathCall{
			first.change(onPath(unix.SYS_MKDIRAT, toMake, "snapshots/live")),
			first.change(onPath(unix.SYS_UNLINKAT, toRemove, "snapshots/oldest")),
		}
		lister := first
		if restarts {
			first.Add(abi.Record{Kind: abi.Exit})
			lister = fileLog{b.Start("a", 1)}
		}
		lister.list("old", "live")
		w, ps := studied(t, b, change)
		p := ps[len(ps)-1]
		ps[0].PathCalls, ps[0].PathsKnown, p.PathsKnown = calls, true, true

		ps[0].model(change.Time, onPath(unix.SYS_MKDIRAT, toMake+1, "snapshots/rerun"))
		if restarts {
			ps[0].pass(&abi.Record{Kind: abi.Exit})
			p.succeed(b.Now)
			if p.replays(t, onPath(unix.SYS_OPENAT, toList, "snapshots"), abi.Record{Result: 3}); !p.leftLog {
				t.Fatal("the next life goes on to list what it listed live")
			}
		}
		if got := p.lists(b.Now); !slices.Equal(got, []string{"old", "oldest", "rerun"}) || w.assumes("listed") {
			t.Errorf("restarted: %v; the folder holds %v, and the rerun assumes %v", restarts, got, w.outcome.Assumed)
		}
		if restarts && !p.endsRun(onPath(unix.SYS_OPENAT, toRead, "snapshots/oldest"), b.Now) {
			t.Error("the rerun goes on where the next life opens a file whose bytes are not known")
		}
	}
}

// A rerun makes up origins, random bytes and ports. The window that it makes has those already when it is rerun in its turn.
func TestARerunOfARerunMakesUpOtherThings(t *testing.T) {
	type made struct {
		origin int64
		random string
	}
	var seen []made
	for _, name := range []string{"first", "second"} {
		b := windowtest.New(t)
		_, ps := studied(t, b, b.Start(name, 1).Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}))
		seen = append(seen, made{ps[0].origin(&abi.Record{Kind: abi.Deliver, Seq: 9}), string(ps[0].random(&Question{Record: abi.Record{Result: 16}}))})
	}
	if seen[0].origin == seen[1].origin || seen[0].random == seen[1].random || max(seen[0].origin, seen[1].origin) >= 0 {
		t.Errorf("at the same event of two windows, it makes up %x", seen)
	}

	_, ps := changed(lifeOf("a", "h", listening("127.0.0.1:80")))
	inherited := opening(4, abi.Stream)
	inherited.Local = ps[0].dialled(0, "127.0.0.1:80").local
	_, ps = changed(lifeOf("a", "h", listening("127.0.0.1:80"), inherited))
	if again := ps[0].dialled(0, "127.0.0.1:80").local; bytes.Equal(again, inherited.Local) {
		t.Errorf("two connections are from %s", baseline.Address(again))
	}
}

func TestAFolderThatAnotherProcessFilledOnlyLiveIsListed(t *testing.T) {
	for made, listed := range map[string]bool{"snapshots/live": true, "/var/snapshots/live": true, "elsewhere/live": false} {
		b := windowtest.New(t)
		maker, lister := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
		change := maker.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		call := maker.change(onPath(unix.SYS_MKDIRAT, toMake, made))
		lister.list("live")
		w, ps := studied(t, b, change)
		ps[0].PathCalls, ps[1].PathsKnown = []baseline.PathCall{call}, true
		if ps[1].lists(b.Now); w.assumes("another process had made") != listed {
			t.Errorf("%s was made live, and the rerun assumes %v", made, w.outcome.Assumed)
		}
	}
}

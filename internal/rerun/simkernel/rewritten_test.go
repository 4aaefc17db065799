package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The digests of calls on paths.
const toRead, toReplace, toAppend, toRemove, toRename = 1, 2, 3, 4, 5

// A fileLog is the log of a process that uses files, one at a time.
type fileLog struct{ *windowtest.Process }

func (l fileLog) call(op abi.Op, r abi.Record) abi.Record {
	r.Kind, r.Op = abi.Syscall, op
	return l.Add(r)
}

func (l fileLog) open(digest uint32, id abi.FileID, size int) {
	l.call(unix.SYS_OPENAT, abi.Record{FD: -1, Digest: digest, Result: 3, Offset: uint64(id), Sent: uint64(size)})
}

func (l fileLog) read(text string) {
	l.call(unix.SYS_READ, abi.Record{FD: 3, Result: int64(len(text)), Data: pieces([]byte(text))})
}

func (l fileLog) readFile(id abi.FileID, text string) {
	l.open(toRead, id, len(text))
	l.read(text)
	l.read("")
	l.call(unix.SYS_CLOSE, abi.Record{FD: 3})
}

func (l fileLog) writeFile(digest uint32, id abi.FileID, size int) {
	l.open(digest, id, size)
	l.call(unix.SYS_WRITE, abi.Record{FD: 3, Result: 3})
	l.call(unix.SYS_CLOSE, abi.Record{FD: 3})
}

// studied returns a world of what a builder holds, in which the first process has left its log after an event.
func studied(t *testing.T, b *windowtest.Builder, change abi.Record) (*World, []*process) {
	logs := b.Window()
	lives, err := baseline.Lives(logs, change.Time, b.Now)
	if err != nil || baseline.Study(logs, lives, change.Time, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}
	w, ps := changed(lives...)
	for _, p := range ps {
		for _, o := range p.Openings {
			p.opened[o.Opened] = o
		}
	}
	ps[0].seq = change.Seq + 1
	ps[0].leave(change.Time, "")
	return w, ps
}

func (p *process) opensAt(now int64, digest uint32, flags uint64) int64 {
	q := question(unix.SYS_OPENAT, unix.AT_FDCWD, "/dev/shm/state", 0, flags) // an ordinary file, unlike the rest of /dev
	q.Digest = digest
	return p.model(now, q).Result
}

func TestWhatOnlyTheLiveRunDidToAFileIsLeftOutOrListed(t *testing.T) {
	old := func(l fileLog) { l.readFile(7, "old") }
	rewrite := func(l fileLog) { l.writeFile(toReplace, 7, 0); l.readFile(7, "new") }
	for _, c := range []struct {
		name          string
		before, after func(fileLog)
		want          string
		listed        bool
	}{
		{"nothing", old, old, "old", false},
		{"another file", old, func(l fileLog) {
			l.writeFile(toReplace, 8, 0)
			l.call(unix.SYS_UNLINKAT, abi.Record{FD: -1, Digest: toRemove})
			old(l)
		}, "old", false},
		{"replaced from outside", old, func(l fileLog) { l.readFile(8, "new") }, "new", false},
		{"rewritten", old, rewrite, "old", true},
		{"rewritten, and not seen before", func(fileLog) {}, rewrite, "new", true},
		{"appended to", old, func(l fileLog) { l.writeFile(toAppend, 7, 3); l.readFile(7, "oldnew") }, "old", true},
		{"renamed over", old, func(l fileLog) {
			l.writeFile(toReplace, 8, 0)
			l.call(unix.SYS_RENAMEAT, abi.Record{FD: -1, Digest: toRename})
			l.readFile(8, "new")
		}, "old", true},
		{"removed", old, func(l fileLog) {
			l.call(unix.SYS_UNLINKAT, abi.Record{FD: -1, Digest: toRemove})
			l.call(unix.SYS_OPENAT, abi.Record{FD: -1, Digest: toRead, Result: failure(unix.ENOENT)})
		}, "", true},
		{"extended from outside", old, func(l fileLog) { l.open(toRead, 7, 3); l.read("old"); l.read(""); l.read("new") }, "old", true},
	} {
		b := windowtest.New(t)
		l := fileLog{b.Start("a", 1)}
		c.before(l)
		change := l.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		c.after(l)
		w, ps := studied(t, b, change)
		got := ""
		if fd := ps[0].opensAt(b.Now, toRead, 0); fd >= 0 {
			got = ps[0].reads(fd)
		}
		if listed := w.assumes(""); got != c.want || listed != c.listed {
			t.Errorf("%s: it read %q, and not %q; listed: %v", c.name, got, c.want, listed)
		}
	}
}

func TestALateAppendGoesWhereTheFileEndedInTheRerun(t *testing.T) {
	b := windowtest.New(t)
	l := fileLog{b.Start("a", 1)}
	change := l.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	l.writeFile(toAppend, 7, 3)
	l.writeFile(toAppend, 7, 6)
	l.readFile(7, "oldonetwo")
	w, ps := studied(t, b, change)
	p := ps[0]
	p.model(b.Now, question(unix.SYS_WRITE, p.opensAt(b.Now, toAppend, unix.O_APPEND), "one"))
	if got := p.reads(p.opensAt(b.Now, toRead, 0)); got != "oldone" || w.assumes("") {
		t.Errorf("it read %q, and the rerun assumes %v", got, w.outcome.Assumed)
	}
}

func TestAFileThatAnotherProcessWroteOnlyLiveIsListed(t *testing.T) {
	for _, id := range []abi.FileID{7, 8} {
		b := windowtest.New(t)
		writer, reader := fileLog{b.Start("a", 1)}, fileLog{b.Start("b", 1)}
		change := writer.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		writer.writeFile(toReplace, id, 0)
		reader.readFile(7, "new")
		w, ps := studied(t, b, change)
		ps[1].seq = ps[1].Openings[0].Opened
		ps[1].replays(t, question(unix.SYS_OPENAT, unix.AT_FDCWD, "state"), abi.Record{Time: b.Now, Result: 3})
		ps[1].replays(t, question(unix.SYS_READ, 3, ""), abi.Record{Time: b.Now, Result: 3})
		if listed := w.assumes("another process"); listed != (id == 7) {
			t.Errorf("file %d was written, and 7 read; listed: %v", id, listed)
		}
	}
}

func TestAFileThatAnotherProcessRemovedOnlyLiveIsListed(t *testing.T) {
	for _, missingBefore := range []bool{false, true} {
		b := windowtest.New(t)
		remover := fileLog{b.Start("a", 1)}
		b.Start("b", 1)
		change := remover.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		remover.call(unix.SYS_UNLINKAT, abi.Record{FD: -1, Digest: toRemove})
		w, ps := studied(t, b, change)
		look := question(unix.SYS_NEWFSTATAT, unix.AT_FDCWD, "lease")
		if missingBefore {
			ps[1].replays(t, look, abi.Record{Time: change.Time, Result: failure(unix.ENOENT)})
		}
		ps[1].replays(t, look, abi.Record{Time: b.Now, Result: failure(unix.ENOENT)})
		if listed := w.assumes("missing"); listed == missingBefore {
			t.Errorf("missing before the change: %v; listed: %v", missingBefore, listed)
		}
	}
}

package collect_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAWriteThatMayNotHaveLeftIsFlagged(t *testing.T) {
	const before, line = "tick\n", "tick\n"
	type scene struct {
		*host
		p    *hostdirtest.Process
		path string
	}
	printed := func(s scene) { ok(t, os.WriteFile(s.path, []byte(before+line), 0o600)) }
	for name, c := range map[string]struct {
		then   func(scene)
		unmade bool
	}{
		"killed before it":             {func(s scene) { s.p.Kill() }, true},
		"killed after it":              {func(s scene) { printed(s); s.p.Kill() }, false},
		"paused before it":             {func(scene) {}, true},
		"paused after it":              {printed, false},
		"it said so, and has no file":  {func(s scene) { s.p.Header.Making, s.p.Header.Files[0] = 0, abi.OutputFile{} }, false},
		"killed, and its file a pipe":  {func(s scene) { printed(s); s.p.Header.Files[0].Inode = 0; s.p.Kill() }, true},
		"another's line took its spot": {func(s scene) { ok(t, os.WriteFile(s.path, []byte(before+"tock\n"), 0o600)); s.p.Kill() }, true},
		"its next life said the same": {func(s scene) {
			s.p.Kill()
			next := &s.start("a").Header.Files[0]
			*next = s.p.Header.Files[0]
			next.First = next.Latest
			printed(s)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene{host: newHost(t), path: filepath.Join(t.TempDir(), "out")}
			s.p = s.start("a")
			ok(t, os.WriteFile(s.path, []byte(before), 0o600))
			var stat unix.Stat_t
			ok(t, unix.Stat(s.path, &stat))
			file := &s.p.Header.Files[0]
			*file = abi.OutputFile{Device: stat.Dev, Inode: stat.Ino, Latest: stat.Size}
			copy(file.Path[:], s.path)
			digest := abi.Checksum([]byte(line))
			write := s.p.Stamp(abi.Record{Kind: abi.Output, FD: 1, Result: int64(len(line)), Digest: digest})
			s.p.Header.Making = write.Seq
			write.Commit()

			c.then(s)
			s.drain()
			if got := s.stored()[s.p.ID][write.Seq].Flags&abi.Unmade != 0; got != c.unmade {
				t.Errorf("flagged as unmade: %v", got)
			}
		})
	}
}

// Another process may append to the file, or empty it, before a collector says the same events again.
func TestADeathDuringASlowPrintIsJudgedOnce(t *testing.T) {
	const line = "tick\n"
	for i, holds := range [][2]string{{"", line}, {line, ""}, {"", line}, {line, ""}} {
		h, path := newHost(t), filepath.Join(t.TempDir(), "out")
		p := h.start("a")
		h.drain()
		ok(t, os.WriteFile(path, []byte(holds[0]), 0o600))
		var stat unix.Stat_t
		ok(t, unix.Stat(path, &stat))
		file, slow := &p.Header.Files[0], &p.Header.Slow[0]
		file.Device, file.Inode, p.Header.Printing, slow.Started = stat.Dev, stat.Ino, 1, 1
		copy(file.Path[:], path)
		slow.Known = uint64(copy(slow.Head[:], line))
		want := abi.Hole // in a ring of 0.4
		if i >= 2 {
			want = abi.Output
			p.Header.SlowWrites[0] = abi.SlowWrite{Size: slow.Known, Digest: abi.Checksum([]byte(line)), To: 1 << 62}
		}
		if holds[0] != line {
			want = abi.Exit
		}
		p.Kill()
		h.failWith(func(step string) error { return map[string]error{"committed": os.ErrClosed}[step] })
		if h.collector.Flush(t.Context()) == nil {
			t.Fatal("the flush did not fail")
		}
		h.failWith(nil)
		ok(t, os.WriteFile(path, []byte(holds[1]), 0o600))
		h.restart(h.last())
		h.drain()
		if got := h.stored()[p.ID][2]; got.Kind != want || want == abi.Output && string(got.Data) != line {
			t.Errorf("case %d: with %q in the file, event 2 is %+v", i, holds[0], got)
		}
	}
}

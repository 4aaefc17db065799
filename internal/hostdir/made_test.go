package hostdir_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestWhetherASlowPrintMayHaveReachedItsFile(t *testing.T) {
	const line = "the last line\n"
	before := strings.Repeat(".", abi.PageSize-3)
	for name, c := range map[string]struct {
		holds          string
		unknown, maybe bool
	}{
		"nothing since":      {holds: before},
		"only others' lines": {holds: before + "another\n"},
		"the same earlier":   {holds: line + before[len(line):]},
		"whole":              {holds: before + line, maybe: true},
		"after another's":    {holds: before + "another\n" + line, maybe: true},
		"cut at a page":      {holds: before + line[:3] + "another\n", maybe: true},
		"truncated":          {maybe: true},
		"place unknown":      {holds: before, unknown: true, maybe: true},
	} {
		d, path := open(t, t.TempDir()), filepath.Join(t.TempDir(), "out")
		p := hostdirtest.Start(t, d.Path(), "a")
		var stat unix.Stat_t
		if os.WriteFile(path, []byte(c.holds), 0o600) != nil || unix.Stat(path, &stat) != nil {
			t.Fatal("no file could be made")
		}
		file, slow := &p.Header.Files[1], &p.Header.Slow[1]
		file.Device, file.Inode, file.Latest, slow.Started = stat.Dev, stat.Ino, int64(len(before)), 1
		copy(file.Path[:], path)
		if !c.unknown {
			slow.Known = uint64(copy(slow.Head[:], line))
		}
		if maybe := openRing(t, d, p).MayHavePrinted(); maybe != c.maybe {
			t.Errorf("%s: got %v", name, maybe)
		}
	}
}

package hostdir_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestWhetherASlowPrintMayHaveReachedItsFile(t *testing.T) {
	const line = "the last line\n"
	before := strings.Repeat(".", abi.PageSize-3)
	for name, c := range map[string]struct {
		holds                string
		unknown, maybe, sure bool
	}{
		"nothing since":      {holds: before},
		"only others' lines": {holds: before + "another\n"},
		"the same earlier":   {holds: line + before[len(line):]},
		"whole":              {holds: before + line, maybe: true, sure: true},
		"after another's":    {holds: before + "another\n" + line, maybe: true, sure: true},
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
		ring := openRing(t, d, p)
		alone := slices.Values([]*hostdir.Ring{ring})
		if prints, ok := ring.LastPrints(alone); ok == c.maybe || prints != nil {
			t.Errorf("%s, in a ring of 0.4: got %v, %v", name, prints, ok)
		}

		copy(slow.Head[:], line)
		write := &p.Header.SlowWrites[1]
		*write = abi.SlowWrite{Size: uint64(len(line)), Digest: abi.Checksum([]byte(line)), To: math.MaxUint64}
		prints, ok := ring.LastPrints(alone)
		if !ok || (len(prints) == 1) != c.maybe || c.maybe && (string(prints[0].Data) != line || prints[0].FD != 2 || (prints[0].Flags&abi.Unmade == 0) != c.sure) {
			t.Errorf("%s: got %+v, %v", name, prints, ok)
		}

		next := hostdirtest.Start(t, d.Path(), "a")
		next.Header.Files[0] = *file
		if prints, _ := ring.LastPrints(slices.Values([]*hostdir.Ring{ring, openRing(t, d, next)})); c.maybe && prints[0].Flags&abi.Unmade == 0 {
			t.Errorf("%s: a line that its next life may have printed is confirmed", name)
		}

		head := ring.State().Head
		for _, lacking := range [][2]uint64{{head + 1, math.MaxUint64}, {0, head - 1}} {
			write.From, write.To = lacking[0], lacking[1]
			if prints, ok := ring.LastPrints(alone); !ok || prints != nil {
				t.Errorf("%s: a write that is in the log is recorded again: %+v, %v", name, prints, ok)
			}
		}
	}
}

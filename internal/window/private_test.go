package window_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window"
)

func TestOnlyItsOwnerCanReadAWindowOrAnAbandonedPull(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	s, parent := newStore(t), t.TempDir()
	check := func(name string) {
		ok(t, filepath.WalkDir(filepath.Join(parent, name), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && must.Get(entry.Info()).Mode()&0o077 != 0 {
				t.Errorf("others have access to %s", path)
			}
			return err
		}))
	}
	if err := s.pull(t, filepath.Join(parent, "w"), s.whole.To, window.Share{}, 2); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	check(".w.pulling")
	ok(t, s.pull(t, filepath.Join(parent, "w"), s.whole.To, window.Share{}, -1))
	check("w")
}

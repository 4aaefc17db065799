package inputs

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A player adds the payloads that it makes again to whatever Load returned.
func TestADamagedFileGivesNoPayloads(t *testing.T) {
	b := windowtest.New(t)
	b.Start("ledger", 1)
	w := b.Window()
	s := w.Processes[0].Segments[0]
	frames := encoder.EncodeAll([]byte("second"), encoder.EncodeAll([]byte("first"), nil))
	frames[len(frames)-1] ^= 1
	must.Do(t, os.MkdirAll(filepath.Dir(path(w, s)), 0o700))
	must.Do(t, os.WriteFile(path(w, s), frames, 0o600))
	if payloads, ok := Load(w, s); ok || len(payloads) > 0 {
		t.Errorf("got %q, %v", payloads, ok)
	}
}

// A window may come from anyone, with anything in its cache.
func TestNoLinkInACacheIsFollowed(t *testing.T) {
	for depth := range 3 {
		b := windowtest.New(t)
		b.Start("ledger", 1)
		w := b.Window()
		s := w.Processes[0].Segments[0]
		elsewhere := t.TempDir()
		link, target := path(w, s), filepath.Join(elsewhere, "file")
		must.Do(t, os.WriteFile(target, encoder.EncodeAll([]byte("private"), nil), 0o600))
		for range depth {
			link, target = filepath.Dir(link), elsewhere
		}
		must.Do(t, os.MkdirAll(filepath.Dir(link), 0o700))
		must.Do(t, os.Symlink(target, link))
		if _, ok := Load(w, s); ok { // a link to /dev/zero would never end
			t.Errorf("%s was read", link)
		}
		k := NewKeeper(w)
		k.Add(s, []byte("planted"))
		k.Finish(s)
		k.Close()
		if files := must.Get(os.ReadDir(elsewhere)); len(files) != 1 {
			t.Errorf("through %s, it made %v", link, files)
		}
	}
}

package window_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A store has a recording's chunks, and fails once it has given some number of them.
type store struct {
	whole     *window.Window
	summaries []*format.Summary
	given     int
}

func newStore(t *testing.T) *store {
	builder := chat(t)
	return &store{summaries: builder.Summaries(), whole: builder.Window()}
}

var errCut = errors.New("the link is cut")

func (s *store) pull(t *testing.T, dir string, to int64, share window.Share, limit int) error {
	m := window.Plan(s.summaries, window.Span{From: s.whole.From, To: to})
	m.Held, s.given = share, 0
	_, err := window.Write(t.Context(), dir, m, windowtest.Source(func(name format.Hash) ([]byte, error) {
		if s.given == limit {
			return nil, errCut
		}
		s.given++
		return s.whole.Chunk(name)
	}))
	return err
}

func TestAPullCarriesOnFromAnywhere(t *testing.T) {
	s := newStore(t)
	ok(t, s.pull(t, filepath.Join(t.TempDir(), "w"), s.whole.To, window.Share{}, -1))
	all := s.given
	for stop := range all {
		for _, torn := range []bool{false, true} {
			parent := t.TempDir()
			dir, scratch := filepath.Join(parent, "w"), filepath.Join(parent, ".w.pulling")
			if err := s.pull(t, dir, s.whole.To, window.Share{}, stop); !errors.Is(err, errCut) {
				t.Fatal(err)
			}
			for _, half := range []string{dir, scratch} {
				if _, err := window.OpenAny(half); err == nil {
					t.Fatalf("%s opens with %d chunks of %d", half, stop, all)
				}
			}
			lost := 0
			if pack := filepath.Join(scratch, "packs", "000000"); torn && stop > 0 {
				b, err := os.ReadFile(pack)
				ok(t, err)
				b[len(b)-1], lost = ^b[len(b)-1], 1
				ok(t, os.WriteFile(pack, append(b, "and half of another"...), 0o600))
			}
			ok(t, s.pull(t, dir, s.whole.To, window.Share{}, all-stop+lost))
			w := windowtest.Open(t, dir)
			if left, _ := os.ReadDir(parent); w.Verify(t.Context()) != nil || w.Hash != s.whole.Hash || len(left) != 1 {
				t.Fatalf("after %d chunks and the rest: %v, and the folders %v", stop, w.Verify(t.Context()), left)
			}
		}
	}
}

func TestWideningFetchesOnlyWhatIsNew(t *testing.T) {
	s, dir := newStore(t), t.TempDir()
	ok(t, s.pull(t, t.TempDir(), s.whole.To, window.Share{}, -1))
	all := s.given
	ok(t, s.pull(t, dir, s.whole.From+300, window.Share{}, -1))
	rest := all - s.given
	// The second try once cut the tails off packs that it shared with the window.
	for _, limit := range []int{1, 0} {
		if err := s.pull(t, dir, s.whole.To, window.Share{}, limit); !errors.Is(err, errCut) {
			t.Fatal(err)
		}
		ok(t, windowtest.Open(t, dir).Verify(t.Context()))
	}
	ok(t, s.pull(t, dir, s.whole.To, window.Share{}, rest-1))
	w := windowtest.Open(t, dir)
	ok(t, w.Verify(t.Context()))

	ok(t, os.Truncate(filepath.Join(dir, "origins"), 1))
	if _, damaged := errors.AsType[*window.Damaged](w.Verify(t.Context())); !damaged || w.Hash != s.whole.Hash {
		t.Errorf("it is not the whole window, or damage to its origins goes unseen")
	}
}

func TestAPartNeverPassesForTheWhole(t *testing.T) {
	s, dir, first := newStore(t), t.TempDir(), window.Share{Index: 1, Of: 2}
	ok(t, s.pull(t, dir, s.whole.To, first, -1))
	for _, other := range []window.Share{{}, {Index: 2, Of: 2}, {Index: 1, Of: 3}} {
		if _, err := window.OpenShare(dir, other); err == nil || !strings.Contains(err.Error(), "only part 1/2") {
			t.Errorf("opened for %q: %v", other, err)
		}
	}
	w, err := window.OpenShare(dir, first)
	ok(t, err)
	ok(t, w.Verify(t.Context()))
	if _, err := readAll(w); w.Outline() != s.whole.Outline() || err == nil || !strings.Contains(err.Error(), "not in part 1/2") {
		t.Errorf("it has another outline, or reading all of it gives %v", err)
	}
}

func TestAPullSparesARecordingInProgressAndOthersFiles(t *testing.T) {
	s, recording, theirs := newStore(t), t.TempDir(), t.TempDir()
	w, err := window.Create(recording)
	ok(t, err)
	reserved, err := w.Reserve()
	ok(t, err)
	ok(t, os.Mkdir(filepath.Join(theirs, "cache"), 0o700))
	for _, dir := range []string{recording, theirs} {
		if _, err := window.Create(dir); err == nil || s.pull(t, dir, s.whole.To, window.Share{}, -1) == nil {
			t.Errorf("%s was written over", dir)
		}
	}
	ok(t, reserved.Close())
	ok(t, s.pull(t, recording, s.whole.To, window.Share{}, -1))
}

// A pull ends by removing the window that it has replaced, from its hidden folder. One that was killed
// then once left files there which the next took for someone else's, and it refused to go on.
func TestAPullCarriesOnPastWhatWasHalfRemoved(t *testing.T) {
	s := newStore(t)
	remains := []string{"index", "origins", "manifest.json", "manifest.b3", "packs/000000", "packs"}
	for gone := range 1 << len(remains) {
		parent := t.TempDir()
		dir, scratch := filepath.Join(parent, "w"), filepath.Join(parent, ".w.pulling")
		ok(t, s.pull(t, dir, s.whole.From+300, window.Share{}, -1))
		ok(t, os.CopyFS(scratch, os.DirFS(dir)))
		for i, name := range remains {
			if gone>>i&1 != 0 {
				ok(t, os.RemoveAll(filepath.Join(scratch, name)))
			}
		}
		ok(t, s.pull(t, dir, s.whole.To, window.Share{}, -1))
		w := windowtest.Open(t, dir)
		if left, _ := os.ReadDir(parent); w.Verify(t.Context()) != nil || w.Hash != s.whole.Hash || len(left) != 1 {
			t.Fatalf("with %06b gone: %v, and the folders %v", gone, w.Verify(t.Context()), left)
		}
	}
}

// Recorders store what a later release recorded, since they cannot read it.
func TestAPullRefusesWhatALaterVersionRecorded(t *testing.T) {
	s, parent := newStore(t), t.TempDir()
	encoder, err := zstd.NewWriter(nil)
	ok(t, err)
	magic, later := binary.LittleEndian.AppendUint64(nil, abi.ImageMagic), binary.LittleEndian.AppendUint64(nil, abi.ImageMagic+1<<56)
	m := window.Plan(s.summaries, window.Span{From: s.whole.From, To: s.whole.To})
	_, err = window.Write(t.Context(), filepath.Join(parent, "w"), m, windowtest.Source(func(name format.Hash) ([]byte, error) {
		chunk, err := s.whole.Chunk(name)
		if err != nil || format.ImageSize(chunk) == 0 {
			return chunk, err
		}
		const head = 3 // the version, the letter and the number of pages
		plain, err := zstd.DecodeTo(nil, chunk[head:])
		return encoder.EncodeAll(bytes.Replace(plain, magic, later, 1), bytes.Clone(chunk[:head])), err
	}))
	if left, _ := os.ReadDir(parent); err == nil || !strings.Contains(err.Error(), "another version of Reprise recorded it") || len(left) != 0 {
		t.Errorf("got %v, and the folders %v", err, left)
	}
}

// A source may use the list of names as it likes. One that emptied it once left its chunks claimed for ever.
func TestAFailedPrefetchHoldsUpNoWrite(t *testing.T) {
	s := newStore(t)
	synctest.Test(t, func(t *testing.T) {
		d, err := window.NewDraft(filepath.Join(t.TempDir(), "w"))
		ok(t, err)
		defer d.Close()
		plan := func() *window.Manifest {
			return window.Plan(s.summaries, window.Span{From: s.whole.From, To: s.whole.To})
		}
		err = d.Prefetch(t.Context(), plan().Processes[0].Segments, func(_ context.Context, names []format.Hash, _ func([]format.Hash, [][]byte) error) error {
			clear(names)
			return errCut
		}, nil)
		if !errors.Is(err, errCut) {
			t.Fatal(err)
		}
		_, err = d.Write(t.Context(), plan(), windowtest.Source(s.whole.Chunk))
		ok(t, err)
	})
}

func TestAWindowIsOnTheDiskBeforeItTakesAnothersPlace(t *testing.T) {
	s, dir := newStore(t), filepath.Join(t.TempDir(), "w")
	drafted, last := map[string]bool{}, ""
	window.OnSync(t, func(path string) {
		_, name, inDraft := strings.Cut(filepath.Clean(path), ".pulling")
		drafted[name], last = drafted[name] || inDraft, path
	})
	_, err := window.Write(t.Context(), dir, window.Plan(s.summaries, window.Span{From: s.whole.From, To: s.whole.To}), windowtest.Source(s.whole.Chunk))
	ok(t, err)
	ok(t, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error {
		if !drafted[strings.TrimPrefix(path, dir)] || last != dir {
			t.Errorf("%s was not synced in the draft, or the last sync, of %s, was not of its place", path, last)
		}
		return err
	}))
}

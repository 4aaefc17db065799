package window_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// chat is two processes that talk through two epochs, over several chunks.
func chat(t testing.TB) *windowtest.Builder {
	w := windowtest.New(t)
	a, b := w.Start("a", 1), w.Start("b", 1)
	for i := range 12 {
		a.Write(b, "ping").Read()
		b.Write(a, "pong").Read()
		if i%3 == 0 {
			w.Flush()
		}
		if i == 7 {
			a.Checkpoint(2)
			b.Checkpoint(2)
		}
	}
	return w
}

// readAll reads every byte of a window through the calls that a replay makes.
func readAll(w *window.Window) (map[string][]abi.Record, error) {
	all := map[string][]abi.Record{}
	for _, p := range w.Processes {
		if _, err := io.Copy(io.Discard, w.Executable(p)); err != nil {
			return nil, err
		}
		for _, s := range p.Segments {
			c := w.Records(s)
			for c.Next() {
				all[p.Name] = append(all[p.Name], c.Record)
			}
			if _, err := io.Copy(io.Discard, w.Image(s)); err != nil || c.Err() != nil {
				return nil, errors.Join(err, c.Err())
			}
		}
	}
	return all, nil
}

func TestReadFromAnywhereAtOnce(t *testing.T) {
	w := chat(t).Window()
	var readers sync.WaitGroup
	for _, p := range w.Processes {
		if len(p.Segments) != 2 || p.Segments[0].Next != p.Segments[1] || p.Segments[1].Last != 26 {
			t.Fatalf("%s has the segments %+v", p.Name, p.Segments)
		}
		for seq := range uint64(27) {
			readers.Go(func() {
				s, err := w.Locate(p.Event(seq))
				if err != nil {
					t.Error(err)
					return
				}
				c, next := w.RecordsFrom(s, seq), seq
				for c.Next() && c.Record.Seq == next {
					next++
				}
				if c.Err() != nil || next != s.Last+1 {
					t.Errorf("from %v: stopped before %d with %v", p.Event(seq), next, c.Err())
				}
			})
		}
		if _, err := w.Locate(p.Event(27)); err == nil {
			t.Errorf("found %v, which never happened", p.Event(27))
		}
	}
	readers.Wait()
}

func TestEachProcessHasItsOwnBinary(t *testing.T) {
	w := chat(t).Window()
	if binary, err := io.ReadAll(w.Executable(w.Processes[1])); string(binary) != "#!/bin/sh\necho b\n" {
		t.Errorf("b's binary is %q, and %v", binary, err)
	}
}

// TestEveryCut writes a window for each instant of a recording, from a store with names of its own.
func TestEveryCut(t *testing.T) {
	builder := chat(t)
	summaries := builder.Summaries()
	whole := builder.Window()
	all, err := readAll(whole)
	ok(t, err)
	disguise := func(h format.Hash) format.Hash { h[0] ^= 0xff; return h }
	for _, s := range summaries {
		s.Log = disguise(s.Log)
		for _, r := range s.Reports {
			for _, image := range r.Images {
				for _, names := range [][]format.Hash{image.Pieces, image.Binary} {
					for i := range names {
						names[i] = disguise(names[i])
					}
				}
			}
		}
	}
	fetch := windowtest.Source(func(name format.Hash) ([]byte, error) { return whole.Chunk(disguise(name)) })
	dir := t.TempDir()
	for to := all["b"][1].Time; to <= whole.To; to += 10 {
		_, err := window.Write(t.Context(), dir, window.Plan(summaries, window.Span{From: whole.From, To: to}), fetch)
		ok(t, err)
		got, err := readAll(windowtest.Open(t, dir))
		ok(t, err)
		for name, records := range all {
			want := slices.IndexFunc(append(records, abi.Record{Time: to + 1}), func(r abi.Record) bool { return r.Time > to })
			if len(got[name]) != want {
				t.Fatalf("cut at %d: %s has %d events, want %d", to-whole.From, name, len(got[name]), want)
			}
		}
	}
}

func TestAnyChangeToAnyFileIsDamage(t *testing.T) {
	dir := chat(t).Window().Dir()
	var files []string
	ok(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files = append(files, path)
		}
		return err
	}))
	for i, file := range files {
		honest, err := os.ReadFile(file)
		ok(t, err)
		other, err := os.ReadFile(files[(i+1)%len(files)])
		ok(t, err)
		flipped := bytes.Clone(honest)
		flipped[len(flipped)/2] ^= 1
		for change, contents := range map[string][]byte{
			"removed": nil, "emptied": {}, "truncated": honest[:len(honest)-1], "altered": flipped, "swapped": other, "endless": nil,
		} {
			ok(t, os.Remove(file))
			if contents != nil {
				ok(t, os.WriteFile(file, contents, 0o600))
			} else if change == "endless" {
				ok(t, os.Symlink("/dev/zero", file))
			}
			w, verifying := window.Open(dir)
			reading := verifying
			if w != nil {
				verifying = w.Verify(t.Context())
				_, reading = readAll(w)
			}
			for _, err := range []error{verifying, reading} {
				if _, damaged := errors.AsType[*window.Damaged](err); !damaged {
					t.Errorf("%s %s: got %v", file, change, err)
				}
			}
			ok(t, errors.Join(os.RemoveAll(file), os.WriteFile(file, honest, 0o600)))
		}
	}
	ok(t, windowtest.Open(t, dir).Verify(t.Context()))
}

func TestOtherFoldersAreLeftAlone(t *testing.T) {
	dir := t.TempDir()
	ok(t, os.WriteFile(filepath.Join(dir, "thesis"), nil, 0o600))
	if _, err := window.Create(dir); err == nil {
		t.Error("began a window among someone's files")
	}
	_, err := window.Open(dir)
	if _, damaged := errors.AsType[*window.Damaged](err); err == nil || damaged {
		t.Errorf("a folder that never was a window: got %v", err)
	}
}

func TestRewriteChangesOneByte(t *testing.T) {
	w := chat(t).Window()
	changed := windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Page: func(s *window.Segment, _ uint64, page []byte) {
		if s.Process.Name == "a" {
			page[100]++
		}
	}}))
	ok(t, changed.Verify(t.Context()))
	for i, p := range w.Processes {
		before, err := format.StateDigest(w.Image(p.Segments[0]))
		ok(t, err)
		after, err := format.StateDigest(changed.Image(changed.Processes[i].Segments[0]))
		ok(t, err)
		if (before != after) != (p.Name == "a") {
			t.Errorf("the state of %s went from %v to %v", p.Name, before, after)
		}
	}
}

// FuzzTables reads a window whose list of segments, and one of whose tables, is anything at all.
func FuzzTables(f *testing.F) {
	w := chat(f).Window()
	list, table := window.StoredTables(f, w)
	f.Add(list, table)
	f.Fuzz(func(_ *testing.T, list, table []byte) { window.ParseTables(w, list, table) })
}

// FuzzIndex reads a window whose index is anything at all, with its hash put right, and mends it.
func FuzzIndex(f *testing.F) {
	honest := chat(f).Window().Dir()
	index, err := os.ReadFile(filepath.Join(honest, "index"))
	ok(f, err)
	f.Add(index[:len(index)-len(format.Hash{})])
	f.Fuzz(func(t *testing.T, index []byte) {
		dir, sum := t.TempDir(), format.Sum(index)
		ok(t, os.CopyFS(dir, os.DirFS(honest)))
		ok(t, os.WriteFile(filepath.Join(dir, "index"), append(bytes.Clone(index), sum[:]...), 0o600))
		if w, err := window.Open(dir); err == nil {
			_ = w.Verify(t.Context())
			_, _ = readAll(w)
		}
		_, err := window.Create(dir)
		ok(t, err)
	})
}

// FuzzManifest reads a window whose manifest is anything at all, with its hash put right.
func FuzzManifest(f *testing.F) {
	w := chat(f).Window()
	text, err := json.Marshal(w.Manifest)
	ok(f, err)
	f.Add(text)
	f.Add([]byte(`{"version":2,"processes":[{},null]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		ok(t, os.WriteFile(filepath.Join(w.Dir(), "manifest.json"), text, 0o600))
		ok(t, os.WriteFile(filepath.Join(w.Dir(), "manifest.b3"), []byte(format.Sum(text).String()+"\n"), 0o600))
		if w, err := window.Open(w.Dir()); err == nil {
			w.Epochs()
			_, _ = readAll(w)
		}
	})
}

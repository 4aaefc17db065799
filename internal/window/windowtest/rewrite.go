package windowtest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An Edit is a set of lies. Each function, if set, sees everything of its sort in order, and may
// change it in place.
type Edit struct {
	Record   func(s *window.Segment, r *abi.Record)
	Page     func(s *window.Segment, address uint64, page []byte) // of the image that begins s
	Frame    func(s *window.Segment, first, last uint64) []byte   // gives a part of the log a frame, unless it returns nil
	Manifest func(m *window.Manifest)
}

// Rewrite copies the window in dir with an edit made and every hash put right, so that only a
// check of its meaning, or a replay, can tell. It returns the copy's folder.
func Rewrite(t testing.TB, dir string, edit Edit) string {
	t.Helper()
	from, to := Open(t, dir), filepath.Join(t.TempDir(), "window")
	must(t, os.CopyFS(to, os.DirFS(dir)))
	w, err := window.Create(to)
	must(t, err)
	for _, p := range from.Processes {
		for _, s := range p.Segments {
			s.Contents, err = from.Contents(s)
			must(t, err)
			if edit.Record != nil {
				s.Logs = rewriteLog(t, from, w, s, edit)
			}
			for i := 0; edit.Frame != nil && i < len(s.Logs); i++ {
				if frame := edit.Frame(s, s.Begins(s, i), s.Logs[i].Last); frame != nil {
					s.Logs[i].Frame, err = w.Put(t.Context(), frame)
					must(t, err)
				}
			}
			if edit.Page != nil {
				s.Image = rewriteImage(t, from, w, s, edit)
			}
		}
	}
	if edit.Manifest != nil {
		edit.Manifest(from.Manifest)
	}
	_, err = w.Finish(from.Manifest)
	must(t, err)
	return to
}

func rewriteLog(t testing.TB, from *window.Window, to *window.Writer, s *window.Segment, edit Edit) []window.Part {
	t.Helper()
	var parts []window.Part
	var part window.Part
	var log format.LogWriter
	c := from.Records(s)
	for c.Next() {
		r := c.Record
		r.Data = bytes.Clone(r.Data)
		edit.Record(s, &r)
		log.Append(s.Process.ID, &r)
		if part.Add(&r); c.Record.Seq == s.Logs[len(parts)].Last {
			h, err := to.Put(t.Context(), log.Finish())
			must(t, err)
			part.Chunk, part.Last = h, c.Record.Seq
			parts, part = append(parts, part), window.Part{}
		}
	}
	must(t, c.Err())
	return parts
}

func rewriteImage(t testing.TB, from *window.Window, to *window.Writer, s *window.Segment, edit Edit) []format.Hash {
	t.Helper()
	image, err := format.NewImageReader(from.Image(s))
	must(t, err)
	pages := map[uint64][]byte{}
	for {
		address, page, err := image.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		pages[address] = bytes.Clone(page)
		edit.Page(s, address, pages[address])
	}
	return store(t, to, format.CutImage, Image(image.Header, pages))
}

// Source is a store that has get's chunks.
func Source(get func(name format.Hash) ([]byte, error)) window.Source {
	return func(_ context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
		for _, name := range names {
			chunk, err := get(name)
			if err == nil {
				err = put([]format.Hash{name}, [][]byte{chunk})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// Share returns a window as a pull of one share would have left it.
func Share(t testing.TB, w *window.Window, share window.Share) *window.Window {
	t.Helper()
	part, err := window.OpenShare(Rewrite(t, w.Dir(), Edit{Manifest: func(m *window.Manifest) { m.Held = share }}), share)
	must(t, err)
	return part
}

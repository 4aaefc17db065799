package windowtest

import (
	"bytes"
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
			if edit.Record != nil {
				s.Logs = rewriteLog(t, from, w, s, edit)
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
	var log format.LogWriter
	c := from.Records(s)
	for c.Next() {
		r := c.Record
		r.Data = bytes.Clone(r.Data)
		edit.Record(s, &r)
		log.Append(s.Process.ID, &r)
		if c.Record.Seq == s.Logs[len(parts)].Last {
			h, err := to.Put(t.Context(), log.Finish())
			must(t, err)
			parts = append(parts, window.Part{Chunk: h, Last: c.Record.Seq})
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
	var pieces []format.Hash
	must(t, format.CutImage(bytes.NewReader(Image(image.Header, pages)), putter(t, to, &pieces)))
	return pieces
}

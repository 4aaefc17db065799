package window

import (
	"cmp"
	"io"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// Image returns the abi.Image stream of the checkpoint that begins s.
func (w *Window) Image(s *Segment) io.Reader {
	c, err := w.Contents(s)
	if err != nil {
		return &pieces{err: err}
	}
	return format.JoinImage(c.Image, w.Chunk)
}

// ImageSize estimates how many bytes the image that begins s holds, without unpacking it.
// Damage is left for whoever reads the image to find.
func (w *Window) ImageSize(s *Segment) uint64 {
	var head [format.ImageHead]byte
	c, _ := w.Contents(s)
	if len(c.Image) == 0 {
		return 0
	}
	if w.remote != nil {
		chunk, _ := w.Chunk(c.Image[0]) // the Remote remembers a failure
		return format.ImageSize(chunk[:min(len(chunk), len(head))])
	}
	return format.ImageSize(w.packs.Peek(c.Image[0], head[:]))
}

// Executable returns p's binary.
func (w *Window) Executable(p *Process) io.Reader { return &pieces{window: w, left: p.Executable} }

// piecesAhead is how many pieces of a binary are decoded at once.
const piecesAhead = 8

// pieces reads a binary, a few pieces in memory at a time.
type pieces struct {
	window *Window
	left   []format.Hash
	plain  [][]byte
	err    error
}

func (p *pieces) Read(b []byte) (int, error) {
	for p.err == nil && (len(p.plain) == 0 || len(p.plain[0]) == 0) {
		if len(p.plain) > 0 {
			p.plain = p.plain[1:]
		} else {
			p.err = p.decodeMore()
		}
	}
	if p.err != nil {
		return 0, p.err
	}
	n := copy(b, p.plain[0])
	p.plain[0] = p.plain[0][n:]
	return n, nil
}

func (p *pieces) decodeMore() error {
	if len(p.left) == 0 {
		return io.EOF
	}
	names := p.left[:min(piecesAhead, len(p.left))]
	errs := make([]error, len(names))
	p.plain, p.left = make([][]byte, len(names)), p.left[len(names):]
	parallel.For(len(names), func(i int) {
		chunk, err := p.window.Chunk(names[i])
		if errs[i] = err; err != nil {
			return
		}
		if p.plain[i], err = format.ParsePiece(chunk); err != nil {
			errs[i] = damagedChunk(names[i], err)
		}
	})
	return cmp.Or(errs...)
}

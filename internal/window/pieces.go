package window

import (
	"io"

	"reprise.dev/reprise/internal/format"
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
	return format.ImageSize(w.packs.Peek(c.Image[0], head[:]))
}

// Executable returns p's binary.
func (w *Window) Executable(p *Process) io.Reader { return &pieces{window: w, left: p.Executable} }

// pieces reads a binary, one piece in memory at a time.
type pieces struct {
	window *Window
	left   []format.Hash
	plain  []byte
	err    error
}

func (p *pieces) Read(b []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	for len(p.plain) == 0 {
		if len(p.left) == 0 {
			return 0, io.EOF
		}
		chunk, err := p.window.Chunk(p.left[0])
		if err != nil {
			return 0, err
		}
		if p.plain, err = format.ParsePiece(chunk); err != nil {
			return 0, damagedChunk(p.left[0], err)
		}
		p.left = p.left[1:]
	}
	n := copy(b, p.plain)
	p.plain = p.plain[n:]
	return n, nil
}

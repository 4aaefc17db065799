package window

import (
	"os"
	"path/filepath"

	"reprise.dev/reprise/internal/format"
)

// ImageSize estimates how many bytes the image that begins s holds, without unpacking it.
// Damage is left for whoever reads the image to find.
func (w *Window) ImageSize(s *Segment) (size uint64) {
	var head [format.PieceHead]byte
	for _, h := range s.Image {
		if f, err := os.Open(filepath.Join(w.dir, chunkFile(h))); err == nil {
			n, _ := f.Read(head[:])
			size += format.PieceSize(head[:n])
			_ = f.Close()
		}
	}
	return size
}

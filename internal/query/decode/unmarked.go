package decode

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/s2"
)

// Raw deflate, Brotli and a block of Snappy have no magic number. A short value in one of them looks
// just like an id, so each is tried on every id.

// maxUnmarked bounds what one such value may expand to.
const maxUnmarked = 4 << 10

// unmarkedDecoders are kept between values, since making them costs far more than using them.
type unmarkedDecoders struct {
	source  bytes.Reader
	deflate io.Reader
	brotli  *brotli.Reader
	plain   [maxUnmarked]byte
}

var unmarkedPool = sync.Pool{New: func() any {
	d := new(unmarkedDecoders)
	d.deflate, d.brotli = flate.NewReader(&d.source), brotli.NewReader(&d.source)
	return d
}}

// decompressUnmarked searches what some short bytes decompress to. Most are ids, so they are never marked as opaque.
func (s *scan) decompressUnmarked(data []byte) {
	d := unmarkedPool.Get().(*unmarkedDecoders)
	defer unmarkedPool.Put(d)
	search := func(name string, plain []byte) {
		opacity, hadProtobuf := s.Opacity, s.Protobuf
		s.layer(name, plain)
		s.Opacity, s.Protobuf = opacity, hadProtobuf
	}
	read := func(name string, r io.Reader) {
		if plain, whole := d.readAll(r); whole {
			search(name, plain)
		}
	}

	d.source.Reset(data)
	_ = d.deflate.(flate.Resetter).Reset(&d.source, nil) // it never fails
	read("deflate", d.deflate)
	if isShortBrotli(data) {
		d.source.Reset(data)
		_ = d.brotli.Reset(&d.source) // nor does this
		read("Brotli", d.brotli)
	}
	if size, err := s2.DecodedLen(data); err == nil && size <= maxUnmarked {
		if plain, err := s2.Decode(d.plain[:], data); err == nil {
			search("Snappy", plain)
		}
	}
}

// readAll returns what a decoder gives, and whether it used all of its input. A stream that was flushed and never closed does.
func (d *unmarkedDecoders) readAll(r io.Reader) (plain []byte, whole bool) {
	n, err := io.ReadFull(r, d.plain[:])
	return d.plain[:n], err == nil || errors.Is(err, io.ErrUnexpectedEOF) && d.source.Len() == 0
}

// isShortBrotli reports whether data begins as a Brotli stream whose first block is within maxUnmarked (RFC 7932, section 9).
// The decoder allocates for that block at once, which for random bytes would be up to 16 MiB.
func isShortBrotli(data []byte) bool {
	if len(data) < 4 {
		return false
	}
	bits := binary.LittleEndian.Uint32(data)
	switch { // the size of the window
	case bits&1 == 0:
		bits >>= 1
	case bits&0b1110 != 0:
		bits >>= 4
	default:
		bits >>= 7
	}
	const notLastOfFourNibbles, lastOfFourNibbles = 0b000, 0b0001
	switch {
	case bits&0b111 == notLastOfFourNibbles:
		return uint16(bits>>3) < maxUnmarked
	case bits&0b1111 == lastOfFourNibbles:
		return uint16(bits>>4) < maxUnmarked
	}
	return false
}

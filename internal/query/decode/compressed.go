package decode

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"io"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// A compression is a format that its first bytes announce.
type compression struct {
	name   string
	magics []string
	open   func(io.Reader) (io.Reader, error)
}

var compressions = []compression{
	{"gzip", []string{"\x1f\x8b\x08"}, func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) }},
	{"zlib", []string{"\x78\x01", "\x78\x5e", "\x78\x9c", "\x78\xda"}, func(r io.Reader) (io.Reader, error) { return zlib.NewReader(r) }},
	{"zstd", []string{"\x28\xb5\x2f\xfd"}, func(r io.Reader) (io.Reader, error) { return newZstd(r) }},
	{"LZ4", []string{"\x04\x22\x4d\x18"}, func(r io.Reader) (io.Reader, error) { return lz4.NewReader(r), nil }},
	{"Snappy", []string{"\xff\x06\x00\x00sNaPpY", "\xff\x06\x00\x00S2sTwO"}, func(r io.Reader) (io.Reader, error) { return s2.NewReader(r), nil }},
}

// newZstd returns a decoder that starts no goroutine, and so need not be closed.
func newZstd(r io.Reader) (*zstd.Decoder, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
}

func compressionOf(data []byte) *compression {
	for i := range compressions {
		for _, magic := range compressions[i].magics {
			if bytes.HasPrefix(data, []byte(magic)) {
				return &compressions[i]
			}
		}
	}
	return nil
}

// decompress searches as much as can be decompressed from the start of data. It reports whether that accounts for all of data.
func (s *scan) decompress(data []byte) bool {
	const setUpCost = 32 << 10 // of a decompressor, in bytes of the budget
	c := compressionOf(data)
	if c == nil || s.budget < setUpCost {
		return false
	}
	s.budget -= setUpCost
	source := bytes.NewReader(data)
	z, err := c.open(source)
	if err != nil {
		return false
	}
	limit := s.budget + 1 // output of this length is beyond the budget, and so opaque
	plain, err := io.ReadAll(io.LimitReader(z, int64(limit)))
	s.layer(c.name, plain)
	return err == nil && source.Len() == 0
}

// decompressWithin searches what is compressed inside data of an unknown format, such as a broker's batch.
func (s *scan) decompressWithin(data []byte) {
	for _, c := range compressions {
		for _, magic := range c.magics {
			for rest := data; len(rest) > 0 && !s.done(); {
				at := bytes.Index(rest[1:], []byte(magic))
				if at < 0 {
					break
				}
				rest = rest[1+at:]
				s.decompress(rest)
			}
		}
	}
	// A bare block of Snappy has no magic number, so it is tried only as the whole.
	if size, err := s2.DecodedLen(data); err == nil && size <= min(s.budget, MaxRatio*len(data)) {
		s.budget -= size
		if plain, err := s2.Decode(nil, data); err == nil {
			s.layer("Snappy", plain)
		}
	}
}

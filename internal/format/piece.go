package format

import (
	"errors"
	"io"
)

// A binary is stored as pieces, which when decoded and joined give its bytes again.
//
//	| version | 'P' | a zstd frame |
//
// Equal bytes make equal chunks, so a binary that many hosts run is stored once. Every checkpoint
// names all the pieces of its binary, so they are few and large.
const binaryPiece = 4 << 20

// ParsePiece returns the bytes that a piece holds.
func ParsePiece(chunk []byte) ([]byte, error) {
	b, err := open(chunk, pieceLetter, "piece")
	if err != nil {
		return nil, err
	}
	if b, err = decompress(b); err != nil {
		return nil, malformed("piece: %v", err)
	}
	return b, nil
}

// CutBinary reads an executable, stores its pieces and returns their names.
func CutBinary(r io.Reader, put Put) (names []Hash, err error) {
	plain := make([]byte, binaryPiece)
	for {
		n, err := io.ReadFull(r, plain)
		if errors.Is(err, io.EOF) {
			return names, nil
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, err
		}
		name, err := put(quickEncoder().EncodeAll(plain[:n], []byte{Version1, pieceLetter}))
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
}

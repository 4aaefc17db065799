package format

import (
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

// An image or a binary is stored as pieces, which when decoded and joined give its bytes again.
//
//	| version | 'P' | a zstd frame |
//
// Equal bytes make equal chunks, so a piece that two images share is stored once.
const (
	// imagePiece is the stretch of addresses that one piece of an image covers. Pieces begin at
	// its multiples, so a change in one place does not move the others.
	imagePiece = 1 << 20
	// Every checkpoint names all the pieces of its binary, so they are few and large.
	binaryPiece = 4 << 20
)

// EncodePiece returns the chunk that holds plain.
func EncodePiece(plain []byte) []byte {
	return pieceEncoder().EncodeAll(plain, []byte{Version, pieceLetter})
}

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

// CutBinary reads an executable, and hands each of its pieces to put, in order.
func CutBinary(r io.Reader, put func(chunk []byte) error) error {
	plain := make([]byte, binaryPiece)
	for {
		n, err := io.ReadFull(r, plain)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err := put(EncodePiece(plain[:n])); err != nil {
			return err
		}
	}
}

// PieceHead is how much of a piece PieceSize needs.
const PieceHead = 2 + zstd.HeaderMaxSize

// PieceSize returns how many bytes a piece of an image claims to hold, given its first PieceHead.
func PieceSize(head []byte) uint64 {
	var h zstd.Header
	if len(head) < 2 || h.Decode(head[2:]) != nil {
		return 0
	}
	return min(h.FrameContentSize, 2*imagePiece)
}

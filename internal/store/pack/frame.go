// Package pack keeps items in numbered, append-only files. A recorder's disk and an agent's
// spool are both made of them.
//
// A pack is frames, one after another. Numbers are little-endian.
//
//	| "rpk" version:8 | len(label):32 | len(body):32 | CRC-32C:32 | label | body |
//
// The CRC covers the twelve bytes before it and the label, and the label holds the body's hash. See delta.go for version 2.
//
// A crash can leave a pack with a torn or missing end, and a bad disk can spoil any part of it.
// The two cannot be told apart, so neither is mended: a pack is never cut short or written again
// once its writer has gone, and a reader steps over what is bad to the next sound frame.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
)

const (
	magic      = "rpk\x01"
	headerSize = 16
	maxLabel   = 2 * api.MaxSummary
)

// ErrDamaged says that a place does not hold what was written there.
var ErrDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(header, label []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:12], castagnoli), castagnoli, label)
}

// frameHead returns all of an item's frame but the body.
func frameHead(it *api.Item) ([]byte, error) {
	label, err := proto.Marshal(it.Label)
	return headOf(magic, label, it.Body), err
}

func headOf(magic string, label, body []byte) []byte {
	b := append(make([]byte, 0, headerSize+len(label)), magic...)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(label)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(b, checksum(b, label)), label...)
}

func readAt(r io.ReaderAt, offset int64, n uint32) ([]byte, error) {
	b := make([]byte, n)
	if got, err := r.ReadAt(b, offset); got < len(b) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return b, nil
}

// readHead returns the header of the frame at an offset, and its label as it is stored.
func readHead(r io.ReaderAt, offset int64) (header, label []byte, err error) {
	if header, err = readAt(r, offset, headerSize); err != nil {
		return nil, nil, err
	}
	version, labelSize := string(header[:len(magic)]), binary.LittleEndian.Uint32(header[4:])
	if version != magic && version != deltaMagic || labelSize > maxLabel || binary.LittleEndian.Uint32(header[8:]) > api.MaxBody {
		return nil, nil, fmt.Errorf("%w: no frame begins here", ErrDamaged)
	}
	if label, err = readAt(r, offset+headerSize, labelSize); err != nil {
		return nil, nil, err
	}
	if checksum(header, label) != binary.LittleEndian.Uint32(header[12:]) {
		return nil, nil, errBadLabel
	}
	return header, label, nil
}

var errBadLabel = fmt.Errorf("%w: the label fails its checksum", ErrDamaged)

// readFrame reads the frame at an offset, with or without its body, and returns its size.
func readFrame(r io.ReaderAt, offset int64, withBody bool) (*api.Item, int64, error) {
	header, label, err := readHead(r, offset)
	if err != nil {
		return nil, 0, err
	}
	headSize, bodySize := int64(headerSize+len(label)), binary.LittleEndian.Uint32(header[8:])
	if string(header[:len(magic)]) == deltaMagic {
		if label, err = expand(r, offset, label); err != nil {
			return nil, 0, err
		}
	}
	it := &api.Item{Label: &api.Label{}}
	if proto.Unmarshal(label, it.Label) != nil || it.Label.Check() != nil {
		return nil, 0, errBadLabel
	}
	if withBody {
		if it.Body, err = readAt(r, offset+headSize, bodySize); err != nil {
			return nil, 0, err
		}
		if err := it.Check(); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return it, headSize + int64(bodySize), nil
}

// scan visits each sound frame between two offsets, and returns how many bytes it stepped over.
func scan(r io.ReaderAt, offset, end int64, visit func(it *api.Item, offset, size int64) error) (skipped int64, err error) {
	for offset < end {
		it, size, err := readFrame(r, offset, true)
		if err != nil {
			size = nextMagic(r, offset+1, end) - offset
			skipped += size
		} else if err := visit(it, offset, size); err != nil {
			return skipped, err
		}
		offset += size
	}
	return skipped, nil
}

// nextMagic returns the first place from offset on where a frame might begin, or end.
func nextMagic(r io.ReaderAt, offset, end int64) int64 {
	const step, anyVersion = 4096, "rpk"
	b := make([]byte, step+len(anyVersion)-1)
	for ; offset < end; offset += step {
		n, _ := r.ReadAt(b, offset) // a block that cannot be read holds no frame
		if i := bytes.Index(b[:n], []byte(anyVersion)); i >= 0 {
			return min(offset+int64(i), end)
		}
	}
	return end
}

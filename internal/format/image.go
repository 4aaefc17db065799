package format

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/shim/abi"
)

// An ImageReader reads an abi.Image stream a page at a time.
type ImageReader struct {
	Header abi.Image

	r    *bufio.Reader
	left abi.Span // what remains of the run being read
	done bool
	page [abi.PageSize]byte
}

// NewImageReader reads an image's header.
func NewImageReader(r io.Reader) (*ImageReader, error) {
	image := &ImageReader{r: bufio.NewReaderSize(r, 64<<10)}
	if err := binary.Read(image.r, binary.LittleEndian, &image.Header); err != nil {
		return nil, cutShort(err)
	}
	// The magic number ends in a version. Images of version 1 have the same layout, but only their own binaries take them.
	const versionShift = 56
	switch magic := image.Header.Magic; {
	case (magic^abi.ImageMagic)<<(64-versionShift) != 0 || magic>>versionShift == 0:
		return nil, malformed("image: it begins with %#x, not %#x", image.Header.Magic, uint64(abi.ImageMagic))
	case magic>>versionShift > abi.ImageVersion:
		return nil, fmt.Errorf("image of version %d, and the latest known is %d: %w", magic>>versionShift, abi.ImageVersion, ErrVersion)
	}
	return image, nil
}

// Next returns the next page and its address, or io.EOF after the last. The page is valid until
// the next call.
func (i *ImageReader) Next() (address uint64, page []byte, err error) {
	for i.left.Start == i.left.End && !i.done {
		var run abi.Span
		if err := binary.Read(i.r, binary.LittleEndian, &run); err != nil {
			return 0, nil, cutShort(err)
		}
		i.done = run == abi.Span{}
		if !i.done && (run.Start < i.left.End || run.End < run.Start || (run.Start|run.End)%abi.PageSize != 0) {
			return 0, nil, malformed("image: the run from %#x to %#x is out of order, or not whole pages", run.Start, run.End)
		}
		i.left = run
	}
	if i.done {
		return 0, nil, io.EOF
	}
	if _, err := io.ReadFull(i.r, i.page[:]); err != nil {
		return 0, nil, cutShort(err)
	}
	i.left.Start += abi.PageSize
	return i.left.Start - abi.PageSize, i.page[:], nil
}

// each calls f for every page that holds more than zeros.
func (i *ImageReader) each(f func(address uint64, page []byte) error) error {
	for {
		address, page, err := i.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && !isZero(page) {
			err = f(address, page)
		}
		if err != nil {
			return err
		}
	}
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return malformed("image: it is cut short")
	}
	return err
}

var zeroPage [abi.PageSize]byte

func isZero(page []byte) bool { return bytes.Equal(page, zeroPage[:]) }

// A State computes the digest of a process's memory. It does not depend on how the pages were
// grouped, nor on whether pages of zeros were added, so an image and a running process compare.
type State struct{ h *blake3.Hasher }

// NewState returns the State of a memory that is all zeros.
func NewState() *State { return &State{h: blake3.New(len(Hash{}), nil)} }

// Add takes the page at an address. Addresses must rise.
func (s *State) Add(address uint64, page []byte) {
	if !isZero(page) {
		sum := blake3.Sum256(page)
		_, _ = s.h.Write(binary.LittleEndian.AppendUint64(sum[:], address)) // a hash takes every write
	}
}

// Digest returns the digest of the pages so far.
func (s *State) Digest() Hash { return Hash(s.h.Sum(nil)) }

// StateDigest returns the digest of the memory that an image holds. It is the slow, obvious twin
// that tests hold replay and storage against.
func StateDigest(r io.Reader) (Hash, error) {
	image, err := NewImageReader(r)
	if err != nil {
		return Hash{}, err
	}
	state := NewState()
	err = image.each(func(address uint64, page []byte) error {
		state.Add(address, page)
		return nil
	})
	return state.Digest(), err
}

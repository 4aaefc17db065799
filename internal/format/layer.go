package format

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
)

// An image is stored as a layer over another image, or over nothing. A layer lists every page
// that the image has, and holds the lines of each that differ from the image below. It is cut
// into chunks of about a megabyte:
//
//	| version | 'I' | the image's pages, or 0 | a zstd frame: | head | addresses | masks | lines | |
//
// The last chunk, which alone has a head and counts the pages, is named first. Then come the
// others in order, and then the names of the image below. So one list names all that an image
// needs, and whatever seals, keeps or fetches chunks need know nothing of layers.
const (
	lineSize  = abi.PageSize / pageLines
	pageLines = 32

	layerPiece = 1 << 20
	maxLayers  = 3 // a checkpoint, its base and their root; see Lineage
)

// A mask has a bit for each line of a page.
type mask = uint32

// A head describes a whole layer.
type head struct {
	image    []byte // an abi.Image
	others   uint64 // how many more chunks the layer has
	below    uint64 // and how many the image below has
	checksum uint64 // of all the image's pages, which shows whether it was laid over the right one
}

// A sheet is one chunk of a layer, unpacked.
type sheet struct {
	head
	addresses coder // each less the one before
	masks     coder
	lines     coder
}

func (c *coder) sheet(s *sheet) {
	s.image = c.bytes(s.image)
	c.uints(&s.others, &s.below, &s.checksum)
	for _, part := range [...]*coder{&s.addresses, &s.masks, &s.lines} {
		part.b, part.reading = c.bytes(part.b), c.reading
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A checksum covers pages and their addresses.
type checksum uint64

func (c *checksum) add(address uint64, page []byte) {
	*c = (*c+checksum(address))*0x9e3779b97f4a7c15 + checksum(crc32.Checksum(page, castagnoli))
}

// A Put stores a chunk, and returns its name.
type Put func(chunk []byte) (Hash, error)

// A layerWriter stores a layer, with one chunk of it in memory.
type layerWriter struct {
	put    Put
	sheet  sheet
	names  []Hash
	last   uint64 // the address of the last page
	pages  uint64
	sum    checksum
	packed coder
}

// layerWriters keeps buffers from one image to the next, since a host's come all together.
var layerWriters = sync.Pool{New: func() any { return new(layerWriter) }}

// newLayerWriter returns a writer that is good until its finish.
func newLayerWriter(put Put) *layerWriter {
	w := layerWriters.Get().(*layerWriter)
	lines := w.sheet.lines.b[:0]
	*w = layerWriter{put: put, packed: w.packed}
	w.sheet.lines.b = lines
	return w
}

func (w *layerWriter) add(address uint64, page []byte, changed mask) error {
	s := &w.sheet
	if len(s.lines.b)+len(s.masks.b) >= layerPiece {
		if err := w.flush(0); err != nil {
			return err
		}
	}
	s.addresses.uint((address - w.last) / abi.PageSize)
	s.masks.b = binary.LittleEndian.AppendUint32(s.masks.b, changed)
	for ; changed != 0; changed &= changed - 1 {
		s.lines.b = append(s.lines.b, line(page, bits.TrailingZeros32(changed))...)
	}
	w.last, w.pages = address, w.pages+1
	w.sum.add(address, page)
	return nil
}

func line(page []byte, i int) []byte { return page[i*lineSize:][:lineSize] }

func (w *layerWriter) flush(pages uint64) error {
	s := &w.sheet
	w.packed.b = w.packed.b[:0]
	w.packed.sheet(s)
	s.addresses.b, s.masks.b, s.lines.b = s.addresses.b[:0], s.masks.b[:0], s.lines.b[:0]
	name, err := w.put(quickEncoder().EncodeAll(w.packed.b, binary.AppendUvarint([]byte{Version1, imageLetter}, pages)))
	w.names = append(w.names, name)
	return err
}

// finish returns the names of the image, given those of the one below.
func (w *layerWriter) finish(header *abi.Image, below []Hash) ([]Hash, error) {
	defer layerWriters.Put(w)
	others := len(w.names)
	w.sheet.head = head{must(binary.Append(nil, binary.LittleEndian, header)), uint64(others), uint64(len(below)), uint64(w.sum)}
	if err := w.flush(w.pages); err != nil {
		return nil, err
	}
	return append(append([]Hash{w.names[others]}, w.names[:others]...), below...), nil
}

// ImageHead is how much of an image's first chunk ImageSize needs.
const ImageHead = 2 + binary.MaxVarintLen64

// ImageSize returns how many bytes of pages an image claims to hold, given its first chunk.
func ImageSize(first []byte) uint64 {
	b, _ := open(first, imageLetter, "image")
	pages, _ := binary.Uvarint(b)
	return min(pages, 1<<32) * abi.PageSize
}

// A layerReader gives the pages of an image, in order. Once it has failed, it gives no more.
type layerReader struct {
	fetch  func(Hash) ([]byte, error)
	below  *layerReader // or nil
	others []Hash       // the chunks still to be read before the last
	last   *sheet
	sheet  *sheet

	// The current page. Its lines are copied only if someone wants it.
	address uint64
	changed mask
	lines   []byte
	started bool
	done    bool
	err     error
}

func openLayer(names []Hash, fetch func(Hash) ([]byte, error), depth int) (*layerReader, error) {
	if len(names) == 0 || depth == maxLayers {
		return nil, malformed("image: it has no chunks, or too many layers")
	}
	r := &layerReader{fetch: fetch, sheet: new(sheet)}
	var err error
	if r.last, err = r.unpack(names[0]); err != nil {
		return nil, err
	}
	names = names[1:]
	if n := uint64(len(names)); len(r.last.image) != binary.Size(abi.Image{}) || r.last.others > n || r.last.below != n-r.last.others {
		return nil, malformed("image: it is cut short")
	}
	r.others, names = names[:r.last.others], names[r.last.others:]
	if len(names) > 0 {
		r.below, err = openLayer(names, fetch, depth+1)
	}
	return r, err
}

func (r *layerReader) unpack(name Hash) (*sheet, error) {
	b, err := r.fetch(name)
	if err == nil {
		b, err = open(b, imageLetter, "image")
	}
	if err != nil {
		return nil, err
	}
	c, s := coder{b: b, reading: true}, new(sheet)
	c.uint(0)
	if c.b, err = decompress(c.b); err != nil {
		return nil, malformed("image: %v", err)
	}
	c.sheet(s)
	if c.failed || len(c.b) != 0 {
		return nil, malformed("image: a chunk's parts do not add up to its length")
	}
	return s, nil
}

// next moves to the next page, and reports whether there is one.
func (r *layerReader) next() bool {
	for !r.done && len(r.sheet.addresses.b) == 0 {
		if len(r.others) > 0 {
			r.sheet, r.err = r.unpack(r.others[0])
			r.others, r.done = r.others[1:], r.err != nil
		} else {
			r.sheet, r.done = r.last, r.sheet == r.last
		}
	}
	if r.done {
		return false
	}
	s := r.sheet
	step := s.addresses.uint(0)
	var changed [4]byte
	copy(changed[:], s.masks.take(4))
	r.changed = binary.LittleEndian.Uint32(changed[:])
	r.lines = s.lines.take(uint64(bits.OnesCount32(r.changed)) * lineSize)
	if s.addresses.failed || s.masks.failed || s.lines.failed || step == 0 && r.started || step >= ^r.address/abi.PageSize {
		r.done, r.err = true, malformed("image: the page after %#x cannot be read", r.address)
	}
	r.address, r.started = r.address+step*abi.PageSize, true
	return !r.done
}

// paint makes page the image's page at an address, which may not be below the last asked for.
func (r *layerReader) paint(address uint64, page []byte) error {
	for r != nil && (!r.started || r.address < address) && r.next() {
	}
	if r == nil || r.done || r.address != address {
		clear(page)
		if r == nil {
			return nil
		}
		return r.err
	}
	if r.changed != ^mask(0) {
		if err := r.below.paint(address, page); err != nil {
			return err
		}
	}
	for changed, lines := r.changed, r.lines; changed != 0; changed, lines = changed&(changed-1), lines[lineSize:] {
		copy(line(page, bits.TrailingZeros32(changed)), lines)
	}
	return nil
}

// JoinImage returns the abi.Image stream that is stored under some names. It calls fetch for each
// chunk as it needs it, and holds two of each layer at most.
func JoinImage(names []Hash, fetch func(Hash) ([]byte, error)) io.Reader {
	return &joiner{names: names, fetch: fetch}
}

type joiner struct {
	names []Hash
	fetch func(Hash) ([]byte, error)

	top    *layerReader
	sum    checksum
	room   []byte
	unread []byte
	err    error
}

// A joiner makes runs of at most this many pages.
const runPages = 32

func (j *joiner) Read(b []byte) (int, error) {
	for len(j.unread) == 0 {
		if j.err != nil {
			return 0, j.err
		}
		j.unread, j.err = j.more()
	}
	n := copy(b, j.unread)
	j.unread = j.unread[n:]
	return n, nil
}

// more returns the next part of the stream.
func (j *joiner) more() (_ []byte, err error) {
	const span = 16
	if j.top == nil {
		if j.top, err = openLayer(j.names, j.fetch, 0); err != nil {
			return nil, err
		}
		j.room = make([]byte, span+runPages*abi.PageSize)
		j.top.next()
		return j.top.last.image, nil
	}
	top := j.top
	switch {
	case top.err != nil:
		return nil, top.err
	case top.done && uint64(j.sum) != top.last.checksum:
		return nil, malformed("image: its chunks are not those that it was stored with")
	case top.done:
		return make([]byte, span), io.EOF
	}
	run, n := abi.Span{Start: top.address, End: top.address}, span
	for more := true; more && top.address == run.End && n < len(j.room); more = top.next() {
		page := j.room[n : n+abi.PageSize]
		if err := top.paint(run.End, page); err != nil {
			return nil, err
		}
		j.sum.add(run.End, page)
		run.End, n = run.End+abi.PageSize, n+abi.PageSize
	}
	binary.LittleEndian.PutUint64(j.room, run.Start)
	binary.LittleEndian.PutUint64(j.room[8:], run.End)
	return j.room[:n], nil
}

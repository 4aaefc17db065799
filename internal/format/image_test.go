package format_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

const megabyte = 1 << 20

// memory has a run of pages, and two pages on their own.
var memory = map[uint64][]byte{
	abi.HeapBase + megabyte - abi.PageSize: []byte("end of the first"),
	abi.HeapBase + megabyte:                []byte("start of the second"),
	abi.HeapBase + megabyte + abi.PageSize: []byte("more of the second"),
	abi.HeapBase + megabyte*3/2:            []byte("apart"),
	abi.OffHeapBase:                        []byte("far"),
}

// A shelf holds chunks.
type shelf map[format.Hash][]byte

func (s shelf) put(chunk []byte) (format.Hash, error) {
	s[format.Sum(chunk)] = chunk
	return format.Sum(chunk), nil
}

func (s shelf) join(names []format.Hash) ([]byte, error) {
	return io.ReadAll(format.JoinImage(names, func(h format.Hash) ([]byte, error) { return s[h], nil }))
}

func (s shelf) size() (bytes int) {
	for _, chunk := range s {
		bytes += len(chunk)
	}
	return bytes
}

func digest(t testing.TB, image []byte) format.Hash {
	h, err := format.StateDigest(bytes.NewReader(image))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func with(address uint64, page []byte) map[uint64][]byte {
	changed := maps.Clone(memory)
	changed[address] = page
	return changed
}

// A mutator changes a memory at random, as a process might.
type mutator struct {
	*rand.ChaCha8
	pages  map[uint64][]byte
	extent uint64 // in pages
}

func newMutator(pages uint64) *mutator {
	m := &mutator{ChaCha8: rand.NewChaCha8([32]byte{}), pages: map[uint64][]byte{}, extent: pages}
	for i := range pages {
		m.pages[abi.HeapBase+i*abi.PageSize] = make([]byte, abi.PageSize)
		_, _ = m.Read(m.pages[abi.HeapBase+i*abi.PageSize][:1024])
	}
	return m
}

// change writes, clears and drops some pages, and returns the image.
func (m *mutator) change(times int) []byte {
	for range times {
		address := abi.HeapBase + m.Uint64()%(m.extent+9)*abi.PageSize
		if m.pages[address] == nil {
			m.pages[address] = make([]byte, abi.PageSize)
		}
		switch at := m.Uint64() % abi.PageSize; m.Uint64() % 8 {
		case 0:
			delete(m.pages, address)
		case 1:
			clear(m.pages[address][at:])
		default:
			m.pages[address][at]++
		}
	}
	header := abi.Image{Seq: m.Uint64()}
	header.Extents[abi.Data] = abi.Span{Start: abi.HeapBase, End: abi.HeapBase + 20*abi.PageSize}
	return windowtest.Image(header, m.pages)
}

// The larger memory takes several chunks, and is too large to be remembered line by line.
func TestLayersComeBack(t *testing.T) {
	for _, pages := range []uint64{50, 2500} {
		s, m := shelf{}, newMutator(pages)
		root, err := format.CutRoot(bytes.NewReader(m.change(0)), s.put)
		if err != nil {
			t.Fatal(err)
		}
		lineage, bases := format.Lineage{Root: root}, map[format.Hash]bool{}
		for i := range 12 {
			image := m.change(int(pages) / 2)
			if i%3 == 0 { // a failure must leave nothing behind that a later image relies on
				if _, err := lineage.Cut(bytes.NewReader(image), func([]byte) (format.Hash, error) { return format.Hash{}, io.ErrClosedPipe }); err == nil {
					t.Fatal("a failure to store went unreported")
				}
			}
			names, err := lineage.Cut(bytes.NewReader(image), s.put)
			if err != nil {
				t.Fatal(err)
			}
			joined, err := s.join(names)
			if err != nil || digest(t, joined) != digest(t, image) || !bytes.HasPrefix(joined, image[:binary.Size(abi.Image{})]) {
				t.Fatalf("%d pages: image %d came back as another, or with the error %v", pages, i, err)
			}
			bases[names[len(names)-2]] = true
		}
		if len(bases) < 2 || len(bases) > 6 {
			t.Errorf("%d pages: 12 images that drift had %d bases", pages, len(bases))
		}
	}
}

func TestLayerHoldsOnlyWhatChanged(t *testing.T) {
	s, m, lineage := shelf{}, newMutator(1500), format.Lineage{}
	var names [2][]format.Hash
	var sizes [2]int
	for i := range names {
		var err error
		if names[i], err = lineage.Cut(bytes.NewReader(m.change(50)), s.put); err != nil {
			t.Fatal(err)
		}
		sizes[i] = s.size()
	}
	if added := sizes[1] - sizes[0]; added > 50*128 {
		t.Errorf("50 small changes took %d bytes, after an image of %d", added, sizes[0])
	}
	other, err := format.CutImage(bytes.NewReader(m.change(50)), s.put)
	if err != nil {
		t.Fatal(err)
	}
	for name, wrong := range map[string][]format.Hash{
		"no base": names[1][:1], "half a base": names[1][:2], "another base": slices.Concat(names[1][:1], other), "nothing": nil,
	} {
		if _, err := s.join(wrong); !errors.Is(err, format.ErrMalformed) {
			t.Errorf("with %s: got %v", name, err)
		}
	}
}

func TestAHeapThatIsBuiltAtStartIsStoredOnce(t *testing.T) {
	s, m, lineage := shelf{}, newMutator(500), format.Lineage{}
	for _, image := range [][]byte{windowtest.Image(abi.Image{Seq: 1}, memory), m.change(5), m.change(5), m.change(5)} {
		if _, err := lineage.Cut(bytes.NewReader(image), s.put); err != nil {
			t.Fatal(err)
		}
	}
	if random := 500 * 1024; s.size() > random*3/2 {
		t.Errorf("three images of a heap with %d random bytes took %d", random, s.size())
	}
}

func TestStateIsMemoryAndNothingElse(t *testing.T) {
	want := digest(t, windowtest.Image(abi.Image{Seq: 1}, memory))
	if digest(t, windowtest.Image(abi.Image{Seq: 2}, with(abi.HeapBase, nil))) != want {
		t.Error("a header, or a page of zeros, changed the digest")
	}
	moved := with(abi.OffHeapBase, nil)
	moved[abi.MappingsBase] = []byte("far")
	for name, other := range map[string]map[uint64][]byte{"a byte": with(abi.OffHeapBase, []byte("fat")), "an address": moved} {
		if digest(t, windowtest.Image(abi.Image{Seq: 1}, other)) == want {
			t.Errorf("%s changed, and the digest did not", name)
		}
	}
}

func TestImageCutShort(t *testing.T) {
	image := windowtest.Image(abi.Image{}, memory)
	for n := 0; n < len(image); n += 8 {
		if _, err := format.StateDigest(bytes.NewReader(image[:n])); !errors.Is(err, format.ErrMalformed) {
			t.Fatalf("%d of %d bytes: got %v", n, len(image), err)
		}
	}
}

func TestBinaryComesBack(t *testing.T) {
	want := bytes.Repeat([]byte("an executable "), 700_000)
	var got []byte
	_, err := format.CutBinary(bytes.NewReader(want), func(chunk []byte) (format.Hash, error) {
		plain, err := format.ParsePiece(chunk)
		got = append(got, plain...)
		return format.Hash{}, err
	})
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d other bytes, and %v", len(got), err)
	}
}

func FuzzImage(f *testing.F) {
	f.Add(windowtest.Image(abi.Image{}, memory))
	f.Fuzz(func(t *testing.T, image []byte) {
		s := shelf{}
		if names, err := format.CutImage(bytes.NewReader(image), s.put); err == nil {
			if joined, err := s.join(names); err != nil || digest(t, joined) != digest(t, image) {
				t.Errorf("cutting changed the state, or gave the error %v", err)
			}
		}
	})
}

func FuzzChunk(f *testing.F) {
	s := shelf{}
	_, _ = format.CutBinary(strings.NewReader("some bytes, some bytes"), s.put)
	base, _ := format.CutImage(bytes.NewReader(windowtest.Image(abi.Image{}, memory)), s.put)
	for _, chunk := range s {
		f.Add(chunk)
	}
	f.Fuzz(func(_ *testing.T, chunk []byte) {
		_, _ = format.ParsePiece(chunk)
		format.ImageSize(chunk)
		_, _ = shelf{{}: chunk, base[0]: s[base[0]]}.join([]format.Hash{{}, base[0]})
	})
}

package format_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

const megabyte = 1 << 20

// memory has a run of pages that crosses from one piece to the next, and two pages on their own.
var memory = map[uint64][]byte{
	abi.HeapBase + megabyte - abi.PageSize: []byte("end of the first"),
	abi.HeapBase + megabyte:                []byte("start of the second"),
	abi.HeapBase + megabyte + abi.PageSize: []byte("more of the second"),
	abi.HeapBase + megabyte*3/2:            []byte("apart"),
	abi.OffHeapBase:                        []byte("far"),
}

// cut returns the hashes of an image's pieces, and the image that they make.
func cut(t testing.TB, image []byte) (pieces []format.Hash, joined []byte, err error) {
	err = format.CutImage(bytes.NewReader(image), func(chunk []byte) error {
		plain, err := format.ParsePiece(chunk)
		if err != nil {
			t.Fatal(err)
		}
		pieces, joined = append(pieces, format.Sum(chunk)), append(joined, plain...)
		return nil
	})
	return pieces, joined, err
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

func TestUnchangedPiecesAreShared(t *testing.T) {
	image := windowtest.Image(abi.Image{Seq: 1}, memory)
	before, joined, err := cut(t, image)
	if err != nil || digest(t, joined) != digest(t, image) {
		t.Fatalf("the pieces make another image, or the error %v", err)
	}
	after, _, err := cut(t, windowtest.Image(abi.Image{Seq: 2}, with(abi.HeapBase, []byte("a new page, before all the rest"))))
	if err != nil {
		t.Fatal(err)
	}
	fresh := slices.DeleteFunc(after, func(h format.Hash) bool { return slices.Contains(before, h) })
	if len(before) != 5 || len(fresh) != 2 {
		t.Errorf("%d of %d pieces are new; want the header and one more, of 5", len(fresh), len(before))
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
	err := format.CutBinary(bytes.NewReader(want), func(chunk []byte) error {
		plain, err := format.ParsePiece(chunk)
		got = append(got, plain...)
		return err
	})
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d other bytes, and %v", len(got), err)
	}
}

func FuzzImage(f *testing.F) {
	f.Add(windowtest.Image(abi.Image{}, memory))
	f.Fuzz(func(t *testing.T, image []byte) {
		if _, joined, err := cut(t, image); err == nil && digest(t, joined) != digest(t, image) {
			t.Error("cutting changed the state")
		}
	})
}

func FuzzPiece(f *testing.F) {
	f.Add(format.EncodePiece([]byte("some bytes, some bytes")))
	f.Fuzz(func(_ *testing.T, chunk []byte) { _, _ = format.ParsePiece(chunk) })
}

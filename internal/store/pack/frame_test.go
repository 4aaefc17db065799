package pack

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

func frame(t testing.TB, it *api.Item) []byte {
	head, err := frameHead(it)
	if err != nil {
		t.Fatal(err)
	}
	return append(head, it.Body...)
}

func found(t testing.TB, pack []byte) (items []*api.Item) {
	var sound int64
	skipped, err := scan(bytes.NewReader(pack), 0, int64(len(pack)), func(it *api.Item, _, size int64) error {
		items, sound = append(items, it), sound+size
		return it.Check()
	})
	if err != nil || sound+skipped != int64(len(pack)) {
		t.Fatalf("of %d bytes, %d were sound and %d skipped: %v", len(pack), sound, skipped, err)
	}
	return items
}

func TestAnyFlippedBitCostsItsFrameAndNoOther(t *testing.T) {
	first, last := packtest.Item("t", 1, 30), packtest.Item("", 3, 30)
	middle := frame(t, packtest.Item("t", 2, 30))
	for bit := range 8 * len(middle) {
		spoilt := bytes.Clone(middle)
		spoilt[bit/8] ^= 1 << (bit % 8)
		items := found(t, bytes.Join([][]byte{frame(t, first), spoilt, frame(t, last)}, nil))
		if len(items) != 2 || !proto.Equal(items[0], first) || !proto.Equal(items[1], last) {
			t.Fatalf("with bit %d flipped, found %v", bit, items)
		}
	}
}

func FuzzScan(f *testing.F) {
	whole := frame(f, packtest.Item("t", 1, 30))
	f.Add(whole)
	f.Add(append(whole[:20:20], whole...))
	f.Fuzz(func(t *testing.T, pack []byte) { found(t, pack) })
}

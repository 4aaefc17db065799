package etcd

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/store/roster"
)

func TestAFlippedBitInventsNothing(t *testing.T) {
	sound := encode(roster.Roster{}.Join("host", 10).Close(20))
	if r := decode(sound); r.Through != 20 || len(r.Members) != 1 {
		t.Fatalf("decoded %+v", r)
	}
	for bit := range 8 * len(sound) {
		spoilt := slices.Clone(sound)
		spoilt[bit/8] ^= 1 << (bit % 8)
		if r := decode(spoilt); r.Height() != 0 {
			t.Fatalf("with bit %d flipped: %+v", bit, r)
		}
	}
}

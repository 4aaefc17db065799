package window

import (
	"slices"
	"testing"
)

func TestPartsAreEvenAndLeaveNothingOut(t *testing.T) {
	for _, c := range []struct {
		sizes []uint64
		parts int
		ends  []int
	}{
		{[]uint64{5, 5, 5, 5}, 1, []int{4}},
		{[]uint64{5, 5, 5, 5}, 2, []int{2, 4}},
		{[]uint64{1, 9, 9, 1}, 4, []int{1, 2, 3, 4}},
		{[]uint64{1, 1, 1, 9}, 3, []int{2, 3, 4}},
		{[]uint64{9, 1, 1, 1, 6}, 2, []int{1, 5}},
		{[]uint64{5, 5}, 7, []int{1, 2}},
		{nil, 2, nil},
	} {
		if got := divide(c.sizes, c.parts); !slices.Equal(got, c.ends) {
			t.Errorf("%v in %d parts ends at %v, want %v", c.sizes, c.parts, got, c.ends)
		}
	}
	for _, text := range []string{"", "0/4", "5/4", "1", "1/4x", "-1/-1"} {
		if new(Share).Set(text) == nil {
			t.Errorf("%q passes for a part", text)
		}
	}
}

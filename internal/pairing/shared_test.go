package pairing

import (
	"slices"
	"testing"
)

func TestSharedClocks(t *testing.T) {
	clocks := []Clock{
		{"a", 7, 5, 0},
		{"a", 7, 6, 0}, // its wall clock was stepped
		{"container", 7, 6, 3 * second},
		{"clone", 7, 8, 0},
		{"later clone", 7, 5, 60 * second},
		{"other", 9, 5, 0},
		{"from 0.3", 9, 0, 0},
		{"unknown", 0, 5, 0},
	}
	if got, want := SharedClocks(clocks), []uint64{1, 1, 1, 2, 3, 4, 4, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

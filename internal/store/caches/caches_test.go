package caches

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
)

func TestRangesJoinOnlyWhereTheyTouch(t *testing.T) {
	var got Ranges
	for _, r := range []Range{{20, 35}, {50, 59}, {10, 19}, {37, 40}, {39, 52}} {
		got = got.With(r)
	}
	if diff := cmp.Diff(Ranges{{10, 35}, {37, 59}}, got); diff != "" {
		t.Error(diff)
	}
	c := Coverage{Scanned: map[format.ProcessID]Ranges{7: got}}
	if !c.Covers(7, 10, 35) || c.Covers(7, 35, 37) || c.Covers(8, 10, 10) {
		t.Error("it must cover just what was scanned")
	}
}

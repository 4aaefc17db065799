package caches

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
)

func TestGapsAreWhatWasNotScanned(t *testing.T) {
	p := format.Process{ID: 7, Host: "h"}
	var runs []format.Run
	for i := range uint64(6) {
		runs = append(runs, format.Run{Segment: 1, First: 10 * i, Last: 10*i + 9, From: int64(100 * i), To: int64(100*i + 99)})
	}
	c := Coverage{From: 100, To: 450, Failed: map[Host]string{{Name: "h"}: "silent"}}
	c.Scanned = map[format.ProcessID]Ranges{7: Ranges{}.With(Range{20, 35}).With(Range{10, 19})}
	got := c.Gaps([]*format.Summary{{Reports: []format.Report{{Process: p, Runs: runs}}}})
	if diff := cmp.Diff([]Gap{{p, 1, Range{30, 49}, 300, 499, "silent"}}, got); diff != "" {
		t.Error(diff)
	}
}

package format

import (
	"errors"
	"reflect"
	"testing"
)

func TestSummariesOfTheFifthReleaseAreStillRead(t *testing.T) {
	want := Summary{Host: "h", Cluster: "us", Since: 1, Time: 2, Peers: []Peer{{Address: "10.0.0.1"}}}
	want.ClockError = -5
	var annex, body coder
	annex.ints(&want.ClockError)
	for _, n := range []uint64{4, 6, 1, 4, 1, 0, 1, 6} { // a sample of the kernel, and one list of connections, of the first peer, with one hash
		annex.uint(n)
	}
	body.summary(&want)
	stored := compress(appendSkippable([]byte{Version1, summaryLetter}, annexFrame, annex.b), body.b)
	if got, err := ParseSummary(stored); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestASummaryWithAnUnknownSectionIsRefused(t *testing.T) {
	var c coder
	c.summary(&Summary{Host: "h"})
	c.uint(1)
	c.uint(1000)
	if _, err := ParseSummary(compress([]byte{Version2, summaryLetter}, c.b)); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v", err)
	}
}

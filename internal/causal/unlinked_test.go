package causal_test

import (
	"testing"

	"reprise.dev/reprise/internal/causal"
)

// A write with a tag is no Leave, so when its tag is lost there is no way out to be found.
func TestNothingBeforeAnUnlinkedReadIsConcurrentWithIt(t *testing.T) {
	write, read := causal.Stamp{ID: causal.ID{Process: 1, Seq: 1}, Time: 10}, causal.Stamp{ID: causal.ID{Process: 2, Seq: 1}, Time: 20}
	steps := logs{1: nil, 2: {{Stamp: read, Kind: causal.Return}, {Stamp: read, Kind: causal.Unlinked}}}
	if got := (causal.History{Logs: steps, Through: 1000}).Relate(write, read); got.Relation != causal.Unknown {
		t.Errorf("got %+v", got)
	}
}

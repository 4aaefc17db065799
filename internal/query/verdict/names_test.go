package verdict

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
)

// A search of every request for each word of each match would take an hour.
func TestTheIdsOfAWideStorysMatchesAreFoundInOnePass(t *testing.T) {
	const requests, matches = 100_000, 50_000
	r := newRun(nil, 0)
	for i := range uint64(requests) {
		r.requests[format.EventID{Seq: i}] = fmt.Sprintf("POST /parcel-%d?depot=eu-1 %s", i, strings.Repeat("pa", 100))
	}
	r.requests[format.EventID{Seq: requests}] = "GET /again/parcel-70000"
	all := []symptom{{text: "parcel-1 and parcel-69999 met parcel-70000 at eu-1"}}
	for i := range matches {
		all = append(all, symptom{text: fmt.Sprintf("lost pallet-%d", i)})
	}
	if got, want := slices.Concat(r.namesIn(all...)...), []string{"parcel-70000", "parcel-69999"}; !slices.Equal(got, want) {
		t.Errorf("the ids are %q, want %q", got, want)
	}
}

package main

import (
	"strings"
	"testing"
)

func TestAFailedStepIsReportedAndStopsNoOther(t *testing.T) {
	var out strings.Builder
	results, err := runLanes(t.Context(), []lane{
		{fleetCores, []step{{"broken", "echo why; false; echo unreachable"}, {"next", `test "$CORES" -eq "$(nproc)"`}}},
		{idleCores, []step{{"beside", "true"}}},
	}, &out)
	if err != nil || len(results) != 3 {
		t.Fatalf("got %v and %v", results, err)
	}
	for _, r := range results {
		if (r.err != nil) != (r.name == "broken") {
			t.Errorf("got %v", r)
		}
	}
	if !strings.Contains(out.String(), "== broken\nwhy\nFAIL") {
		t.Errorf("the output is\n%s", &out)
	}
}

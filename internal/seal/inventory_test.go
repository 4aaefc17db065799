package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

func TestAProcessThatThePlatformExpectsIsMissingByName(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 890)
	f.say("a", 1, 900, p).Missing = []format.MissingProcess{{Name: "stock-1", Cause: "it has no ring"}}
	f.want(t, 500, 600, seal.Broken)
	f.wantMissing(t, 500, 600, "stock-1")
	for pattern, want := range map[string]seal.State{p.Name: seal.Sealed, "stock-*": seal.Broken, "*": seal.Broken} {
		if span := f.judge(0).Only(seal.Selection{pattern}).Span(500, 600); span.State != want {
			t.Errorf("%s is %v, want %v", pattern, span.State, want)
		}
	}
}

func TestAHostThatCannotAskItsPlatformCostsNoRecordedProcess(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 890)
	f.say("a", 1, 900, p).Missing = []format.MissingProcess{{Cause: "its pods cannot be listed"}}
	f.want(t, 500, 600, seal.Broken)
	f.wantMissing(t, 500, 600, "a")
	if span := f.judge(0).Only(seal.Selection{p.Name}).Span(500, 600); span.State != seal.Sealed {
		t.Errorf("the recorded process is %v", span.State)
	}
}

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

func statement(since, through int64, missing ...format.MissingLife) format.Statement {
	return format.Statement{Inventory: "kubernetes", Since: since, Through: through, Missing: missing}
}

func TestAProcessThatThePlatformExpectsIsMissingByName(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 890)
	f.say("a", 1, 900, p).Statement = statement(1, 900, format.MissingLife{Name: "stock-1", From: 450, To: 650, Cause: "it has no ring"})
	f.want(t, 100, 449, seal.Sealed)
	f.want(t, 500, 600, seal.Broken)
	f.want(t, 651, 800, seal.Sealed)
	f.wantMissing(t, 500, 600, "stock-1")
	for pattern, want := range map[string]seal.State{p.Name: seal.Sealed, "stock-*": seal.Broken, "*": seal.Broken} {
		if span := f.judge(0).Only(seal.Selection{pattern}).Span(500, 600); span.State != want {
			t.Errorf("%s is %v, want %v", pattern, span.State, want)
		}
	}
}

func TestAPlatformThatHasForgottenCostsNoRecordedProcess(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 890)
	f.say("a", 1, 900, p).Statement = statement(1, 900, format.MissingLife{From: 2, To: 900, Cause: "its journal was rotated"})
	f.want(t, 500, 600, seal.Broken)
	f.wantMissing(t, 500, 600, "a")
	if span := f.judge(0).Only(seal.Selection{p.Name}).Span(500, 600); span.State != seal.Sealed {
		t.Errorf("the recorded process is %v", span.State)
	}
}

func TestPromisedTimeIsOpenUntilItsInventoryHasStatedIt(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 690)
	f.say("a", 1, 700, p).Statement = statement(1, 400)
	f.want(t, 100, 400, seal.Sealed)
	f.want(t, 401, 600, seal.Open)
	if span := f.judge(0).Only(seal.Selection{p.Name}).Span(500, 600); span.State != seal.Open {
		t.Errorf("a process that may have another life is %v", span.State)
	}
	if !f.judge(0).Closure(500, 600).Holds(8, 1) {
		t.Error("a partial window would lack the recorded process")
	}
	f.say("a", 700, 900).Statement = statement(400, 880)
	f.want(t, 100, 600, seal.Sealed)
}

func TestAStatementThatIsLackingIsNoticedByItsSuccessor(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 300).Statement = statement(1, 200)
	f.say("a", 600, 900).Statement = statement(500, 900)
	f.want(t, 201, 300, seal.Open)
	f.say("a", 900, 950).Lost = "the host's agent lost what it had not yet sent"
	f.want(t, 201, 300, seal.Broken)
}

func TestNobodyWaitsForTheInventoryOfAFencedHost(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 300).Statement = statement(1, 200)
	f.say("b", 1, 900)
	f.Roster = f.Roster.Fence("a", 300)
	f.want(t, 201, 300, seal.Partial)
}

func TestAProcessThatIsListedAsUnableToReplayIsNamedAndBlocksNothing(t *testing.T) {
	f, p := newFleet("a"), born(8, "a", 10, 890)
	p.Images[0] = format.Image{Seq: p.Images[0].Seq, Lost: "it has C code"}
	s := f.say("a", 1, 900, p, born(9, "a", 10, 890))
	s.Statement = statement(1, 900)
	f.want(t, 500, 600, seal.Broken)
	s.Statement.Unreplayable = []format.Unreplayable{{ID: 7, Name: p.Name}} // an earlier life
	f.want(t, 500, 600, seal.Broken)
	s.Statement.Unreplayable[0].ID = p.ID
	f.want(t, 500, 600, seal.Sealed)
	f.wantMissing(t, 500, 600, p.Name)
	if span := f.judge(0).Only(seal.Selection{p.Name}).Span(500, 600); span.State == seal.Sealed {
		t.Error("the process itself is called sealed")
	}
}

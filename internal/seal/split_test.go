package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// Cluster us last sighted eu up to 10 s before their link was cut. When it heals, eu is 100 s ahead.
func TestASplitIsFoundBeforeItsTimeIsSealed(t *testing.T) {
	const sighted, cutOff, healed = 10 * second, 20 * second, 200 * second
	f := newFleet("a")
	f.Roster.Through = healed
	f.say("a", 1, healed)
	f.Others = map[string]seal.Sighting{"eu": {Roster: roster.Roster{Through: sighted}}}
	eu := seal.Manifest{Cluster: "eu", Roster: roster.Roster{Through: healed + 100*second}}
	var sealed seal.Stretches
	for _, s := range seal.Judge(seal.Evidence{Manifests: []seal.Manifest{f.Manifest, eu}, Summaries: f.summaries}).Spans(2, healed) {
		if s.State == seal.Sealed {
			sealed = sealed.With(seal.Stretch{From: s.From, To: s.To})
		}
	}
	if len(sealed.Around(2, cutOff)) > 0 {
		t.Errorf("only %v is sealed", sealed)
	}
	f.NoteSplit("eu", eu.Roster.Through, healed)
	if kept := sealed.Without(f.Disproved()); len(f.Splits) == 0 || len(sealed.Without(kept)) > 0 {
		t.Errorf("%v was sealed, and the split is %v", sealed, f.Splits)
	}
}

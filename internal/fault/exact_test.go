package fault

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

func TestAnEmptyFieldIsRefused(t *testing.T) {
	for _, field := range []string{"process", "to", "from", "service", "method", "probability", "nth", "after", "for"} {
		for _, empty := range []string{`""`, `" "`, "[]", "null", "", `[""]`, "[a, null]", `"a,"`} {
			for _, form := range []string{"{kind: crash, cluster: us, %s: %s }", "{kind: crash, cluster: us, <<: {%s: %s }}"} {
				fault := fmt.Sprintf(form, field, empty)
				if _, err := load(t, "faults:\n  - "+fault); !strings.Contains(fmt.Sprint(err), "f.yaml:2: ") {
					t.Errorf("%s gave %v", fault, err)
				}
			}
		}
	}
	rules(t, `&a {kind: crash, process: &n b}`, `{<<: *a, service: [*n]}`)
}

func TestAResetLeavesDatagramsAlone(t *testing.T) {
	j := judgeOf("b", rules(t, `{kind: reset, to: b}`))
	if j.Arrival(0, faultmatch.Datagram, party("a"), nil) != nil || j.Arrival(0, faultmatch.Frame, party("a"), nil) == nil {
		t.Error("a reset must fire on streams, and only there")
	}
}

func TestADelayEndsWithItsFault(t *testing.T) {
	plan := rules(t, `{kind: delay, to: b, by: 1h, for: 5s}`, `{kind: delay, to: b, by: 1h}`)
	if held := faultmatch.Verdict(&plan[0], 0) / 1000; held < 5*second || held >= 6*second {
		t.Errorf("a fault of 5 s holds a message for %d µs", held)
	}
	if held := faultmatch.Verdict(&plan[1], 0) / 1000; held != 3600*second {
		t.Errorf("with no for, a delay of an hour holds a message for %d µs", held)
	}
}

func TestAHostTakesAFileWholeOrSaysThatItHasNoRoom(t *testing.T) {
	var b Bulletin
	for id := range uint64(36) { // three commands, of twelve faults each
		b.Orders = append(b.Orders, Order{Fault: Fault{Kind: "drop", To: "b"}, ID: id, Applied: int64(1 + id/12)})
	}
	plan := b.Plan(nil, second)
	if left := b.Unplanned(plan, second); len(plan) != 24 || len(left) != 12 || left[0] != 24 {
		t.Errorf("%d are in force, and there is said to be no room for %v", len(plan), left)
	}
	b.Withdrawn = []uint64{3}
	if slices.ContainsFunc(b.Plan(plan, second), func(r abi.Rule) bool { return r.ID == 3 }) {
		t.Error("an order that was withdrawn stays in force")
	}
}

func TestAFileMeansWhatItSays(t *testing.T) {
	typed := rules(t, `{kind: Drop, to: "a , b ", nth: 010, probability: 10%, for: 0.5d}`)[0]
	if plain := rules(t, `{kind: drop, to: [a, b], nth: 10, probability: 0.1, for: 12h}`)[0]; typed != plain {
		t.Errorf("got %+v, want %+v", typed, plain)
	}
	if twice := rules(t, `{kind: drop, to: a, seed: 0}`, `{kind: drop, to: a, seed: 0}`); twice[0].Seed != twice[1].Seed {
		t.Error("seed: 0 gives a different seed each time")
	}
	for _, fault := range []string{`{kind: partition, to: a, by: 30s}`, `{kind: delay, to: a, by: 200ns}`, `{kind: drop, to: “a”}`} {
		if _, err := load(t, "faults: ["+fault+"]"); err == nil {
			t.Errorf("%s is accepted", fault)
		}
	}
}

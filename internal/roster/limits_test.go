package roster

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnAgentCanNameOnlySoManyHosts(t *testing.T) {
	var r Roster
	for round := range 3 {
		names := []string{strings.Repeat("long", 1<<18), "two\nlines"}
		for i := range 5000 {
			names = append(names, fmt.Sprint("host-", round, "-", i))
		}
		r = r.Admit(Applicant{Host: "new", Incarnation: 1, Asked: 100, Peers: names}, 100)
		r = r.Admit(Applicant{Host: "old", Incarnation: 1, Asked: 100, Forgotten: names}, 100)
	}
	early := 0
	for _, m := range r.Members {
		early += int(min(m.Early, 1))
	}
	if size := len(r.Encode()); size > 256<<10 || len(r.Members) < 1000 || early != 64 || r.Knows("two\nlines") {
		t.Errorf("the roster has %d members in %d bytes, and %d make earlier time partial", len(r.Members), size, early)
	}
}

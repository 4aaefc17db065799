package roster_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/roster"
)

func boot(r roster.Roster, id uint64, address string, now int64) roster.Roster {
	return r.Admit(roster.Applicant{Host: "a", Incarnation: id, Asked: now + 1, Address: address}, now)
}

func TestTheAddressOfAMachineThatLeftIsReleased(t *testing.T) {
	const first, second = "10.0.0.1", "10.0.0.2"
	joined := boot(roster.Roster{}, 1, first, 0)
	left := joined.Remove("a", 100, true)
	twins := boot(joined, 2, second, 50)
	for name, c := range map[string]struct {
		roster roster.Roster
		held   []string
	}{
		"it left":                        {left, nil},
		"it restarted, and then left":    {boot(joined, 2, first, 50).Remove("a", 100, true), nil},
		"it is back at another address":  {boot(left, 2, second, 200), []string{second}},
		"it left, and its twin runs on":  {twins.Merge(roster.Roster{Incarnations: []roster.Incarnation{{Host: "a", ID: 1, Since: 1, Until: 100}}}), []string{second}},
		"only its successor left":        {joined.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 50, Address: second, Succeeds: 1}, 50).Remove("a", 100, true), []string{first}},
		"it runs":                        {joined, []string{first}},
		"it left only lately":            {joined.Remove("a", 600, true), []string{first}},
		"it was removed for its silence": {joined.Remove("a", 100, false), []string{first}},
		"a service started there":        {left.Started("a", 100, 200), []string{first}},
		"its agent is back":              {boot(left, 1, first, 200), []string{first}},
		"it has booted again":            {boot(left, 2, first, 200), []string{first}},
		"it was back, and then replaced": {boot(left, 1, first, 200).Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 300, Address: second, Succeeds: 1}, 300), []string{first, second}},
	} {
		r := c.roster.ReleaseDeparted(500, 1000)
		if got := r.Held("a"); !slices.Equal(got, c.held) {
			t.Errorf("%s: it holds %q, not %q", name, got, c.held)
		}
		if again := r.ReleaseDeparted(500, 2000); !reflect.DeepEqual(again, r) {
			t.Errorf("%s: a second release made %+v of %+v", name, again, r)
		}
	}
}

// Every cut stores the whole roster.
func TestAMachinesAddressesAreStoredTogether(t *testing.T) {
	const now, boots = 1_800_000_000_000_000, 3
	var r roster.Roster
	for i := range uint64(boots) {
		a := roster.Applicant{Host: "ip-10-100-100-100", Incarnation: math.MaxUint64 - i, Asked: now + 100, Address: "10.100.100.100"}
		for n := range roster.MostAddresses {
			a.Claimed = append(a.Claimed, fmt.Sprint("172.17.100.", 100+n))
		}
		r = r.Admit(a, now+int64(i)).Release(a.Host, now)
	}
	if size := len(r.Encode()); size > 512*boots {
		t.Errorf("%d boots take %d bytes", boots, size)
	}
	if got, err := roster.Decode(r.Encode()); err != nil || !reflect.DeepEqual(got.Addresses, r.Addresses) || len(r.Addresses) != boots*roster.MostAddresses {
		t.Errorf("%+v was read as %+v: %v", r, got, err)
	}
}

package roster

import (
	"bytes"
	"slices"
	"testing"
)

const (
	day  = 24 * 3600 * second
	year = 365 * day
)

func TestARosterForgetsAHostThatWasRemoved(t *testing.T) {
	before := Roster{}.Join("first", 1).Admit(Applicant{Host: "gone", Incarnation: 1}, 2).Remove("gone", 10, false).Close(10 * year)
	r := before.Forget(9 * year)
	if r.Knows("gone") || r.Merge(before).Knows("gone") || r.Height() <= before.Height() {
		t.Fatalf("ten years later, the roster is still %s", r.Encode())
	}
	r, err := Decode(r.Encode())
	if err != nil {
		t.Fatal(err)
	}
	voids := func(r Roster) bool {
		return slices.ContainsFunc(r.Merge(before).Removals, func(removal Removal) bool { return removal.Void && removal.After == 9*year })
	}
	for name, back := range map[string]Roster{
		"it joins":                 r.Admit(Applicant{Host: "gone", Incarnation: 1, Asked: 10 * year}, 10*year),
		"it restarts and joins":    r.Admit(Applicant{Host: "gone", Incarnation: 2, Asked: 10 * year, Succeeds: 1, Ran: 10*year - day}, 10*year),
		"it says that it runs yet": r.StillRuns("gone", 1, 0, 10*year, 10*year),
	} {
		if !voids(back) || !back.Awaits("gone") {
			t.Errorf("it has run on, and %s: %s", name, back.Encode())
		}
	}
	if back := r.Admit(Applicant{Host: "gone", Incarnation: 2, Asked: 10 * year, Succeeds: 1, Ran: 5}, 10*year); voids(back) {
		t.Errorf("it had died, and the roster is %s", back.Encode())
	}
	if !r.StillRuns("gone", 2, 0, 10*year, 10*year).Awaits("gone") || r.StillRuns("gone", 1, 0, year, 10*year).Knows("gone") {
		t.Error("a notice from after a restart was ignored, or an old one was taken")
	}
}

// Each day a machine restarts, and is fenced meanwhile. On the third it has another address.
func TestARosterForgetsEarlierBoots(t *testing.T) {
	const boots = 200
	var r Roster
	var copies []Roster
	for boot := int64(1); boot <= boots; boot++ {
		a := Applicant{Host: "web", Incarnation: uint64(boot), Succeeds: uint64(boot - 1), Asked: boot * day, Address: "10.0.0.1"}
		if boot == 3 {
			a.Address = "10.0.0.3"
		}
		r = r.Fence("web", boot*day-second).Admit(a, boot*day).Close(boot*day + second)
		if copies = append(copies, r); boot%50 == 0 {
			r = r.Forget((boot-2)*day + second)
		}
	}
	if size := len(r.Encode()); size > 1500+8*boots || r.Members[0].Since != day+1 || !slices.Contains(r.Held("web"), "10.0.0.3") ||
		!slices.Equal(r.Present(), []string{Key("web", boots)}) {
		t.Fatalf("the roster has %d bytes: %s", size, r.Encode())
	}
	for _, old := range copies {
		if !bytes.Equal(r.Merge(old).Encode(), r.Encode()) || !bytes.Equal(old.Merge(r).Encode(), r.Encode()) || old.Height() >= r.Height() {
			t.Fatalf("the copy of %d changes the roster to %s", old.Through, r.Merge(old).Encode())
		}
	}
	// The first was not replaced after all.
	back := r.Admit(Applicant{Host: "web", Incarnation: 1, Asked: year, Address: "10.0.0.1"}, year).Merge(copies[0])
	if in, _ := back.incarnation("web", 1); in.Missed != r.Horizon || in.Back <= year || len(back.Present()) != 2 {
		t.Errorf("after its return the roster is %s", back.Encode())
	}
}

func TestARemovedHostIsKeptUntilItIsReleasedAndWhileItRunsOn(t *testing.T) {
	_, after := departures()
	released := after.Release("removed", 200)
	if r := released.Close(year).Forget(day); r.Knows("removed") || !r.StillRuns("removed", 1, 0, year, year).Awaits("removed") {
		t.Errorf("its addresses were released, and the roster is %s", r.Encode())
	}
	if r := released.StillRuns("removed", 1, 0, 60*second, 60*second).Close(year).Forget(day); !r.Awaits("removed") {
		t.Errorf("its removal is void, and the roster is %s", r.Encode())
	}
}

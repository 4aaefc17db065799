package roster

import (
	"bytes"
	"slices"
	"testing"
)

// departures returns a roster before and after its hosts have gone, in various ways.
func departures() (running, after Roster) {
	for i, host := range []string{"first", "left", "lately", "removed", "held", "stays", "ran on"} {
		running = running.Admit(Applicant{Host: host, Incarnation: 1, Asked: 1, Address: "10.0.0.1"}, int64(i+1))
	}
	running = running.Close(10)
	after = running.Remove("first", 20, true).Remove("left", 20, true).Remove("removed", 20, false).Remove("ran on", 20, true).
		Remove("held", 20, true).Started("ran on", 20, 25).Remove("lately", 150, true)
	for _, host := range []string{"first", "left", "ran on", "lately"} {
		after = after.Release(host, 30)
	}
	return running, after.Close(200)
}

func TestARosterForgetsAHostThatLeft(t *testing.T) {
	running, after := departures()
	r := after.Forget(100)
	if bytes.Contains(r.Encode(), []byte(`"host":"left"`)) || r.Height() <= after.Height() {
		t.Errorf("the roster's height went from %d to %d, and it is %s", after.Height(), r.Height(), r.Encode())
	}
	for _, host := range []string{"first", "lately", "removed", "held", "stays", "ran on"} {
		if !r.Knows(host) {
			t.Errorf("host %s was forgotten", host)
		}
	}
	for _, old := range []Roster{running, after} {
		for _, merged := range []Roster{r.Merge(old), old.Merge(r), r.Amend(old)} {
			if !bytes.Equal(merged.Encode(), r.Encode()) {
				t.Errorf("an old copy changed the roster to %s", merged.Encode())
			}
		}
	}
	if m, _ := r.Fence("stays", 190).Latest("stays"); m.Until != 190 {
		t.Errorf("a host from before the horizon cannot be fenced: %+v", m)
	}
	// Only recorders that had all lost their disks could lack this host.
	if copied := after.Merge(Roster{Members: []Member{{Host: "lost", Since: 5}}}); !r.Merge(copied).Knows("lost") {
		t.Error("a host that never left was forgotten")
	}
}

func TestAForgottenHostIsNotIgnored(t *testing.T) {
	_, after := departures()
	r := after.Forget(100)
	if !r.Started("left", 20, 300).Awaits("left") {
		t.Error("its start notice was ignored")
	}
	back := Applicant{Host: "left", Incarnation: 1, Asked: 300, Ran: 20, Peers: []string{"also forgotten"}}
	voids := func(r Roster) bool {
		return slices.ContainsFunc(r.Removals, func(removal Removal) bool { return removal.Host == "left" && removal.Void && removal.After <= 100 })
	}
	if joined := r.Admit(back, 300); !voids(joined) || !voids(r.Started("left", 20, 250).Admit(back, 300)) || !slices.Contains(joined.Present(), Key("left", 1)) {
		t.Errorf("it has run services since it left, and the roster is %s", joined.Encode())
	}
	back.Idle = true
	if joined := r.Admit(back, 300).Merge(after); voids(joined) || joined.Knows("also forgotten") || len(joined.IncarnationsOf("left")) != 1 || joined.IncarnationsOf("left")[0].Since != 301 {
		t.Errorf("it has run nothing since it left, and the roster is %s", joined.Encode())
	}
}

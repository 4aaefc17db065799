package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// The agent of b falls silent at 100, before the horizon. Its machine restarts at 800, and runs nothing from then on.
func TestAHostThatRestartsStillStandsInTheWayOfWhatItRanBefore(t *testing.T) {
	running := func(name string) format.Report {
		return format.Report{Process: format.Process{ID: 9, Name: name}, Next: 1}
	}
	r := roster.Roster{}.Admit(roster.Applicant{Host: "a", Incarnation: 1}, 0).Admit(roster.Applicant{Host: "b", Incarnation: 1}, 0).Fence("b", 100)
	r = r.Admit(roster.Applicant{Host: "b", Incarnation: 2, Asked: 800, Predecessors: []uint64{1}}, 799).Close(1000)
	m := seal.Manifest{Cluster: "us", Roster: r, Stored: map[string]int64{"a": 1000, "b": 1000}}
	m.Chains = map[string]int64{roster.Key("a", 1): 1000, roster.Key("b", 1): 100, roster.Key("b", 2): 1000}
	for name, stands := range map[string]bool{"booking-2": true, "mailer": false} {
		verdict := seal.Judge(seal.Evidence{Horizon: 300, RunUp: 10_000, Manifests: []seal.Manifest{m}, Summaries: []*format.Summary{
			{Host: "a", Cluster: "us", Incarnation: 1, Since: 1, Time: 1000},
			{Host: "b", Cluster: "us", Incarnation: 2, Since: 800, Time: 1000},
		}})
		verdict.Name(&format.Summary{Host: "a", Cluster: "us", Reports: []format.Report{{Process: format.Process{ID: 8, Name: "booking-1", Host: "a", Cluster: "us"}}}})
		isAbsent := func() bool {
			return slices.Contains(verdict.Only(seal.Selection{"booking-*"}).Span(500, 600).Absent, "b")
		}
		want := []seal.Last{{Host: hostid.ID{Cluster: "us", Name: "b"}, Time: 100}}
		if unnamed := verdict.Unnamed(500, 600); !isAbsent() || !slices.Equal(unnamed, want) {
			t.Fatalf("with no word of what it ran, it is absent: %v; and these are asked for: %v", isAbsent(), unnamed)
		}
		last := running(name)
		last.Host, last.Cluster = "b", "us"
		verdict.Name(&format.Summary{Host: "b", Cluster: "us", Incarnation: 1, Since: 99, Time: 100, Reports: []format.Report{last}})
		if isAbsent() != stands {
			t.Errorf("if it ran %s, it is absent: %v", name, isAbsent())
		}
	}
}

func TestOneClustersServiceDoesNotUnnameAnothers(t *testing.T) {
	const name = format.ServicePrefix + "db.shop"
	own := must.Get(format.ParseEndpoint("10.96.0.51"))
	for _, address := range []string{"10.97.0.51", "10.96.0.51"} {
		us := seal.Manifest{Cluster: "us", Roster: roster.Roster{}.NamePeer(name, own, false, 10)}
		eu := seal.Manifest{Cluster: "eu", Roster: roster.Roster{}.NamePeer(name, must.Get(format.ParseEndpoint(address)), false, 20).WithdrawPeerName(name, 30)}
		eu.Others = map[string]seal.Sighting{"us": us.Sighting()}
		if names := seal.PeerNames([]seal.Manifest{us, eu}); names.Lookup(own, 40) != name {
			t.Errorf("once eu has deleted its own at %s, the names are %+v", address, names)
		}
		if names := seal.PeerNames([]seal.Manifest{eu}); (names.Lookup(own, 40) == "") != (address == "10.96.0.51") {
			t.Errorf("with us retired, and a withdrawal of %s, the names are %+v", address, names)
		}
	}
}

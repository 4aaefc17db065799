package seal_test

import (
	"net/netip"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// join admits an incarnation from an address.
func (f *fleet) join(host string, incarnation uint64, address string, now int64, claimed ...string) {
	f.Roster = f.Roster.Admit(roster.Applicant{Host: host, Incarnation: incarnation, Asked: now + 1, Address: address, Claimed: claimed}, now)
}

func TestAnAnswerFromAHostThatIsOffTheRosterIsPartial(t *testing.T) {
	answer := format.Peer{Address: "10.0.0.1", From: 500, To: 600, Answered: true}
	for name, c := range map[string]struct {
		change func(*fleet, *format.Peer)
		want   seal.State
	}{
		"it has left":            {func(*fleet, *format.Peer) {}, seal.Partial},
		"its second address":     {func(_ *fleet, p *format.Peer) { p.Address = "10.1.0.1" }, seal.Partial},
		"a range that holds it":  {func(_ *fleet, p *format.Peer) { p.Address = "10.0.0.0/24" }, seal.Partial},
		"another host claims it": {func(f *fleet, _ *format.Peer) { f.join("b", 1, "10.0.0.2", 200, "10.0.0.1") }, seal.Partial},
		"another address":        {func(_ *fleet, p *format.Peer) { p.Address = "10.0.0.3" }, seal.Sealed},
		"it was only written to": {func(_ *fleet, p *format.Peer) { p.Answered = false }, seal.Sealed},
		"another host has it":    {func(f *fleet, _ *format.Peer) { f.join("b", 1, "10.0.0.1", 200) }, seal.Sealed},
		"it was released":        {func(f *fleet, _ *format.Peer) { f.Roster = f.Roster.Release("a", 200) }, seal.Sealed},
	} {
		t.Run(name, func(t *testing.T) {
			f, peer := newFleet(), answer
			f.join("a", 1, "10.0.0.1", 0, "10.1.0.1")
			f.join("b", 1, "10.0.0.2", 0)
			f.say("a", 1, 100)
			f.Roster = f.Roster.Remove("a", 100, true)
			c.change(f, &peer)
			f.say("b", 1, 900).Peers = []format.Peer{peer}
			f.want(t, 2, 499, seal.Sealed)
			f.want(t, 500, 600, c.want)
			f.want(t, 601, 900, seal.Sealed)
		})
	}
}

func TestADeclaredHostIsAbsentUntilItJoins(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 900).Peers = []format.Peer{{Address: "10.4.0.7", From: 800, To: 810, Answered: true}}
	f.Roster = f.Roster.Declare("b", []netip.Prefix{netip.MustParsePrefix("10.4.0.0/24")}, 99)
	f.want(t, 2, 100, seal.Sealed)
	f.want(t, 101, 900, seal.Partial)

	f.join("b", 1, "", 399)
	f.say("b", 400, 600)
	f.want(t, 101, 400, seal.Partial)
	f.want(t, 401, 600, seal.Sealed)

	f.Roster = f.Roster.Amend(f.Roster.Remove("b", 600, true)) // a recorder's decision does not drop it
	f.want(t, 701, 799, seal.Partial)
	f.Roster = f.Roster.Dismiss("b", 700)
	f.want(t, 701, 799, seal.Sealed)
	f.want(t, 800, 810, seal.Partial)
}

func TestASilentMachineIsNotTakenAsReplacedByAnotherOfItsName(t *testing.T) {
	twins := func(next roster.Applicant) *fleet {
		f := newFleet("b")
		f.join("a", 1, "10.0.0.1", 0)
		f.say("a", 1, 90, born(8, "a", 10, 90)) // its agent is then paused, and its process runs on
		next.Host, next.Incarnation, next.Asked = "a", 2, 100
		f.Roster = f.Roster.Admit(next, 100)
		f.sayAs("a", 2, 150, 900).Lost = "the host restarted"
		f.say("b", 1, 900)
		return f
	}
	f := twins(roster.Applicant{Address: "10.0.0.2"})
	f.want(t, 200, 900, seal.Open)
	silent := f.Roster.IncarnationsOf("a")[0]
	silent.Fenced = 90
	f.Roster = f.Roster.Merge(roster.Roster{Incarnations: []roster.Incarnation{silent}}).EndFenced("a", 500)
	f.want(t, 200, 500, seal.Partial)
	f.want(t, 501, 900, seal.Sealed)

	twins(roster.Applicant{Address: "10.0.0.1"}).want(t, 200, 900, seal.Sealed)

	// One with its data folder is taken for the same machine, unless the old address still answers.
	f = twins(roster.Applicant{Address: "10.0.0.2", Succeeds: 1})
	f.want(t, 200, 900, seal.Sealed)
	f.say("b", 900, 950).Peers = []format.Peer{{Address: "10.0.0.1", From: 910, To: 920, Answered: true}}
	f.sayAs("a", 2, 900, 950)
	f.want(t, 910, 920, seal.Partial)
}

func TestAClonedIncarnationIsAHoleUntilItIsReplaced(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 600)
	f.Roster = f.Roster.Merge(roster.Roster{Incarnations: []roster.Incarnation{{Host: "a", ID: 1, Since: 1, Cloned: 300}}})
	f.want(t, 2, 299, seal.Sealed)
	f.want(t, 300, 600, seal.Broken)
	f.join("a", 2, "", 600)
	f.sayAs("a", 2, 650, 900).Lost = "the host restarted"
	f.want(t, 651, 900, seal.Sealed)
	if got := f.Disproved(); !slices.Equal(got, seal.Stretches{{From: 300, To: 601}}) {
		t.Errorf("the stored seals of %v are doubted", got)
	}
}

func TestAWriteThatIsHoursAheadBlocksOnlyASpoolOfAnEarlierBoot(t *testing.T) {
	const hour = 3600 * second
	for inherited, want := range map[bool]seal.State{false: seal.Sealed, true: seal.Broken} {
		f := newFleet("a", "b")
		f.say("a", 1, 2*hour, born(8, "a", hour, hour+100)).Inherited = inherited
		f.say("b", 1, 2*hour).Unfollowed = []format.Unfollowed{{Sender: 8, Seq: 5, From: 200, Stamp: hour + 50}}
		f.Roster = f.Roster.Close(2 * hour)
		f.want(t, 2, hour-1, seal.Sealed)
		f.want(t, hour+10, hour+20, want)
	}
}

package seal_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// join admits an incarnation that has an address.
func (f *fleet) join(host string, incarnation uint64, address string, now int64, predecessors ...uint64) {
	f.Roster = f.Roster.Admit(roster.Applicant{Host: host, Incarnation: incarnation, Asked: now + 1, Addresses: []string{address}, Predecessors: predecessors}, now)
}

// talk stores a host's summary of all its time, with its addresses and its untagged traffic from 500 through 600.
func (f *fleet) talk(host string, addresses []string, peers ...format.Peer) *format.Summary {
	s := f.say(host, 1, 900)
	s.ListsAddresses, s.Addresses = true, addresses
	for _, p := range peers {
		p.From, p.To, p.Outside = 500, 600, true
		s.Peers = append(s.Peers, p)
	}
	return s
}

func (f *fleet) name(t *testing.T, name, address string, now int64) {
	e, err := format.ParseEndpoint(address)
	must.Do(t, err)
	f.Roster = f.Roster.NamePeer(name, e, false, now)
}

func (f *fleet) wantPeers(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, p := range f.judge(0).Peers(0, 60*second) {
		got = append(got, strings.TrimSpace(fmt.Sprint(p.Address, " ", p.State, " ", p.Name)))
	}
	if !slices.Equal(got, want) {
		t.Errorf("the peers are %q, want %q", got, want)
	}
}

func read(ports ...uint16) (list []format.Connection) {
	for _, port := range ports {
		list = append(list, format.Connection{ClientPort: port, Read: true})
	}
	return list
}

func TestAHostThatNeverJoinedKeepsItsTrafficFromBeingSealed(t *testing.T) {
	f := newFleet("a")
	f.talk("a", []string{"10.0.0.1"}, format.Peer{Address: "10.0.0.2", Connections: read(40000)})
	f.want(t, 2, 499, seal.Sealed)
	f.want(t, 500, 600, seal.Partial)
	f.want(t, 601, 900, seal.Sealed)
	f.wantPeers(t, "10.0.0.2 unknown")

	// Its joining vouches for nothing earlier.
	f.join("b", 1, "10.0.0.2", 699)
	late := f.say("b", 700, 900)
	late.ListsAddresses, late.Addresses = true, []string{"10.0.0.2"}
	f.want(t, 500, 600, seal.Partial)
	f.want(t, 601, 900, seal.Sealed)
}

func TestEveryPeerIsRecordedOutsideOrUnknown(t *testing.T) {
	database := format.Peer{Address: "10.0.0.9", Port: 5432, Connections: read(40000)}
	for name, c := range map[string]struct {
		peer  format.Peer
		named string
		want  string
	}{
		"public":                 {format.Peer{Address: "8.8.8.8", Public: true}, "", "8.8.8.8 outside"},
		"loopback":               {format.Peer{Address: "127.0.0.1", Port: 6379}, "", "127.0.0.1:6379 outside"},
		"on its own machine":     {format.Peer{Address: "10.0.0.1", Port: 6379}, "", "10.0.0.1:6379 outside"},
		"on another host":        {format.Peer{Address: "10.0.0.2"}, "", "10.0.0.2 outside"},
		"private":                {database, "", "10.0.0.9:5432 unknown"},
		"only written to":        {format.Peer{Address: "10.0.0.9", Port: 8125, Connections: []format.Connection{{ClientPort: 1}}}, "", "10.0.0.9:8125 unknown"},
		"named":                  {database, "10.0.0.9:5432", "10.0.0.9:5432 outside db"},
		"named by a range":       {database, "10.0.0.0/24", "10.0.0.9:5432 outside db"},
		"named at another port":  {database, "10.0.0.9:80", "10.0.0.9:5432 unknown"},
		"a range, named in part": {format.Peer{Address: "10.0.0.0/16"}, "10.0.0.0/24", "10.0.0.0/16 unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet("a", "b")
			f.talk("a", []string{"10.0.0.1"}, c.peer)
			f.talk("b", []string{"10.0.0.2"})
			if c.named != "" {
				f.name(t, "db", c.named, 800) // after the traffic
			}
			f.wantPeers(t, c.want)
			f.want(t, 500, 600, map[bool]seal.State{true: seal.Partial, false: seal.Sealed}[strings.HasSuffix(c.want, "unknown")])
		})
	}
}

func (f *fleet) route(name, address string, now int64) {
	f.Roster = f.Roster.NamePeer(name, must.Get(format.ParseEndpoint(address)), true, now)
}

func backends(addresses ...string) (list []format.Backend) {
	for _, address := range addresses {
		list = append(list, format.Backend{Address: must.Get(format.ParseEndpoint(address)), Read: true})
	}
	return list
}

func TestATranslatedAddressIsSealedOnlyIfItIsProvedOrDeclared(t *testing.T) {
	for name, source := range map[string]string{"DNAT": "10.244.0.5", "DNAT and SNAT": "10.0.0.1"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet("a", "b")
			dialled := &f.talk("a", []string{"10.0.0.1", "10.244.0.5"}, format.Peer{Address: "10.96.0.1", Port: 80, Connections: read(40000)}).Peers[0]
			f.talk("b", []string{"10.0.0.2"}, format.Peer{Address: source, Connections: read(40000)})
			if source == "10.0.0.1" {
				f.wantPeers(t, "10.0.0.1 inside", "10.96.0.1:80 unknown")
			} else {
				f.wantPeers(t, "10.96.0.1:80 unknown", "10.244.0.5 inside")
			}
			f.want(t, 500, 600, seal.Partial) // a recorded server has its port and time, as it might have a stranger's

			dialled.Backends = backends("10.0.0.2:8080")
			f.want(t, 500, 600, seal.Sealed)
			if table := f.judge(0).PeerTable(0, 60*second); !table.Routes[dialled.Endpoint()] || len(table.Outside) > 0 {
				t.Errorf("the window is told %+v", table)
			}

			// The same address also leads to a machine that has not enrolled.
			dialled.Backends = backends("10.0.0.2:8080", "10.0.0.3:8080")
			f.want(t, 500, 600, seal.Partial)
			f.name(t, "legacy", "10.0.0.3:8080", 800)
			f.want(t, 500, 600, seal.Sealed)

			dialled.Backends = nil
			f.route("services", "10.96.0.0/12", 800)
			f.want(t, 500, 600, seal.Sealed)
			if table := f.judge(0).PeerTable(0, 60*second); !table.Routes[dialled.Endpoint()] || len(table.Outside) > 0 {
				t.Errorf("once it is declared, the window is told %+v", table)
			}
		})
	}
}

func TestAConnectionStaysWithTheHostThatHadItsAddress(t *testing.T) {
	const later = 100 * second
	for name, c := range map[string]struct {
		openBy        int64
		read, removed bool
		want          seal.State
	}{
		"an ended pod's bytes are read late":      {openBy: 50, read: true, want: seal.Sealed},
		"it was opened after the pod had ended":   {openBy: later - 1, read: true, want: seal.Partial},
		"it is a datagram":                        {read: true, want: seal.Partial},
		"a host that was removed is written to":   {openBy: 50, removed: true, want: seal.Sealed},
		"a host that was removed goes on sending": {openBy: 50, read: true, removed: true, want: seal.Partial},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet("a", "b")
			pod := f.say("a", 1, 100)
			pod.ListsAddresses, pod.Addresses = true, []string{"10.244.0.5"}
			if c.removed {
				f.Roster = f.Roster.Remove("a", 100, true)
			} else {
				f.say("a", 100, 2*later).ListsAddresses = true
			}
			b := f.say("b", 1, 2*later)
			b.ListsAddresses, b.Peers = true, []format.Peer{{
				Address: "10.244.0.5", From: later, To: later + 1, Outside: true, OpenBy: c.openBy, Connections: []format.Connection{{ClientPort: 40000, Read: c.read}},
			}}
			f.Roster = f.Roster.Close(2 * later)
			f.want(t, later, later+1, c.want)
		})
	}
}

func TestAnUnknownPeerDoesNotWithdrawAStoredSeal(t *testing.T) {
	f := newFleet("a")
	f.talk("a", nil, format.Peer{Address: "10.96.0.1", Port: 80, Connections: read(40000)})
	f.sealed = seal.Stretches{{From: 2, To: 550}}
	f.want(t, 500, 550, seal.Sealed)
	f.want(t, 551, 600, seal.Partial)
}

func TestAnAddressIsAHostsOnlyWhileItIsEnrolled(t *testing.T) {
	f := newFleet("b")
	f.join("a", 1, "10.0.0.1", 0)
	gone := f.say("a", 1, 100)
	gone.ListsAddresses, gone.Addresses = true, []string{"10.0.0.1", "10.244.0.5"}
	f.talk("b", nil, format.Peer{Address: "10.0.0.1"}, format.Peer{Address: "10.244.0.5"})
	f.wantPeers(t, "10.0.0.1 inside", "10.244.0.5 inside") // it is silent, and awaited

	f.Roster = f.Roster.Remove("a", 100, true)
	f.want(t, 101, 499, seal.Sealed)
	f.want(t, 500, 600, seal.Partial)

	// The network has given the addresses to machines that are not recorded.
	f.name(t, "batch", "10.0.0.0/8", 800)
	f.want(t, 500, 600, seal.Sealed)
}

func TestAWithdrawnNameStillHoldsForEarlierTime(t *testing.T) {
	f := newFleet("a")
	f.talk("a", nil, format.Peer{Address: "10.0.0.9"})
	f.name(t, "db", "10.0.0.9", 100)
	f.Roster = f.Roster.WithdrawPeerName("db", 550)
	f.want(t, 500, 550, seal.Sealed)
	f.want(t, 551, 600, seal.Partial)
}

func TestTheTimeOfAnOlderAgentIsSealedAsItWas(t *testing.T) {
	f := newFleet("a")
	f.talk("a", nil, format.Peer{Address: "10.0.0.9"}).ListsAddresses = false
	f.want(t, 500, 600, seal.Sealed)
}

func TestADeclaredHostIsAbsentUntilItJoins(t *testing.T) {
	f := newFleet("a")
	a := f.say("a", 1, 900)
	a.ListsAddresses, a.Peers = true, []format.Peer{{Address: "10.4.0.7", From: 450, To: 460, Outside: true}, {Address: "10.4.0.7", From: 800, To: 810, Outside: true}}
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
	f := twins(roster.Applicant{Addresses: []string{"10.0.0.1"}})
	f.want(t, 200, 900, seal.Open)
	silent := f.Roster.IncarnationsOf("a")[0]
	silent.Fenced = 90
	f.Roster = f.Roster.Merge(roster.Roster{Incarnations: []roster.Incarnation{silent}}).EndSilent("a", nil, 0, 500)
	f.want(t, 200, 500, seal.Partial)
	f.want(t, 501, 900, seal.Sealed)

	// One that names it as its predecessor ends it. If it was wrong, the old machine's traffic is that of an unknown peer.
	f = twins(roster.Applicant{Addresses: []string{"10.0.0.2"}, Predecessors: []uint64{1}})
	f.want(t, 200, 900, seal.Sealed)
	b := f.say("b", 900, 950)
	b.ListsAddresses, b.Peers = true, []format.Peer{{Address: "10.0.0.1", From: 910, To: 920, Outside: true}}
	f.sayAs("a", 2, 900, 950)
	f.want(t, 910, 920, seal.Partial)
}

func TestAClonedIncarnationIsAHoleUntilItIsReplaced(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 600)
	f.Roster = f.Roster.Merge(roster.Roster{Incarnations: []roster.Incarnation{{Host: "a", ID: 1, Since: 1, Cloned: 300}}})
	f.want(t, 2, 299, seal.Sealed)
	f.want(t, 300, 600, seal.Broken)
	f.join("a", 2, "", 600, 1)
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

func TestAWindowIsToldWhichPeersMayBeRecorded(t *testing.T) {
	f := newFleet("a", "b")
	f.join("silent", 1, "10.0.0.3", 0)
	f.name(t, "balancer", "10.96.0.0/16", 100)
	opened := func(port uint16, digest uint32) format.Connection {
		return format.Connection{ClientPort: port, Read: true, Opening: digest}
	}
	f.talk("a", []string{"10.0.0.1"},
		format.Peer{Address: "10.0.0.2", Port: 53, Connections: read(40000)},
		format.Peer{Address: "10.96.0.1", Port: 80, Connections: []format.Connection{opened(40001, 7)}})
	f.talk("b", []string{"10.0.0.2"},
		format.Peer{Address: "10.0.0.1", Connections: read(40000)},
		format.Peer{Address: "10.96.0.2", Connections: []format.Connection{opened(500, 7), opened(501, 8)}},
		format.Peer{Address: "10.0.0.3", Connections: read(40000)},
		format.Peer{Address: "10.0.0.4", Connections: read(40000)})
	table := f.judge(0).PeerTable(0, 60*second)
	want := "map[a:map[10.0.0.2:53:[40000] 10.96.0.1:80:[40001]] b:map[10.0.0.1:[40000] 10.96.0.2:[500 501]]] map[10.0.0.3:true 10.0.0.4:true] map[10.96.0.2:true]"
	if got := fmt.Sprint(table.Recorded, table.Unknown, table.Outside); got != want {
		t.Errorf("the recorded, unknown and outside peers are\n%s, and not\n%s", got, want)
	}
}

func TestAWithdrawalEndsTheCopiesOfANameInClustersThatAreGone(t *testing.T) {
	f, retired := newFleet("a"), newFleet()
	f.talk("a", nil, format.Peer{Address: "10.0.0.9"})
	f.name(t, "db", "10.0.0.9", 100)
	retired.name(t, "db", "10.0.0.9", 101)
	retired.name(t, "db", "10.0.0.0/24", 102)
	f.Others = map[string]seal.Sighting{"eu": retired.Sighting()}
	f.Roster = f.Roster.WithdrawPeerName("db", 550)
	f.want(t, 500, 550, seal.Sealed)
	f.want(t, 551, 600, seal.Partial)

	f.name(t, "db", "10.0.0.9", 550)
	f.want(t, 500, 600, seal.Sealed)
}

func TestAWindowIsToldWhichHostsDialledAnUnknownServer(t *testing.T) {
	f := newFleet("matched", "divided", "calls", "server")
	dial := func(host, address string, opening uint32) {
		f.talk(host, []string{address}, format.Peer{Address: "10.96.0.1", Port: 80, Connections: []format.Connection{{ClientPort: 40000, Read: true, Opening: opening}}})
	}
	dial("matched", "10.0.0.1", 7)
	dial("divided", "10.0.0.2", 8) // its first write was not read as one
	dial("calls", "10.0.0.3", 0)   // its messages have headers
	f.talk("server", []string{"10.0.0.4"}, format.Peer{Address: "10.96.0.2", Connections: []format.Connection{
		{ClientPort: 500, Read: true, Opening: 7}, {ClientPort: 501, Read: true, Opening: 9},
	}})
	if got := fmt.Sprint(f.judge(0).PeerTable(0, 60*second).Untraced); got != "map[divided:true]" {
		t.Errorf("the hosts are %s", got)
	}
}

// Pods have ports of their own, so connections that have nothing to do with each other often share one.
func TestASharedPortCastsNoDoubtThatAHeaderOrADeclarationRulesOut(t *testing.T) {
	desk, node := must.Get(format.ParseEndpoint("10.96.0.9:80")), must.Get(format.ParseEndpoint("10.0.0.1"))
	for _, headed := range []bool{true, false} {
		call := []format.Connection{{ClientPort: 40000, Read: true, HTTP: true, Headed: headed}}
		served := []format.Connection{{ClientPort: 40000, Read: true, HTTP: true, Opening: 7}}
		f := newFleet("a", "b")
		f.name(t, "desk", desk.String(), 1)
		f.talk("a", []string{"10.0.0.1"}, format.Peer{Address: "10.96.0.9", Port: 80, Connections: call})
		f.talk("b", []string{"10.0.0.2"}, format.Peer{Address: "10.0.0.1", Connections: served})
		table := f.judge(0).PeerTable(2, 900)
		if table.MayBeRecorded("a", desk, 40000) {
			t.Error("a declared endpoint may be recorded")
		}
		if !table.MayBeRecorded("b", node, 40000) || table.MayBeUnnamed("b", node, 40000) == headed {
			t.Errorf("if every recorded request has a header (%v), the table is %+v", headed, table)
		}
	}
}

func TestAConnectionOutlivesItsService(t *testing.T) {
	for _, c := range []struct {
		name   string
		openBy int64
		want   seal.State
	}{{format.ServicePrefix + "rates", 200, seal.Sealed}, {format.ServicePrefix + "rates", 400, seal.Partial}, {format.ServicePrefix + "rates", 0, seal.Partial}, {"rates", 200, seal.Partial}} {
		f := newFleet("a")
		f.talk("a", nil, format.Peer{Address: "10.96.0.71", Port: 80, OpenBy: c.openBy, Connections: read(40000)})
		f.name(t, c.name, "10.96.0.71", 100)
		f.Roster = f.Roster.WithdrawPeerName(c.name, 300)
		f.want(t, 500, 600, c.want)
	}
}

package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// A fleet is hand-written evidence of one cluster, whose hosts joined at time 1.
type fleet struct {
	seal.Manifest
	summaries []*format.Summary
	sealed    seal.Stretches
}

func newFleet(hosts ...string) *fleet {
	f := &fleet{Manifest: seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Chains: map[string]int64{}}}
	for _, host := range hosts {
		f.Roster = f.Roster.Admit(roster.Applicant{Host: host, Incarnation: 1, Asked: 1}, 0)
	}
	return f
}

// say stores a summary of a host's first incarnation.
func (f *fleet) say(host string, since, time int64, reports ...format.Report) *format.Summary {
	return f.sayAs(host, 1, since, time, reports...)
}

func (f *fleet) sayAs(host string, incarnation uint64, since, time int64, reports ...format.Report) *format.Summary {
	s := &format.Summary{Host: host, Cluster: "us", Incarnation: incarnation, Since: since, Time: time, Reports: reports}
	f.summaries = append(f.summaries, s)
	f.Stored[host], f.Chains[roster.Key(host, incarnation)] = max(f.Stored[host], time), time
	return s
}

func (f *fleet) judge(horizon int64) *seal.Verdict {
	m := f.Manifest
	m.Roster = m.Roster.Close(1000)
	return seal.Judge(seal.Evidence{
		Manifests: []seal.Manifest{m}, Horizon: horizon, RunUp: runUp, Sealed: f.sealed,
		Summaries: slices.DeleteFunc(slices.Clone(f.summaries), func(s *format.Summary) bool { return s.Time < horizon }),
	})
}

func (f *fleet) want(t *testing.T, from, to int64, state seal.State) {
	t.Helper()
	if span := f.judge(0).Span(from, to); span.State != state {
		t.Errorf("got %+v, want it %v", span, state)
	}
}

// born is the first report of a process, with events 0 to 9 between two times.
func born(id format.ProcessID, host string, from, to int64, heard ...format.Heard) format.Report {
	return format.Report{
		Process: format.Process{ID: id, Name: "p" + id.String(), Host: host, Cluster: "us"}, Next: 10, Latest: to,
		Images: []format.Image{{Seq: 1, Pieces: []format.Hash{{1}}}},
		Runs:   []format.Run{{From: from, To: from}, {First: 1, Last: 9, From: from + 1, To: to, Segment: 1, Epoch: 1, Heard: heard}},
	}
}

// idle is a later report, with no events.
func idle(r format.Report) format.Report {
	return format.Report{Process: r.Process, Next: r.Next, Latest: r.Latest}
}

func TestLostEventsArePlacedByTheirOwnStamps(t *testing.T) {
	f, p := newFleet("a"), born(7, "a", 10, 400) // its stamps are 300 ahead
	f.say("a", 1, 100, p)
	p.Next, p.Latest = 20, 500
	f.say("a", 200, 210, idle(p)).Lost = "the spool was lost"
	f.say("a", 210, 220, idle(p))
	f.say("a", 220, 900, idle(p))
	f.want(t, 450, 460, seal.Broken)
	f.want(t, 501, 900, seal.Sealed)
}

func TestALogThatJustStopsEndsInAHole(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 100, born(7, "a", 10, 400))
	f.say("a", 110, 900).Lost = "the host restarted"
	f.want(t, 390, 410, seal.Broken)
	f.want(t, 500, 900, seal.Sealed)
}

func TestAHostCannotFillTheHoleOfAnother(t *testing.T) {
	for _, claimed := range []string{"a", "b"} {
		f, p := newFleet("a", "b"), born(7, "b", 10, 90)
		f.say("b", 1, 100, p)
		hole := format.Hole{First: 10, Last: 19, From: 110, To: 190, Cause: "its ring was full"}
		f.say("b", 100, 200, format.Report{Process: p.Process, Next: 20, Runs: []format.Run{{First: 10, Last: 19, From: 110, To: 190, Hole: &hole}}})
		p.Host = claimed
		f.say("a", 1, 200, format.Report{Process: p.Process, Next: 20, Runs: []format.Run{{First: 10, Last: 19, From: 110, To: 190, Segment: 1, Epoch: 1}}})
		f.want(t, 120, 180, seal.Broken)
		if span := f.judge(0).Span(20, 80); span.State == seal.Sealed {
			t.Errorf("a log that two hosts claim is sealed: %+v", span)
		}
	}
}

func TestAKeptReadOfALaterWriteIsRefused(t *testing.T) {
	f, reader := newFleet("a", "b"), born(7, "a", 10, 90, format.Heard{Sender: 8, Highest: 5})
	f.say("a", 1, 900, reader)
	f.say("b", 1, 900, born(8, "b", 500, 600))
	f.want(t, 10, 90, seal.Broken)
}

// A host that was behind hands over a segment with old stamps under a late promise. The time of those
// stamps is before the horizon, so the disorder of that time was not seen to cover them.
func TestARunUpFromBeforeTheHorizonMayBeOutOfOrder(t *testing.T) {
	f, p := newFleet("a"), born(7, "a", 200, 210)
	f.say("a", 1, 100)
	leap := f.say("a", 800, 800, p)
	leap.Lost, leap.LostCode = "any text", format.CodeClockBehind
	f.say("a", 800, 900, format.Report{Process: p.Process, Next: 20, Runs: []format.Run{{First: 10, Last: 19, From: 810, To: 890, Segment: 1, Epoch: 1}}})
	if v := f.judge(700); v.Span(820, 880).State == seal.Sealed || !v.WantsEarlier(820, 880) {
		t.Errorf("from a late horizon, got %+v", v.Span(820, 880))
	}
	f.want(t, 820, 880, seal.Broken)
}

func TestEachMachineOfOneNameIsAwaited(t *testing.T) {
	f := newFleet("a")
	f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 100, Predecessors: []uint64{1}}, 100)
	f.say("a", 1, 90)
	f.sayAs("a", 2, 150, 900).Lost = "the host restarted"
	f.want(t, 200, 900, seal.Sealed) // the second has named the first as its predecessor

	f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 1, Asked: 110}, 110)
	f.say("a", 90, 300)
	f.want(t, 200, 300, seal.Sealed)
	f.want(t, 301, 900, seal.Open)
	f.want(t, 110, 140, seal.Broken) // nor does the first vouch for the second
}

func TestARemovedHostIsNotAwaitedUnlessItRunsOn(t *testing.T) {
	removed := func(heard ...format.Heard) *fleet {
		f := newFleet("a", "b")
		f.say("a", 1, 100, born(8, "a", 10, 90))
		f.say("b", 1, 900, born(7, "b", 500, 600, heard...))
		f.Roster = f.Roster.Remove("a", 300, false)
		return f
	}
	f := removed()
	f.want(t, 101, 300, seal.Partial)
	f.want(t, 301, 900, seal.Sealed)

	removed(format.Heard{Sender: 8, Highest: 50}).want(t, 500, 600, seal.Partial)
	removed(format.Heard{Sender: 9, Highest: 50}).want(t, 500, 600, seal.Partial)
	removed(format.Heard{Sender: 8, Highest: 50, FirstNeeded: 50, LastNeeded: 50}).want(t, 500, 600, seal.Broken)
}

func TestARemovedHostWhoseLastSummaryIsALossLeavesNothingOpen(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 100)
	f.say("a", 200, 200).Lost = "the host restarted"
	f.say("b", 1, 900)
	f.want(t, 101, 200, seal.Open)
	f.Roster = f.Roster.Fence("a", 200).Remove("a", 300, false)
	f.want(t, 2, 100, seal.Sealed)
	f.want(t, 101, 200, seal.Broken)
	f.want(t, 301, 900, seal.Sealed)
}

func TestTimeInWhichClustersDisagreedIsAHole(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 900)
	f.NoteSplit("eu", 500+5*second, 500)
	f.want(t, 2, 900, seal.Sealed)
	f.NoteSplit("eu", 500+120*second, 500)
	f.Manifest = seal.Manifest{Cluster: "us"}.Merge(f.Manifest)
	f.want(t, 2, 499, seal.Sealed)
	f.want(t, 500, 900, seal.Broken)
	f.want(t, 120*second, 120*second, seal.Broken)
}

func TestClustersThatDisagreeTakeBackNothingFromBeforeTheLeap(t *testing.T) {
	const seen, lastRight, now = 10 * second, 60 * second, 70 * second
	for name, c := range map[string]struct {
		cuts []int64 // of the other cluster, since it was last seen
		from int64
	}{
		"it leapt":                   {[]int64{20 * second, 35 * second, 50 * second, lastRight, 180 * second}, lastRight + 1},
		"it leapt twice":             {[]int64{20 * second, 50 * second, lastRight, 180 * second}, seen + 15*second + 1},
		"it ran fast":                {[]int64{25 * second, 40 * second, 55 * second, 70 * second, 85 * second, 100 * second}, seen + 15*second + 1},
		"it ran fast, and was ahead": {[]int64{25 * second, 40 * second, 55 * second, 70 * second, 85 * second, 105 * second}, seen + 15*second + 1},
	} {
		var theirs, ours seal.Manifest
		theirs.Roster.Through = seen
		ours.Others = map[string]seal.Sighting{"eu": theirs.Sighting()}
		for _, cut := range c.cuts {
			theirs.NoteCut(cut)
			theirs.Roster.Through = cut
		}
		ours.NoteSplit("eu", theirs.Roster.Through, now, seal.Manifest{}.Merge(theirs).Leaps...)
		if got := ours.Disproved(); len(got) != 1 || got[0].From != c.from {
			t.Errorf("%s: %v is doubted, and it should begin at %d", name, got, c.from)
		}
	}
}

func TestTheCausesOfAnUnfollowedWriteAreInNoWindow(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 900, born(8, "a", 500, 600)) // its clock was 400 ahead
	reader := f.say("b", 1, 900)
	f.want(t, 500, 600, seal.Sealed)
	reader.Unfollowed = []format.Unfollowed{{Sender: 8, Seq: 5, From: 200, Stamp: 550}}
	f.want(t, 2, 499, seal.Sealed)
	f.want(t, 510, 520, seal.Broken)
	f.want(t, 560, 600, seal.Broken) // its run-up would hold them
	reader.Unfollowed[0].Seq = 0
	f.want(t, 500, 600, seal.Sealed)
}

func TestAWindowLacksAFencedClusterAsAWhole(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 900)
	f.Others = map[string]seal.Sighting{"eu": {Roster: roster.Roster{}.Join("b", 0).Close(100), Fenced: 200}}
	f.Roster = f.Roster.Close(900)
	v := seal.Judge(seal.Evidence{Manifests: []seal.Manifest{f.Manifest, {Cluster: "eu"}}, Summaries: f.summaries})
	if got := v.Lacks(v.Span(300, 400)); !slices.Equal(got, []string{"b", "eu"}) {
		t.Errorf("it lacks only %q", got)
	}
}

func TestAHoleFromAnUnknownSenderAsksForLaterEvidence(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 900, born(7, "a", 10, 90, format.Heard{Sender: 8, Highest: 5, FirstNeeded: 5, LastNeeded: 5}))
	if v := f.judge(0); v.Span(10, 90).State != seal.Broken || !v.WantsLater(10, 90) {
		t.Errorf("got %+v, as a last word", v.Span(10, 90))
	}
}

// An agent cannot count what a process lost before it died in a hole, so a read may name a write
// beyond the exit. From a late horizon, only the exit is seen.
func TestAReadBeyondAnExitAsksHowThatLogEnded(t *testing.T) {
	hole := &format.Hole{First: 10, Last: 10, From: 30, To: 90, Cause: "its ring was full"}
	for ending, want := range map[*format.Hole]seal.State{hole: seal.Sealed, nil: seal.Broken} {
		f, sender := newFleet("a", "b"), born(8, "b", 10, 20)
		f.say("a", 1, 100)
		f.say("a", 100, 900, born(7, "a", 810, 890, format.Heard{Sender: 8, Highest: 50}))
		sender.Next, sender.Exited = 12, true
		sender.Runs = append(sender.Runs, format.Run{First: 10, Last: 11, From: 30, To: 90, Hole: ending})
		f.say("b", 1, 100, sender)
		f.say("b", 100, 750, format.Report{Process: sender.Process, Next: 12, Exited: true})
		f.say("b", 750, 760)
		f.say("b", 760, 900)
		if v := f.judge(700); v.Span(820, 880).State == seal.Sealed || !v.WantsEarlier(820, 880) {
			t.Errorf("from a late horizon, got %+v", v.Span(820, 880))
		}
		f.want(t, 820, 880, want)
	}
}

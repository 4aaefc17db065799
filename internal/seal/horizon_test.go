package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// Another cluster has seen a later manifest of this one, or this one's came from a recorder of 0.3, which stores no horizon.
func TestAHorizonThatOnlyAnotherClusterKnowsDropsNoHost(t *testing.T) {
	f := newFleet()
	f.join("b", 1, "10.0.0.2", 0)
	f.join("held", 1, "10.0.0.1", 1)
	f.join("gone", 1, "10.0.0.3", 1)
	f.say("held", 2, 100)
	f.say("gone", 2, 100)
	f.Roster = f.Roster.Remove("held", 400, false).Remove("gone", 100, true).Close(1000)
	f.say("b", 1, 900)

	later := f.Manifest
	if later.Roster = f.Roster.Forget(200); later.Roster.Knows("gone") || !later.Roster.Knows("held") {
		t.Fatalf("the later roster is %s", later.Roster.Encode())
	}
	other := seal.Manifest{Cluster: "eu", Others: map[string]seal.Sighting{"us": later.Sighting()}}
	other.Roster.Through = 1000
	v := seal.Judge(seal.Evidence{Manifests: []seal.Manifest{f.Manifest, other}, RunUp: runUp, Summaries: f.summaries})
	for from, want := range map[int64]seal.State{300: seal.Partial, 500: seal.Sealed} {
		if span := v.Span(from, from+100); span.State != want {
			t.Errorf("got %+v, want it %v", span, want)
		}
	}
}

// A hole for a far tag ends at that tag's stamp, which can be well after the summary that reports it.
func TestDisorderThatWasReportedBeforeTheHorizonMayEndAfterIt(t *testing.T) {
	for _, c := range []struct {
		name    string
		holeEnd int64
		want    seal.State
	}{
		{"the segment began in the hole", 500, seal.Broken},
		{"the segment began after the hole", 350, seal.Sealed},
	} {
		f, reader, other := newFleet("a", "b"), born(8, "b", 10, 20), born(7, "a", 400, 410)
		hole := &format.Hole{First: 10, Last: 10, From: 30, To: c.holeEnd, Cause: "any text", Code: format.CodeFarTag}
		reader.Next, reader.Latest = 11, hole.To
		reader.Runs = append(reader.Runs, format.Run{First: 10, Last: 10, From: hole.From, To: hole.To, Hole: hole})
		f.say("b", 1, 100, reader)
		f.say("b", 100, 310, idle(reader))
		f.say("b", 310, 450, idle(reader))
		f.say("b", 450, 900, idle(reader))
		f.say("a", 1, 310)
		f.say("a", 310, 450, other)
		f.say("a", 450, 900, format.Report{Process: other.Process, Next: 20, Runs: []format.Run{{First: 10, Last: 19, From: 810, To: 890, Segment: 1, Epoch: 1}}})

		f.want(t, 820, 880, c.want)
		v, sound := f.judge(300), c.want == seal.Sealed
		if span := v.Span(820, 880); (span.State == seal.Sealed) != sound || v.WantsEarlier(820, 880) == sound {
			t.Errorf("%s: from a late horizon, got %+v", c.name, span)
		}
	}
}

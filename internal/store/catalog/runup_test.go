package catalog

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// The reader's config has epochs of a minute, and this segment of 20 minutes was recorded with epochs of 30.
func TestTimeIsJudgedByTheRunUpThatItWasRecordedWith(t *testing.T) {
	recordertest.InVirtualTime(t, testTimeIsJudgedByTheRunUpThatItWasRecordedWith)
}

func testTimeIsJudgedByTheRunUpThatItWasRecordedWith(t *testing.T) {
	const began, minute = 1_800_000_000_000_000, 60_000_000
	c, fleet := smallFleet(t, "us")
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{"h": began + 21*minute}, Roster: roster.Roster{}.Join("h", began).Close(began + 21*minute)}
	m.NoteRunUp((4 * time.Hour).Microseconds())
	storeManifest(t, fleet.Cluster("us"), 1, m)
	s := &format.Summary{Host: "h", Cluster: "us", Since: began, Time: began + 21*minute, Reports: []format.Report{{
		Process: format.Process{ID: 7, Name: "p"}, Next: 10, Latest: began + 20*minute, Images: []format.Image{{Seq: 1, Pieces: []format.Hash{{1}}}},
		Runs: []format.Run{{From: began + 1, To: began + 1}, {First: 1, Last: 9, From: began + 2, To: began + 20*minute, Segment: 1}},
	}}}
	must.Do(t, fleet.Cluster("us").Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
	from, to := int64(began+18*minute), int64(began+19*minute)
	verdict := must.Get(c.evaluate(t.Context(), must.Get(c.look(t.Context())), from, to))
	if span := verdict.Span(from, to); span.State != seal.Sealed {
		t.Errorf("got %+v", span)
	}
}

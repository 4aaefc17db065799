package catalog

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestAPullLooksBackOverACheckpointJustBeforeIt(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullLooksBackOverACheckpointJustBeforeIt)
}

func testAPullLooksBackOverACheckpointJustBeforeIt(t *testing.T) {
	p := newPast(t)
	for from, want := range map[float64]bool{5.01: true, 5.5: false, 91.01: false} { // the last follows a hole
		m, origin, err := p.plan(t.Context(), p.request(from, from+0.2))
		must.Do(t, err)
		earlier, _ := origin.earlier()
		got := earlier != nil && len(earlier.Processes[0].Segments) == len(m.Processes[0].Segments)+1
		if got != want {
			t.Errorf("from minute %v, the segment before is planned: %v", from, got)
		}
	}
}

// The pull's first look finds the host stored just through the span's end.
func TestAPullWaitsForTheLogsJustAfterItsEnd(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullWaitsForTheLogsJustAfterItsEnd)
}

func testAPullWaitsForTheLogsJustAfterItsEnd(t *testing.T) {
	p := newPast(t)
	end := p.at(120)
	r := Request{endTimeout: time.Hour, Span: func(int64) (int64, int64) {
		later := end + minute/10
		report := format.Report{Process: format.Process{ID: 1, Name: "ledger", Host: "h", Cluster: "us"}, Next: 11_001}
		text := (&format.Summary{Host: "h", Cluster: "us", Since: end, Time: later, Reports: []format.Report{report}}).Encode()
		must.Do(t, p.recorders.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: format.Sum(text), Topic: client.TopicSummaries, Time: later, Summary: text}))
		storeManifest(t, p.recorders.Dial(config.RoleRecorder).Cluster("us"), later, seal.Manifest{
			Cluster: "us", Stored: map[string]int64{"h": later},
			Roster: roster.Roster{Through: later, Members: []roster.Member{{Host: "h", Since: p.began}}},
		})
		return p.at(119.5), end
	}}
	v, _, err := p.await(t.Context(), r)
	must.Do(t, err)
	if v.manifests[0].Stored["h"] <= end {
		t.Error("the window is planned without the logs that follow it")
	}
}

// Host b loses a summary just before the span. The segment of a that ends in that time is looked at all the same.
func TestAPullLooksBackOverTimeThatIsNotSealed(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullLooksBackOverTimeThatIsNotSealed)
}

func testAPullLooksBackOverTimeThatIsNotSealed(t *testing.T) {
	careers := []career{{name: "a", ends: careersLast}, {name: "b", ends: careersLast, loses: 2*minute - flushEvery}}
	p := storeCareers(t, careers)
	m, origin, err := p.plan(t.Context(), Request{Span: between(p.at(2)+100, p.at(2.5))})
	must.Do(t, err)
	earlier, _ := origin.earlier()
	if earlier == nil || len(earlier.Processes[0].Segments) != len(m.Processes[0].Segments)+1 || len(m.Clocks.Unlogged) == 0 {
		t.Errorf("the earlier plan is %v, and the logs that are lacking are of %v", earlier, m.Clocks.Unlogged)
	}
}

package postgres

import (
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A commit begins every millisecond and takes five, so some are always in flight. The odd ones end first.
func TestABusyStoreIsRestoredBetweenTwoOfItsCommits(t *testing.T) {
	var recorded []*transaction
	log := new(wal)
	for i := range int64(100) {
		one := inserts(i * ms)[0]
		r := one.last()
		r.Answered, r.Finished, r.Values = r.Sent+5*ms, r.Sent+5*ms, []string{"the same lane", fmt.Sprintf("order-%03d", i)}
		recorded = append(recorded, one)
		log.commits = append(log.commits, &commit{clock: (i + 3) * ms, rows: fmt.Appendf(nil, "the same lane order-%03d", i^1)})
	}
	const change = 50 * ms
	if offset := log.findCommits(recorded, 200*ms); distance(offset, 0) > ms {
		t.Errorf("the clocks agree, and are found to be %d µs apart", offset)
	}
	log.findCommits(recorded, 0)
	m := imageAt(quietTime(recorded, 0, change), nil)
	m.markRestored(recorded, change)
	if m.state.At < 40*ms || m.Doubt("a", change) != nil {
		t.Fatalf("it is restored to %d µs, with the doubts %+v", m.state.At, m.doubts)
	}
	for i, c := range log.commits {
		if r := recorded[i^1].last(); r.Restored != (c.clock <= m.state.At) || r.Restored && r.Finished >= change {
			t.Errorf("the commit at %d µs is restored: %v", c.clock, r.Restored)
		}
	}
}

// A commit of another client begins every millisecond and takes five, and none can be found in the WAL.
func TestAnotherClientsCommitInFlightMakesOnlyItsOwnRowsUncertain(t *testing.T) {
	for key, doubted := range map[string]bool{"a row": false, "": true} {
		var recorded []*transaction
		for i := range int64(300) {
			one := inserts(i * ms)[0]
			r := one.last()
			r.Answered, r.Finished, r.Conn.IsOther, detailOf(r).changes = r.Sent+5*ms, r.Sent+5*ms, true, []engine.Part{{Subject: "a", Key: key}}
			recorded = append(recorded, one)
		}
		recorded = append(recorded, inserts(199*ms)...)
		m := imageAt(quietTime(recorded, ms, 200*ms), recorded)
		if m.state.At < 198*ms || m.state.At >= 199*ms || (m.Doubt("a", 200*ms) != nil) != doubted {
			t.Fatalf("with the key %q it is restored to %d µs, with the doubts %+v", key, m.state.At, m.doubts)
		}
		for _, one := range recorded[:300] {
			r := one.last()
			if isNear := r.Sent-hostClockError <= m.state.At && m.state.At <= r.Finished+hostClockError; !doubted && (isNear && !r.Undated || r.Undated && r.Restored) {
				t.Errorf("the commit at %d µs is %+v", r.Sent, r.Meaning)
			}
		}
	}
}

// The commits that were sent before the recording began would be taken for an unrecorded program's.
func TestAStoreThatIsNeverQuietIsNotRestoredToItsRecordingsStart(t *testing.T) {
	var recorded []*transaction
	for i := range int64(2000) {
		one := inserts((i + 70) * ms)[0]
		r := one.last()
		r.Answered, r.Finished, r.Conn.IsOther = r.Sent+5*ms, r.Sent+5*ms, true
		recorded = append(recorded, one)
	}
	if at := quietTime(recorded, 0, 1500*ms); at != 1500*ms {
		t.Errorf("it is restored to %d µs", at)
	}
}

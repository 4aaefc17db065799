//go:build knownissues

package archive

import (
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
)

// K23
func TestKnownIssueADamagedObjectIsRepaired(t *testing.T) {
	h := newHistory(t)
	h.promise("a", minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })
	log := h.summaries[0].Log
	must.Do(t, h.copier.bucket.WriteAll(t.Context(), chunkKey(log), []byte("damaged"), nil))
	for range 10 {
		must.Get(h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context()))))
	}
	if _, err := h.reader.Get(t.Context(), log); err != nil {
		t.Errorf("the recorders hold a sound copy, and yet: %v", err)
	}
}

// K24
func TestKnownIssueAHostCannotForgeAnothersSummaryInTheArchive(t *testing.T) {
	h := newHistory(t)
	rogue := &Archive{h.fleet.Dial(config.RoleAgent).Cluster("us"), h.copier.bucket}
	forged := &format.Summary{Host: "a", Cluster: "us", Since: began, Time: began + 1}
	must.Do(t, rogue.writeInto(t.Context(), summariesOf(forged.Time), client.Note(client.TopicSummaries, forged.Time, forged.Encode())))
	if found := must.Get(h.reader.Summaries(t.Context(), began, began+minute)); len(found) > 0 {
		t.Error("a summary that another host wrote to the bucket is believed")
	}
}

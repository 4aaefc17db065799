package catalog

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// The past's summaries name two chunks that no recorder has. Recorders find that out when they sweep.
func TestTimeWhoseChunksAreGoneIsListedAsLost(t *testing.T) {
	recordertest.InVirtualTime(t, testTimeWhoseChunksAreGoneIsListedAsLost)
}

func testTimeWhoseChunksAreGoneIsListedAsLost(t *testing.T) {
	p := newPast(t)
	awaitState := func(want seal.State) {
		must.Eventually(t, fmt.Sprint("the time to be ", want), func() error {
			spans, err := p.Spans(t.Context(), 3*time.Hour)
			if !slices.ContainsFunc(spans, func(s seal.Span) bool { return s.State == want && s.From <= p.at(5) && p.at(6) <= s.To }) {
				return fmt.Errorf("the spans are %.300v: %v", fmt.Sprint(spans), err)
			}
			return nil
		})
	}
	dir := t.TempDir()
	text := must.Get(json.Marshal(window.Manifest{Version: window.Version, From: p.at(5), To: p.at(6), Processes: []*window.Process{{Process: format.Process{ID: 1}}}}))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.b3"), fmt.Appendln(nil, format.Sum(text)), 0o600))
	replace := func() error { return p.mayReplace(t.Context(), dir, &window.Manifest{From: p.at(10), To: p.at(11)}) }
	awaitState(seal.Sealed)

	p.recorders.StopAll()
	p.recorders.SweepEvery = time.Second
	p.recorders.StartAll()
	awaitState(seal.Lost)
	if err := replace(); !strings.Contains(fmt.Sprint(err), "the only copy") {
		t.Errorf("replacing a window of that time: %v", err)
	}

	// Another host that runs the same binary ships the same chunks.
	must.Do(t, p.recorders.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: client.ID{1}, Body: []byte("piece")}, client.Item{ID: client.ID{2}, Body: []byte("binary")}))
	awaitState(seal.Sealed)
	must.Eventually(t, "leave to replace the window", replace)
}

func TestASealThatAnEarlierReleaseRelayedIsJudgedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us", "eu")
	s.record("eu", "eu-host", 0, 10)
	s.record("eu", "eu-host", 20, 30) // its recorders were restored from a backup of minute 10
	s.record("us", "us-host", 0, 30)
	relayed := client.Note(client.TopicSealed, s.at(30), must.Get(json.Marshal(seal.Stretches{{From: s.at(1), To: s.at(28)}})))
	for _, cluster := range s.recorders.Dial(config.RoleRecorder).Clusters {
		must.Do(t, cluster.Put(t.Context(), relayed))
	}
	s.expect(s.open(), 14, 15, seal.Lost)
	s.expect(s.open(), 4, 5, seal.Sealed)
	s.expect(s.open(), 24, 25, seal.Sealed)
}

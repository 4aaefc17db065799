package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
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
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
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
	writeManifest(t, dir, window.Manifest{Version: window.Version, From: p.at(5), To: p.at(6), Processes: []*window.Process{{Process: format.Process{ID: 1}}}})
	replace := func() error {
		return p.mayReplace(t.Context(), dir, &window.Manifest{From: p.at(10), To: p.at(11)}, false)
	}
	awaitState(seal.Sealed)
	opened := must.Get(p.overviewOf(t.Context(), Request{Span: between(p.at(5), p.at(6))})).AsOpened(window.Opened{})

	p.recorders.StopAll()
	p.recorders.SweepEvery = time.Second
	p.recorders.StartAll()
	awaitState(seal.Lost)
	if err := replace(); !strings.Contains(fmt.Sprint(err), "the only copy") {
		t.Errorf("replacing a window of that time: %v", err)
	}
	must.Eventually(t, "every recorder to list the loss", func() error {
		if listed := must.Get(p.look(t.Context())).losses[0].Entries; len(listed) < 2 || len(listed[0].Disks)+len(listed[1].Disks) < 6 {
			return fmt.Errorf("they list %v", listed)
		}
		return nil
	})

	opening := Request{Dir: t.TempDir(), Span: between(p.at(5), p.at(6)), Opens: true}
	_, _, err := p.Pull(t.Context(), opening)
	if r, ok := errors.AsType[*Refusal](err); !ok || r.State != seal.Lost {
		t.Errorf("opening that time: %v", err)
	}
	opening.Partial = true
	if m, _, err := p.Pull(t.Context(), opening); err != nil || m.Complete() {
		t.Errorf("opening what is left of it gives no gap: %v", err)
	}

	if _, err := p.PlanOpened(t.Context(), opened, Request{}); err != nil {
		t.Errorf("a window that was opened before the loss answers nothing: %v", err)
	}

	// The one recorder that is left is believed, and is not enough to show that a window can be had again.
	p.recorders.Stop("us-2")
	p.recorders.Stop("us-3")
	awaitState(seal.Lost)
	if err := replace(); !strings.Contains(fmt.Sprint(err), "the only copy") {
		t.Errorf("replacing that window while two recorders are down: %v", err)
	}
	story := &window.Manifest{From: p.at(4), To: p.at(7), Processes: []*window.Process{{Process: format.Process{ID: 1}}}}
	if err := p.mayReplace(t.Context(), dir, story, true); !strings.Contains(fmt.Sprint(err), "the only copy") {
		t.Errorf("replacing it with a lazy window of a wider time: %v", err)
	}
	p.recorders.Start("us-2")
	p.recorders.Start("us-3")
	must.Eventually(t, "a quorum", func() error {
		return p.recorders.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: client.ID{9}, Body: []byte("any")})
	})

	// Another host that runs the same binary ships the same chunks.
	must.Do(t, p.recorders.DialPrivileged().Cluster("us").Put(t.Context(), client.Item{ID: client.ID{1}, Body: []byte("piece")}, client.Item{ID: client.ID{2}, Body: []byte("binary")}))
	awaitState(seal.Sealed)
	must.Eventually(t, "leave to replace the window", replace)
}

func writeManifest(t *testing.T, dir string, m window.Manifest) {
	text := must.Get(json.Marshal(m))
	must.Do(t, os.MkdirAll(dir, 0o700))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "manifest.b3"), fmt.Appendln(nil, format.Sum(text)), 0o600))
}

func TestAnOpenedWindowThatHasFetchedExpiredTimeIsNotReplaced(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p, dir := newPast(t), t.TempDir()
		open := func(from, to float64) error {
			_, _, err := p.Pull(t.Context(), Request{Dir: dir, Span: between(p.at(from), p.at(to)), Opens: true})
			return err
		}
		fetch := func() {
			writeManifest(t, filepath.Join(dir, "cache", "whole-1"), window.Manifest{Version: window.Version, Processes: []*window.Process{{}}})
		}
		must.Do(t, open(7, 8))
		fetch()
		must.Do(t, open(5, 6))
		must.Eventually(t, "moving the horizon", func() error {
			_, err := retention.Advance(t.Context(), p.recorders.Dial(config.RoleRecorder).Cluster("us"), p.at(20))
			return err
		})
		fetch()
		if err := open(100, 101); !strings.Contains(fmt.Sprint(err), "the only copy") {
			t.Errorf("replacing it: %v", err)
		}
		must.Do(t, os.RemoveAll(filepath.Join(dir, "cache")))
		must.Do(t, open(100, 101))
	})
}

func TestAPullReportsTheChunksThatItFindsGone(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullReportsTheChunksThatItFindsGone)
}

func testAPullReportsTheChunksThatItFindsGone(t *testing.T) {
	p := newPastNaming(t, format.Hash{3})
	must.Get(p.Spans(t.Context(), 3*time.Hour)) // which stores the seals
	_, _, err := p.Pull(t.Context(), Request{Dir: t.TempDir(), Span: between(p.at(5), p.at(6))})
	spans := must.Get(p.Spans(t.Context(), 3*time.Hour))
	if !slices.ContainsFunc(spans, func(s seal.Span) bool { return s.State == seal.Lost && s.From <= p.at(5) && p.at(6) <= s.To }) {
		t.Errorf("after a pull said %v, the spans are %.300v", err, fmt.Sprint(spans))
	}
}

func TestASearchThatIsTheFirstToFindAChunkGoneListsAGap(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := newPastNaming(t, format.Hash{3})
		p.caches = frameless{}
		dir := filepath.Join(t.TempDir(), "story")
		err := p.DespiteLosses(func() error {
			_, err := p.Widen(t.Context(), &Widening{Request: Request{Dir: dir}, Around: p.at(5.5), Within: time.Minute, Gap: 5 * time.Second}, 0, 0)
			return err
		})
		must.Do(t, err)
		if gaps := must.Get(window.Open(dir)).Missing; !strings.Contains(fmt.Sprint(gaps), chunkDestroyed) {
			t.Errorf("the gaps are %v", gaps)
		}
	})
}

func TestAPullReportsAChunkThatOnlyTheArchiveHad(t *testing.T) {
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	s.copy("us")
	s.recorders.OpenArchive, s.recorders.SweepEvery = OpenArchive, 50*time.Millisecond
	s.empty("us")
	c, packs := s.open(), filepath.Join(strings.TrimPrefix(s.recorders.Config.Archive, "file://"), "us", "packs")
	reportedLost := func() bool {
		v := must.Get(c.look(t.Context()))
		must.Get(c.evaluate(t.Context(), v, s.at(4), s.at(5)))
		c.newFetcher(v, Request{}, nil).report(t.Context(), []format.Hash{siteChunk.ID}, map[format.Hash][]int{siteChunk.ID: {0}})
		return must.Get(c.look(t.Context())).destroyed[siteChunk.ID]
	}
	if reportedLost() {
		t.Error("a reader's word was taken for a chunk that the archive has")
	}
	must.Do(t, os.Rename(packs, packs+".away"))
	if !reportedLost() {
		t.Error("the chunk is not listed as lost")
	}
	must.Do(t, os.Rename(packs+".away", packs))
	must.Eventually(t, "the recorder to find it again", func() error {
		if v := must.Get(c.look(t.Context())); len(v.destroyed) > 0 {
			return fmt.Errorf("%d chunks are listed as lost", len(v.destroyed))
		}
		return nil
	})
}

func TestAChunkThatWasReportedWithTheWrongMinutesIsFoundAgain(t *testing.T) {
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	s.copy("us")
	s.recorders.OpenArchive = OpenArchive
	s.empty("us")
	c := s.open()
	must.Eventually(t, "the chunk to be listed as lost", func() error {
		if err := c.groups[0].ReportLost(t.Context(), []client.ID{siteChunk.ID}, s.at(100), s.at(101)); !must.Get(c.look(t.Context())).destroyed[siteChunk.ID] {
			return fmt.Errorf("it is not: %v", err)
		}
		return nil
	})
	s.recorders.SweepEvery = 50 * time.Millisecond
	s.whileStopped("us", func(string) error { return nil })
	must.Eventually(t, "the recorder to find it", func() error {
		if v, err := c.look(t.Context()); err != nil || len(v.destroyed) > 0 {
			return fmt.Errorf("it is listed as lost: %v", err)
		}
		return nil
	})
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

// A failing is a network on which no listing of one topic is answered.
type failing struct {
	http.RoundTripper
	topic string
}

func (f failing) RoundTrip(request *http.Request) (*http.Response, error) {
	body := must.Get(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	if request.URL.Path == api.RecorderListProcedure && bytes.Contains(body, []byte(f.topic)) {
		return nil, errors.New("the link is cut")
	}
	return f.RoundTripper.RoundTrip(request)
}

func TestAListingThatFailsIsNotAnEmptyOne(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		y := storeTenants(t, 2*minute, []tenant{{name: "booking"}})
		y.publish(t, true)
		for topic, fails := range map[string]bool{"no such topic": false, client.TopicLost: true, retention.TopicPins: true} {
			cfg := *y.recorders.Config
			cfg.Network = failing{cfg.Network, topic}
			c := must.Get(Open(&cfg))
			_, _, err := c.Pull(t.Context(), Request{Dir: t.TempDir(), Span: between(y.at(0.5), y.at(1)), Opens: true})
			if c.Close(); (err != nil) != fails {
				t.Errorf("opening while %q cannot be listed: %v", topic, err)
			}
		}
	})
}

// The past's summaries name two chunks that no recorder has, and none has noticed.
func TestAWindowIsReplacedOnlyOnceAllThatItHoldsIsReadAgain(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p, ledger := newPast(t), []*window.Process{{Process: format.Process{ID: 1}}}
		other := []*window.Process{{Process: format.Process{ID: 2}}}
		pulled, story := t.TempDir(), t.TempDir()
		writeManifest(t, pulled, window.Manifest{Version: window.Version, From: p.at(5), To: p.at(6), Processes: ledger})
		writeManifest(t, story, window.Manifest{Version: window.Version, From: p.at(5), To: p.at(6), Plan: []format.Hash{{7}}, Processes: other})
		writeManifest(t, filepath.Join(story, "cache", "whole-1"), window.Manifest{Version: window.Version, From: p.at(5), To: p.at(6), Processes: ledger})
		if err := p.mayReplace(t.Context(), pulled, &window.Manifest{From: p.at(10), To: p.at(11)}, false); !strings.Contains(fmt.Sprint(err), "the only copy") {
			t.Errorf("replacing a pulled window by one of another time: %v", err)
		}
		if err := p.mayReplace(t.Context(), story, &window.Manifest{From: p.at(5), To: p.at(6), Processes: other}, true); !strings.Contains(fmt.Sprint(err), "the only copy") {
			t.Errorf("repeating a history whose window has fetched the rest of its time: %v", err)
		}
	})
}

// frameless are hosts that are not searched, and give no frame.
type frameless struct{ caches.Source }

func (frameless) Frames(context.Context, *format.Process, []format.Run) ([][]byte, error) {
	return nil, nil
}

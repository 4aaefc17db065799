package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

func TestCopyingGoesOnPastDamagedMarks(t *testing.T) {
	for name, damaged := range map[string]int{"the latest seven": 7, "all": longPage} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			advance := func() {
				h.promise("a", 1)
				h.promise("b", 1)
				h.copyUntil(func(m Mark) bool { return m.Through == h.live.Stored["a"] })
			}
			for range 9 {
				advance()
			}
			marks := h.keys("marks/")
			for _, key := range marks[:min(damaged, len(marks))] {
				must.Do(t, h.copier.bucket.WriteAll(t.Context(), key, []byte("damaged"), nil))
			}
			if got, want := must.Get(h.reader.Mark(t.Context())).Through, began+9-int64(damaged); damaged == 7 && got != want {
				t.Errorf("the sound marks reach %d, not %d", got, want)
			}
			advance()
		})
	}
}

func TestAnotherFleetsArchiveIsRefused(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 1)
	h.copyUntil(func(m Mark) bool { return m.Turn > 0 })
	other := &Archive{cluster: recordertest.NewSmall(t, "us").Dial(config.RoleRecorder).Cluster("us"), bucket: h.copier.bucket}
	if _, err := other.Mark(t.Context()); err == nil || !strings.Contains(err.Error(), "another fleet's") {
		t.Errorf("got %v", err)
	}
}

func TestMarksListWhatWasGoneBeforeItWasCopied(t *testing.T) {
	h := newHistory(t)
	// The first five minutes expired before there was an archive. The recorders have lost the seventh's log.
	h.expired = seal.Stretches{{From: 1, To: began + 5*minute}}
	h.live.Stored["a"], h.live.Stored["b"] = began+5*minute, began+5*minute
	h.promise("a", minute)
	lost := &format.Summary{Host: "a", Cluster: "us", Since: began + 6*minute, Time: began + 7*minute, Log: format.Sum([]byte("lost"))}
	must.Do(t, h.fleet.DialPrivileged().Cluster("us").Put(t.Context(), client.Note(client.TopicSummaries, lost.Time, lost.Encode())))
	h.live.Stored["a"] = lost.Time
	h.promise("a", 5*minute)
	h.promise("b", 7*minute)
	var mark Mark
	must.Eventually(t, "the copy", func() error {
		_, err := h.copier.Turn(t.Context(), must.Get(h.copier.Mark(t.Context())))
		if mark = must.Get(h.reader.Mark(t.Context())); mark.Through < began+12*minute {
			return errors.Join(err, errors.New("it is behind"))
		}
		return nil
	})

	// What expires once it is copied is no gap, even for a copier that has not seen the latest mark.
	h.expired = seal.Stretches{{From: 1, To: began + 10*minute}}
	stale := mark
	stale.Through = began + 8*minute
	must.Get(h.copier.Turn(t.Context(), stale))
	want := seal.Stretches{{From: began + 1, To: began + 5*minute}, {From: lost.Since, To: lost.Time}}
	if got := must.Get(h.reader.Mark(t.Context())).Gaps; !slices.Equal(got, want) {
		t.Errorf("the gaps are %v, not %v", got, want)
	}
}

func TestRecordersThatAreBehindTheArchiveAddNothingToIt(t *testing.T) {
	h := newHistory(t)
	before := h.advance(10 * minute)
	h.live = seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Roster: roster.Roster{}.Join("spare", began).Close(began + minute)}
	_, refusal := h.copier.Turn(t.Context(), before)
	if h.copier.Scrub(t.Context(), before, began, before.Through) == nil {
		t.Error("they repair it from their own summaries")
	}
	if after := must.Get(h.reader.Mark(t.Context())); refusal == nil || after.Turn != before.Turn {
		t.Errorf("they get %v, and the archive has the hosts %v", refusal, after.Manifest.Roster.Members)
	}
}

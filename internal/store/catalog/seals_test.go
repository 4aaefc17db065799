package catalog

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAClientCannotSealAHole(t *testing.T) {
	recordertest.InVirtualTime(t, testAClientCannotSealAHole)
}

func testAClientCannotSealAHole(t *testing.T) {
	p := newPast(t)
	c, recorder := p.recorders.Dial(config.RoleClient).Cluster("us"), p.recorders.Dial(config.RoleRecorder).Cluster("us")
	text := fmt.Appendf(nil, `[{"from":%d,"to":%d}]`, p.began+1, p.at(1e7))
	for _, topic := range []string{client.TopicSeals, client.TopicSealed} {
		if c.Put(t.Context(), client.Note(topic, p.at(1e7), text)) == nil {
			t.Errorf("a client stored an item in %s", topic)
		}
	}
	must.Do(t, recorder.Put(t.Context(), client.Note(client.TopicSeals, p.at(1e7), text))) // as 0.1 let a client

	// A recorder that is asked to seal all time stores only what is sealed.
	want := seal.Stretches{{From: p.began + 1, To: p.at(90)}, {From: p.at(91) + 2, To: p.at(120)}}
	must.Eventually(t, "storing the seals", func() error {
		if err := c.Seal(t.Context(), math.MinInt64, math.MaxInt64); err != nil {
			return err
		}
		if got := must.Get(storedSeals(t.Context(), c)); !slices.Equal(got, want) {
			return fmt.Errorf("got %v, want %v", got, want)
		}
		return nil
	})
	if spans := must.Get(p.Spans(t.Context(), 24*time.Hour)); !slices.ContainsFunc(spans, func(s seal.Span) bool { return s.State == seal.Broken }) {
		t.Errorf("the hole is not shown: %+v", spans)
	}
}

// In a large fleet another recorder stores a seal of the present at every cut.
func TestASealThatTookLongToJudgeIsNotBuried(t *testing.T) {
	recordertest.InVirtualTime(t, testASealThatTookLongToJudgeIsNotBuried)
}

func testASealThatTookLongToJudgeIsNotBuried(t *testing.T) {
	f, ctx := recordertest.NewSmall(t, "us"), t.Context()
	f.StartAll()
	c := must.Get(open(f.Dial(config.RoleRecorder), f.Config.Recording))
	slow := &view{taken: time.Now().Add(-time.Minute), now: minute, failures: []error{nil}, pages: make([]sealPages, 1), held: make([]seal.Stretches, 1), sealed: seal.Stretches{{From: 1, To: 2}}}
	for i := range int64(20) {
		now := minute + (i+1)*time.Second.Microseconds()
		must.Do(t, c.putSeals(ctx, &view{taken: time.Now(), now: now, failures: []error{nil}, pages: make([]sealPages, 1), held: make([]seal.Stretches, 1), sealed: seal.Stretches{{From: minute, To: now}}}))
	}
	must.Do(t, c.putSeals(ctx, slow))
	if stored := must.Get(storedSeals(ctx, c.groups[0])); len(stored) != 2 {
		t.Errorf("the stored seals are %v", stored)
	}
}

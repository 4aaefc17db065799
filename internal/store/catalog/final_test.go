package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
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

// A pair is the clusters us and eu, each with one recorder, and one host that ran one process for a minute.
type pair struct {
	*Catalog
	recorders *recordertest.Fleet
	began     int64
	refusing  atomic.Bool // the recorders fail when they are asked to store a seal
	refusals  atomic.Int64
}

func newPair(t *testing.T) *pair {
	p := &pair{recorders: recordertest.NewSmall(t, "us", "eu"), began: time.Now().UnixMicro() - 3*minute + minute/4}
	p.recorders.Judge = func(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error {
		if p.refusing.Load() {
			p.refusals.Add(1)
			return errors.New("the recorder was killed")
		}
		return Judge(ctx, fleet, settings, from, to)
	}
	p.recorders.StartAll()
	p.Catalog = must.Get(Open(p.recorders.Config))
	t.Cleanup(p.Close)
	p.record(t, "us", 1, p.began)
	p.record(t, "eu", 2, p.began)
	return p
}

// record stores a minute of a cluster's host, which joined as it began, and a manifest that has seen the other's.
func (p *pair) record(t *testing.T, cluster string, id format.ProcessID, since int64) {
	host, other := cluster+"-1", map[string]string{"us": "eu", "eu": "us"}[cluster]
	s := format.Summary{Host: host, Cluster: cluster, Since: since, Time: since + minute, Reports: []format.Report{{
		Process: format.Process{ID: id, Name: cluster, Host: host, Cluster: cluster}, Next: 10, Latest: since + minute/2, Exited: true,
		Images: []format.Image{{Seq: 1, Pieces: []format.Hash{{1}}}},
		Runs:   []format.Run{{From: since + 1, To: since + 1}, {First: 1, Last: 9, From: since + 2, To: since + minute/2, Segment: 1}},
	}}}
	m := seal.Manifest{
		Cluster: cluster, Stored: map[string]int64{host: s.Time}, Roster: roster.Roster{}.Join(host, since).Close(s.Time),
		Others: map[string]seal.Sighting{other: {Roster: roster.Roster{}.Join(other+"-1", p.began).Close(p.began + minute)}},
	}
	must.Eventually(t, "a summary and a manifest", func() error {
		if err := p.recorders.DialPrivileged().Cluster(cluster).Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())); err != nil {
			return err
		}
		return p.recorders.Dial(config.RoleRecorder).Cluster(cluster).Put(t.Context(), client.Note(client.TopicManifests, s.Time, m.Encode()))
	})
}

// middle returns the span that has the middle of the minute.
func (p *pair) middle(t *testing.T, spans []seal.Span) seal.Span {
	at := p.began + minute/4
	i := slices.IndexFunc(spans, func(s seal.Span) bool { return s.From <= at && at <= s.To })
	if i < 0 {
		t.Fatalf("no span has the time %d: %+v", at, spans)
	}
	return spans[i]
}

func (p *pair) recorder(cluster int) string {
	return p.recorders.Config.Clusters[cluster].Recorders[0].Name
}

func TestTimeIsCalledSealedOnlyOnceItsSealIsStored(t *testing.T) {
	recordertest.InVirtualTime(t, testTimeIsCalledSealedOnlyOnceItsSealIsStored)
}

func testTimeIsCalledSealedOnlyOnceItsSealIsStored(t *testing.T) {
	p := newPair(t)
	p.refusing.Store(true)
	span := p.middle(t, must.Get(p.Spans(t.Context(), time.Hour)))
	if span.State != seal.Open || len(span.Waits) == 0 || span.Waits[0].For != awaitedSeal {
		t.Errorf("with no seal stored: %+v", span)
	}
	p.refusals.Store(0)
	status := must.Get(p.Status(t.Context()))
	named := slices.ContainsFunc(status.Unsealed.Waits, func(w seal.Wait) bool { return w.For == awaitedSeal })
	if status.SealedThrough != 0 || !named || p.refusals.Load() != 2 {
		t.Errorf("with no seal stored, the status is %+v, after %d requests to two clusters", status, p.refusals.Load())
	}

	p.refusing.Store(false)
	if span = p.middle(t, must.Get(p.Spans(t.Context(), time.Hour))); span.State != seal.Sealed {
		t.Fatalf("with the recorders back: %+v", span)
	}
	p.recorders.Stop(p.recorder(0))
	if span = p.middle(t, must.Get(p.Spans(t.Context(), time.Hour))); span.State != seal.Sealed {
		t.Errorf("with one cluster away: %+v", span)
	}
}

func TestDestroyedTimeIsLostAndTheOtherClusterKeepsItsOwn(t *testing.T) {
	recordertest.InVirtualTime(t, testDestroyedTimeIsLostAndTheOtherClusterKeepsItsOwn)
}

func testDestroyedTimeIsLostAndTheOtherClusterKeepsItsOwn(t *testing.T) {
	p := newPair(t)
	if span := p.middle(t, must.Get(p.Spans(t.Context(), time.Hour))); span.State != seal.Sealed {
		t.Fatalf("at first: %+v", span)
	}
	request := Request{Span: func(int64) (int64, int64) { return p.began + 1, p.began + minute/2 }}
	keepsItsOwn := func(when string) {
		for _, r := range []Request{{Span: request.Span, Partial: true}, {Span: request.Span, Only: seal.Selection{"us"}}} {
			m, _, err := p.plan(t.Context(), r)
			if err != nil || len(m.Processes) != 1 || m.Processes[0].Name != "us" || m.Complete() {
				t.Errorf("%s, a pull of %v gave %+v, %v", when, r.Only, m, err)
			}
		}
	}

	p.recorders.Stop(p.recorder(1))
	must.Do(t, os.RemoveAll(p.recorders.Dir(p.recorder(1))))
	keepsItsOwn("with eu away")

	p.recorders.Start(p.recorder(1))
	p.record(t, "eu", 3, p.began+2*minute)
	keepsItsOwn("with eu rebuilt")
	span := p.middle(t, must.Get(p.Spans(t.Context(), time.Hour)))
	if span.State != seal.Lost || len(span.Holes) != 1 || span.Holes[0].Process.Host != "eu-1" {
		t.Errorf("with eu rebuilt: %+v", span)
	}
	_, _, err := p.plan(t.Context(), request)
	if r, ok := errors.AsType[*Refusal](err); !ok || r.State != seal.Lost {
		t.Errorf("a plain pull: %v", err)
	}
	for name, sealed := range map[string]bool{"us": true, "eu": false} {
		spans, _, err := p.SpansOf(t.Context(), time.Hour, seal.Selection{name})
		must.Do(t, err)
		if span := p.middle(t, spans); (span.State == seal.Sealed) != sealed {
			t.Errorf("of process %s: %+v", name, span)
		}
	}
}

func TestEverySealOfAManyTimesBrokenRecordingIsStored(t *testing.T) {
	recordertest.InVirtualTime(t, testEverySealOfAManyTimesBrokenRecordingIsStored)
}

func testEverySealOfAManyTimesBrokenRecordingIsStored(t *testing.T) {
	const spans, step = 2500, 10_000
	p := newPair(t)
	since := p.began + minute
	var summaries []client.Item
	for i := range int64(2 * spans) {
		s := format.Summary{Host: "us-1", Cluster: "us", Since: since + i*step, Time: since + (i+1)*step}
		if i%2 == 1 {
			s.Unrecorded = "a process could not record"
		}
		summaries = append(summaries, client.Note(client.TopicSummaries, s.Time, s.Encode()))
	}
	idle := format.Summary{Host: "eu-1", Cluster: "eu", Since: since, Time: since + 2*spans*step}
	for name, items := range map[string][]client.Item{"us": summaries, "eu": {client.Note(client.TopicSummaries, idle.Time, idle.Encode())}} {
		for some := range slices.Chunk(items, 1000) {
			must.Do(t, p.recorders.DialPrivileged().Cluster(name).Put(t.Context(), some...))
		}
		storeManifest(t, p.recorders.Dial(config.RoleRecorder).Cluster(name), idle.Time, seal.Manifest{
			Cluster: name, Stored: map[string]int64{name + "-1": idle.Time}, Roster: roster.Roster{}.Join(name+"-1", p.began).Close(idle.Time),
		})
	}
	allSealed := func() error {
		all, err := p.Spans(t.Context(), time.Hour)
		if n := len(slices.DeleteFunc(all, func(s seal.Span) bool { return s.State != seal.Sealed })); n != spans {
			return errors.Join(fmt.Errorf("%d spans are sealed", n), err)
		}
		return nil
	}
	must.Eventually(t, "storing the seals", allSealed)
	p.recorders.Stop(p.recorder(0))
	must.Eventually(t, "reading them from the other cluster", allSealed)
}

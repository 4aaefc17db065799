package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/threshold"
)

// A strained is a large fleet of idle hosts, in which each listing of summaries is slow. They have run for five minutes, but for h0, which is a minute late.
type strained struct {
	*recordertest.Fleet
	began    int64
	manifest seal.Manifest
	listing  atomic.Int64 // how long one takes

	mu      sync.Mutex
	readers map[string]int // how many listings each node has begun
}

// A reader is one node's network.
type reader struct {
	http.RoundTripper
	name  string
	fleet *strained
}

func (r reader) RoundTrip(request *http.Request) (*http.Response, error) {
	body := must.Get(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	if request.URL.Path == api.RecorderListProcedure && bytes.Contains(body, []byte(client.TopicSummaries)) {
		r.fleet.mu.Lock()
		r.fleet.readers[r.name]++
		r.fleet.mu.Unlock()
		if !client.Sleep(request.Context(), time.Duration(r.fleet.listing.Load())) {
			return nil, request.Context().Err()
		}
	}
	return r.RoundTripper.RoundTrip(request)
}

// takeReaders returns the nodes that have listed summaries since the last call.
func (s *strained) takeReaders() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.readers)
	return slices.Sorted(maps.Keys(s.readers))
}

func newStrained(t *testing.T, seals bool) *strained {
	s := &strained{Fleet: recordertest.NewSmall(t, "us"), readers: map[string]int{}}
	for i := range 4 {
		s.AddGroup(fmt.Sprint("g", i))
	}
	s.Prepare = func(o *recorder.Options) {
		o.Config.Network = reader{o.Config.Network, o.Name, s}
		budget, serve := NewBudget(1, 1<<40), o.Serve
		o.Judge, o.CheckUploads = budget.Judge, (&UploadChecker{Budget: budget, Log: o.Log}).Check
		o.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
			if serve(ctx, fleet, cluster, place); seals {
				(&Sealer{Fleet: fleet, Settings: o.Config.Recording, Name: o.Name, Hosts: threshold.Of.LargeFleet, Budget: budget, Log: o.Log}).Run(ctx)
			}
		}
	}
	s.StartAll()
	us := s.Dial(config.RoleRecorder).Cluster("us")
	s.began, s.manifest = time.Now().UnixMicro()-5*minute, seal.Manifest{Cluster: "us", Stored: map[string]int64{}}
	for i := range threshold.Of.LargeFleet {
		host, end := fmt.Sprint("h", i), s.began+5*minute
		if i == 0 {
			end -= minute
		}
		var items []client.Item
		for since := s.began; since < end; since += minute / 4 {
			summary := format.Summary{Host: host, Cluster: "us", Since: since, Time: since + minute/4}
			items = append(items, client.Note(client.TopicSummaries, summary.Time, summary.Encode()))
		}
		must.Do(t, us.GroupOf(host).Put(t.Context(), items...))
		s.manifest.Roster, s.manifest.Stored[host] = s.manifest.Roster.Join(host, s.began-1), end
		if group := us.GroupOf(host); !group.IsMain() {
			s.manifest.NoteGroup(group.Name, seal.Stretch{From: s.began, To: end})
		}
	}
	s.manifest.Roster = s.manifest.Roster.Close(s.began + 5*minute)
	must.Do(t, us.Put(t.Context(), client.Note(client.TopicManifests, s.manifest.Roster.Through, s.manifest.Encode())))
	return s
}

func (s *strained) open(t *testing.T) *Catalog {
	cfg := *s.Config
	cfg.Network = reader{cfg.Network, "client", s}
	c := must.Get(Open(&cfg))
	t.Cleanup(c.Close)
	return c
}

func TestOneRecorderSealsThePresentHoweverSlowlyAndNotAMainOne(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, true)
		s.listing.Store(int64(client.CallTimeout - time.Second))
		time.Sleep(time.Minute + 2*takeOverAfter)
		if readers := s.takeReaders(); !slices.Equal(readers, []string{"g0"}) {
			t.Errorf("the present was judged by %v", readers)
		}
		s.Stop("g0")
		time.Sleep(3 * takeOverAfter)
		if d := latestDigest(t.Context(), s.Dial(config.RoleClient).Cluster("us")); d.By != "g1" {
			t.Errorf("with the first stopped, it was judged by %q", d.By)
		}
	})
}

func TestStatusAndWindowsOfALargeFleetJudgeNothing(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		c, sealed := s.open(t), seal.Stretch{From: s.began + 1, To: s.began + 2*minute}
		must.Do(t, Judge(t.Context(), s.Dial(config.RoleRecorder), c.settings, sealed.From, sealed.To))
		late := seal.Wait{Cluster: "us", Host: "h0", For: seal.AwaitedLog}

		status := must.Get(c.Status(t.Context()))
		if _, err := c.RecentPeers(t.Context(), status); err == nil {
			t.Error("the list of peers passes for whole")
		}
		if status.SealedThrough != sealed.To || status.Unsealed.State != seal.Open || len(status.Unsealed.Waits) != 2 || status.Unsealed.Waits[0] != late {
			t.Errorf("it is sealed through %d, not %d, and then %+v", status.SealedThrough, sealed.To, status.Unsealed)
		}
		spans := must.Get(c.PromptSpans(t.Context(), 5*time.Minute-time.Second))
		if len(spans) != 2 || spans[0].State != seal.Sealed || spans[0].To != sealed.To || spans[1].State != seal.Open || !slices.Contains(spans[1].Waits, late) {
			t.Errorf("the spans are %+v", spans)
		}
		if readers := s.takeReaders(); len(readers) > 0 {
			t.Errorf("summaries were read by %v", readers)
		}

		spans = must.Get(c.Spans(t.Context(), 5*time.Minute))
		if spans[0].State != seal.Sealed || spans[0].To != s.manifest.Stored["h0"] {
			t.Errorf("once it is judged, the spans are %+v", spans)
		}
		if readers := s.takeReaders(); slices.Contains(readers, "us-1") || slices.Contains(readers, "g0") || len(readers) < 3 {
			t.Errorf("two epochs were judged by %v", readers)
		}
	})
}

func TestWindowsOfALargeFleetJudgesWhatTheRecordersHaveLeft(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		s.Config.CheckpointEvery = threshold.Of.ShortestPlanned
		c, left := s.open(t), s.manifest.Stored["h0"]-(judgesPerEpoch+1)*threshold.Of.ShortestPlanned.Microseconds()
		spans := must.Get(c.PromptSpans(t.Context(), time.Hour))
		if len(spans) != 2 || spans[0].State != seal.Sealed || spans[0].To != left || spans[1].State != seal.Open {
			t.Errorf("the recorders have left the time up to %d, and the spans are %+v", left, spans)
		}
	})
}

func TestStatusAndWindowsOfASmallFleetHaveADeadline(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		s.manifest.Roster = s.manifest.Roster.Remove("h1", s.began+minute, true).Close(s.began + 5*minute + 1)
		must.Do(t, s.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, s.manifest.Roster.Through, s.manifest.Encode())))
		s.listing.Store(int64(client.CallTimeout - time.Second))
		c, began := s.open(t), time.Now()
		status := must.Get(c.Status(t.Context()))
		spans := must.Get(c.PromptSpans(t.Context(), time.Hour))
		if took := time.Since(began); took > 2*judgingTimeout+time.Second || len(s.takeReaders()) == 0 {
			t.Errorf("they took %v", took)
		}
		if status.Clusters[0].Failure != nil || status.Unsealed.State != seal.Open || len(spans) != 1 || spans[0].State != seal.Open {
			t.Errorf("the status is %+v, and the spans are %+v", status, spans)
		}
	})
}

func TestUploadsAreCheckedOnceAndNotWhileAnAgentIsMerelyLate(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		cfg := s.As(string(config.RoleRecorder))
		cfg.Network = reader{cfg.Network, "us-1", s}
		fleet := must.Get(client.Dial(cfg, config.RoleRecorder, "us"))
		agent := must.Get(client.DialAgent(s.As(config.Agent("h0")), "h0", "us")).Cluster("us").GroupOf("h0")
		var requesters []*UploadRequester
		for range 3 {
			u := &UploadRequester{Fleet: fleet, Cluster: fleet.Cluster("us"), Settings: cfg.Recording, Log: slog.Default()}
			u.checks = []uploadCheck{{Stretch: seal.Stretch{From: s.manifest.Stored["h0"], To: s.manifest.Stored["h0"] + minute/2}}}
			requesters = append(requesters, u)
		}
		for range 30 {
			must.Get(agent.Report(t.Context(), &api.AgentHealth{Host: "h0", Time: time.Now().UnixMicro()}))
			requesters[0].checkDue(t.Context())
			time.Sleep(2 * time.Second)
		}
		if readers := s.takeReaders(); len(readers) > 0 {
			t.Fatalf("while its agent reported, a late host's time was judged by %v", readers)
		}

		time.Sleep(20 * time.Second)
		requesters[0].checkDue(t.Context())
		if readers := s.takeReaders(); len(readers) != 1 || readers[0] == "us-1" {
			t.Errorf("once it was silent, its time was judged by %v", readers)
		}
		for _, u := range requesters[1:] {
			time.Sleep(8 * time.Second)
			u.checkDue(t.Context())
		}
		if readers := s.takeReaders(); len(readers) > 0 || slices.ContainsFunc(requesters, func(u *UploadRequester) bool { return len(u.checks) > 0 }) {
			t.Errorf("the other recorders' checks are left, or were made again by %v", readers)
		}
	})
}

func TestARecorderMakesOneLargeJudgementAtATimeAndGivesUpOneThatIsTooLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := &view{manifests: []seal.Manifest{{Cluster: "us"}}}
		for i := range threshold.Of.LargeFleet {
			large.manifests[0].Roster = large.manifests[0].Roster.Join(fmt.Sprint("h", i), 1)
		}
		var heap atomic.Int64
		b := NewBudget(1, 100)
		b.liveHeap = heap.Load
		judgeFor := func(d time.Duration, bytes int64) func(context.Context) error {
			return func(ctx context.Context) error {
				heap.Add(bytes)
				defer heap.Add(-bytes)
				client.Sleep(ctx, d)
				return ctx.Err()
			}
		}
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() { must.Do(t, b.spend(t.Context(), large, judgeFor(time.Minute, 60))) })
		}
		synctest.Wait()
		gone, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := b.spend(gone, large, func(context.Context) error { return nil }); err == nil {
			t.Error("a judgement was made for a caller that had gone")
		}
		all.Wait()
		if err := b.spend(t.Context(), large, judgeFor(time.Minute, 101)); !errors.Is(err, errTooLarge) {
			t.Errorf("one that is too large ends with %v", err)
		}
	})
}

func TestSealsThatManyRecordersFindAtOnceAreAllKept(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		c := must.Get(open(s.Dial(config.RoleRecorder), s.Config.Recording))
		var views []*view
		for range 2 * racingNotes {
			views = append(views, must.Get(c.look(t.Context())))
		}
		time.Sleep(time.Minute)
		for i, v := range views {
			v.addSeals(seal.Stretches{{From: s.began + int64(10*i+1), To: s.began + int64(10*i+2)}})
			must.Do(t, c.putSeals(t.Context(), v))
		}
		if stored := must.Get(storedSeals(t.Context(), c.groups[0])); len(stored) != len(views) {
			t.Errorf("of %d seals, these are left: %v", len(views), stored)
		}
	})
}

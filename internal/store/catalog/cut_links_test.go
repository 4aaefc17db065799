package catalog

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// cutLinks is a network on which calls to some addresses fail.
type cutLinks struct {
	http.RoundTripper
	isCut func(address string) bool
}

func (c cutLinks) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := c.RoundTripper.RoundTrip(request)
	if c.isCut(request.URL.Host) {
		return nil, errors.New("the link is cut")
	}
	return answer, err
}

// plan runs the fleet's planners until stop is called.
func (s *strained) plan(t *testing.T, isCut func(address string) bool) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var planning sync.WaitGroup
	for _, group := range s.Config.Clusters[0].Groups {
		cfg := s.As(string(config.RoleRecorder))
		cfg.Network = cutLinks{reader{cfg.Network, group.Name, s}, isCut}
		planner := &Planner{Fleet: must.Get(client.Dial(cfg, config.RoleRecorder, "us")), Settings: cfg.Recording, Name: group.Name, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
		planning.Go(func() { planner.Run(ctx) })
	}
	return func() {
		cancel()
		planning.Wait()
	}
}

// plannedTime is the whole epochs that every host of the fleet has accounted for.
func (s *strained) plannedTime(c *Catalog) seal.Stretch {
	epochs := c.Epochs(s.began, s.manifest.Stored["h0"]-minute-slack.Microseconds())
	return seal.Stretch{From: s.began + 1, To: epochs[len(epochs)-1].To}
}

// Some group is out of reach at every moment, for 15 s at a time, and each listing takes seconds.
func TestEpochsArePlannedWhileLinksKeepBeingCut(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, began := newStrained(t, false), time.Now()
		s.listing.Store(int64(2 * time.Second))
		groups := s.Config.Clusters[0].AllGroups()
		defer s.plan(t, func(address string) bool {
			dice := rand.New(rand.NewPCG(1, uint64(time.Since(began)/(15*time.Second))))
			return address == groups[dice.IntN(len(groups))].Recorders[0].Address
		})()
		c := s.open(t)
		span := s.plannedTime(c)
		for heads, epochs := 0, len(c.Epochs(span.From, span.To)); heads < epochs; time.Sleep(15 * time.Second) {
			heads = len(must.Get(c.standingHeads(t.Context(), must.Get(c.look(t.Context())), span)))
			if time.Since(began) > 3*longestJudgement {
				t.Fatalf("%d epochs of %d have their plans", heads, epochs)
			}
		}
	})
}

func TestOpenWaitsOutAShortCutSoonerThanJudgeALongSpan(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		stop := s.plan(t, func(string) bool { return false })
		time.Sleep(2 * time.Minute)
		stop()
		s.takeReaders()

		cfg, healed := *s.Config, time.Now().Add(time.Second/2)
		cfg.Network = cutLinks{reader{cfg.Network, "client", s}, func(address string) bool {
			return time.Now().Before(healed) && address == cfg.Clusters[0].Groups[0].Recorders[0].Address
		}}
		c := must.Get(Open(&cfg))
		defer c.Close()
		span := s.plannedTime(c)
		m, err := c.overviewOf(t.Context(), Request{Span: between(span.From, span.To), Partial: true})
		if readers := s.takeReaders(); err != nil || !m.Complete() || len(readers) > 0 {
			t.Errorf("summaries were read by %v, and it opens as %+v, %v", readers, m, err)
		}
	})
}

// The seal of the last minutes rests on the disks of every group but one, as if that had been down.
func TestASealStandsWhenAGroupThatMissedItIsBack(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		c, sealed := s.open(t), seal.Stretches{{From: s.began + 1, To: s.manifest.Stored["h0"]}}
		for _, group := range s.Dial(config.RoleRecorder).Groups() {
			if group.Name != "g1" {
				must.Do(t, group.Put(t.Context(), client.Note(client.TopicSealed, sealed[0].To, encodeSeals(sealed, sealed, nil))))
			}
		}
		if spans := must.Get(c.PromptSpans(t.Context(), time.Hour)); spans[0].State != seal.Sealed || spans[0].To != sealed[0].To {
			t.Errorf("the spans are %v", statesOf(spans))
		}
		stop := s.plan(t, func(string) bool { return false })
		time.Sleep(2 * time.Minute)
		stop()
		span := s.plannedTime(c)
		if doubted := must.Get(c.look(t.Context())).allDoubted().Within(span.From, span.To); len(doubted) > 0 {
			t.Errorf("once it is planned, %v is still in doubt", doubted)
		}
	})
}

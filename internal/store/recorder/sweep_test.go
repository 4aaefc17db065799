package recorder_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

// A past is a summary from each of the last ten days, with its log. The oldest and the newest
// share a binary, as they would for a service that was never deployed again.
type past struct {
	t      *testing.T
	f      *recordertest.Fleet
	c      *client.Cluster
	now    int64
	days   [10][]client.Item // by how many days ago
	binary client.Item
}

const day = int64(24 * time.Hour / time.Microsecond)

// often is how often to cut, for sweeps to come several times a second.
const often = 5 * time.Millisecond

func chunk(size int) client.Item {
	body := make([]byte, size)
	rand.Read(body)
	return client.Item{ID: format.Sum(body), Body: body}
}

// newPast stores a past, two days to a pack, while the recorders keep everything.
func newPast(t *testing.T, cutEvery time.Duration) *past {
	p := &past{t: t, f: recordertest.New(t, "us"), now: time.Now().UnixMicro(), binary: chunk(1000)}
	p.f.Config.CutEvery = cutEvery
	p.c = p.f.DialPrivileged().Cluster("us")
	for ago := len(p.days) - 1; ago >= 0; ago-- {
		if ago%2 == 1 {
			p.restart(100*24*time.Hour, 0)
		}
		log, at := chunk(100_000), p.now-int64(ago)*day
		s := &format.Summary{Host: "host", Since: at - 1, Time: at, Log: log.ID}
		items := []client.Item{log}
		if ago == 0 || ago == len(p.days)-1 {
			s.Reports = []format.Report{{Images: []format.Image{{Binary: []format.Hash{p.binary.ID}}}}}
			must.Do(t, p.c.Put(t.Context(), p.binary))
		}
		p.days[ago] = append(items, client.Item{ID: format.Sum(s.Encode()), Topic: client.TopicSummaries, Time: at, Summary: s.Encode()})
		must.Do(t, p.c.Put(t.Context(), p.days[ago]...))
		awaitWhole(t, p.c, p.days[ago])
	}
	return p
}

func (p *past) restart(keepFor time.Duration, keepSize config.Size) {
	p.f.StopAll()
	p.f.Config.KeepFor, p.f.Config.KeepSize = keepFor, keepSize
	p.f.StartAll()
}

// awaitOnly waits until the days that are not listed are gone from every disk, and then checks
// that those listed are on all three.
func (p *past) awaitOnly(days ...int) {
	p.t.Helper()
	kept, gone := []client.Item{p.binary}, p.days
	for _, ago := range days {
		kept, gone[ago] = append(kept, p.days[ago]...), nil
	}
	must.Eventually(p.t, "expiry", func() error {
		for ago, items := range gone {
			for _, it := range items {
				if _, err := p.c.Get(p.t.Context(), it.ID); !errors.Is(err, client.ErrAbsent) {
					return fmt.Errorf("an item from %d days ago: %v", ago, err)
				}
			}
		}
		return nil
	})
	awaitWhole(p.t, p.c, kept)
	if listed := must.Get(p.c.List(p.t.Context(), client.TopicSummaries, 0, math.MaxInt64)).Entries; len(listed) != len(days) {
		p.t.Errorf("%d summaries are listed", len(listed))
	}
}

func TestWhatHasExpiredGoesUnlessItIsPinnedOrNeeded(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatHasExpiredGoesUnlessItIsPinnedOrNeeded)
}

func testWhatHasExpiredGoesUnlessItIsPinnedOrNeeded(t *testing.T) {
	p := newPast(t, often)
	pin := func(name string, ago int64) error {
		return retention.Add(t.Context(), p.c, name, p.now-ago*day-1e6, p.now-ago*day+1e6)
	}
	must.Do(t, errors.Join(pin("incident", 6), pin("incident", 6), pin("older", 9), pin("older still", 8)))
	if pin("incident", 5) == nil {
		t.Error("one name pins two windows")
	}
	must.Get(retention.Remove(t.Context(), p.c, "older"))
	must.Get(retention.Remove(t.Context(), p.c, "older still"))
	must.Do(t, pin("next day", 7))
	p.restart(84*time.Hour, 0)
	p.awaitOnly(0, 1, 2, 3, 6, 7)
	if pin("too late", 4) == nil {
		t.Error("a window was pinned after it had gone")
	}

	// A disk that is replaced gets all of that, and nothing that has gone.
	p.f.Stop("us-2")
	must.Do(t, os.RemoveAll(p.f.Dir("us-2")))
	p.f.Start("us-2")
	p.awaitOnly(0, 1, 2, 3, 6, 7)
}

func TestAPinKeepsThePlansOfItsTime(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		p := newPast(t, often)
		us := p.f.Dial(config.RoleRecorder).Cluster("us")
		must.Do(t, retention.Add(t.Context(), p.c, "incident", p.now-6*day-1e6, p.now-6*day+1e6))
		topics := []string{client.TopicPlans, client.TopicOverviews, client.TopicPlanPieces}
		for _, topic := range topics {
			for hours := range int64(20) { // the latest of each topic are always kept
				must.Do(t, us.Put(t.Context(), client.Note(topic, p.now-hours*day/24, fmt.Append(nil, topic, hours))))
			}
			must.Do(t, us.Put(t.Context(), client.Note(topic, p.now-6*day, []byte(topic+" pinned")), client.Note(topic, p.now-5*day, chunk(200_000).Body)))
		}
		p.restart(84*time.Hour, 0)
		for _, topic := range topics {
			must.Eventually(t, "only the pinned plan to be left", func() error {
				if left, err := us.List(t.Context(), topic, 0, p.now-4*day); len(left.Entries) != 1 || left.Entries[0].Time != p.now-6*day {
					return fmt.Errorf("%d of %s are: %v", len(left.Entries), topic, err)
				}
				return nil
			})
		}
	})
}

func TestAPinCanBeNarrowedAfterItsTimeHasExpired(t *testing.T) {
	recordertest.InVirtualTime(t, testAPinCanBeNarrowedAfterItsTimeHasExpired)
}

func testAPinCanBeNarrowedAfterItsTimeHasExpired(t *testing.T) {
	p := newPast(t, often)
	pin := func(name string, from, to int64) error {
		return retention.Add(t.Context(), p.c, name, p.now-from*day, p.now-to*day)
	}
	must.Eventually(t, "pinning", func() error { return pin("wide", 8, 6) })
	p.restart(84*time.Hour, 0)
	p.awaitOnly(0, 1, 2, 3, 6, 7, 8)
	must.Do(t, pin("narrow", 7, 7))
	if pin("earlier", 9, 7) == nil || pin("later", 7, 5) == nil {
		t.Error("time was pinned after it had gone")
	}
	must.Get(retention.Remove(t.Context(), p.c, "wide"))
	p.awaitOnly(0, 1, 2, 3, 7)
}

// The last day to expire shows that the sweeps have run.
func TestNothingGoesWithinKeepForWhenRoomIsShort(t *testing.T) {
	recordertest.InVirtualTime(t, testNothingGoesWithinKeepForWhenRoomIsShort)
}

func testNothingGoesWithinKeepForWhenRoomIsShort(t *testing.T) {
	p := newPast(t, often)
	p.restart(180*time.Hour, 450*config.KiB) // room for four days
	p.awaitOnly(0, 1, 2, 3, 4, 5, 6, 7)
	if k := must.Get(retention.Read(t.Context(), p.c)); k.Horizon > p.now-7*day {
		t.Errorf("the horizon is %v ago", time.Duration(p.now-k.Horizon)*time.Microsecond)
	}
}

// Such a summary may need any chunk.
func TestNothingGoesWhileASummaryOfALaterVersionIsHeld(t *testing.T) {
	recordertest.InVirtualTime(t, testNothingGoesWhileASummaryOfALaterVersionIsHeld)
}

func testNothingGoesWhileASummaryOfALaterVersionIsHeld(t *testing.T) {
	p := newPast(t, often)
	later := client.Note(client.TopicSummaries, p.now-9*day, []byte("\xffU of a later version"))
	must.Do(t, p.c.Put(t.Context(), later))
	awaitWhole(t, p.c, []client.Item{later})
	var sweeps atomic.Int64
	p.f.Archived = func(context.Context, *client.Cluster, config.Recording) (retention.Archived, error) {
		sweeps.Add(1)
		return retention.Archived{Through: p.now, Sure: map[string]int64{"host": p.now}}, nil
	}
	p.restart(time.Hour, 0)
	must.Eventually(t, "several sweeps", func() error {
		if n := sweeps.Load(); n < 15 {
			return fmt.Errorf("%d so far", n)
		}
		return nil
	})
	awaitWhole(t, p.c, append(slices.Concat(p.days[:]...), later, p.binary))
}

// A recorder may first read a summary after a peer has moved the horizon past it. Here all of them
// do, since none sweeps until the horizon is stored. Its chunks must not then pass for new ones.
func TestWhatExpiredBeforeItWasReadGoesToo(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatExpiredBeforeItWasReadGoesToo)
}

func testWhatExpiredBeforeItWasReadGoesToo(t *testing.T) {
	p := newPast(t, time.Hour)
	must.Eventually(t, "moving the horizon", func() error { _, err := retention.Advance(t.Context(), p.c, p.now-7*day/2); return err })
	p.f.StopAll()
	p.f.Config.CutEvery = often
	p.f.StartAll()
	p.awaitOnly(0, 1, 2, 3)
}

// What has expired waits for the rest of its pack for a sixteenth of the time that it was kept, at
// most. Here it is a small part of the only pack, which is still being written and mostly pinned.
func TestWhatIsOverdueGoesWhateverElseItsPackHolds(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatIsOverdueGoesWhateverElseItsPackHolds)
}

func testWhatIsOverdueGoesWhateverElseItsPackHolds(t *testing.T) {
	p := &past{t: t, f: recordertest.New(t, "us"), now: time.Now().UnixMicro(), binary: chunk(1000)}
	p.f.Config.CutEvery = often
	p.restart(time.Minute, 0)
	p.c = p.f.DialPrivileged().Cluster("us")
	kept := time.Minute + p.f.Config.RunUp() + 2*p.f.Config.CheckpointEvery
	const latest, overdue, pinned = 0, 1, 2
	ago := [...]time.Duration{latest: 0, overdue: kept + kept/16, pinned: 3 * kept}
	at := func(i int) int64 { return p.now - ago[i].Microseconds() }
	must.Do(t, retention.Add(t.Context(), p.c, "incident", at(pinned)-1, at(pinned)))
	must.Do(t, p.c.Put(t.Context(), p.binary)) // whose summary is still on its way
	for _, i := range []int{pinned, latest, overdue} {
		log := chunk([...]int{latest: 100_000, overdue: 100, pinned: 200_000}[i])
		s := &format.Summary{Host: "host", Since: at(i) - 1, Time: at(i), Log: log.ID}
		p.days[i] = []client.Item{log, {ID: format.Sum(s.Encode()), Topic: client.TopicSummaries, Time: s.Time, Summary: s.Encode()}}
		must.Do(t, p.c.Put(t.Context(), p.days[i]...))
	}
	p.awaitOnly(latest, pinned)
}

func TestARecorderWhoseClockJumpsDeletesNothingEarly(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderWhoseClockJumpsDeletesNothingEarly)
}

func testARecorderWhoseClockJumpsDeletesNothingEarly(t *testing.T) {
	p := newPast(t, often)
	var jump atomic.Int64
	p.f.Monotonic = map[string]func() int64{"us-1": func() int64 { return fleettime.Monotonic() + jump.Load() }}
	p.restart(84*time.Hour, 0)
	p.awaitOnly(0, 1, 2, 3)
	jump.Store(365 * day)
	time.Sleep(2 * time.Second) // several sweeps
	if k := must.Get(retention.Read(t.Context(), p.c)); k.Horizon > p.now-3*day {
		t.Fatalf("the horizon is %v from now", time.Duration(k.Horizon-p.now)*time.Microsecond)
	}
	p.awaitOnly(0, 1, 2, 3)
}

// A writer or a peer asks after one overdue item while its neighbour goes. Once they stop, it must go too.
func TestWhatWasSparedGoesWhenNobodyAsksAfterIt(t *testing.T) {
	recordertest.InVirtualTime(t, testWhatWasSparedGoesWhenNobodyAsksAfterIt)
}

func testWhatWasSparedGoesWhenNobodyAsksAfterIt(t *testing.T) {
	p := &past{t: t, f: recordertest.New(t, "us"), now: time.Now().UnixMicro(), binary: chunk(1000)}
	p.f.Config.CutEvery = often
	p.restart(time.Hour, 0)
	p.c = p.f.DialPrivileged().Cluster("us")
	log, at := chunk(100), p.now-day
	s := &format.Summary{Host: "host", Since: at - 1, Time: at, Log: log.ID}
	summary := client.Item{ID: format.Sum(s.Encode()), Topic: client.TopicSummaries, Time: at, Summary: s.Encode()}
	p.binary, p.days[1] = chunk(100_000), []client.Item{log, summary}
	// It asks and does not store, since a chunk that is stored again after its deletion is a new one.
	ask := func() { must.Get(p.c.Copies(t.Context(), []client.ID{log.ID})) }
	must.Do(t, p.c.Put(t.Context(), p.binary, log))
	awaitWhole(t, p.c, []client.Item{log})
	ask()
	must.Do(t, p.c.Put(t.Context(), summary))
	must.Eventually(t, "the summary's expiry", func() error {
		ask()
		if _, err := p.c.Get(t.Context(), summary.ID); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("it is still there: %v", err)
		}
		return nil
	})
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * often) { // several sweeps
		ask()
	}
	p.awaitOnly()
}

package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// A move is a host that shipped to its cluster's main group for a year, and then to the group "new" for a minute.
type move struct {
	*recordertest.Fleet
	t   *testing.T
	at  int64
	log format.Hash // a chunk in the new group
}

func newMove(t *testing.T) move {
	const year = 365 * 24 * 60 * minute
	f := recordertest.NewSmall(t, "us")
	f.Judge = Judge
	f.AddGroup("new")
	f.StartAll()
	m, insider := move{f, t, time.Now().UnixMicro() - 2*minute, format.Sum([]byte("log"))}, f.DialPrivileged()
	must.Do(t, insider.Group("new").Put(t.Context(), client.Item{ID: m.log, Body: []byte("log")}))
	for group, promises := range map[string][]format.Summary{
		"us":  {{Since: m.at - year, Time: m.at}},
		"new": {{Since: m.at, Time: m.at + 1, Log: m.log}, {Since: m.at + 1, Time: m.at + minute}},
	} {
		for _, s := range promises {
			s.Host, s.Cluster = "h", "us"
			must.Do(t, insider.Group(group).Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
		}
	}
	published := seal.Manifest{Cluster: "us", Stored: map[string]int64{"h": m.at + minute}, Roster: roster.Roster{}.Join("h", m.at-year).Close(m.at + minute)}
	published.NoteGroup("new", seal.Stretch{From: m.at + 1, To: m.at + minute})
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), 1, published)
	return m
}

// want waits until the last three minutes have some states, in order, of which the last begins after the host's promises.
func (m move) want(cfg *config.Config, states ...seal.State) {
	m.t.Helper()
	c := must.Get(Open(cfg))
	defer c.Close()
	must.Eventually(m.t, fmt.Sprint(states), func() error {
		spans, err := c.Spans(m.t.Context(), time.Since(time.UnixMicro(m.at-minute)))
		if !slices.EqualFunc(spans, states, func(s seal.Span, state seal.State) bool { return s.State == state }) || spans[len(spans)-1].From <= m.at+minute {
			return fmt.Errorf("%+v, %v", spans, err)
		}
		return nil
	})
}

func (m move) emptyNewGroup() {
	m.Stop("new")
	must.Do(m.t, os.RemoveAll(m.Dir("new")))
	m.Start("new")
	m.AwaitReady()
}

func TestAGroupThatIsDownOrEmptyIsNeverTakenToHaveNothing(t *testing.T) {
	recordertest.InVirtualTime(t, testAGroupThatIsDownOrEmptyIsNeverTakenToHaveNothing)
}

func testAGroupThatIsDownOrEmptyIsNeverTakenToHaveNothing(t *testing.T) {
	m := newMove(t)
	m.Stop("new")
	c := must.Get(Open(m.Config))
	defer c.Close()
	if status := must.Get(c.Status(t.Context())); status.SealedThrough > m.at || status.Clusters[0].Failure == nil {
		t.Errorf("with the group down, status is %+v", status)
	}
	m.Start("new")
	m.want(m.Config, seal.Sealed, seal.Open)
	m.emptyNewGroup()
	m.want(m.Config, seal.Sealed, seal.Lost, seal.Open)
}

func TestTimeThatNeedsAnUnlistedGroupIsRefused(t *testing.T) {
	recordertest.InVirtualTime(t, testTimeThatNeedsAnUnlistedGroupIsRefused)
}

func testTimeThatNeedsAnUnlistedGroupIsRefused(t *testing.T) {
	m := newMove(t)
	m.StopAll()
	m.Config.Clusters[0].Groups = nil
	m.StartAll()
	c := must.Get(Open(m.Config))
	defer c.Close()
	_, _, err := c.Pull(t.Context(), Request{Dir: t.TempDir(), Span: func(int64) (int64, int64) { return m.at + 5, m.at + 9 }})
	if !strings.Contains(fmt.Sprint(err), "group new, which the config lacks") {
		t.Errorf("the pull gave %v", err)
	}
	if status := must.Get(c.Status(t.Context())); status.SealedThrough > m.at {
		t.Errorf("time is sealed %d µs beyond the move", status.SealedThrough-m.at)
	}
}

func TestTheArchiveStandsInForAGroup(t *testing.T) {
	t.Parallel()
	m, ctx := newMove(t), t.Context()
	settings := *m.Config
	settings.Archive = "file://" + t.TempDir()
	copier := archive.Copier{
		Archive: must.Get(archive.Open(settings.Archive, m.Dial(config.RoleRecorder).Group("new"))), Log: slog.New(slog.DiscardHandler),
		Latest: manifests.Latest, Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
	}
	defer copier.Close()
	must.Get(copier.Turn(ctx, must.Get(copier.Mark(ctx))))
	if mark := must.Get(copier.Mark(ctx)); mark.Through != m.at+minute || len(mark.Gaps) > 0 {
		t.Fatalf("after one turn, the mark is %+v", mark)
	}
	m.emptyNewGroup()
	c := must.Get(Open(&settings))
	defer c.Close()
	c.patience = neededArchiveTimeout
	v := must.Get(c.look(ctx))
	if span := must.Get(c.evaluate(ctx, v, m.at-9, m.at+9)).Span(m.at-9, m.at+9); span.State != seal.Sealed {
		t.Errorf("the time of the move is %+v", span)
	}
	if got, err := c.newFetcher(v, Request{}, nil).one(ctx, m.log, []int{0, 1}); string(got) != "log" {
		t.Errorf("its log is %q: %v", got, err)
	}

	// Once the group is out of the config, a recorder must not take the run-up that follows it for expired, and seal none of that.
	settings.Clusters = slices.Clone(settings.Clusters)
	settings.Clusters[0].Groups = nil
	fleet := must.Get(client.Dial(&settings, config.RoleRecorder, "us"))
	defer fleet.Close()
	judge, stop, err := openForGood(ctx, fleet, settings.Recording)
	must.Do(t, err)
	defer stop()
	must.Do(t, must.Get(judge.look(ctx)).checkKept(m.at+minute, m.at+2*minute))
}

func TestTheTimeThatARestoredGroupLacksIsListedAsLost(t *testing.T) {
	recordertest.InVirtualTime(t, testTheTimeThatARestoredGroupLacksIsListedAsLost)
}

func testTheTimeThatARestoredGroupLacksIsListedAsLost(t *testing.T) {
	m, backup := newMove(t), t.TempDir()
	whileStopped := func(change func(dir string) error) {
		m.Stop("new")
		must.Do(t, change(m.Dir("new")))
		m.Start("new")
		m.AwaitReady()
	}
	m.want(m.Config, seal.Sealed, seal.Open)
	whileStopped(func(dir string) error { return os.CopyFS(backup, os.DirFS(dir)) })

	later := format.Summary{Host: "h", Cluster: "us", Since: m.at + minute, Time: m.at + 3*minute/2}
	must.Do(t, m.DialPrivileged().Group("new").Put(t.Context(), client.Note(client.TopicSummaries, later.Time, later.Encode())))
	main := m.Dial(config.RoleRecorder).Cluster("us")
	published := must.Get(manifests.Latest(t.Context(), main))
	published.Stored["h"], published.Roster = later.Time, published.Roster.Close(later.Time)
	published.NoteGroup("new", seal.Stretch{From: later.Time, To: later.Time})
	storeManifest(t, main, 2, published)
	c := must.Get(Open(m.Config))
	defer c.Close()
	must.Do(t, c.Pin(t.Context(), "incident", later.Since+1, later.Since+2))
	m.want(m.Config, seal.Sealed, seal.Open)

	whileStopped(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))) })
	m.want(m.Config, seal.Sealed, seal.Lost, seal.Open)
	must.Do(t, c.Pin(t.Context(), "incident", later.Since+1, later.Since+2)) // as the group would adopt it
	pins := must.Get(c.Pins(t.Context()))
	if err := c.VerifyPins(t.Context(), pins); !errors.Is(err, ErrPinLost) || len(pins[0].Clusters) > 0 {
		t.Errorf("the pin is %+v: %v", pins[0], err)
	}
}

func TestARefusalNamesTheGroupThatIsDownAndDoesNotOfferItsOwnSpan(t *testing.T) {
	t.Parallel()
	m := newMove(t)
	m.want(m.Config, seal.Sealed, seal.Open)
	m.Stop("new")
	c := must.Get(Open(m.Config))
	defer c.Close()
	_, _, err := c.plan(t.Context(), Request{Span: between(m.at+10, m.at+20)})
	if r, ok := errors.AsType[*Refusal](err); !ok || len(r.Nearest) > 0 || !strings.Contains(fmt.Sprint(r.Unread), "group new") {
		t.Errorf("got %#v", err)
	}
}

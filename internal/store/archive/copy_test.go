package archive

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	_ "gocloud.dev/blob/memblob"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// A history is two hosts' summaries on real recorders, and an archive of them.
type history struct {
	*testing.T
	fleet     *recordertest.Fleet
	live      seal.Manifest
	expired   seal.Stretches
	summaries []*format.Summary
	copier    *Copier
	reader    *Archive
}

const began = 30_000_005 * minute

func newHistory(t *testing.T) *history {
	t.Parallel()
	h := &history{T: t, fleet: recordertest.Start(t, "us")}
	h.live = seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Roster: roster.Roster{}.Join("a", began-1).Join("b", began-1).Close(began + 60*minute)}
	h.copier = &Copier{
		Archive: must.Get(Open("mem://", h.fleet.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
		Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return h.live, nil },
		Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return h.expired, nil },
	}
	h.reader = &Archive{cluster: h.fleet.Dial(config.RoleClient).Cluster("us"), bucket: h.copier.bucket}
	return h
}

// promise has a host account for some more stretches of time. One of no length relieves a backlog.
func (h *history) promise(host string, lengths ...int64) {
	var items []client.Item
	for _, length := range lengths {
		since, log := max(began, h.live.Stored[host]), fmt.Append(nil, "log ", len(h.summaries))
		s := &format.Summary{Host: host, Cluster: "us", Since: since, Time: since + length, Log: format.Sum(log)}
		items = append(items, client.Item{ID: s.Log, Body: log}, client.Item{ID: format.Sum(s.Encode()), Topic: client.TopicSummaries, Time: s.Time, Summary: s.Encode()})
		h.summaries, h.live.Stored[host] = append(h.summaries, s), s.Time
	}
	if err := h.fleet.DialPrivileged().Cluster("us").Put(h.Context(), items...); err != nil {
		h.Fatal(err)
	}
}

// copyUntil takes turns, and checks after each that the archive holds all that its mark claims.
func (h *history) copyUntil(done func(Mark) bool) Mark {
	ctx := h.Context()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must.Get(h.copier.Turn(ctx, must.Get(h.copier.Mark(ctx))))
		mark := must.Get(h.reader.Mark(ctx))
		for i, s := range h.summaries {
			if (mark.withdrawn || !seal.Vouches(mark.Manifest.Stored[s.Host], s)) && s.Since >= mark.Through {
				continue
			}
			found := false
			for _, it := range must.Get(h.reader.Summaries(ctx, s.Time, s.Time)) {
				found = found || bytes.Equal(it.Summary, s.Encode())
			}
			if log, err := h.reader.Chunks(s.Time, s.Time).Get(ctx, s.Log); !found || string(log) != fmt.Sprint("log ", i) {
				h.Fatalf("the mark %+v speaks for %+v, which is not all there: %v", mark, s, err)
			}
		}
		if len(mark.Gaps) > 0 {
			h.Fatalf("the mark has the gaps %v", mark.Gaps)
		}
		if done(mark) {
			return mark
		}
	}
	h.Fatal("the copy does not catch up")
	return Mark{}
}

func TestABacklogIsCopiedInStepsThatEachCount(t *testing.T) {
	h := newHistory(t)
	h.promise("a", 0, stride, 0, 0, 1, minute, 7*minute, 0, minute, 10*minute)
	h.promise("b", minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == h.live.Stored["a"] })

	// A host that is back with a backlog holds up no other.
	h.promise("b", 0, 5*minute, 5*minute, 0, 20*minute)
	h.promise("a", 0, minute)
	if m := h.copyUntil(func(Mark) bool { return true }); m.Manifest.Stored["a"] != h.live.Stored["a"] {
		t.Errorf("host a is copied only through %d", m.Manifest.Stored["a"])
	}
	h.copyUntil(func(m Mark) bool { return m.Through == h.live.Stored["a"] })
}

func TestWhatUnsureRecordersHaveIsCopiedButNotCounted(t *testing.T) {
	h := newHistory(t)
	h.fleet.Stop("us-1")
	h.fleet.Stop("us-2")
	h.fleet.Start("us-2")
	h.fleet.AwaitReady()
	h.promise("a", minute, 5*minute)
	h.promise("b", 6*minute)
	if m := h.copyUntil(func(m Mark) bool { return m.Manifest.Settled() == h.live.Settled() }); m.Through != 0 {
		t.Errorf("it claims to be sure through %d", m.Through)
	}
	h.fleet.Start("us-1")
	h.copyUntil(func(m Mark) bool { return m.Through == h.live.Settled() })
}

// Retention deletes on the strength of Through. copyUntil checks each mark's against what the archive holds.
func TestABacklogOfAnEndedMembershipHoldsTheMarkBack(t *testing.T) {
	for name, change := range map[string]func(roster.Roster) roster.Roster{
		"it is back":   func(r roster.Roster) roster.Roster { return r.Fence("a", began+9*minute).Join("a", began+70*minute) },
		"it has left":  func(r roster.Roster) roster.Roster { return r.Remove("a", began+9*minute, true) },
		"it is fenced": func(r roster.Roster) roster.Roster { return r.Fence("a", began+9*minute) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.promise("a", minute, 4*minute, 4*minute)
			h.live.Roster = change(h.live.Roster).Fence("b", began).Close(began + 80*minute)
			h.copyUntil(func(m Mark) bool { return m.Through == h.live.Settled() && m.Sure["a"] == h.live.Stored["a"] })
		})
	}
}

// An agent is killed after it has shipped a promise, and before its bookmark has moved. Its successor
// dates a backlog by the promise before that one, which the copy has passed.
func TestABacklogThatIsDatedBeforeTheMarkIsCopied(t *testing.T) {
	h := newHistory(t)
	h.promise("a", minute, minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == began+2*minute })
	h.live.Stored["a"] = began + minute
	h.promise("a", 0, 0, 2*minute)
	h.copyUntil(func(m Mark) bool { return m.Sure["a"] == began+3*minute })
}

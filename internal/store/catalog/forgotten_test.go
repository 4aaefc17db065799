package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// The recorders' own horizon says nothing here, as when it could not be read.
func TestTimeBeforeARostersHorizonIsRefused(t *testing.T) {
	recordertest.InVirtualTime(t, testTimeBeforeARostersHorizonIsRefused)
}

func testTimeBeforeARostersHorizonIsRefused(t *testing.T) {
	p := newPast(t)
	m := must.Get(p.look(t.Context())).manifests[0]
	m.Roster = m.Roster.Join("gone", 0)
	m.Roster.Members[0].Since = p.at(5)
	m.Roster, m.Stored["gone"] = m.Roster.Remove("gone", p.at(6), true).Forget(p.at(10)), p.at(6)
	must.Do(t, p.recorders.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through+1, m.Encode())))

	if _, _, err := p.plan(t.Context(), p.request(5.2, 6.2)); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("a window of a host that is forgotten: %v", err)
	}
	_, _, err := p.plan(t.Context(), p.request(15.2, 16.2))
	must.Do(t, err)
	if stored := must.Get(p.look(t.Context())).manifests[0].Stored; len(stored) != 1 {
		t.Errorf("the manifest still has the promises of %v", stored)
	}
}

func TestTheArchiveKnowsTheHostsThatARosterHasForgotten(t *testing.T) {
	t.Run("before its horizon", func(t *testing.T) { recallFromTheArchive(t, roster.Roster.Forget) })
	t.Run("after a pin", func(t *testing.T) {
		recallFromTheArchive(t, func(r roster.Roster, before int64) roster.Roster { return r.ForgetWithin(roster.Gap{To: before}) })
	})
}

func recallFromTheArchive(t *testing.T, forget func(r roster.Roster, before int64) roster.Roster) {
	const began, hour = 1_700_000_000_000_000, 60 * minute
	f, ctx := recordertest.NewSmall(t, "us"), t.Context()
	f.StartAll()
	settings := *f.Config
	settings.Archive = "file://" + t.TempDir()
	live := seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Roster: roster.Roster{Archived: true}.Join("first", began).Remove("first", began+1, true)}
	copier := archive.Copier{
		Archive: must.Get(archive.Open(settings.Archive, f.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
		Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
		Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
	}
	defer copier.Close()
	// Each day a host joins, is silent for an hour, and is removed. It is forgotten two days later.
	const days = 9
	for day := range int64(days) {
		host, at := fmt.Sprint("h", day), began+(1+24*day)*hour
		live.Roster = forget(live.Roster.Join(host, at).Remove(host, at+hour, false).Close(at+20*hour), at-40*hour)
		must.Get(copier.Turn(ctx, must.Get(copier.Mark(ctx))))
	}
	if len(live.Roster.Members) != 3 {
		t.Fatalf("the roster is %s", live.Roster.Encode())
	}
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), 1, live)
	c := must.Get(Open(&settings))
	defer c.Close()
	c.patience = neededArchiveTimeout // so that it waits for the archive
	for day := range int64(days) {
		at := began + (1+24*day)*hour
		spans := must.Get(c.spans(ctx, must.Get(c.look(ctx)), at+minute, at+2*minute))
		if len(spans) != 1 || !slices.Equal(spans[0].Absent, []string{fmt.Sprint("h", day)}) {
			t.Errorf("day %d: got %+v", day, spans)
		}
	}
}

package members

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
	"reprise.dev/reprise/internal/platform/kube/node"
	storeapi "reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/roster"
)

func (m *memoryRoster) AgreedNow(context.Context) (int64, error) { return m.now, nil }

func (m *memoryRoster) Post(_ context.Context, notices ...*storeapi.Notice) error {
	m.census = inventory.Census{}
	return json.Unmarshal(notices[0].Value, &m.census)
}

func TestACensusNamesAJobThatEndedOnANewNodeAndTheTimeThatNobodyWatched(t *testing.T) {
	k, m := newKeeper(t)
	now := time.Now()
	k.history, k.missed, m.now = node.History{}, []api.Gap{{To: now.Add(-time.Second)}}, now.UnixMicro()
	n := create[api.Node](t, k, nodesPath, `{"metadata": {"name": "n"}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}}`)
	job := apitest.Parse[api.Pod](fmt.Sprintf(`{"metadata": {"name": "billing", "namespace": "shop", "labels": {"reprise.dev/record": "true"}},
		"spec": {"nodeName": "n", "containers": [{"name": "main"}]},
		"status": {"phase": "Succeeded", "containerStatuses": [{"name": "main", "state": {"terminated": {"startedAt": %q, "finishedAt": %q}}}]}}`,
		now.Add(-time.Minute).Format(time.RFC3339), now.Add(-time.Minute/2).Format(time.RFC3339)))
	if must.Do(t, k.takeCensus(t.Context(), now, []api.Node{n}, []api.Pod{job})); m.census.Through != 0 {
		t.Error("the agents had no time to go by another controller's census")
	}
	must.Do(t, k.takeCensus(t.Context(), now.Add(overlap), []api.Node{n}, []api.Pod{job}))
	if got := m.census.Unawaited; len(got) != 1 || got[0].Name != "billing.shop" || got[0].To-got[0].From < 28_000_000 {
		t.Errorf("these are missing: %+v", got)
	}
	listing := inventory.WithCensus(inventory.Announced("self"), func() (inventory.Census, int64) { return m.census, time.Now().UnixMicro() }).List(now)
	if len(listing.Unwatched) != 1 || listing.Unwatched[0].From.After(now.Add(-time.Hour)) {
		t.Errorf("an agent's listing is %+v", listing)
	}

	m.roster = roster.Roster{}.Join("n", now.Add(-time.Hour).UnixMicro()).Remove("n", now.Add(-time.Second*20).UnixMicro(), true)
	if must.Do(t, k.takeCensus(t.Context(), now.Add(overlap), []api.Node{n}, []api.Pod{job})); len(m.census.Unawaited) > 0 {
		t.Errorf("on a node that left afterwards, these are missing: %+v", m.census.Unawaited)
	}
}

func TestACensusNamesThePodsThatRanBeforeTheirNodeWasAwaited(t *testing.T) {
	now := time.Now()
	ago := func(minutes int) int64 { return now.Add(-time.Duration(minutes) * time.Minute).UnixMicro() }
	enrolled := roster.Roster{}.Join("n", ago(20))
	for name, c := range map[string]struct {
		roster roster.Roster
		ready  string
		from   int64 // 0 if the pod is not missing
	}{
		"enrolled":                     {roster: enrolled, ready: "True"},
		"fenced, and back":             {roster: enrolled.Fence("n", ago(8)).Join("n", ago(2)), ready: "True"},
		"never enrolled, or forgotten": {ready: "True", from: ago(10)},
		"left":                         {roster: enrolled.Remove("n", ago(5), true), ready: "True", from: ago(5)},
		"dead, and removed":            {roster: enrolled.Dismiss("n", ago(5)), ready: "Unknown"},
	} {
		k, m := newKeeper(t)
		k.history, m.roster, m.now = node.History{}, c.roster, time.Now().UnixMicro()
		n := create[api.Node](t, k, nodesPath, `{"metadata": {"name": "n"}, "status": {"conditions": [{"type": "Ready", "status": %q}]}}`, c.ready)
		pod := apitest.Parse[api.Pod](fmt.Sprintf(`{"metadata": {"name": "web", "namespace": "shop", "labels": {"reprise.dev/record": "true"}},
			"spec": {"nodeName": "n", "containers": [{"name": "main"}]},
			"status": {"containerStatuses": [{"name": "main", "state": {"running": {"startedAt": %q}}}]}}`, time.UnixMicro(ago(10)).Format(time.RFC3339)))
		must.Do(t, k.takeCensus(t.Context(), now, []api.Node{n}, []api.Pod{pod}))

		near := func(a, b int64) bool { return max(a-b, b-a) < 30_000_000 }
		got := m.census.Unawaited
		if !near(m.census.Through, ago(0)) || (len(got) == 1) != (c.from != 0) {
			t.Errorf("%s: the census is %+v", name, m.census)
		} else if c.from != 0 && (got[0].Name != "web.shop" || got[0].Host != "n" || !near(got[0].From, c.from) || !near(got[0].To, ago(0)) || !m.roster.Awaits("n")) {
			t.Errorf("%s: %+v is missing", name, got[0])
		}
	}
}

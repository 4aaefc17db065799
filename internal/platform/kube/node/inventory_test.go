package node

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

const (
	running  = `"state": {"running": {"startedAt": "2027-01-01T00:00:00Z"}}`
	admitted = `{"metadata": {"name": "web", "namespace": "shop", "uid": "u", "labels": {"reprise.dev/record": "true"}},
		"spec": {"containers": [{"name": "main"}, {"name": "proxy"}], "volumes": [{"name": "reprise-host"}]},
		"status": {"phase": "Running", "containerStatuses": [{"name": "main", "containerID": "b", ` + running + `}]}}`
	restarted = `"state": {"running": {"startedAt": "2027-01-01T00:00:06Z"}},
		"lastState": {"terminated": {"containerID": "a", "startedAt": "2027-01-01T00:00:00Z", "finishedAt": "2027-01-01T00:00:05Z", "exitCode": 1}}`
)

// The fleet's time is in µs since a second before the container started.
var clock = inventory.Clock{Wall: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Fleet: second}

const second = 1_000_000

func podWith(old, replacement string) []api.Pod {
	return []api.Pod{apitest.Parse[api.Pod](strings.Replace(admitted, old, replacement, 1))}
}

func TestALabelledPodIsRecordedOrMissingOrAwaited(t *testing.T) {
	const hour = 3600 * second
	alive := inventory.Process{ID: 1, Name: "web.shop", Tenant: "u", Born: second, Seen: hour}
	ended, next, sidecar, stranger := alive, alive, alive, alive
	ended.Seen, ended.Gone = 5*second, 6*second
	next.ID, next.Born = 2, 7*second
	sidecar.Name, stranger.Tenant = "web.shop.proxy", "v"
	for name, c := range map[string]struct {
		old, new         string
		processes        []inventory.Process
		now              int64
		missing, awaited bool
	}{
		"recorded":                {processes: []inventory.Process{alive}, now: hour},
		"starting":                {now: 3 * second, awaited: true},
		"stock":                   {now: hour, missing: true},
		"only its sidecar":        {processes: []inventory.Process{sidecar}, now: hour, missing: true},
		"another pod of its name": {processes: []inventory.Process{stranger}, now: hour, missing: true},
		"just exited":             {processes: []inventory.Process{ended}, now: 8 * second, awaited: true},
		"ring long gone":          {processes: []inventory.Process{ended}, now: hour, missing: true},
		"being deleted":           {old: `"uid"`, new: `"deletionTimestamp": "2027-01-01T00:00:04Z", "uid"`, processes: []inventory.Process{ended}, now: hour},
		"crashed":                 {old: running, new: restarted, processes: []inventory.Process{ended, next}, now: hour},
		"first life unrecorded":   {old: running, new: restarted, processes: []inventory.Process{next}, now: hour, missing: true},
		"second life unrecorded":  {old: running, new: restarted, processes: []inventory.Process{ended}, now: hour, missing: true},
		"not admitted":            {old: "reprise-host", new: "other", now: 3 * second, missing: true},
		"misspelt":                {old: `"true"`, new: `"ture"`, now: hour, missing: true},
		"unable to replay":        {old: `"uid"`, new: `"annotations": {"reprise.dev/replay": "false"}, "uid"`, now: hour},
		"opted out":               {old: `"true"`, new: `"false"`, now: hour},
		"not labelled":            {old: "reprise.dev/record", new: "app", now: hour},
		"not running":             {old: `"running"`, new: `"waiting"`, now: hour},
	} {
		h := History{}
		h.Update(podWith(c.old, c.new), clock.Time(c.now), clock.Time(1))
		got := inventory.NewLedger(1).With(c.processes).State(inventory.Listing{Through: clock.Time(c.now), Lives: h.Lives()}, clock, c.now)
		if (len(got.Missing) == 1 && got.Missing[0].Name == "web.shop") != c.missing || (got.Through < c.now) != c.awaited {
			t.Errorf("%s: %+v", name, got.Statement)
		}
	}
}

func TestALifeOutlastsItsPodUntilItIsStated(t *testing.T) {
	h := History{}
	h.Update(podWith("", ""), clock.Time(2*second), clock.Time(1))
	h.Update(nil, clock.Time(9*second), clock.Time(1))
	if lives := h.Lives(); len(lives) != 1 || !lives[0].End.Equal(clock.Time(9*second)) {
		t.Fatalf("the lives are %+v", lives)
	}
	if h.Update(nil, clock.Time(20*second), clock.Time(10*second)); len(h) != 0 {
		t.Errorf("%d lives are kept", len(h))
	}
}

func TestAPodThatMayOnlyBeWaitingForItsAgentGetsNoEvent(t *testing.T) {
	opened := clock.Wall.Add(time.Hour)
	for after, warned := range map[time.Duration]bool{time.Second: false, warnAfter: true} {
		if cause := whyUnrecorded(podWith("", "")[0], hostdir.RingSightings{Opened: opened, Listed: opened.Add(after)}); (cause != "") != warned {
			t.Errorf("%v after the agent started, the cause is %q", after, cause)
		}
	}
}

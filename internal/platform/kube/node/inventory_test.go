package node

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

// A labelled pod must be recorded, or missing, or have an address that is an unknown peer's.
func TestALabelledPodIsNeverTakenForAnOutsidePeer(t *testing.T) {
	const admitted = `{"metadata": {"name": "web", "namespace": "shop", "uid": "u", "labels": {"reprise.dev/record": "true"}},
		"spec": {"containers": [{"name": "main"}], "volumes": [{"name": "reprise-host"}]},
		"status": {"phase": "Running", "podIPs": [{"ip": "10.1.0.7"}],
			"containerStatuses": [{"name": "main", "state": {"running": {"startedAt": "2027-01-01T00:00:00Z"}}}]}}`
	started := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	soon := hostdir.RingSightings{Opened: started.Add(time.Hour), Listed: started.Add(time.Hour + time.Second)}
	if cause := whyUnrecorded(apitest.Parse[api.Pod](admitted), soon); cause != agentIsNew {
		t.Errorf("a pod that began before its agent is said to be missing because %q", cause)
	}
	for name, c := range map[string]struct {
		old, new        string
		lastRing, now   time.Duration // since it started
		missing, listed bool
	}{
		"recorded":       {lastRing: time.Hour, now: time.Hour, listed: true},
		"starting":       {now: time.Second},
		"stock":          {now: grace, missing: true},
		"just exited":    {lastRing: time.Hour, now: time.Hour + time.Second, listed: true},
		"ring long gone": {lastRing: time.Minute, now: time.Hour, missing: true},
		"not admitted":   {old: "reprise-host", new: "other", missing: true},
		"misspelt":       {old: `"true"`, new: `"ture"`, now: grace, missing: true},
		"opted out":      {old: `"true"`, new: `"false"`, now: time.Hour, listed: true},
		"not labelled":   {old: "reprise.dev/record", new: "app", now: time.Hour, listed: true},
		"not running":    {old: `"running"`, new: `"waiting"`, now: time.Hour},
		"ended":          {old: "Running", new: "Failed", lastRing: time.Minute, now: time.Hour},
	} {
		rings := hostdir.RingSightings{Listed: started.Add(c.now), Last: map[hostdir.Tenant]time.Time{}}
		if c.lastRing != 0 {
			rings.Last["u"] = started.Add(c.lastRing)
		}
		got := takeInventory([]api.Pod{apitest.Parse[api.Pod](strings.Replace(admitted, c.old, c.new, 1))}, rings)
		if (len(got.Missing) == 1 && got.Missing[0].Name == "web.shop") != c.missing || (len(got.Addresses) == 1) != c.listed {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

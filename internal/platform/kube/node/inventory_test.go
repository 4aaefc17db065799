package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

const (
	running  = `"state": {"running": {"startedAt": "2025-01-01T00:00:00Z"}}`
	admitted = `{"metadata": {"name": "web", "namespace": "shop", "uid": "u", "labels": {"reprise.dev/record": "true"}},
		"spec": {"containers": [{"name": "main"}, {"name": "proxy"}], "volumes": [{"name": "reprise-host"}]},
		"status": {"phase": "Running", "containerStatuses": [{"name": "main", "containerID": "b", ` + running + `}]}}`
	restarted = `"state": {"running": {"startedAt": "2025-01-01T00:00:06Z"}},
		"lastState": {"terminated": {"containerID": "a", "startedAt": "2025-01-01T00:00:00Z", "finishedAt": "2025-01-01T00:00:05Z", "exitCode": 1}}`
)

// The fleet's time is in µs since a second before the container started.
var clock = inventory.Clock{Wall: time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC), Fleet: second}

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
		"being deleted":           {old: `"uid"`, new: `"deletionTimestamp": "2025-01-01T00:00:04Z", "uid"`, processes: []inventory.Process{ended}, now: hour},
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

// While the agent is down, a stock pod is created, restarts twice and is deleted.
func TestALifeThatCameAndWentIsListedOrItsTimeIsNamed(t *testing.T) {
	ended := func(id string, from, to int) string {
		return fmt.Sprintf(`{"terminated": {"containerID": %q, "startedAt": "2025-01-01T00:00:%02dZ", "finishedAt": "2025-01-01T00:00:%02dZ"}}`, id, from, to)
	}
	event := func(kind, state string) string {
		pod := strings.NewReplacer(running, state, `"uid"`, `"resourceVersion": "8", "uid"`).Replace(admitted)
		return fmt.Sprintf(`{"type": %q, "object": %s}`, kind, pod)
	}
	changes := event("ADDED", `"state": `+ended("a", 0, 9)) + event("DELETED", `"lastState": `+ended("b", 10, 19)+`, "state": `+ended("c", 20, 29))
	for name, c := range map[string]struct {
		stored, answer string
		lives          int
	}{
		"the server repeats the changes": {"5", changes, 3},
		"it has forgotten them":          {"5", `{"type": "ERROR", "object": {"code": 410}}`, 0},
		"the agent has lost its folder":  {"", "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, dir := apitest.New(t), t.TempDir()
			server.Mux.HandleFunc(podsPath, func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Query().Get("resourceVersion") {
				case "":
					fmt.Fprint(w, `{"metadata": {"resourceVersion": "9"}}`)
					return
				case c.stored:
					fmt.Fprint(w, c.answer)
				}
				must.Do(t, http.NewResponseController(w).Flush())
				<-r.Context().Done()
			})
			must.Do(t, os.WriteFile(openResumePoint(dir).file, []byte(c.stored), 0o600))
			n := must.Get(Watch(t.Context(), server.Client, "node", dir, slog.New(slog.DiscardHandler)))
			var listing inventory.Listing
			must.Eventually(t, "a listing", func() error {
				if listing = n.List(clock.Time(1)); listing.Through.IsZero() {
					return errors.New("the platform is silent")
				}
				return nil
			})
			stated := inventory.NewLedger(1).State(listing, clock, 40*second)
			named := len(stated.Allowed) == 1 && stated.Allowed[0] == format.MissingLife{From: 2, To: 40 * second}
			if len(stated.Missing) != c.lives || named != (c.lives == 0) {
				t.Errorf("the statement is %+v", stated.Statement)
			}
			if got := openResumePoint(dir).stored; got != c.stored {
				t.Errorf("the agent would resume from %q, though nothing has been stated", got)
			}
			if n.List(time.Now().Add(time.Minute)); openResumePoint(dir).stored != "9" {
				t.Error("the agent would not resume from what has been stated")
			}
		})
	}
}

func TestAPodThatEndedWhileTheAgentWasAwayHasItsAddressListed(t *testing.T) {
	server := apitest.New(t)
	const job = `{"metadata": {"name": "cron", "uid": "1"}, "spec": {"nodeName": "node"}, "status": {"phase": "Succeeded",
		"podIPs": [{"ip": "10.244.2.7"}], "containerStatuses": [{"state": {"terminated": {"startedAt": "2025-01-01T00:00:10Z", "finishedAt": "2025-01-01T00:00:11Z"}}}]}}`
	server.Mux.HandleFunc(podsPath, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("watch") {
			<-r.Context().Done()
			return
		}
		fmt.Fprintf(w, `{"metadata": {"resourceVersion": "9"}, "items": [%s]}`, job)
	})
	n := must.Get(Watch(t.Context(), server.Client, "node", t.TempDir(), slog.New(slog.DiscardHandler)))
	for _, stated := range []int64{5 * second, 20 * second} {
		if n.List(clock.Time(stated)); len(n.TenantAddresses()) == 1 != (stated < 11*second) {
			t.Errorf("with %d µs stated, the addresses are %v", stated, n.TenantAddresses())
		}
	}
}

package members

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// memoryRoster keeps a roster as recorders would.
type memoryRoster struct {
	mu     sync.Mutex
	roster roster.Roster
	now    int64
	heard  []string         // the hosts whose agents run
	census inventory.Census // the latest
}

func (m *memoryRoster) change(apply func(roster.Roster) roster.Roster) (roster.Roster, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now += 10
	m.roster = apply(m.roster)
	return m.roster, nil
}

func (m *memoryRoster) AwaitRoster(context.Context) (roster.Roster, error) {
	return m.change(func(r roster.Roster) roster.Roster { return r })
}

func (m *memoryRoster) Declare(_ context.Context, host string, _ ...string) (roster.Roster, error) {
	return m.change(func(r roster.Roster) roster.Roster { return r.Declare(host, nil, m.now) })
}

func (m *memoryRoster) NamePeer(_ context.Context, name, address string, route bool) (roster.Roster, error) {
	return m.change(func(r roster.Roster) roster.Roster {
		return r.NamePeer(name, must.Get(format.ParseEndpoint(address)), route, m.now)
	})
}

func (m *memoryRoster) WithdrawPeerName(_ context.Context, name string) (roster.Roster, error) {
	return m.change(func(r roster.Roster) roster.Roster { return r.WithdrawPeerName(name, m.now) })
}

func (m *memoryRoster) remove(_ context.Context, host string) error {
	if slices.Contains(m.heard, host) {
		return client.ErrRefused
	}
	_, err := m.change(func(r roster.Roster) roster.Roster { return r.Dismiss(host, m.now) })
	return err
}

func newKeeper(t *testing.T) (*Keeper, *memoryRoster) {
	m := new(memoryRoster)
	return &Keeper{API: apitest.New(t).Client, Namespace: "reprise", Roster: m, RemoveHost: m.remove, Log: slog.New(slog.DiscardHandler)}, m
}

func create[T any](t *testing.T, k *Keeper, path, format string, args ...any) (object T) {
	must.Do(t, k.API.Create(t.Context(), path, apitest.Parse[any](fmt.Sprintf(format, args...)), &object))
	return object
}

func TestANodeIsAwaitedFromItsFirstLabelledPodUntilItIsDeletedAndSilent(t *testing.T) {
	k, m := newKeeper(t)
	ctx := t.Context()
	awaited := func(want ...string) {
		t.Helper()
		got := slices.DeleteFunc([]string{"busy", "idle", "machine"}, func(host string) bool { return !m.roster.Awaits(host) })
		if !slices.Equal(got, want) {
			t.Fatalf("%q are awaited, want %q", got, want)
		}
	}
	var nodes []api.Node
	for _, name := range []string{"busy", "idle"} {
		nodes = append(nodes, create[api.Node](t, k, nodesPath, `{"metadata": {"name": %q, "uid": "1"}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}}`, name))
	}
	must.Get(m.Declare(ctx, "machine"))
	must.Get(k.declareNodes(ctx, nodes, []api.Pod{apitest.Parse[api.Pod](`{"spec": {"nodeName": "busy"}}`)}))
	must.Do(t, k.endNodes(ctx, nodes))
	awaited("busy", "machine")

	must.Do(t, k.endNodes(ctx, nil)) // as a controller would whose watch is behind
	awaited("busy", "machine")

	must.Do(t, k.API.Delete(ctx, nodesPath+"/busy"))
	m.heard = []string{"busy"}
	if k.endNodes(ctx, nodes[1:]) == nil {
		t.Error("a refusal was not reported")
	}
	awaited("busy", "machine")
	m.heard = nil
	must.Do(t, k.endNodes(ctx, nodes[1:]))
	awaited("machine")
}

// A controller lists the nodes, and may then wait long for the roster, as when the lost node had a recorder.
func TestANodeThatHasEndedIsNotDeclaredFromAnOlderList(t *testing.T) {
	k, m := newKeeper(t)
	ctx := t.Context()
	nodes := []api.Node{create[api.Node](t, k, nodesPath, `{"metadata": {"name": "lost", "uid": "1"}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}}`)}
	pods := []api.Pod{apitest.Parse[api.Pod](`{"spec": {"nodeName": "lost"}}`)}
	if !must.Get(k.declareNodes(ctx, nodes, pods)).Awaits("lost") {
		t.Fatal("it was never declared")
	}
	must.Do(t, k.API.Delete(ctx, nodesPath+"/lost"))
	must.Do(t, k.endNodes(ctx, nil))
	if must.Get(k.declareNodes(ctx, nodes, pods)); m.roster.Awaits("lost") {
		t.Error("the deleted node is awaited again")
	}
}

func TestAServiceIsARouteWhileItLeadsToALabelledPod(t *testing.T) {
	k, m := newKeeper(t)
	pods := api.InNamespace("shop", "pods")
	create[api.Pod](t, k, pods, `{"metadata": {"name": "plain", "uid": "plain"}}`)
	labelled := create[api.Pod](t, k, pods, `{"metadata": {"name": "labelled", "uid": "labelled", "labels": {"reprise.dev/record": "true"}}}`)
	services := []api.Service{apitest.Parse[api.Service](`{"metadata": {"name": "db", "namespace": "shop"}, "spec": {"clusterIPs": ["10.96.0.5"]}}`)}
	must.Get(m.NamePeer(t.Context(), "mainframe", "10.0.0.9", false))
	nameOf := func(address string) string {
		n := m.roster.PeerNames.Find(must.Get(format.ParseEndpoint(address)), m.now+1)
		switch {
		case n == nil:
			return ""
		case n.Route:
			return "route " + n.Name
		}
		return n.Name
	}
	for _, c := range []struct {
		backend string
		watched []api.Pod
		want    string
	}{
		{},
		{backend: "labelled"}, // the watch of pods is behind
		{backend: "deleted"},
		{backend: "plain", want: "service/db.shop"},
		{want: "service/db.shop"},
		{backend: "labelled", watched: []api.Pod{labelled}, want: "route service/db.shop"},
		{want: "route service/db.shop"},
		{backend: "deleted", want: "route service/db.shop"},
		{backend: "plain", want: "service/db.shop"},
	} {
		var endpoints []api.EndpointSlice
		if c.backend != "" {
			endpoints = append(endpoints, apitest.Parse[api.EndpointSlice](fmt.Sprintf(`{
				"metadata": {"namespace": "shop", "labels": {"kubernetes.io/service-name": "db"}},
				"endpoints": [{"targetRef": {"kind": "Pod", "namespace": "shop", "name": %[1]q, "uid": %[1]q}}]}`, c.backend)))
		}
		must.Do(t, k.nameServices(t.Context(), services, endpoints, c.watched))
		if got := nameOf("10.96.0.5:5432"); got != c.want || nameOf("10.0.0.9") != "mainframe" {
			t.Fatalf("with the backend %q, the names are %+v", c.backend, m.roster.PeerNames)
		}
	}
}

func TestAReusedClusterIPRenamesNoEarlierTraffic(t *testing.T) {
	k, m := newKeeper(t)
	namedAt := map[string]int64{}
	for _, name := range []string{"first", "second"} {
		service := apitest.Parse[api.Service](fmt.Sprintf(`{"metadata": {"name": %q, "namespace": "shop"}, "spec": {"clusterIPs": ["10.96.0.5"]}}`, name))
		slice := apitest.Parse[api.EndpointSlice](fmt.Sprintf(`{"metadata": {"namespace": "shop", "labels": {"kubernetes.io/service-name": %q}}, "endpoints": [{}]}`, name))
		must.Do(t, k.nameServices(t.Context(), []api.Service{service}, []api.EndpointSlice{slice}, nil))
		namedAt["service/"+name+".shop"] = m.now
	}
	for want, at := range namedAt {
		if got := m.roster.PeerNames.Lookup(must.Get(format.ParseEndpoint("10.96.0.5:80")), at); got != want {
			t.Errorf("traffic with %s is said to be with %s", want, got)
		}
	}
}

func TestOfManyOutsideServicesOnlyThoseThatAreCalledAreNamed(t *testing.T) {
	k, m := newKeeper(t)
	k.UnknownPeers = func(context.Context) ([]netip.Prefix, error) {
		return []netip.Prefix{netip.MustParsePrefix("10.96.0.7/32")}, nil
	}
	var services []api.Service
	var endpoints []api.EndpointSlice
	for i := range 2 * mostNamedAhead {
		services = append(services, apitest.Parse[api.Service](fmt.Sprintf(`{"metadata": {"name": "s%d", "namespace": "shop"}, "spec": {"clusterIPs": ["10.96.0.%[1]d"]}}`, i)))
		endpoints = append(endpoints, apitest.Parse[api.EndpointSlice](fmt.Sprintf(`{"metadata": {"namespace": "shop", "labels": {"kubernetes.io/service-name": "s%d"}}, "endpoints": [{}]}`, i)))
	}
	for range 2 { // the second time, it is not asked again, and keeps its name
		must.Do(t, k.nameServices(t.Context(), services, endpoints, nil))
		if names := m.roster.PeerNames; len(names) != 1 || names[0].Name != "service/s7.shop" || names[0].Until != 0 {
			t.Fatalf("the names are %+v", names)
		}
	}
}

// An interrupted roster does something once, after its next reading or declaration.
type interruptedRoster struct {
	*memoryRoster
	afterReading, afterDeclaring func()
}

func once(do *func()) {
	if first := *do; first != nil {
		*do = nil
		first()
	}
}

func (r *interruptedRoster) AwaitRoster(ctx context.Context) (roster.Roster, error) {
	defer once(&r.afterReading)
	return r.memoryRoster.AwaitRoster(ctx)
}

func (r *interruptedRoster) Declare(ctx context.Context, host string, _ ...string) (roster.Roster, error) {
	defer once(&r.afterDeclaring)
	return r.memoryRoster.Declare(ctx, host)
}

func TestANodeThatIsDeletedWhileItIsDeclaredIsNotAwaited(t *testing.T) {
	const node = `{"metadata": {"name": "lost", "uid": "1"}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}}`
	t.Run("its controller stops", func(t *testing.T) {
		k, m := newKeeper(t)
		create[api.Node](t, k, nodesPath, node)
		ctx, stop := context.WithCancel(t.Context())
		k.Roster = &interruptedRoster{memoryRoster: m, afterDeclaring: stop}
		_, _ = k.declareNode(ctx, "lost") // it fails
		must.Do(t, k.API.Delete(t.Context(), nodesPath+"/lost"))
		if must.Do(t, k.endNodes(t.Context(), nil)); m.roster.Awaits("lost") {
			t.Error("it is still awaited")
		}
	})
	t.Run("another controller ends it", func(t *testing.T) {
		k, m := newKeeper(t)
		must.Do(t, k.note(t.Context(), api.Map{"lost": "1"}))
		k.Roster = &interruptedRoster{memoryRoster: m, afterReading: func() { must.Get(m.Declare(t.Context(), "lost")) }}
		must.Do(t, k.endNodes(t.Context(), nil))
		if must.Do(t, k.endNodes(t.Context(), nil)); m.roster.Awaits("lost") {
			t.Error("it is still awaited")
		}
	})
}

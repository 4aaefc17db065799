package members

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// A naming gives a name to an address.
type naming struct {
	name  string
	ip    netip.Addr
	route bool
}

// nameServices names the cluster IPs of each Service that has endpoints: as a route if a labelled pod is among them, and otherwise
// as outside. A name is withdrawn once its Service has gone, or has become the other sort. One with no endpoints stays as it was.
func (k *Keeper) nameServices(ctx context.Context, services []api.Service, slices []api.EndpointSlice, labelled []api.Pod) error {
	r, err := k.Roster.AwaitRoster(ctx)
	if err != nil {
		return err
	}
	wanted, given := wantedNames(services, slices, labelled), map[naming]bool{}
	for _, n := range r.PeerNames {
		if n.Until == 0 && strings.HasPrefix(n.Name, format.ServicePrefix) {
			given[naming{n.Name, n.Address.Prefix.Addr(), n.Route}] = true
		}
	}
	withdraw := func(name string) error {
		_, failure := k.Roster.WithdrawPeerName(ctx, name)
		maps.DeleteFunc(given, func(n naming, _ bool) bool { return n.name == name })
		return failure
	}
	for n := range given {
		_, same := wanted[n]
		if _, changed := wanted[n.opposite()]; !same && !changed {
			err = errors.Join(err, withdraw(n.name))
		}
	}
	isCalled, failure := k.mayBeCalled(ctx, wanted)
	err = errors.Join(err, failure)
	for n, endpoints := range wanted {
		if given[n] || !n.route && !given[n.opposite()] && !isCalled(n.ip) {
			continue
		}
		sure, failure := n.route, error(nil)
		if !sure {
			sure, failure = k.confirmUnlabelled(ctx, endpoints)
		}
		if sure && given[n.opposite()] {
			failure = withdraw(n.name)
		}
		if sure && failure == nil {
			_, failure = k.Roster.NamePeer(ctx, n.name, n.ip.String(), n.route)
		}
		err = errors.Join(err, failure)
	}
	return err
}

const (
	// mostNamedAhead is how many outside Services a cluster may have for all to be named before they are called. Every cut
	// stores every name, which for 1,000 of them is over 10 GB a day.
	mostNamedAhead = 100
	// askEvery is how often the recorders of a larger cluster are asked which have been.
	askEvery = 5 * time.Second
)

// mayBeCalled returns a function that reports whether an outside Service needs a name. Time with traffic to one
// that has none yet is partial until it has, since a name applies to the past.
func (k *Keeper) mayBeCalled(ctx context.Context, wanted map[naming][]api.Endpoint) (func(netip.Addr) bool, error) {
	outside := 0
	for n := range wanted {
		if !n.route {
			outside++
		}
	}
	var unknown []netip.Prefix
	var err error
	if outside > mostNamedAhead && time.Since(k.asked) >= askEvery {
		k.asked = time.Now()
		unknown, err = k.UnknownPeers(ctx)
	}
	return func(ip netip.Addr) bool {
		return outside <= mostNamedAhead || slices.ContainsFunc(unknown, func(p netip.Prefix) bool { return p.Contains(ip) })
	}, err
}

func (n naming) opposite() naming { return naming{n.name, n.ip, !n.route} }

// wantedNames returns the endpoints of each Service. Those that are known to lead to a labelled pod are routes.
func wantedNames(services []api.Service, slices []api.EndpointSlice, labelled []api.Pod) map[naming][]api.Endpoint {
	nameOf := func(service, namespace string) string { return format.ServicePrefix + service + "." + namespace }
	isLabelled, recorded, endpoints := map[api.UID]bool{}, map[string]bool{}, map[string][]api.Endpoint{}
	for _, p := range labelled {
		isLabelled[p.UID] = true
	}
	for _, s := range slices {
		name := nameOf(s.Service(), s.Namespace)
		endpoints[name] = append(endpoints[name], s.Endpoints...)
		for _, e := range s.Endpoints {
			recorded[name] = recorded[name] || isLabelled[e.TargetRef.UID]
		}
	}
	wanted := map[naming][]api.Endpoint{}
	for _, s := range services {
		name := nameOf(s.Name, s.Namespace)
		for _, address := range s.Spec.ClusterIPs {
			if ip, err := netip.ParseAddr(address); err == nil { // a headless Service has "None"
				wanted[naming{name, ip, recorded[name]}] = endpoints[name]
			}
		}
	}
	return wanted
}

// confirmUnlabelled asks the API server about a Service's pods. A name applies to the past too, and the watches may
// disagree for a moment, as when a recorded Service's last pod has just been deleted.
func (k *Keeper) confirmUnlabelled(ctx context.Context, endpoints []api.Endpoint) (bool, error) {
	for _, e := range endpoints {
		target := e.TargetRef
		if target.Kind != "Pod" {
			continue
		}
		var pod api.Pod
		err := k.API.Get(ctx, api.InNamespace(target.Namespace, "pods/"+target.Name), &pod)
		if errors.Is(err, api.ErrNotFound) {
			return false, nil
		}
		if err != nil || kube.IsLabelled(pod) {
			return false, err
		}
	}
	return len(endpoints) > 0, nil
}

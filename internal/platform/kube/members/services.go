package members

import (
	"context"
	"errors"
	"net/netip"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// A naming gives a name to an address.
type naming struct {
	name string
	ip   netip.Addr
}

// nameServices names the cluster IPs of each Service that has endpoints, and no labelled pod among them. A name is
// withdrawn once its Service has gone, or leads to a labelled pod.
func (k *Keeper) nameServices(ctx context.Context, services []api.Service, slices []api.EndpointSlice, labelled []api.Pod) error {
	r, err := k.Roster.AwaitRoster(ctx)
	if err != nil {
		return err
	}
	outside := outsideServices(services, slices, labelled)
	for _, n := range r.PeerNames {
		if n.Until != 0 {
			continue
		}
		given := naming{n.Name, n.Address.Prefix.Addr()}
		if _, ok := outside[given]; !ok && strings.HasPrefix(n.Name, format.ServicePrefix) {
			_, failure := k.Roster.WithdrawPeerName(ctx, n.Name)
			err = errors.Join(err, failure)
		}
	}
	for _, n := range r.PeerNames {
		if n.Until == 0 {
			delete(outside, naming{n.Name, n.Address.Prefix.Addr()})
		}
	}
	for n, endpoints := range outside {
		sure, failure := k.confirmUnlabelled(ctx, endpoints)
		if sure {
			_, failure = k.Roster.NamePeer(ctx, n.name, n.ip.String())
		}
		err = errors.Join(err, failure)
	}
	return err
}

// outsideServices returns the endpoints of the Services that are not known to lead to a labelled pod.
func outsideServices(services []api.Service, slices []api.EndpointSlice, labelled []api.Pod) map[naming][]api.Endpoint {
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
	outside := map[naming][]api.Endpoint{}
	for _, s := range services {
		name := nameOf(s.Name, s.Namespace)
		for _, address := range s.Spec.ClusterIPs {
			if ip, err := netip.ParseAddr(address); err == nil && !recorded[name] { // a headless Service has "None"
				outside[naming{name, ip}] = endpoints[name]
			}
		}
	}
	return outside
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

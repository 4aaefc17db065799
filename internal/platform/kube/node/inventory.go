package node

import (
	"cmp"
	"net/netip"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/shim/abi"
)

// grace is how long a container may seem to run with no ring: it may begin with a script, and its end is reported late.
// Until a labelled pod has had a ring its address is not listed, so any traffic with it is with an unknown peer.
const grace = 10 * time.Second

// agentIsNew is the cause for a pod that may only have been waiting for its agent. It is not reported in an Event.
const agentIsNew = "its node's agent has only just started"

func takeInventory(pods []api.Pod, rings hostdir.RingSightings) (inventory collect.Inventory) {
	for _, p := range pods {
		cause := whyUnrecorded(p, rings)
		switch {
		case cause != "":
			inventory.Missing = append(inventory.Missing, format.MissingProcess{
				Name:    cmp.Or(ownName(p, abi.EnvProcess), kube.ProcessName(p.Name, p.Namespace)),
				Service: cmp.Or(ownName(p, abi.EnvService), kube.Workload(p)),
				Cause:   "its pod is labelled, and is not recorded: " + cause,
			})
		case p.Ended():
		case !kube.IsLabelled(p) || !rings.Last[hostdir.Tenant(p.UID)].IsZero():
			inventory.Addresses = append(inventory.Addresses, parseIPs(p.Status.PodIPs)...)
		}
	}
	return inventory
}

// whyUnrecorded returns "" unless a pod is meant to be recorded, runs, and is not recorded.
func whyUnrecorded(p api.Pod, rings hostdir.RingSightings) string {
	started, runs := mainStarted(p)
	last := rings.Last[hostdir.Tenant(p.UID)]
	switch {
	case !kube.IsLabelled(p) || p.Ended() || !runs:
		return ""
	case !kube.HasHostFolder(p):
		return cmp.Or(p.Annotations[kube.RefusalAnnotation], "it was created while the controller was away, or was labelled later; replace it")
	case !p.DeletionTimestamp.IsZero() && !last.IsZero(): // the kubelet reports its end only once every container has stopped
		return ""
	case rings.Listed.Sub(started) < grace || rings.Listed.Sub(last) < grace:
		return ""
	case rings.Listed.Sub(rings.Opened) < grace:
		return agentIsNew
	}
	return "it runs no program that records; build it with `reprise build`, or see what it printed as it started"
}

func mainStarted(p api.Pod) (at time.Time, runs bool) {
	for _, c := range p.Status.ContainerStatuses {
		if c.Name == kube.MainContainer(p).Name && c.State.Running != nil {
			return c.State.Running.StartedAt, true
		}
	}
	return time.Time{}, false
}

// ownName returns the value of a variable of a pod's main container, if that is plain text.
func ownName(p api.Pod, variable string) (name string) {
	for _, e := range kube.MainContainer(p).Env {
		if e.Name == variable {
			name = e.Value
		}
	}
	if strings.Contains(name, "$") {
		return ""
	}
	return name
}

func parseIPs(list []struct{ IP string }) (ips []netip.Addr) {
	for _, entry := range list {
		if ip, err := netip.ParseAddr(entry.IP); err == nil {
			ips = append(ips, ip)
		}
	}
	return ips
}

// Package node tells an agent what Kubernetes runs on its node: which addresses are there, and which pods are meant to
// be recorded.
package node

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// listWait is how long an agent that starts waits for its node's pods. It then records, and its time stays open until it knows them.
	listWait  = 10 * time.Second
	tendEvery = 5 * time.Second
	podsPath  = "/api/v1/pods"
)

// A Node is an agent's Platform, and its inventory.
type Node struct {
	name     string
	api      *api.Client
	log      *slog.Logger
	selector url.Values
	pods     *api.Mirror[api.Pod]
	gateways []netip.Addr
	// lately has the addresses of the pods that have ended since the time that is stated. An agent that was away has listed none of them.
	lately atomic.Pointer[[]netip.Addr]

	// These are for List alone.
	history   History
	unwatched []inventory.Period
	resume    resumePoint
	ended     map[netip.Addr]time.Time // by when each address had been given up
}

// Watch follows a node's pods until ctx ends. It notes in the agent's data folder how far they have been stated.
func Watch(ctx context.Context, c *api.Client, name, dir string, log *slog.Logger) (*Node, error) {
	gateways, err := gateways()
	if err != nil {
		return nil, err
	}
	n := &Node{name: name, api: c, log: log, gateways: gateways, history: History{}, selector: url.Values{"fieldSelector": {"spec.nodeName=" + name}}}
	n.resume = openResumePoint(dir)
	n.pods = api.Resume[api.Pod](ctx, c, podsPath, n.selector, n.resume.stored, log)
	select {
	case <-n.pods.Listed():
	case <-time.After(listWait):
	case <-ctx.Done():
	}
	return n, nil
}

// Probe is for an agent that no census bounds. It checks, until ctx ends, that the API server's silence means that nothing has changed.
func (n *Node) Probe(ctx context.Context) { n.pods.Probe(ctx, n.log) }

// gateways returns the node's addresses on the pods' network. The kubelet's probes come from there.
func gateways() (found []netip.Addr, _ error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	routes, err := proc.NetRoute()
	for _, r := range routes {
		ip, _ := netip.AddrFromSlice(binary.NativeEndian.AppendUint32(nil, r.Gateway))
		if ip.IsGlobalUnicast() {
			found = append(found, ip)
		}
	}
	return found, err
}

// Addresses returns the node's own.
func (n *Node) Addresses() []netip.Addr {
	all := slices.Clone(n.gateways)
	for _, p := range n.pods.All() {
		if !p.Ended() {
			all = append(all, parseIPs(p.Status.HostIPs)...)
		}
	}
	slices.SortFunc(all, netip.Addr.Compare)
	return slices.Compact(all)
}

// TenantAddresses returns those of the node's pods. A labelled pod that is not recorded is missing from the inventory.
func (n *Node) TenantAddresses() (all []netip.Addr) {
	for _, p := range n.pods.All() {
		if !p.Ended() {
			all = append(all, parseIPs(p.Status.PodIPs)...)
		}
	}
	if lately := n.lately.Load(); lately != nil {
		all = append(all, *lately...)
	}
	slices.SortFunc(all, netip.Addr.Compare)
	return slices.Compact(all)
}

// noteEnded brings lately up to date.
func (n *Node) noteEnded(r api.Reading[api.Pod], now, stated time.Time) {
	if n.ended == nil {
		n.ended = map[netip.Addr]time.Time{}
	}
	isCurrent := map[api.UID]bool{}
	for _, p := range r.Current {
		isCurrent[p.UID] = true
	}
	for _, p := range slices.Concat(r.Past, r.Current) {
		var end time.Time
		for _, c := range p.Status.ContainerStatuses {
			if t := c.State.Terminated; t != nil && p.Ended() && t.FinishedAt.After(end) {
				end = t.FinishedAt.Add(time.Second) // it is rounded down
			}
		}
		if !isCurrent[p.UID] && !p.Ended() {
			end = now
		}
		for _, ip := range parseIPs(p.Status.PodIPs) {
			if end.After(n.ended[ip]) {
				n.ended[ip] = end
			}
		}
	}
	maps.DeleteFunc(n.ended, func(_ netip.Addr, end time.Time) bool { return end.Before(stated) })
	n.lately.Store(new(slices.Collect(maps.Keys(n.ended))))
}

// Name returns Kubernetes.
func (n *Node) Name() string { return Kubernetes }

// List is as in an inventory.Source.
func (n *Node) List(since time.Time) inventory.Listing {
	r, now := n.pods.Read(), time.Now()
	n.noteEnded(r, now, since)
	n.history.Recall(r.Past)
	n.history.Update(r.Current, now, since)
	for _, gap := range r.Missed {
		n.unwatched = append(n.unwatched, inventory.Period(gap))
	}
	n.unwatched = slices.DeleteFunc(n.unwatched, func(p inventory.Period) bool { return p.To.Before(since) })
	if err := n.resume.advance(r.Version, now, since); err != nil {
		n.log.Warn("cannot note how far the node's pods have been stated", "error", err)
	}
	mayRun := func(p api.Pod) bool { return kube.IsLabelled(p) && !p.Ended() && p.DeletionTimestamp.IsZero() }
	return inventory.Listing{Through: r.Through, Lives: n.history.Lives(), Unwatched: slices.Clone(n.unwatched), Expected: slices.ContainsFunc(r.Current, mayRun)}
}

// Tend reports each pod that is not recorded in an Event, and removes the folders of deleted pods, until ctx ends.
func (n *Node) Tend(ctx context.Context, dir *hostdir.Dir) {
	dir.LimitTenants(func(t hostdir.Tenant) int64 { return memoryLimit(n.pods.All(), t) })
	reported := map[api.UID]bool{}
	for client.Sleep(ctx, tendEvery) {
		pods, rings := n.pods.All(), dir.RingSightings()
		err := n.removeFolders(ctx, dir, pods)
		for _, p := range pods {
			cause := whyUnrecorded(p, rings)
			if cause != "" && !reported[p.UID] {
				failure := n.report(ctx, p, cause)
				reported[p.UID], err = failure == nil, errors.Join(err, failure)
			}
		}
		maps.DeleteFunc(reported, func(uid api.UID, _ bool) bool { return !includes(pods, hostdir.Tenant(uid)) })
		if err != nil && ctx.Err() == nil {
			n.log.Warn("cannot report or tidy up after the node's pods", "error", err)
		}
	}
}

// memoryLimit returns that of a tenant's recorded container, in bytes. It is 0 if there is none, or the pod is not known yet.
func memoryLimit(pods []api.Pod, t hostdir.Tenant) int64 {
	i := slices.IndexFunc(pods, func(p api.Pod) bool { return hostdir.Tenant(p.UID) == t })
	if i < 0 {
		return 0
	}
	text := kube.MainContainer(pods[i]).Resources.Limits.Memory
	if thousandths, fractional := strings.CutSuffix(text, "m"); fractional { // as the API server writes 0.1Gi
		count, _ := strconv.ParseInt(thousandths, 10, 64)
		return count / 1000
	}
	if bytes, err := strconv.ParseFloat(text, 64); err == nil {
		return int64(min(bytes, 1<<50))
	}
	bytes, _ := quantity.Size(text + "B") // one in petabytes is no limit
	return min(bytes, 1<<50)
}

func includes(pods []api.Pod, t hostdir.Tenant) bool {
	return slices.ContainsFunc(pods, func(p api.Pod) bool { return hostdir.Tenant(p.UID) == t && !p.Ended() })
}

func (n *Node) removeFolders(ctx context.Context, dir *hostdir.Dir, known []api.Pod) error {
	tenants, err := dir.Tenants()
	tenants = slices.DeleteFunc(tenants, func(t hostdir.Tenant) bool { return includes(known, t) })
	if err != nil || len(tenants) == 0 {
		return err
	}
	// The watch may be behind the kubelet. A list that is made AFTER a folder was seen has its pod, unless that has gone.
	var now api.List[api.Pod]
	if err := n.api.Get(ctx, podsPath+"?"+n.selector.Encode(), &now); err != nil {
		return err
	}
	return dir.RemoveTenants(slices.DeleteFunc(tenants, func(t hostdir.Tenant) bool { return includes(now.Items, t) }))
}

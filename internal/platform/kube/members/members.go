// Package members keeps a cluster's roster in step with Kubernetes. It makes the statements that an operator would:
// that a node is expected, that a node has ended, and that a Service is an outside peer.
//
// Each statement may be repeated, so several controllers can run at once, and any may be killed at any instant.
package members

import (
	"context"
	"log/slog"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"reprise.dev/reprise/internal/platform/kube"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/node"
	storeapi "reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// A Roster is a cluster's, as a client.Cluster changes it.
type Roster interface {
	AwaitRoster(context.Context) (roster.Roster, error)
	AgreedNow(context.Context) (int64, error)
	Post(context.Context, ...*storeapi.Notice) error
	Declare(ctx context.Context, host string, addresses ...string) (roster.Roster, error)
	NamePeer(ctx context.Context, name, address string, route bool) (roster.Roster, error)
	WithdrawPeerName(ctx context.Context, name string) (roster.Roster, error)
}

// A Keeper does that for one cluster.
type Keeper struct {
	API       *api.Client
	Namespace string // Reprise's own
	Cluster   string
	Roster    Roster
	// RemoveHost does as a Catalog's does. It is called for several hosts at once.
	RemoveHost func(ctx context.Context, host string) error
	// UnknownPeers returns the addresses that recorded processes have lately had traffic with, and that are not accounted for.
	UnknownPeers func(context.Context) ([]netip.Prefix, error)
	Log          *slog.Logger

	history node.History // of the labelled pods
	missed  []api.Gap    // the times of which it has no history, in order
	asked   time.Time    // when UnknownPeers was last called
}

const every = time.Second

// Run returns once ctx has ended.
func (k *Keeper) Run(ctx context.Context) {
	nodes := api.Watch[api.Node](ctx, k.API, nodesPath, nil, k.Log)
	pods := api.Resume[api.Pod](ctx, k.API, "/api/v1/pods", url.Values{"labelSelector": {kube.Labelled}}, "", k.Log)
	pods.Probe(ctx, k.Log) // the census bounds every agent's statements
	services := api.Watch[api.Service](ctx, k.API, "/api/v1/services", nil, k.Log)
	endpoints := api.Watch[api.EndpointSlice](ctx, k.API, "/apis/discovery.k8s.io/v1/endpointslices", nil, k.Log)
	for _, listed := range []<-chan struct{}{nodes.Listed(), pods.Listed(), services.Listed(), endpoints.Listed()} {
		select {
		case <-listed:
		case <-ctx.Done():
			return
		}
	}
	k.history = node.History{}
	census := func() error {
		reading := pods.Read()
		through := reading.Through
		if current := nodes.Current(); current.Before(through) { // before they are read
			through = current
		}
		k.history.Recall(reading.Past)
		k.missed = append(k.missed, reading.Missed...)
		return k.takeCensus(ctx, through, nodes.All(), reading.Current)
	}
	// A removal takes seconds, and a new cluster has many names. Neither may hold up a declaration.
	var loops sync.WaitGroup
	for task, step := range map[string]func() error{
		"declaring nodes": census,
		"ending nodes":    func() error { return k.endNodes(ctx, nodes.All()) },
		"naming Services": func() error { return k.nameServices(ctx, services.All(), endpoints.All(), pods.All()) },
	} {
		loops.Go(func() { k.repeat(ctx, task, step) })
	}
	loops.Wait()
}

func (k *Keeper) repeat(ctx context.Context, task string, step func() error) {
	for failing := false; ctx.Err() == nil; client.Sleep(ctx, every) {
		err := step()
		if err != nil && !failing && ctx.Err() == nil {
			k.Log.Warn("failing, and will try again", "task", task, "error", err)
		} else if err == nil && failing {
			k.Log.Info("working again", "task", task)
		}
		failing = err != nil
	}
}

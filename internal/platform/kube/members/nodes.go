package members

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

const nodesPath = "/api/v1/nodes"

// declareNodes has the roster await each node that has a labelled pod, so that no time is sealed without it while its
// agent is not running. It returns the roster as it then is.
func (k *Keeper) declareNodes(ctx context.Context, nodes []api.Node, labelled []api.Pod) (roster.Roster, error) {
	r, err := k.Roster.AwaitRoster(ctx)
	if err != nil {
		return r, err
	}
	needed := map[string]bool{}
	for _, p := range labelled {
		needed[p.Spec.NodeName] = needed[p.Spec.NodeName] || !p.Ended()
	}
	for _, n := range nodes {
		if needed[n.Name] && n.Ready() && !r.Awaits(n.Name) {
			changed, failure := k.declareNode(ctx, n.Name)
			r, err = r.Merge(changed), errors.Join(err, failure)
		}
	}
	return r, err
}

// declareNode is for a node that a roster lacks. That may be because it has been deleted and removed since it
// was listed, so the node is read again, after the roster. One that is not ready may be dead, and removed by an operator.
func (k *Keeper) declareNode(ctx context.Context, name string) (roster.Roster, error) {
	var n api.Node
	if err := k.API.Get(ctx, nodesPath+"/"+name, &n); err != nil && !errors.Is(err, api.ErrNotFound) {
		return roster.Roster{}, err
	}
	if !n.Ready() {
		return roster.Roster{}, nil
	}
	k.Log.Info("declaring a node that has a labelled pod and no agent", "node", name)
	// The first entry outlasts this controller. The second replaces one that endNode has deleted meanwhile.
	if err := k.note(ctx, api.Map{name: n.UID}); err != nil {
		return roster.Roster{}, err
	}
	r, err := k.Roster.Declare(ctx, name)
	return r, errors.Join(err, k.note(ctx, api.Map{name: n.UID}))
}

// A roster may also have hosts that are not nodes, and a node may be deleted while no controller runs. So a ConfigMap
// has the UID of every node that has been seen and has not been ended, by its name.
const ledgerName = "reprise-nodes"

func (k *Keeper) ledgerPath() string { return api.InNamespace(k.Namespace, "configmaps/"+ledgerName) }

// note changes entries of that ConfigMap. A nil value removes one.
func (k *Keeper) note(ctx context.Context, entries api.Map) error {
	err := k.API.Patch(ctx, k.ledgerPath(), api.Map{"data": entries})
	if errors.Is(err, api.ErrNotFound) {
		return k.API.Create(ctx, api.InNamespace(k.Namespace, "configmaps"), api.Map{"metadata": api.Map{"name": ledgerName}, "data": entries}, nil)
	}
	return err
}

// endNodes removes the hosts whose nodes have been deleted.
func (k *Keeper) endNodes(ctx context.Context, nodes []api.Node) error {
	const atOnce = 16
	var ledger struct{ Data map[string]api.UID }
	if err := k.API.Get(ctx, k.ledgerPath(), &ledger); err != nil && !errors.Is(err, api.ErrNotFound) {
		return err
	}
	unseen := api.Map{}
	for _, n := range nodes {
		switch ledger.Data[n.Name] {
		case "":
			unseen[n.Name] = n.UID
		case n.UID:
			delete(ledger.Data, n.Name)
		}
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	if len(unseen) > 0 {
		group.Go(func() error { return k.note(ctx, unseen) })
	}
	for name, uid := range ledger.Data {
		group.Go(func() error { return k.endNode(ctx, name, uid) })
	}
	return group.Wait()
}

func (k *Keeper) endNode(ctx context.Context, name string, uid api.UID) error {
	// Another controller may have seen a new node before this one's watch did.
	var successor api.Node
	err := k.API.Get(ctx, nodesPath+"/"+name, &successor)
	if successor.UID == uid || err != nil && !errors.Is(err, api.ErrNotFound) {
		return err
	}
	r, err := k.Roster.AwaitRoster(ctx)
	if err != nil {
		return err
	}
	if r.Awaits(name) {
		err := k.RemoveHost(ctx, name)
		// Recorders remove no machine whose agent they hear. If the name has a new node, it is that one's.
		if err != nil && (successor.UID == "" || !errors.Is(err, client.ErrRefused)) {
			return err
		}
		k.Log.Info("a deleted node has ended", "node", name)
	}
	if err := k.note(ctx, api.Map{name: nil}); err != nil || successor.UID != "" {
		return err
	}
	// Another controller may have declared it since the roster was read, and this may have deleted its entry.
	if r, err = k.Roster.AwaitRoster(ctx); err != nil || r.Awaits(name) {
		return errors.Join(err, k.note(ctx, api.Map{name: uid}))
	}
	return nil
}

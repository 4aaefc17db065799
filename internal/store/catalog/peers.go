package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// Lately is how far back RecentPeers looks.
const Lately = 30 * time.Second

// RecentPeers lists the peers that had untagged traffic just before a status.
func (c *Catalog) RecentPeers(ctx context.Context, s *Status) (peers []seal.Peer, _ error) {
	if s.digest == nil {
		ctx, cancel := context.WithTimeout(ctx, judgingTimeout)
		defer cancel()
		return c.peersSince(ctx, s.view, s.Now-Lately.Microseconds())
	}
	for _, p := range s.digest.Peers {
		p.Peer.State = seal.PeerState(p.State)
		peers = append(peers, p.Peer)
	}
	if s.stale {
		return peers, errors.New("no recorder has judged the last few seconds")
	}
	return peers, nil
}

// peersSince reads the summaries a page at a time, each with some of the time on either side.
func (c *Catalog) peersSince(ctx context.Context, v *view, since int64) (peers []seal.Peer, _ error) {
	for from := max(since, v.began); from <= v.now; from += pullPage.Microseconds() {
		to := min(from+pullPage.Microseconds()-1, v.now)
		evidence := seal.Evidence{Manifests: v.manifests, Horizon: from - slack.Microseconds(), RunUp: c.settings.RunUp().Microseconds()}
		var err error
		evidence.Summaries, err = c.summaries(ctx, v, evidence.Horizon, to+slack.Microseconds())
		peers = seal.MergePeers(append(peers, seal.Judge(evidence).Peers(from, to)...))
		if err != nil {
			return peers, err
		}
	}
	return peers, nil
}

// Peers lists the peers that have had untagged traffic within some time, and all that have a name.
func (c *Catalog) Peers(ctx context.Context, last time.Duration) ([]seal.Peer, error) {
	v, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	peers, err := c.peersSince(ctx, v, v.now-last.Microseconds())
	names := seal.PeerNames(v.manifests)
	for _, n := range names {
		if n.Until == 0 {
			peers = append(peers, seal.NamedPeer(n.Address, names.Find(n.Address, v.now)))
		}
	}
	return seal.MergePeers(peers), err
}

// NamePeer states that the peers at an address are outside the record, or are a route, in the past too. It returns once that is
// on a quorum of some cluster's recorders, and in its manifest.
func (c *Catalog) NamePeer(ctx context.Context, name string, address format.Endpoint, route bool) error {
	failures := c.changeEveryRoster(ctx, func(ctx context.Context, cluster *client.Cluster) (roster.Roster, error) {
		return cluster.NamePeer(ctx, name, address.String(), route)
	})
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// WithdrawPeerName ends a name from now on. Every cluster must take that, since any may hold the name.
func (c *Catalog) WithdrawPeerName(ctx context.Context, name string) error {
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	named := slices.DeleteFunc(seal.PeerNames(v.manifests), func(n format.PeerName) bool { return n.Name != name })
	if len(named) == 0 {
		return fmt.Errorf("no peer is named %q; `reprise peers` lists them", name)
	}
	return errors.Join(c.changeEveryRoster(ctx, func(ctx context.Context, cluster *client.Cluster) (roster.Roster, error) {
		changed, err := cluster.WithdrawPeerName(ctx, name)
		if err != nil {
			return changed, err
		}
		// A cluster can withdraw only what it has stated. Another cluster, or an archive, may have the only copy.
		left := seal.PeerNames([]seal.Manifest{{Roster: changed}, {Roster: roster.Roster{PeerNames: named}}})
		i := slices.IndexFunc(left, func(n format.PeerName) bool { return n.Name == name && n.Until == 0 })
		if i < 0 {
			return changed, nil
		}
		if _, err := cluster.NamePeer(ctx, name, left[i].Address.String(), left[i].Route); err != nil {
			return changed, err
		}
		return cluster.WithdrawPeerName(ctx, name)
	})...)
}

// changeEveryRoster makes a change in each cluster, and waits for its manifest. It returns each one's failure, or nil.
func (c *Catalog) changeEveryRoster(ctx context.Context, change func(context.Context, *client.Cluster) (roster.Roster, error)) []error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	failures := make([]error, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		changed, err := change(ctx, cluster)
		if err == nil {
			err = awaitManifest(ctx, cluster, changed)
		}
		failures[i] = err
	})
	return failures
}

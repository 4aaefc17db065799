// Package manifests reads the manifests that a cluster's recorders have published.
package manifests

import (
	"context"
	"fmt"
	"math"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// TurnTimeout bounds the publishing of one manifest. The next turn says all that it would have.
const TurnTimeout = 10 * time.Second

// Latest returns all that a cluster has published, which may be nothing yet.
func Latest(ctx context.Context, c *client.Cluster) (seal.Manifest, error) {
	c = c.Main()
	m := seal.Manifest{Cluster: c.Name, Stored: map[string]int64{}}
	listing, err := c.Last(ctx, client.TopicManifests, math.MaxInt64, len(c.Recorders))
	if err != nil {
		return m, err
	}
	for _, e := range listing.Entries {
		published, err := seal.ParseManifest(e.Summary)
		if err != nil {
			return m, err
		}
		if published.Cluster != c.Name {
			return m, fmt.Errorf("the recorders of cluster %s hold a manifest of cluster %s; start the one that runs on its disk on an empty folder", c.Name, published.Cluster)
		}
		m = m.Merge(published)
	}
	return m, nil
}

package recorder

import (
	"bytes"
	"sync"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// lastChains has the Chains of this disk's last manifest. Every agent asks for its own at every cut, so that is parsed once.
type lastChains struct {
	mu     sync.Mutex
	id     []byte
	chains map[string]int64
}

// vouched returns how far this disk's last manifest vouches for the incarnation with a roster.Key.
func (r *recorder) vouched(key string) int64 {
	last, _ := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: forever, Last: 1, Brief: true}) // one that fails has no labels
	c := &r.lastChains
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range last.GetLabels() {
		if !bytes.Equal(l.Id, c.id) {
			c.id, c.chains = l.Id, r.lastManifest().Chains
		}
	}
	return c.chains[key]
}

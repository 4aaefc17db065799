package catalog

import (
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

// Sharing returns a catalog for one of many tasks that share their connections, and what they have learnt of silent hosts.
func Sharing(fleet *client.Fleet, hosts caches.Source, settings config.Recording) (*Catalog, error) {
	c, err := open(fleet.Shared(), settings)
	if err == nil {
		c.caches = hosts
	}
	return c, err
}

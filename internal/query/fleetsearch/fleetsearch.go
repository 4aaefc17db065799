// Package fleetsearch lets a history search a fleet's recording, with no window to start from.
package fleetsearch

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// Widen is an inspect.Hunt's Reach. It leaves a lazy window in wider's folder.
func Widen(ctx context.Context, c *catalog.Catalog, wider *catalog.Widening, earlier, later int) (inspect.Stretch, error) {
	scanned, err := c.Widen(ctx, wider, earlier, later)
	if err != nil {
		return inspect.Stretch{}, err
	}
	w, err := window.Open(wider.Dir)
	if err != nil {
		return inspect.Stretch{}, err
	}
	hosts := &inspect.HostSearch{From: scanned.From, To: scanned.To, Unscanned: scanned.Unscanned, Unfinished: slices.Concat(scanned.Unverified, scanned.Unswept)}
	for _, o := range scanned.Opaque {
		hosts.Opaque = append(hosts.Opaque, inspect.Opaque(o))
	}
	return inspect.Stretch{In: inspect.New(w), Holds: scanned.Suspects, Hosts: hosts}, nil
}

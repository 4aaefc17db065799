package agent

import (
	"context"
	"net/netip"

	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
)

// A Platform runs the host's services in containers, and knows which of them are meant to be recorded.
type Platform interface {
	// Addresses returns those of the machine that the agent's own container does not have.
	Addresses() []netip.Addr
	// Inventory compares what the platform runs here with what the folder has.
	Inventory(*hostdir.Dir) collect.Inventory
	// Tend removes the private folders of tenants that have gone, until ctx ends.
	Tend(context.Context, *hostdir.Dir)
}

// inventory returns a collect.Config's Inventory.
func (a *agent) inventory(dir *hostdir.Dir) func() collect.Inventory {
	if a.Platform == nil {
		return nil
	}
	return func() collect.Inventory { return a.Platform.Inventory(dir) }
}

func (a *agent) updateTenants(ctx context.Context, dir *hostdir.Dir) {
	if a.Platform != nil {
		a.Platform.Tend(ctx, dir)
	}
}

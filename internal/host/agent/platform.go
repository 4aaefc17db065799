package agent

import (
	"context"
	"net/netip"

	"reprise.dev/reprise/internal/host/hostdir"
)

// A Platform runs the host's services in containers.
type Platform interface {
	// Addresses returns those of the machine that the agent's own container does not have.
	Addresses() []netip.Addr
	// TenantAddresses returns those of its containers.
	TenantAddresses() []netip.Addr
	// Tend removes the private folders of tenants that have gone, until ctx ends.
	Tend(context.Context, *hostdir.Dir)
}

// allAddresses lists those of the machine and of its containers.
func (a *agent) allAddresses() []netip.Addr {
	if a.Platform == nil {
		return a.ownAddresses()
	}
	return append(a.ownAddresses(), a.Platform.TenantAddresses()...)
}

func (a *agent) updateTenants(ctx context.Context, dir *hostdir.Dir) {
	if a.Platform != nil {
		a.Platform.Tend(ctx, dir)
	}
}

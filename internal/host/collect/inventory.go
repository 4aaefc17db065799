package collect

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// An Inventory is what a platform says of the programs that it runs on the host.
type Inventory struct {
	// Addresses are those of the programs that are recorded, or are not meant to be.
	Addresses []netip.Addr
	// Missing lists the programs that are meant to be recorded, and have no ring.
	Missing []format.MissingProcess
}

// reportInventory is called once s has its own addresses.
func (f *flush) reportInventory(s *format.Summary) {
	if f.config.Inventory == nil {
		return
	}
	inventory := f.config.Inventory()
	s.Missing = inventory.Missing
	for _, ip := range inventory.Addresses {
		if !slices.Contains(s.Addresses, ip.String()) {
			s.Addresses = append(s.Addresses, ip.String())
		}
	}
}

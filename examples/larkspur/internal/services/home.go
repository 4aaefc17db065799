package services

import (
	"cmp"
	"hash/crc32"
	"slices"

	"larkspur.example/larkspur/internal/freight"
)

// OneRegionDecides, if it is set before Run, fixes Larkspur's bug: each shipment has a home region, and the others pass its orders there.
var OneRegionDecides bool

// home returns the region that decides a shipment, or nil if this one does. It needs every region to know the others by their own addresses.
func (b *booking) home(shipment string) freight.BookingClient {
	score := func(address string) uint32 { return crc32.ChecksumIEEE([]byte(address + shipment)) }
	best := slices.MaxFunc(append([]string{b.node.Address}, b.addresses...), func(x, y string) int { return cmp.Compare(score(x), score(y)) })
	if i := slices.Index(b.addresses, best); i >= 0 {
		return b.regions[i]
	}
	return nil
}

// Package tariff is Larkspur's published price list. It is pure, so a customer can check a bill.
package tariff

import (
	"hash/crc32"

	"larkspur.example/larkspur/internal/freight"
)

const rulesPerShipment = 8

// Rules lists the surcharge rules that apply to a shipment. Half follow from its lane and half
// from its commodity, so popular cargo makes popular rules.
func Rules(s *freight.Shipment) []uint32 {
	rules := make([]uint32, rulesPerShipment)
	subjects := [2]uint32{crc32.ChecksumIEEE([]byte(s.GetLane())), s.GetCommodity()}
	for i := range rules {
		rules[i] = mix(subjects[i%2]*rulesPerShipment+uint32(i)) % 100_000
	}
	return rules
}

// Base is the price of carriage in cents, before surcharges.
func Base(s *freight.Shipment) uint32 {
	perKilogram := 20 + crc32.ChecksumIEEE([]byte(s.GetLane()))%60
	return perKilogram * s.GetKilograms()
}

// Surcharge is what one rule adds, in cents.
func Surcharge(s *freight.Shipment, rule uint32) uint32 {
	return 500 + mix(rule)%2000 + s.GetKilograms()*(1+rule%5)/10
}

// Price is the whole price in cents.
func Price(s *freight.Shipment) uint32 {
	cents := Base(s)
	for _, rule := range Rules(s) {
		cents += Surcharge(s, rule)
	}
	return cents
}

func mix(x uint32) uint32 {
	return uint32((uint64(x) + 1) * 0x9e3779b97f4a7c15 >> 32)
}

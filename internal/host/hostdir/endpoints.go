package hostdir

import (
	"encoding/binary"
	"sync/atomic"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// SetServers lists the peers that are declared to answer for themselves, so that services send them no tag in a header.
func (d *Dir) SetServers(list []format.Endpoint) {
	storeEndpoints(&d.host.Servers.Count, d.host.Servers.All[:], list)
}

// storeEndpoints writes a list in the host's page.
func storeEndpoints(count *uint64, to []abi.Endpoint, list []format.Endpoint) {
	list = list[:min(len(list), len(to))]
	for i, e := range list {
		address := e.Prefix.Addr()
		mapped := address.As16()
		to[i] = abi.Endpoint{
			High: binary.BigEndian.Uint64(mapped[:8]), Low: binary.BigEndian.Uint64(mapped[8:]),
			Bits: uint64(128 - address.BitLen() + e.Prefix.Bits()), Port: uint64(e.Port),
		}
	}
	atomic.StoreUint64(count, uint64(len(list)))
}

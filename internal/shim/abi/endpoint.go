package abi

// An Endpoint is a range of addresses. Each is in two halves, with IPv4 mapped into IPv6.
type Endpoint struct {
	High, Low uint64
	Bits      uint64 // how many of the 128 must match
	Port      uint64 // 0 for any
}

// Has reports whether an address and a port are among e's.
func (e *Endpoint) Has(high, low uint64, port uint16) bool {
	return (high^e.High)>>(64-min(e.Bits, 64)) == 0 && (low^e.Low)>>(128-e.Bits) == 0 && (e.Port == 0 || e.Port == uint64(port))
}

// MaxEndpoints bounds a list of them.
const MaxEndpoints = 64

// Endpoints is such a list.
type Endpoints struct {
	Count uint64
	All   [MaxEndpoints]Endpoint
}

// MaxServers bounds a list of Servers.
const MaxServers = 256

// Servers is a longer one.
type Servers struct {
	Count uint64
	All   [MaxServers]Endpoint
}

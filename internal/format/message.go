package format

import "reprise.dev/reprise/internal/shim/abi"

// IsDelivery reports whether an event is a message arriving: an RPC's, or on a connection that
// carries none, a read.
func IsDelivery(r *abi.Record) bool {
	return r.Kind == abi.Deliver || r.Kind == abi.Read && r.Flags&abi.Carrier == 0
}

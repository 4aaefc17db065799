package rpc

import (
	"net"
	"reflect"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/preamble"
)

// A Beneath is the socket under a TLS session; see guest/net/reprise_preamble.go.
type Beneath interface{ RepriseEncrypts(b []byte) *preamble.Note }

// FindBeneath returns the socket that a connection wraps, or nil.
func FindBeneath(c net.Conn) Beneath {
	if !recorded {
		return nil
	}
	socket, _ := unwrap(reflect.ValueOf(c), maxWrappers, new(reflect.Value)).(Beneath)
	return socket
}

// ShowKeys shows a replay the state of the TLS session on a descriptor.
func ShowKeys(fd int, keys *preamble.Keys) {
	q := port.Message{Call: port.Call{Op: abi.OpBody}, Seq: abi.KeysOf}
	q.Args[0] = uintptr(fd)
	show(onStack(&q), "", keys.Bytes())
}

package rpc

import (
	"net"
	"reflect"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

// ShowSession makes a tls.Conn report its plaintext to the port, whatever protocol it carries. It is called before the handshake.
// An empty part says that the socket's reads and writes are ciphertext from here on.
func ShowSession(c net.Conn) {
	if !recorded {
		return
	}
	var session reflect.Value
	s := &Socket{raw: unwrap(reflect.ValueOf(c), maxWrappers, &session)}
	if s.raw == nil || s.raw.Control(func(fd uintptr) { s.fd = fd }) != nil {
		return
	}
	s.showRecordsOf(session)
	q := port.Message{Call: port.Call{Op: abi.OpBody}, Seq: abi.Decrypted}
	q.Args[0] = s.fd
	show(onStack(&q), "", nil)
}

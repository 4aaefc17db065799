// Package rpc tells the port of each RPC message: as it leaves the application, and as it is
// about to reach it. The hooks in net/http and grpc-go call it.
//
// Nothing is added to the wire. Each end numbers a message by what both already know, its
// stream and its place in that stream, and the two events are matched offline.
//
// In a process that is not recorded there are no Sockets and no Streams, and every method
// does nothing on nil or zero.
package rpc

import (
	"net"
	"reflect"
	"syscall"
)

// A Socket is a connection that carries RPCs.
type Socket struct {
	raw      syscall.RawConn
	requests uint32 // how many HTTP/1 requests it has carried

	// Messages can be delivered after their socket is closed, when the port has forgotten it.
	peer, conn uint64
}

// Carry marks the socket beneath c as a carrier of RPCs, and returns it. It returns nil if the
// process is not recorded, or c is no socket.
func Carry(c net.Conn) *Socket {
	if !recorded {
		return nil
	}
	raw := unwrap(reflect.ValueOf(c), maxWrappers)
	if raw == nil {
		return nil
	}
	s := &Socket{raw: raw}
	s.mark(true)
	return s
}

// Release says that the socket goes on with some other protocol, such as WebSocket.
func (s *Socket) Release() {
	if s != nil {
		s.mark(false)
	}
}

func (s *Socket) mark(carrier bool) {
	_ = s.raw.Control(func(fd uintptr) { carry(fd, carrier) }) // a closed socket needs no mark
}

// maxWrappers bounds the search for a socket, since wrappers may refer to each other.
const maxWrappers = 8

// unwrap finds the socket within a net.Conn by following those fields that are net.Conns too.
// That sees through TLS and through anyone's wrapper, and calls none of their code. It does not
// see through a multiplexer's session, and must not: the streams of two connections that shared
// a socket would be numbered alike.
func unwrap(v reflect.Value, depth int) syscall.RawConn {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if depth == 0 || !v.IsValid() || !isConn(v.Type()) {
		return nil
	}
	if v = reflect.Indirect(v); v.Kind() != reflect.Struct {
		return nil
	}
	if v.CanAddr() {
		var raw syscall.RawConn
		switch at := v.Addr().UnsafePointer(); v.Type() {
		case reflect.TypeFor[net.TCPConn]():
			raw, _ = (*net.TCPConn)(at).SyscallConn()
			return raw
		case reflect.TypeFor[net.UnixConn]():
			raw, _ = (*net.UnixConn)(at).SyscallConn()
			return raw
		}
	}
	for i := range v.NumField() {
		if raw := unwrap(v.Field(i), depth-1); raw != nil {
			return raw
		}
	}
	return nil
}

func isConn(t reflect.Type) bool {
	conn := reflect.TypeFor[net.Conn]()
	return t.Implements(conn) || t.Kind() == reflect.Struct && reflect.PointerTo(t).Implements(conn)
}

package rpc

import (
	"crypto/tls"
	"io"
	"net"
	"reflect"
	"testing"
)

type embedded struct{ net.Conn }

type private struct {
	net.Conn // left nil
	inner    *net.TCPConn
}

// A muxed connection shares its session's socket with others.
type muxed struct {
	net.Conn
	session *struct{ socket net.Conn }
}

// A channel is one that embeds that socket too.
type channel struct {
	net.Conn
	session *session
}

type session struct {
	conn io.ReadWriteCloser
	_    map[int]*channel
}

// A numbered connection points to a record that has its socket, and some table.
type numbered[Table any] struct {
	net.Conn
	record *record[Table]
	number int
	name   string
}

type record[Table any] struct {
	conn net.Conn
	_    Table
}

func beside[Table any](socket net.Conn) net.Conn {
	return &numbered[Table]{socket, &record[Table]{conn: socket}, 1, "one"}
}

func TestUnwrap(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	pipe, _ := net.Pipe()
	loop := &embedded{}
	loop.Conn = loop

	for _, c := range []struct {
		name  string
		conn  net.Conn
		found bool
	}{
		{"bare", socket, true},
		{"wrapped, under TLS", tls.Client(embedded{&embedded{socket}}, nil), true},
		{"in a private field", &private{inner: socket.(*net.TCPConn)}, true},
		{"multiplexed", muxed{session: &struct{ socket net.Conn }{socket}}, false},
		{"a channel that embeds the socket", &channel{socket, &session{conn: socket}}, false},
		{"pointing to another connection's session", &channel{socket, &session{conn: pipe}}, true},
		{"a channel that reads a pipe", beside[map[int]net.Conn](socket), false},
		{"a channel that reads a queue", beside[map[int]chan []byte](socket), false},
		{"a client with labels", beside[map[string]string](socket), true},
		{"a client with counts by status", beside[map[int]int](socket), true},
		{"a client with upstreams by name", beside[map[string]net.Conn](socket), true},
		{"a client with upstreams by port", beside[map[uint16]net.Conn](socket), true},
		{"in memory", pipe, false},
		{"a loop", loop, false},
		{"nil within", &private{}, false},
		{"nil", nil, false},
	} {
		if found := unwrap(reflect.ValueOf(c.conn), maxWrappers, new(reflect.Value)) != nil; found != c.found {
			t.Errorf("%s: found a socket: %v", c.name, found)
		}
	}
}

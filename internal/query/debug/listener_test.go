package debug

import (
	"io"
	"net"
	"testing"
)

// A closed socket has no owner, whoever made it. Root's debugger used to serve every such caller.
func TestACallerThatHasClosedItsSocketIsNotServed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	call := func(request string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			_, err = io.WriteString(conn, request)
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	call("gone").Close()
	defer call("here").Close()

	conn, err := ownUserListener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request := make([]byte, 4)
	if _, err := io.ReadFull(conn, request); err != nil || string(request) != "here" {
		t.Errorf("the first request served was %q, %v; want that of the caller who is still connected", request, err)
	}
}

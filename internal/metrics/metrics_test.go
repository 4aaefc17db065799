package metrics

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

func TestIdleConnectionsAreBoundedAndShutNobodyOut(t *testing.T) {
	page := must.Get(Listen("127.0.0.1:0"))
	defer page.Close()
	var idle []net.Conn
	for range 3 * maxConnections {
		conn := must.Get(net.Dial("tcp", page.Address()))
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n") // it may be closed already
		idle = append(idle, conn)
	}
	must.Do(t, must.Get(http.Get("http://"+page.Address()+"/healthz")).Body.Close())
	for i, conn := range idle[:maxConnections] {
		must.Do(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("connection %d is still open", i)
		}
	}
}

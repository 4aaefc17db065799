package scratch

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"testing"

	"reprise.dev/reprise/internal/rerun/tlspipe"
)

// A loop is a client's connection to a session that echoes its data.
type loop struct {
	net.Conn
	server  *tlspipe.End
	replies bytes.Buffer
}

func (l *loop) Read(b []byte) (int, error) { return l.replies.Read(b) }

func (l *loop) Write(b []byte) (int, error) {
	l.replies.Write(l.server.Seal(l.server.Open(b)))
	return len(b), nil
}

func TestANewSessionWorksUnlessItsClientVerifiesTheCertificate(t *testing.T) {
	for _, verifies := range []bool{false, true} {
		l := &loop{server: acceptTLS()}
		client := tls.Client(l, &tls.Config{ServerName: "store", InsecureSkipVerify: !verifies})
		_, err := client.Write([]byte("ping"))
		echo, _ := io.ReadAll(io.LimitReader(client, 4)) // the comparison tells
		if (string(echo) != "ping") != verifies || (l.server.Err != nil) != verifies {
			t.Errorf("verifying %v: the client has %q, %v, and the server %v", verifies, echo, err, l.server.Err)
		}
		l.server.Close()
	}
}

// A rerun's processes are driven from locked threads, and its copies are closed from none.
func TestANewSessionMayBeUsedAndEndedOnAnyThread(t *testing.T) {
	l := new(loop)
	client := tls.Client(l, &tls.Config{InsecureSkipVerify: true})
	runtime.LockOSThread()
	l.server = acceptTLS()
	err := client.Handshake()
	runtime.UnlockOSThread()
	if err != nil {
		t.Fatal(err)
	}
	_, err = client.Write([]byte("ping"))
	if echo, _ := io.ReadAll(io.LimitReader(client, 4)); string(echo) != "ping" { // the comparison tells
		t.Errorf("the client has %q, %v", echo, err)
	}
	l.server.Close()
}

// Package tlspipe runs one end of a TLS session on bytes that its caller carries, with no connection and no clock.
package tlspipe

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
)

// An End is a client or a server. A nil End stands for no TLS. Package tls runs in a goroutine, which takes turns with the caller:
// it stops whenever it lacks input. A coroutine of iter.Pull would not do, since the callers are locked to different threads.
type End struct {
	Established bool  // the handshake is over
	Err         error // why the session has failed

	session *tls.Conn
	wire    wire
	plain   bytes.Buffer
	close   func()
}

// Server returns an End that awaits a client's hello. The caller must close it.
func Server(config *tls.Config) *End { return start(tls.Server, config) }

// Client returns an End whose hello is ready for Seal. The caller must close it.
func Client(config *tls.Config) *End { return start(tls.Client, config) }

func start(role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *End {
	e := new(End)
	e.session = role(&e.wire, config)
	e.wire.resume, e.wire.suspend = make(chan struct{}), make(chan struct{})
	e.close = sync.OnceFunc(func() {
		close(e.wire.resume)
		<-e.wire.suspend
	})
	go func() {
		defer close(e.wire.suspend)
		e.Err = e.session.Handshake()
		if e.Err == nil {
			e.Established = true
			_, e.Err = io.Copy(struct{ io.Writer }{&e.plain}, e.session) // hides ReadFrom, which would hold on to the buffer
		}
	}()
	<-e.wire.suspend
	return e
}

// Close ends the goroutine.
func (e *End) Close() { e.close() }

// Open takes the peer's bytes, and returns the data that they complete.
func (e *End) Open(b []byte) []byte {
	e.wire.in.Write(b)
	select {
	case <-e.wire.suspend: // the session has ended, or is closed
	default:
		e.wire.resume <- struct{}{}
		<-e.wire.suspend
	}
	return bytes.Clone(e.plain.Next(e.plain.Len()))
}

// Seal returns all that this end has to send, with some data. There may be data only once the session is established.
func (e *End) Seal(plain []byte) []byte {
	if e == nil {
		return plain
	}
	if len(plain) > 0 && e.Err == nil {
		_, e.Err = e.session.Write(plain)
	}
	return bytes.Clone(e.wire.out.Next(e.wire.out.Len()))
}

// A wire is the connection as package tls sees it.
type wire struct {
	net.Conn // nil; package tls only reads and writes

	in, out bytes.Buffer
	resume  chan struct{} // gives the goroutine its turn; closed to end it
	suspend chan struct{} // gives the turn back; closed once it has ended
}

func (w *wire) Read(b []byte) (int, error) {
	for w.in.Len() == 0 {
		w.suspend <- struct{}{}
		if _, ok := <-w.resume; !ok {
			return 0, io.EOF
		}
	}
	return w.in.Read(b)
}

func (w *wire) Write(b []byte) (int, error) { return w.out.Write(b) }

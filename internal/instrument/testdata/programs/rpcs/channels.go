package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// A channel embeds the socket that it shares with others, and nothing else shows that it is one.
type channel struct {
	net.Conn
	read, write func([]byte) (int, error)
	limit       func(time.Time) error
}

func (c channel) Read(p []byte) (int, error)        { return c.read(p) }
func (c channel) Write(p []byte) (int, error)       { return c.write(p) }
func (c channel) SetReadDeadline(t time.Time) error { return c.limit(t) }

// A trunk is a listener for channels.
type trunk struct {
	net.Listener
	opened chan net.Conn
}

func (t trunk) Accept() (net.Conn, error) { return <-t.opened, nil }

// channels makes a call on each of three channels of one connection, and then another on each.
func channels() {
	server := trunk{must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn)}
	near, far := must(net.Dial("tcp", server.Addr().String())), must(server.Listener.Accept())
	go http.Serve(server, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { must(io.WriteString(w, r.Host)) }))
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		a, b := net.Pipe()
		server.opened <- channel{far, b.Read, b.Write, b.SetReadDeadline}
		return channel{near, a.Read, a.Write, a.SetReadDeadline}, nil
	}}
	for _, host := range []string{"a", "b", "c", "c", "b", "a"} {
		answer := bodyOf(fetch(transport, "http://"+host, nil))
		require(answer == host, "%s answered as %s", host, answer)
	}
}

package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/config"
)

// A reader reaches a host through a tunnel, so that no host needs an open port. The agent keeps an idle connection to
// each of its recorders, a reader asks one of them for the host, and that joins the two. The reader and the
// agent then speak TLS of their own, so the recorder sees neither keys nor the text of a search.
const (
	OfferTunnelPath = "/tunnel/offer"
	OpenTunnelPath  = "/tunnel/open" // its query has the host and the purpose
	TunnelProtocol  = "reprise-tunnel"
)

// A tunnel is a connection that has left HTTP. Its reader may hold bytes that came with the response.
type tunnel struct {
	net.Conn
	reader *bufio.Reader
}

func (t *tunnel) Read(b []byte) (int, error) { return t.reader.Read(b) }

// upgrade makes a call that turns its connection into a tunnel. The context bounds only the call.
func (r *Recorder) upgrade(ctx context.Context, path string) (*tunnel, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+r.address+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	r.envelope.address(request.Header)
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", TunnelProtocol)
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", r.address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(socket, r.secure)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	t := &tunnel{conn, bufio.NewReader(conn)}
	if err := t.call(request); err != nil {
		_ = conn.Close() // the call's error says more
		return nil, err
	}
	return t, nil
}

func (t *tunnel) call(request *http.Request) error {
	if err := request.Write(t); err != nil {
		return err
	}
	response, err := http.ReadResponse(t.reader, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, 500)) // whatever came is shown
	return refusal(strings.TrimSpace(string(why)))
}

// A refusal is a recorder's reason for making no tunnel.
type refusal string

func (r refusal) Error() string { return string(r) }

// AwaitReader offers a recorder a tunnel, and returns it once a reader has begun to speak. The handshake
// fails unless that one has a client's certificate.
func (c *Cluster) AwaitReader(ctx context.Context, r *Recorder) (*tls.Conn, error) {
	t, err := r.offer(ctx, OfferTunnelPath, func() {})
	if err != nil {
		return nil, err
	}
	return tls.Server(t, config.ServingReaders(r.secure, c.config)), nil
}

// offer leaves an idle tunnel at a recorder, calls offered, and waits for its first byte.
func (r *Recorder) offer(ctx context.Context, path string, offered func()) (*tunnel, error) {
	calling, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	t, err := r.upgrade(calling, path)
	if err != nil {
		return nil, err
	}
	offered()
	defer context.AfterFunc(ctx, func() { _ = t.Close() })()
	if _, err := t.reader.Peek(1); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// DialHost opens a tunnel to a host's agent, through whichever of its cluster's recorders is the first to make one. The recorder
// logs that, with the context's purpose. The context bounds only the dialling.
func (c *Cluster) DialHost(ctx context.Context, host string) (net.Conn, error) {
	const hedgeAfter = 700 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply[net.Conn])
	try := func(r *Recorder) {
		conn, err := c.dialHostVia(ctx, r, host)
		select {
		case replies <- reply[net.Conn]{r, conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close() // nothing was said on it
			}
		}
	}
	var last error
	var order []*Recorder
	for _, g := range c.GroupsFor(host) {
		start := rand.IntN(len(g.Recorders))
		order = slices.Concat(order, g.Recorders[start:], g.Recorders[:start])
	}
	for n, tried, failed := len(order), 0, 0; failed < n; {
		var hedge <-chan time.Time
		if tried < n {
			go try(order[tried])
			tried++
			hedge = time.After(hedgeAfter)
		}
		select {
		case reply := <-replies:
			if reply.err == nil {
				return reply.value, nil
			}
			last = fmt.Errorf("recorder %s: %w", reply.from.Name, reply.err)
			failed++
		case <-hedge:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, last
}

// PurposeOf returns what WithPurpose gave a context, or "".
func PurposeOf(ctx context.Context) string {
	purpose, _ := ctx.Value(purposeKey{}).(string)
	return purpose
}

func (c *Cluster) dialHostVia(ctx context.Context, r *Recorder, host string) (net.Conn, error) {
	query := url.Values{"host": {host}, "purpose": {PurposeOf(ctx)}}
	return r.open(ctx, OpenTunnelPath+"?"+query.Encode(), config.CallingHost(r.secure, c.config, host))
}

// open takes a tunnel that is on offer, and shakes hands with its other end.
func (r *Recorder) open(ctx context.Context, path string, secure *tls.Config) (net.Conn, error) {
	t, err := r.upgrade(ctx, path)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(t, secure)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = t.Close() // the handshake's error says more
		return nil, err
	}
	return conn, nil
}

package recorder

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// offerWait is how long a reader waits for an agent to replace the tunnel that another reader took.
	offerWait = 10 * time.Second
	// tunnelLife bounds a tunnel that is in use.
	tunnelLife = time.Hour
)

// tunnels joins readers to the agents, or the workers, that have offered a connection. See client.OfferTunnelPath.
type tunnels struct {
	mu    sync.Mutex
	hosts map[string]*hostTunnels
}

type hostTunnels struct {
	offers chan *offer // unbuffered, so an offer is taken only while its agent is connected
	idle   int         // how many offers are waiting; under tunnels.mu, like taken
	taken  time.Time   // when a reader last took one
}

// An offer is an agent's idle connection.
type offer struct {
	conn   net.Conn
	reader *bufio.Reader
	spoke  chan struct{} // closed once the agent has sent a byte, or has gone; nobody else may use reader until then
}

// waiting counts an offer of a host's, until done is called.
func (t *tunnels) waiting(host string) (offers chan<- *offer, done func(taken bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hosts == nil {
		t.hosts = map[string]*hostTunnels{}
	}
	h := t.hosts[host]
	if h == nil {
		h = &hostTunnels{offers: make(chan *offer)}
		t.hosts[host] = h
	}
	h.idle++
	return h.offers, func(taken bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		h.idle--
		if taken {
			h.taken = time.Now()
		}
	}
}

// of returns a host's offers, or nil if none is to be expected.
func (t *tunnels) of(host string) <-chan *offer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.hosts[host]; h != nil && (h.idle > 0 || time.Since(h.taken) < offerWait) {
		return h.offers
	}
	return nil
}

// names lists those that have an offer waiting, or had one taken within some time. It forgets those that are long gone.
func (t *tunnels) names(takenWithin time.Duration) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, h := range t.hosts {
		if h.idle > 0 || time.Since(h.taken) < takenWithin {
			names = append(names, name)
		} else if time.Since(h.taken) > offerWait {
			delete(t.hosts, name)
		}
	}
	slices.Sort(names)
	return names
}

// offerTunnel holds an agent's connection until a reader takes it.
func (r *recorder) offerTunnel(w http.ResponseWriter, request *http.Request) {
	r.tunnels.hold(request.Context(), w, callerOf(request.Context()).Host)
}

// hold keeps a request's connection on offer under a name.
func (t *tunnels) hold(ctx context.Context, w http.ResponseWriter, name string) {
	taken := false
	offers, done := t.waiting(name)
	defer func() { done(taken) }()
	conn, reader, err := leaveHTTP(w)
	if err != nil {
		return
	}
	o := &offer{conn, reader, make(chan struct{})}
	go func() {
		_, _ = reader.Peek(1) // an error comes again with the next read
		close(o.spoke)
	}()
	select {
	case offers <- o:
		taken = true
		return
	case <-o.spoke:
	case <-ctx.Done():
	}
	_ = conn.Close() // nothing was said on it
}

// openTunnel joins a reader to a host, once that is in the audit log.
func (r *recorder) openTunnel(w http.ResponseWriter, request *http.Request) {
	r.open(w, request, r.tunnels.of(request.URL.Query().Get("host")), audit.Cache, tunnelLife, "the host's agent is not connected, or keeps no cache")
}

// open logs an action, and then joins a request's connection to one of some offers, for life at most.
func (r *recorder) open(w http.ResponseWriter, request *http.Request, offers <-chan *offer, action audit.Action, life time.Duration, absent string) {
	ctx, query := request.Context(), request.URL.Query()
	if offers == nil {
		http.Error(w, absent, http.StatusNotFound)
		return
	}
	if err := r.auditRead(ctx, action, query.Get("purpose")); err != nil {
		http.Error(w, "the audit log cannot be written: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	select {
	case o := <-offers:
		o.join(ctx, w, life)
	case <-time.After(offerWait):
		http.Error(w, absent, http.StatusNotFound)
	case <-ctx.Done():
	}
}

// join copies bytes both ways until either end closes.
func (o *offer) join(ctx context.Context, w http.ResponseWriter, life time.Duration) {
	defer o.conn.Close()
	conn, reader, err := leaveHTTP(w)
	if err != nil {
		return
	}
	defer conn.Close()
	ctx, end := context.WithTimeout(ctx, life)
	defer end()
	// The two ends see any failure for themselves.
	go func() {
		_, _ = io.Copy(o.conn, reader)
		end()
	}()
	go func() {
		<-o.spoke
		_, _ = io.Copy(conn, o.reader)
		end()
	}()
	<-ctx.Done()
}

// leaveHTTP accepts a request to upgrade, and takes over its connection.
func leaveHTTP(w http.ResponseWriter) (net.Conn, *bufio.Reader, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, nil, err
	}
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+client.TunnelProtocol+"\r\n\r\n")
	if err = errors.Join(err, conn.SetDeadline(time.Time{})); err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	return conn, buffered.Reader, nil
}

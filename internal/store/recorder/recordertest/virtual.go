package recordertest

// In real time, a test of recorders mostly waits for sweeps and timeouts, and a starved machine changes which of them
// comes first. In a synctest bubble, time passes only when every goroutine waits. A goroutine that waits on a socket
// does not count as waiting, so there the recorders get a network in memory, and a register in place of etcd.

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/roster/etcd/etcdtest"
)

// InVirtualTime runs a test in a synctest bubble, in parallel with others. The test must not call t.Parallel or t.Run.
// Its clock begins in the year 2000, so it must use no time that was read outside.
//
// Its fleets have real disks. They have no sockets, TLS, framed calls, tunnels to caches or etcd, so a test of those
// stays in real time. So does one with an archive in a folder, whose temporary files are named by the time.
// Whoever dials with a fleet's Config has a client's rights; use Fleet.Dial or Fleet.As for another role.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	startCompressors()
	synctest.Test(t, func(t *testing.T) {
		networks.Store(t, &network{servers: map[string]server{}, registers: map[string]*etcdtest.Register{}})
		t.Cleanup(func() {
			networks.Delete(t)
			time.Sleep(patience) // calls that were given up must end before the bubble does
		})
		test(t)
	})
}

// networks has the *network of each testing.TB that is in a bubble.
var networks sync.Map

// startCompressors has package format make its shared channels. One that is made in a bubble crashes every other.
var startCompressors = sync.OnceFunc(func() {
	must.Get(format.ParseSummary(new(format.Summary).Encode()))
	must.Get(format.CutBinary(strings.NewReader("piece"), func([]byte) (format.Hash, error) { return format.Hash{}, nil }))
})

// The times that a call and a use of etcd take.
const callTime, etcdTime = 200 * time.Microsecond, time.Millisecond

type network struct {
	mu        sync.Mutex
	servers   map[string]server             // by address
	registers map[string]*etcdtest.Register // by cluster
}

type server struct {
	ctx   context.Context
	calls http.Handler
}

// As returns the fleet's config for a caller with a name in its certificate. In real time, its keys say who it is.
func (f *Fleet) As(name string) *config.Config {
	if f.network == nil {
		return f.Config
	}
	c := *f.Config
	c.Network = caller{f.network, name}
	return &c
}

// attach puts a recorder on the network.
func (n *network) attach(o *recorder.Options) {
	self, group, cluster, err := o.Config.Recorder(o.Name)
	if err != nil {
		return // the recorder will say so
	}
	if o.Kernel = 1; o.Monotonic == nil {
		o.Monotonic = func() int64 { return time.Since(boot).Microseconds() }
	}
	o.Etcd = etcdtest.KV(func(ctx context.Context, use func(*etcdtest.Register)) error {
		return n.reach(ctx, cluster.Name, group.Recorders, use)
	})
	o.Listen = func(ctx context.Context, calls http.Handler) error {
		n.mu.Lock()
		n.servers[self.Address] = server{ctx, calls}
		n.mu.Unlock()
		<-ctx.Done()
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.servers, self.Address)
		return nil
	}
}

// boot is when the monotonic clock read 0. A bubble's time begins an hour later.
var boot = time.Date(1999, 12, 31, 23, 0, 0, 0, time.UTC)

// reach uses a cluster's register, if a majority of its members is running.
func (n *network) reach(ctx context.Context, cluster string, members []config.Recorder, use func(*etcdtest.Register)) error {
	if !client.Sleep(ctx, etcdTime) {
		return ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	running := 0
	for _, member := range members {
		if _, ok := n.servers[member.Address]; ok {
			running++
		}
	}
	if 2*running <= len(members) {
		return etcdtest.ErrNoLeader
	}
	if n.registers[cluster] == nil {
		n.registers[cluster] = new(etcdtest.Register)
	}
	use(n.registers[cluster])
	return nil
}

// A caller makes calls on a network, under the name that its certificate would have.
type caller struct {
	network *network
	name    string
}

// RoundTrip sends a call, which goes on even if the caller gives up.
func (c caller) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	answer, done := httptest.NewRecorder(), make(chan error, 1)
	go func() { done <- c.deliver(request, body, answer) }()
	select {
	case err = <-done:
	case <-request.Context().Done():
		err = request.Context().Err()
	}
	if err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

func (c caller) deliver(request *http.Request, body []byte, answer http.ResponseWriter) error {
	time.Sleep(callTime)
	c.network.mu.Lock()
	to, ok := c.network.servers[request.URL.Host]
	c.network.mu.Unlock()
	if !ok {
		return errors.New("connection refused")
	}
	arrived := request.WithContext(to.ctx)
	arrived.Body = io.NopCloser(bytes.NewReader(body))
	arrived.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: c.name}}}}}
	to.calls.ServeHTTP(answer, arrived)
	return nil
}

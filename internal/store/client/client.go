// Package client stores and finds items on a cluster's recorders, by quorum.
//
// Items never change and each has one writer, so there is no order to agree on: an item is
// saved once a majority of distinct disks have synced it. Everything that this package reports
// is positive evidence. A recorder that is dead, frozen or emptied can make an answer smaller,
// and never make it wrong.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/framed"
)

const (
	// CallTimeout bounds one call to one recorder.
	CallTimeout = 20 * time.Second
	// dialTimeout bounds the making of a connection, and then its handshake.
	dialTimeout = 5 * time.Second
	// stragglerTimeout is how long a recorder is waited for after the others have given enough.
	stragglerTimeout = time.Second
)

var (
	// ErrNoQuorum says that too few of a cluster's recorders answered.
	ErrNoQuorum = errors.New("no quorum of recorders")
	// ErrRefused says that they answered that the caller may not do that, or that it makes no sense.
	ErrRefused = errors.New("refused the call")
)

// A Fleet is a way to call every recorder. It connects when first used.
type Fleet struct {
	Clusters  []*Cluster      // in the config's order
	transport *http.Transport // nil if the connections are another Fleet's
	framed    []*framed.Transport
}

// A Cluster is one group of a cluster's recorders. Those in a Fleet's list are the main groups.
type Cluster struct {
	Name      string
	Recorders []*Recorder
	Retiring  []*Recorder // no call of the Cluster's goes to these
	main      *Cluster    // nil in a main group
	others    []*Cluster  // of a main group: the cluster's other groups
	draining  bool        // as in a config.Group; never true of a main one
	keys      *keyring
	config    *config.Config
	usual     atomic.Int64 // about how long an answer from one recorder has been taking, in ns
}

// A Recorder is one recorder, for callers that manage copies by themselves.
type Recorder struct {
	Name string
	api.RecorderClient
	clocks   api.RecorderClient // on a connection of its own, since a handshake would spoil a reading
	slow     atomic.Bool        // it exceeded stragglerTimeout and has not answered since, so nobody waits for it
	inFlight atomic.Int64
	calls    chan struct{} // if not nil, it bounds the calls that ask has under way
	forAgent bool
	loopback bool   // it is called at a loopback address
	listed   string // its address in the config, which is the same for every caller

	// These are for plain HTTP calls, and for tunnels, which have connections of their own.
	http     *http.Client
	address  string
	envelope Envelope
	secure   *tls.Config
}

// agentCalls is how many calls an agent leaves unanswered by one recorder before it goes on without
// that one. Each holds a buffer from a pool, which may be as large as a batch however small the call.
const agentCalls = 10

// admit makes a call, unless too many are under way.
func admit[T any](ctx context.Context, r *Recorder, call func(context.Context, *Recorder) (T, error)) (none T, _ error) {
	if r.calls != nil {
		select {
		case r.calls <- struct{}{}:
			defer func() { <-r.calls }()
		default:
			return none, errBehind
		}
	}
	return call(ctx, r)
}

// Dial prepares to call the fleet in any role but an agent's, from one of its clusters.
func Dial(cfg *config.Config, role config.Role, from string) (*Fleet, error) {
	tlsConfig, err := cfg.Keys.ClientTLS(role)
	if err != nil {
		return nil, err
	}
	return dialAs(cfg, role, tlsConfig, from)
}

// DialAgent prepares to call the fleet as the agent of a host in one of its clusters.
func DialAgent(cfg *config.Config, host, from string) (*Fleet, error) {
	tlsConfig, err := cfg.Keys.AgentTLS(host)
	if err != nil {
		return nil, err
	}
	return dialAs(cfg, config.RoleAgent, tlsConfig, from)
}

func dialAs(cfg *config.Config, role config.Role, tlsConfig *tls.Config, from string) (*Fleet, error) {
	keys, err := loadKeys(cfg.Keys, role, newSignatureKeys(tlsConfig, role, cfg.Keys))
	if err != nil {
		return nil, err
	}
	envelope, err := newEnvelope(cfg, role, from)
	if err != nil {
		return nil, err
	}
	tlsConfig.VerifyConnection = func(c tls.ConnectionState) error { return cfg.CheckPeer(&c) }
	f := &Fleet{transport: newTransport(tlsConfig)}
	if role == config.RoleWorker { // its tasks would make thousands of calls at once, each with a handshake of its own
		f.transport.MaxConnsPerHost = f.transport.MaxIdleConnsPerHost
	}
	caller := &http.Client{Transport: cmp.Or[http.RoundTripper](cfg.Network, f.transport)}
	dial := func(cluster string, listed []config.Recorder) (recorders []*Recorder) {
		for _, r := range listed {
			envelope.Cluster, envelope.Recorder = cluster, r.Name
			transport := connecthttp.NewTransport(addressed{caller, envelope}, "https://"+r.AddressFrom(from), Options()...)
			recorder := &Recorder{Name: r.Name, listed: r.Address, RecorderClient: api.NewRecorderClient(connect.NewClient(transport))}
			recorder.clocks = recorder.RecorderClient
			if isNode := role == config.RoleAgent || role == config.RoleRecorder; isNode && cfg.Network == nil { // a simulation has only HTTP
				recorder.RecorderClient, recorder.clocks = f.framedClient(recorder, transport), f.framedClient(recorder, transport)
			}
			recorder.forAgent, recorder.loopback = role == config.RoleAgent, isLoopback(r.AddressFrom(from))
			recorder.http, recorder.address, recorder.envelope, recorder.secure = caller, r.AddressFrom(from), envelope, tlsConfig
			if role == config.RoleAgent {
				recorder.calls = make(chan struct{}, agentCalls)
			}
			recorders = append(recorders, recorder)
		}
		return recorders
	}
	dialGroup := func(g config.Group, main *Cluster) *Cluster {
		envelope.Members = nil
		for _, r := range g.Recorders {
			envelope.Members = append(envelope.Members, r.Name)
		}
		return &Cluster{
			Name: g.Name, Recorders: dial(g.Name, g.Recorders), Retiring: dial(g.Name, g.Retiring),
			main: main, draining: g.Draining, keys: keys, config: cfg,
		}
	}
	for _, cluster := range cfg.Clusters {
		main := dialGroup(cluster.AllGroups()[0], nil)
		for _, g := range cluster.Groups {
			main.others = append(main.others, dialGroup(g, main))
		}
		f.Clusters = append(f.Clusters, main)
	}
	return f, nil
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // a bad address is not a loopback one
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Options are those of both ends of a call. Bodies are encrypted, so nothing is compressed.
func Options() []connecthttp.Option {
	return []connecthttp.Option{connecthttp.WithReadMaxBytes(api.MaxMessage), connecthttp.WithCompressors()}
}

// newTransport speaks HTTP/1.1, whose calls each have a connection to themselves: a log never
// queues behind a checkpoint, and a call that is given up takes its dead connection with it.
func newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		TLSClientConfig:     tlsConfig,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: 128,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
}

// Close closes the connections that are idle.
func (f *Fleet) Close() {
	if f.transport != nil {
		f.transport.CloseIdleConnections()
	}
	for _, t := range f.framed {
		t.Close()
	}
}

// Cluster returns the cluster of that name, or nil.
func (f *Fleet) Cluster(name string) *Cluster {
	for _, c := range f.Clusters {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// Names lists the cluster's recorders.
func (c *Cluster) Names() (names []string) {
	for _, r := range c.Recorders {
		names = append(names, r.Name)
	}
	return names
}

// Listed is Names, with each recorder's address.
func (c *Cluster) Listed() (listed []string) {
	for _, r := range c.Recorders {
		listed = append(listed, r.Name+" at "+r.listed)
	}
	return listed
}

// Listed joins the lists of every cluster.
func (f *Fleet) Listed() (listed []string) {
	for _, c := range f.Clusters {
		listed = append(listed, c.Listed()...)
	}
	return listed
}

// Quorum is how many distinct disks must hold an item for it to be saved.
func (c *Cluster) Quorum() int { return len(c.Recorders)/2 + 1 }

// A reply is one recorder's answer, or its failure.
type reply[T any] struct {
	from  *Recorder
	value T
	err   error
}

// ask calls every recorder at once. The calls outlive ctx, so that a write goes on to make its
// last copy, and a slow recorder is seen to recover.
func ask[T any](ctx context.Context, c *Cluster, call func(context.Context, *Recorder) (T, error)) <-chan reply[T] {
	replies := make(chan reply[T], len(c.Recorders))
	for _, r := range c.Recorders {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), CallTimeout)
			defer cancel()
			value, err := admit(ctx, r, call)
			if err != nil {
				err = fmt.Errorf("recorder %s: %w", r.Name, err)
			} else {
				r.slow.Store(false)
			}
			replies <- reply[T]{r, value, err}
		}()
	}
	return replies
}

// gather asks every recorder, and returns the answers that it gets, failing if there are none.
// Once it has one, it waits a little for the rest, and less for those that were slow before. A
// deadline only ends that wait: recorders that are silent must not hide one that has answered.
func gather[T any](ctx context.Context, c *Cluster, call func(context.Context, *Recorder) (T, error)) ([]reply[T], error) {
	replies := ask(ctx, c, call)
	waiting := map[*Recorder]bool{}
	for _, r := range c.Recorders {
		waiting[r] = true
	}
	var answers []reply[T]
	var failures []error
	var impatient <-chan time.Time
	for len(waiting) > 0 {
		select {
		case reply := <-replies:
			delete(waiting, reply.from)
			if reply.err != nil {
				failures = append(failures, reply.err)
			} else {
				answers = append(answers, reply)
			}
		case <-impatient:
			for r := range waiting {
				r.slow.Store(true)
			}
			return answers, nil
		case <-ctx.Done():
			if len(answers) > 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return answers, nil
			}
			return nil, ctx.Err()
		}
		switch quorum := len(answers) >= c.Quorum(); {
		case quorum && allSlow(waiting):
			return answers, nil
		case quorum:
			impatient = time.After(stragglerTimeout)
		case len(answers) > 0:
			impatient = time.After(5 * stragglerTimeout)
		}
	}
	if len(answers) == 0 {
		return nil, c.failed(failures)
	}
	return answers, nil
}

func allSlow(recorders map[*Recorder]bool) bool {
	for r := range recorders {
		if !r.slow.Load() {
			return false
		}
	}
	return true
}

// first tries the recorders in turn, from the one at start, until one succeeds. It does not wait
// long for one before it tries the next as well; but where all answers are slow, the link is to
// blame, and asking thrice would only load it more.
func first[T any](ctx context.Context, c *Cluster, start int, call func(context.Context, *Recorder) (T, error)) (T, []error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var order, slow []*Recorder
	for i := range c.Recorders {
		if r := c.Recorders[(start+i)%len(c.Recorders)]; r.slow.Load() {
			slow = append(slow, r)
		} else {
			order = append(order, r)
		}
	}
	order = append(order, slow...)

	replies := make(chan reply[T], len(order))
	var failures []error
	for tried := 0; len(failures) < len(order); {
		var impatient <-chan time.Time
		if tried < len(order) {
			go func(r *Recorder) {
				began := time.Now()
				value, err := call(ctx, r)
				if err == nil {
					c.usual.Store((3*c.usual.Load() + int64(time.Since(began))) / 4)
				}
				replies <- reply[T]{r, value, err}
			}(order[tried])
			tried++
			impatient = time.After(min(max(stragglerTimeout, 3*time.Duration(c.usual.Load())), CallTimeout/3))
		}
		select {
		case reply := <-replies:
			reply.from.slow.Store(false)
			if reply.err == nil {
				return reply.value, nil
			}
			failures = append(failures, fmt.Errorf("recorder %s: %w", reply.from.Name, reply.err))
		case <-impatient:
			order[tried-1].slow.Store(true)
		}
	}
	var none T
	return none, failures
}

// failed says why a call came to nothing. If so many recorders refused it that the rest could make
// no quorum, the fault is the caller's, and one refusal stands for all.
func (c *Cluster) failed(failures []error) error {
	refusals := slices.DeleteFunc(slices.Clone(failures), func(err error) bool {
		return connect.CodeOf(err) != connect.CodePermissionDenied && connect.CodeOf(err) != connect.CodeInvalidArgument
	})
	mismatches := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return connect.CodeOf(err) != connect.CodeFailedPrecondition })
	switch {
	case len(mismatches) == len(c.Recorders): // the same call will do once the config or the key is corrected
		return fmt.Errorf("%s: %w", c.Title(), mismatches[0])
	case len(refusals) > len(c.Recorders)-c.Quorum():
		return fmt.Errorf("%s %w: %w", c.Title(), ErrRefused, refusals[0])
	case len(failures) <= len(c.Recorders)-c.Quorum():
		return fmt.Errorf("%s: %w: two of them run on copies of one disk; start one of those on an empty folder", c.Title(), ErrNoQuorum)
	}
	return fmt.Errorf("%s: %w; check that they are running and can be reached: %w", c.Title(), ErrNoQuorum, errors.Join(failures...))
}

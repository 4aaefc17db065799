package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
)

// etcd keeps two files of this size allocated, and the default is meant for far more than a roster.
func init() { wal.SegmentSizeBytes = 4 << 20 }

// ErrNotServing says that the member cannot be used just now.
var ErrNotServing = errors.New("etcd has no leader; it needs most of the cluster's recorders to be up")

// Config describes an embedded member.
type Config struct {
	Name    string // the recorder's
	Cluster *config.Cluster
	Keys    config.Keys
	Revoked config.Revoked
	Dir     string
	Peers   []api.RecorderClient // the cluster's other recorders
	Whole   func() bool          // whether the recorder's disk is known not to have been rolled back
	Room    func() bool          // whether that disk has room for etcd's files
	Log     *slog.Logger
}

// A Member is the etcd inside one recorder. It listens on no port of its own: the recorder
// passes it the requests of its peers, and calls it directly.
type Member struct {
	Config
	founding
	server      atomic.Pointer[server] // nil unless it is running
	established atomic.Bool            // its data is from a cluster that worked
	doubtful    bool                   // its data was on a disk that was not known to be whole
	admitting   sync.Mutex
	accepted    sync.Map // by address, the DER of the last certificate there that was valid and not revoked
}

type server struct {
	*embed.Etcd
	peers  http.Handler
	client *clientv3.Client
	token  string
	hook   *fatalHook
	pinned []string // the DER of the certificates that it trusts, or nil if it trusts the authority
}

// NewMember returns a member, which takes part while Run runs.
func NewMember(c Config) *Member {
	m := &Member{Config: c, doubtful: !c.Whole()}
	_, err := os.Stat(m.marker())
	m.established.Store(err == nil)
	return m
}

func (m *Member) marker() string { return filepath.Join(m.Dir, "established") }

// State says how far the member has come.
func (m *Member) State() State {
	switch s := m.server.Load(); {
	case !m.established.Load():
		return fresh
	case s == nil:
		return stopped
	case !s.led():
		return waiting
	}
	return serving
}

func (s *server) led() bool {
	select {
	case <-s.Server.StopNotify():
		return false
	case <-s.hook.full:
		return false
	default:
		return s.Server.Lead() != 0
	}
}

// inQuorum fails unless the member is in touch with a majority, and has applied all that they had.
//
// etcd's own sign that a new member is ready will not do. It waits on a proposal that is
// repeated only after eight seconds if it is lost, and one new member in four waited so.
func (s *server) inQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := await(ctx, func() (*clientv3.GetResponse, error) { return s.client.Get(ctx, "quorum") })
	return err
}

// KV returns a client of the member.
func (m *Member) KV() (clientv3.KV, error) {
	if s := m.server.Load(); s != nil && m.State() == serving {
		return s.client, nil
	}
	return nil, ErrNotServing
}

// ServeHTTP answers the other members.
func (m *Member) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s := m.server.Load(); s != nil {
		s.peers.ServeHTTP(w, r)
	} else {
		http.Error(w, "etcd is not running", http.StatusServiceUnavailable)
	}
}

// Run keeps the member in its cluster until ctx ends.
func (m *Member) Run(ctx context.Context) {
	defer m.stop()
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { m.watchCertificates(ctx) })
	var last situation
	var gaveUp int
	for since := time.Now(); ctx.Err() == nil; {
		if s := m.server.Load(); s != nil && s.hook.fired() {
			m.stop() // its files may still be locked, so they are never used again
			m.Log.Warn("etcd has stopped because the disk is full or failing, and will start again when it can", "cause", s.hook.cause, "error", m.wipe())
		}
		if s := m.server.Load(); s != nil && m.lacksCertificate(s) {
			m.Log.Info("etcd restarts, to trust a recorder's certificate that it has not seen before")
			m.stop()
		}
		if s := m.server.Load(); s != nil && s.led() && !m.established.Load() && s.inQuorum(ctx) == nil {
			m.established.Store(config.WriteFile(m.marker(), nil) == nil)
		}
		now := situation{own: m.State(), running: m.server.Load() != nil, whole: m.Whole(), gaveUp: gaveUp}
		var nonces []string
		if now.own != serving {
			now.peers, nonces = m.survey(ctx)
		}
		if now.own != last.own || now.running != last.running || !slices.Equal(now.peers, last.peers) {
			last, since = now, time.Now()
		}
		now.lasted = time.Since(since)

		pause := 100 * time.Millisecond
		if now.own == serving {
			pause, gaveUp = time.Second, 0
			if err := m.server.Load().reclaimSpace(ctx); err != nil {
				m.Log.Warn("etcd is full, and cannot be compacted; still trying", "error", err)
			}
			if err := m.removeRetiring(ctx); err != nil {
				m.Log.Warn("cannot take a retiring recorder out of etcd; still trying", "error", err)
			}
		}
		a := now.decide()
		if a == resume && m.doubtful {
			a = now.insteadOfResuming()
		}
		if s := m.server.Load(); s != nil && now.allFresh() && s.token != m.token(nonces) {
			a = found // a peer has given up on this attempt
		}
		if a != wait && ctx.Err() == nil && m.Room() {
			m.Log.Info("etcd member acts", "action", a, "state", now.own.String())
			if a == giveUp {
				gaveUp++
			}
			if err := m.act(ctx, a, now.peers, nonces); err != nil {
				m.Log.Warn("etcd member will try again", "action", a, "error", err)
				pause *= 2
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// survey returns each peer's state and nonce.
func (m *Member) survey(ctx context.Context) ([]State, []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	states, nonces := make([]State, len(m.Peers)), make([]string, len(m.Peers))
	var asking sync.WaitGroup
	for i, peer := range m.Peers {
		asking.Go(func() {
			health, _ := peer.Health(ctx, &api.HealthRequest{}) // no answer reads as unreachable
			states[i], nonces[i] = health.GetEtcd(), health.GetEtcdNonce()
		})
	}
	asking.Wait()
	return states, nonces
}

func (m *Member) act(ctx context.Context, a action, peers []State, nonces []string) error {
	m.stop()
	switch a {
	case giveUp:
		return nil
	case forget:
		return m.wipe()
	}
	if err := m.probeDisk(); err != nil {
		return err
	}
	m.fetchCertificates(ctx)
	var members []string
	for _, r := range m.Cluster.Recorders {
		members = append(members, new(peerURL(r)).String())
	}
	switch a {
	case resume:
		err := raiseTerm(m.Dir)
		if err == nil {
			err = m.start(embed.ClusterStateFlagExisting, m.Cluster.Name, members)
		}
		if err != nil {
			return errors.Join(err, m.wipe()) // data that cannot be read is no better than none
		}
		return nil
	case rejoin:
		ctx, cancel := context.WithTimeout(ctx, electionAllowance)
		defer cancel()
		admitted, err := m.Peers[slices.Index(peers, serving)].Admit(ctx, &api.AdmitRequest{Recorder: m.Name})
		if err != nil {
			return err
		}
		members = admitted.Members
	}
	if err := m.wipe(); err != nil {
		return err
	}
	if a == found {
		token := m.unused(nonces)
		err := m.start(embed.ClusterStateFlagNew, token, members)
		if err == nil {
			m.use(token)
		}
		return err
	}
	return m.start(embed.ClusterStateFlagExisting, m.Cluster.Name, members)
}

func (m *Member) wipe() error {
	m.doubtful = false
	m.established.Store(false)
	if err := os.RemoveAll(m.marker()); err != nil { // first, so that half of the data is never resumed
		return err
	}
	return os.RemoveAll(m.Dir)
}

func peerURL(r config.Recorder) url.URL { return url.URL{Scheme: "https", Host: r.Address} }

func (m *Member) start(clusterState, token string, urls []string) error {
	c := embed.NewConfig()
	c.Name, c.Dir, c.ClusterState = m.Name, m.Dir, clusterState
	c.InitialClusterToken = token
	c.ListenPeerUrls, c.ListenClientUrls = nil, nil
	own := peerURL(m.Cluster.Recorders[m.place(m.Name)])
	c.AdvertisePeerUrls, c.AdvertiseClientUrls = []url.URL{own}, []url.URL{own}
	var members []string
	for i, u := range urls { // etcd knows the others by their URLs, and needs only our own name
		name := fmt.Sprint("#", i)
		if u == own.String() {
			name = m.Name
		}
		members = append(members, name+"="+u)
	}
	c.InitialCluster = strings.Join(members, ",")
	authority, certificate, key := m.Keys.TLSFiles(config.RoleRecorder)
	var err error
	pinned := m.pinnedCertificates()
	if pinned != nil {
		if authority, err = m.writeCertificates(pinned); err != nil {
			return err
		}
	}
	c.PeerTLSInfo = transport.TLSInfo{TrustedCAFile: authority, CertFile: certificate, KeyFile: key, ServerName: config.ServerName}

	c.TickMs, c.ElectionMs = 150, 1500
	c.StrictReconfigCheck = false // Admit makes its own check, which need not wait five seconds
	c.SnapshotCount, c.SnapshotCatchUpEntries = 500, 100
	c.BackendBatchInterval = time.Second // the log is what is synced; fewer commits mean fewer wakings
	c.EnableGRPCGateway = false

	// etcd meets damaged data with a panic or a fatal message, neither of which need end a recorder.
	hook := newFatalHook()
	log := zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{MessageKey: "msg"}), zapcore.AddSync(logWriter{m.Log}), zap.ErrorLevel),
		zap.WithFatalHook(hook), zap.WithPanicHook(hook))
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(log)
	var e *embed.Etcd
	returned := hook.run(func() {
		defer func() {
			if p := recover(); p != nil {
				err = fmt.Errorf("%v", p)
			}
		}()
		e, err = embed.StartEtcd(c)
	})
	if !returned {
		return fmt.Errorf("starting etcd: %s", hook.cause)
	}
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	m.server.Store(&server{Etcd: e, peers: etcdhttp.NewPeerHandler(log, e.Server), client: v3client.New(e.Server), token: token, hook: hook, pinned: pinned})
	return nil
}

func (m *Member) stop() {
	if s := m.server.Swap(nil); s != nil {
		_ = s.client.Close() // it has no connection, and reports only that it was cancelled
		s.hook.run(func() {
			s.Server.HardStop() // handing over the lead can wait for seconds on peers that are stopping too
			s.Close()
		})
	}
}

// Admit replaces a recorder's member, which must not be running, with one that has a new id.
func (m *Member) Admit(ctx context.Context, name string) error {
	m.admitting.Lock()
	defer m.admitting.Unlock()
	i := m.place(name)
	if i < 0 || name == m.Name {
		return fmt.Errorf("%q is not a peer of %s; give every recorder the same config", name, m.Name)
	}
	s := m.server.Load()
	if s == nil {
		return ErrNotServing
	}
	// Were there no quorum without the old member, its removal would lie in the log, and take
	// effect just when the cluster had come to need it again.
	if err := s.inQuorum(ctx); err != nil {
		return err
	}
	urls := types.URLs{peerURL(m.Cluster.Recorders[i])}
	if err := s.remove(ctx, m.Cluster.Recorders[i]); err != nil {
		return err
	}
	_, err := s.Server.AddMember(ctx, membership.Member{
		ID: types.ID(rand.Uint64()), RaftAttributes: membership.RaftAttributes{PeerURLs: urls.StringSlice()},
	})
	return err
}

func (m *Member) place(name string) int {
	return slices.IndexFunc(m.Cluster.Recorders, func(r config.Recorder) bool { return r.Name == name })
}

// URLs lists the members that there are.
func (m *Member) URLs() (urls []string) {
	if s := m.server.Load(); s != nil {
		for _, member := range s.Server.Cluster().Members() {
			urls = append(urls, member.PeerURLs...)
		}
	}
	return urls
}

// Crowded reports whether a retiring recorder still has a member.
func (m *Member) Crowded() bool {
	urls := m.URLs()
	return slices.ContainsFunc(m.Cluster.Retiring, func(r config.Recorder) bool { return slices.Contains(urls, new(peerURL(r)).String()) })
}

// removeRetiring removes the members of retiring recorders. One that the config does not mention at all
// stays, since it may be in a newer config than ours.
func (m *Member) removeRetiring(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, electionAllowance)
	defer cancel()
	for _, r := range m.Cluster.Retiring {
		err = errors.Join(err, m.server.Load().remove(ctx, r))
	}
	return err
}

// remove removes a recorder's member, if it has one.
func (s *server) remove(ctx context.Context, r config.Recorder) error {
	for _, old := range s.Server.Cluster().Members() {
		if slices.Contains(old.PeerURLs, new(peerURL(r)).String()) {
			if _, err := s.Server.RemoveMember(ctx, uint64(old.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}

// A logWriter passes on etcd's errors.
type logWriter struct{ log *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	w.log.Warn("etcd reports an error", "detail", strings.TrimSpace(string(line)))
	return len(line), nil
}

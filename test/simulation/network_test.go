package simulation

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
	"strconv"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/roster/etcd/etcdtest"
)

var (
	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
)

// RoundTrip carries a call from this life to a recorder. Once it is sent it goes on whether or not
// the caller still waits, or lives, so it may take effect long after it was given up.
func (l *life) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	if !l.step() {
		return nil, errReset
	}
	answer := httptest.NewRecorder()
	done := make(chan error, 1)
	go func() { done <- l.call(request, body, answer) }()
	select {
	case err = <-done:
	case <-request.Context().Done():
		err = request.Context().Err()
	}
	if err == nil && !l.step() {
		err = errReset
	}
	if err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

func (l *life) call(request *http.Request, body []byte, answer http.ResponseWriter) error {
	w, to := l.world, l.world.nodes[request.URL.Hostname()]
	dice := w.dice(l.name, to.name, request.URL.Path, strconv.FormatInt(time.Now().UnixNano(), 10))
	if !w.carry(l.node, to, dice) {
		return errReset
	}
	var server *life
	var calls http.Handler
	w.locked(func() {
		if server = to.life; server != nil && !server.dead {
			calls = server.calls
		}
	})
	if calls == nil {
		return errRefused
	}
	arrived := request.WithContext(server.serving)
	arrived.Body = io.NopCloser(bytes.NewReader(body))
	name := string(l.role)
	if l.role == config.RoleAgent {
		name = config.Agent(l.name)
	}
	arrived.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: name}}}}}
	calls.ServeHTTP(answer, arrived)
	if !server.step() || !w.carry(to, l.node, dice) {
		return errReset
	}
	return nil
}

// carry takes as long as a message does from one node to another, and reports whether it arrived.
// As with TCP, a message that cannot pass is either held until it can, or ends its connection.
func (w *world) carry(from, to *node, dice dice) bool {
	delay := 100*time.Microsecond + dice.upTo(2*time.Millisecond)
	if from.cluster != to.cluster {
		delay += 40 * time.Millisecond
	}
	for ; delay > 0; delay += dice.upTo(delay/100 + 1) {
		if !sleep(w.ctx, delay) {
			return false
		}
		var cut, lost bool
		w.locked(func() {
			delay = max(time.Until(w.cutUntil(from, to)), time.Until(from.pausedUntil), time.Until(to.pausedUntil), 0)
			cut = time.Until(w.cutUntil(from, to)) > 0
			lost = time.Now().Before(w.lossEnds) && dice.chance(w.loss)
		})
		if lost || cut && dice.chance(0.5) {
			sleep(w.ctx, dice.upTo(time.Second))
			return false
		}
	}
	return true
}

// reachEtcd is a recorder's way to its cluster's register, which works while it is in touch with a majority.
func (l *life) reachEtcd(ctx context.Context, f func(*etcdtest.Register)) error {
	w := l.world
	dice := w.dice(l.name, "etcd", strconv.FormatInt(time.Now().UnixNano(), 10))
	for _, act := range []func(*etcdtest.Register){f, func(*etcdtest.Register) {}} {
		if !sleep(ctx, dice.upTo(3*time.Millisecond)) || !l.step() {
			return etcdtest.ErrNoLeader
		}
		inTouch := 0
		w.locked(func() {
			for _, peer := range l.cluster.recorders {
				if peer.running() && time.Until(w.cuts[[2]*node{l.node, peer}]) <= 0 && time.Until(w.cuts[[2]*node{peer, l.node}]) <= 0 {
					inTouch++
				}
			}
			if inTouch >= 2 {
				act(&l.cluster.etcd)
			}
		})
		if inTouch < 2 {
			return etcdtest.ErrNoLeader
		}
	}
	return nil
}

package etcd

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
)

// ownAuthority replaces a member's keys, and returns a function that makes a recorder's certificate.
func ownAuthority(t *testing.T, keys config.Keys) (issue func(serial int64) *tls.Certificate) {
	newKey := func() ed25519.PrivateKey {
		_, key, err := ed25519.GenerateKey(nil)
		must.Do(t, err)
		return key
	}
	write := func(path, kind string, der []byte) {
		must.Do(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	}
	tomorrow, rootKey := time.Now().Add(24*time.Hour), newKey()
	root := &x509.Certificate{SerialNumber: big.NewInt(100), NotAfter: tomorrow, IsCA: true, BasicConstraintsValid: true, Subject: pkix.Name{CommonName: "authority"}}
	issue = func(serial int64) *tls.Certificate {
		leaf := &x509.Certificate{
			SerialNumber: big.NewInt(serial), NotAfter: tomorrow, Subject: pkix.Name{CommonName: "recorder"},
			DNSNames: []string{config.ServerName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		}
		key := newKey()
		return &tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(nil, leaf, root, key.Public(), rootKey))}, PrivateKey: key}
	}
	authorityFile, certificateFile, keyFile := keys.TLSFiles(config.RoleRecorder)
	own := issue(1)
	write(authorityFile, "CERTIFICATE", must.Get(x509.CreateCertificate(nil, root, root, rootKey.Public(), rootKey)))
	write(certificateFile, "CERTIFICATE", own.Certificate[0])
	write(keyFile, "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(own.PrivateKey)))
	return issue
}

// A peer has a revoked certificate as the member starts, and is then given a good one.
func TestEtcdTrustsAPeerOnceItHasAGoodCertificate(t *testing.T) {
	m := newMember(t, 3)
	issue := ownAuthority(t, m.Keys)
	m.Revoked, m.Peers = config.Revoked{"serial:2"}, []api.RecorderClient{peerIn{state: fresh}, peerIn{state: fresh}}

	var certificate atomic.Pointer[tls.Certificate]
	var handshakes, calls atomic.Int32
	certificate.Store(issue(2))
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	peer.Config.ErrorLog = log.New(io.Discard, "", 0)
	peer.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		handshakes.Add(1)
		return certificate.Load(), nil
	}}
	peer.StartTLS()
	defer peer.Close()
	m.Cluster.Recorders[1].Address = peer.Listener.Addr().String()

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.Run(ctx) })
	await := func(what string, count *atomic.Int32, least int32) {
		must.Eventually(t, what, func() error {
			if count.Load() < least {
				return errors.New("too few")
			}
			return nil
		})
	}
	await("handshakes", &handshakes, 30)
	if calls.Load() > 0 {
		t.Fatal("the holder of a revoked certificate was called")
	}
	certificate.Store(issue(3))
	await("calls", &calls, 1)
}

package etcd

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
)

// etcd makes its own connections to its peers, and has no hook to check them for revocation. So while a
// recorder may be revoked, etcd is not given the authority. It is given the certificates that the member has
// found at the recorders' addresses and checked. Those include its own, which the recorders usually share.
// etcd reads that list only as it starts, so a peer with a new certificate takes a restart.

const (
	certificateInterval = 2 * time.Second
	handshakeTimeout    = time.Second
)

func (m *Member) watchCertificates(ctx context.Context) {
	for tick := time.Tick(certificateInterval); ; {
		select {
		case <-tick:
			m.fetchCertificates(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// fetchCertificates notes the certificate of each recorder that answers, unless it is revoked.
func (m *Member) fetchCertificates(ctx context.Context) {
	if !m.Revoked.MayNameARecorder() {
		return
	}
	secure, err := m.Keys.ClientTLS(config.RoleRecorder)
	if err != nil {
		return // starting etcd reports it
	}
	secure.VerifyConnection = func(c tls.ConnectionState) error { return m.Revoked.Check(&c) }
	var addresses []string
	for _, r := range m.Cluster.Recorders {
		addresses = append(addresses, r.Address)
	}
	for _, u := range m.URLs() { // some may be from a newer config
		addresses = append(addresses, strings.TrimPrefix(u, "https://"))
	}
	slices.Sort(addresses)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		asking.Go(func() {
			conn, err := (&tls.Dialer{Config: secure}).DialContext(ctx, "tcp", address)
			if err != nil {
				return // it is down or revoked, which the recorder's own calls report
			}
			m.accepted.Store(address, string(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw))
			_ = conn.Close() // nothing was sent
		})
	}
	asking.Wait()
}

// pinnedCertificates returns the certificates that etcd may trust, or nil if it may trust the authority.
func (m *Member) pinnedCertificates() []string {
	if !m.Revoked.MayNameARecorder() {
		return nil
	}
	pinned := []string{}
	for _, der := range m.accepted.Range {
		pinned = append(pinned, der.(string))
	}
	return pinned
}

func (m *Member) writeCertificates(pinned []string) (path string, err error) {
	var text []byte
	for _, der := range pinned {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(der)})...)
	}
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return "", err
	}
	path = filepath.Join(m.Dir, "peers.crt")
	return path, os.WriteFile(path, text, 0o600)
}

// lacksCertificate reports whether a peer has a good certificate that a running server does not trust.
func (m *Member) lacksCertificate(s *server) bool {
	return slices.ContainsFunc(m.pinnedCertificates(), func(der string) bool { return !slices.Contains(s.pinned, der) })
}

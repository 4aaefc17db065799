package client

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
)

func TestASignatureOutlivesTheDatesOfItsCertificates(t *testing.T) {
	newKey := func() ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	}
	year := func(y int) time.Time { return time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC) }
	authority := func(key ed25519.PrivateKey, from int) *x509.Certificate {
		c := &x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, IsCA: true, BasicConstraintsValid: true, NotBefore: year(from), NotAfter: year(from + 5)}
		return must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, c, c, key.Public(), key))))
	}
	root, signer := newKey(), newKey()
	leaf := &x509.Certificate{DNSNames: []string{config.ServerName}, NotBefore: year(2001), NotAfter: year(2002)}
	der := must.Get(x509.CreateCertificate(rand.Reader, leaf, authority(root, 2000), signer.Public(), root))
	check := func(trusted *x509.Certificate) error {
		dir, label := t.TempDir(), &api.Label{Topic: TopicAudit}
		must.Do(t, os.WriteFile(filepath.Join(dir, "ca.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: trusted.Raw}), 0o600))
		n := newSignatureKeys(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: signer}}}, config.RoleRecorder, config.Keys(dir))
		must.Do(t, n.sign(label))
		return n.check(label)
	}
	must.Do(t, check(authority(root, 2000)))
	must.Do(t, check(authority(root, 2004)))
	if err := check(authority(newKey(), 2000)); !errors.Is(err, ErrOtherAuthority) {
		t.Errorf("under another authority of the same name: %v", err)
	}
}

package client

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// Checking one signature by such a key takes seconds, and a stranger chooses the keys.
func TestAStartNoticeWithAHugeKeyIsRefusedUnchecked(t *testing.T) {
	_, signer, err := ed25519.GenerateKey(nil)
	must.Do(t, err)
	huge := &rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), 200_000, 1), E: 1<<31 - 1}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	notice := slices.Concat(make([]byte, 9),
		must.Get(x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)),
		must.Get(x509.CreateCertificate(rand.Reader, template, template, huge, signer)))
	_, err = ReadNotice(&tls.ClientHelloInfo{SupportedProtos: []string{string(notice)}}, x509.NewCertPool(), nil, 0, "us")
	if err == nil || !strings.Contains(err.Error(), "too long") {
		t.Errorf("got %v", err)
	}
}

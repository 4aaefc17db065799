package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
)

// Every node holds the fleet's key, so a label's MAC shows only that some node wrote it. What
// recorders alone may say is also signed with a recorder's certificate, and is no evidence without.
func needsSignature(topic string) bool {
	return topic == TopicManifests || topic == TopicReceipts || topic == TopicPlans || topic == TopicMarks ||
		topic == TopicAudit || topic == TopicHandovers || topic == TopicSealed || topic == TopicDigests || topic == TopicFaults || topic == TopicContents || topic == TopicLedgers ||
		strings.HasPrefix(topic, TopicCopyMarks)
}

// maxChecked bounds the signatures that are remembered to be good. Every reader is shown the
// latest manifests over and over.
const maxChecked = 4096

// A signatureKeys checks recorders' signatures and, on a recorder, makes them.
type signatureKeys struct {
	authority *x509.CertPool
	key       crypto.Signer
	chain     [][]byte

	mu      sync.Mutex
	checked map[[32]byte]bool
}

// ErrOtherAuthority says that an item is this fleet's, and is signed under an authority that is no longer trusted.
var ErrOtherAuthority = errors.New("the authority that certified its signer is not in ca.crt; append that authority's certificate to ca.crt on every node")

// undated returns a copy of a certificate that is good at any time. A recording outlives the certificates that
// signed it, and an authority that is renewed is newer than they are.
func undated(c *x509.Certificate) *x509.Certificate {
	always := *c
	always.NotBefore, always.NotAfter = time.Time{}, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	return &always
}

func undatedPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range certificates {
		pool.AddCert(undated(c))
	}
	return pool
}

func newSignatureKeys(secure *tls.Config, role config.Role, files config.Keys) *signatureKeys {
	n := &signatureKeys{authority: undatedPool(files.Authorities()), checked: map[[32]byte]bool{}}
	if role == config.RoleRecorder {
		n.key, _ = secure.Certificates[0].PrivateKey.(crypto.Signer)
		n.chain = secure.Certificates[0].Certificate
	}
	return n
}

// statement is what is signed. Its first words keep it apart from all that TLS signs with the same key.
func statement(l *api.Label) []byte {
	return append([]byte("reprise label signature 1"), fieldsOf(l)...)
}

func (n *signatureKeys) sign(l *api.Label) (err error) {
	if n.key == nil {
		return fmt.Errorf("only a recorder can sign %s", l.Topic)
	}
	hash := crypto.SHA256
	if _, whole := n.key.Public().(ed25519.PublicKey); whole {
		hash = 0
	}
	l.Signer = n.chain
	l.Signature, err = crypto.SignMessage(n.key, nil, statement(l), hash) // with no randomness, an item has one form
	return err
}

// check fails unless a label is signed by a certificate that the fleet's authority gave to a recorder.
func (n *signatureKeys) check(l *api.Label) error {
	if len(l.Signer) == 0 {
		return errors.New("it has no signature")
	}
	said := statement(l)
	sum := sha256.Sum256(slices.Concat(said, l.Signature, slices.Concat(l.Signer...)))
	n.mu.Lock()
	known := n.checked[sum]
	n.mu.Unlock()
	if known {
		return nil
	}

	chain, err := x509.ParseCertificates(slices.Concat(l.Signer...))
	if err != nil || len(chain) == 0 {
		return errors.New("its signer's certificate cannot be read")
	}
	_, err = undated(chain[0]).Verify(x509.VerifyOptions{Roots: n.authority, Intermediates: undatedPool(chain[1:]), DNSName: config.ServerName})
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return fmt.Errorf("%w (it is named %q)", ErrOtherAuthority, chain[len(chain)-1].Issuer.CommonName)
	} else if err != nil {
		return err
	}
	algorithm := map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519}
	if err := chain[0].CheckSignature(algorithm[chain[0].PublicKeyAlgorithm], said, l.Signature); err != nil {
		return err
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.checked) >= maxChecked {
		clear(n.checked)
	}
	n.checked[sum] = true
	return nil
}

package client

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/config"
)

// A start notice tells a recorder that a service is starting on a host whose agent has said farewell. The
// agent signs it beforehand, since a service has no key and cannot speak TLS before its runtime starts. It has the
// form of a TLS ClientHello, so that it needs no port of its own. The list of protocols holds, in pieces:
//
//	the farewell's time (8 bytes) | the signature's length (1) | the signature | the agent's certificates
//
// An agent that starts again without having said farewell gives its last promise, negated. That notice counts only
// if the host has been removed.

// startNoticeName is the server name that marks a start notice.
const startNoticeName = "start-notice.invalid"

// longestNotice bounds the keys that a stranger can have a recorder use. Package tls limits the size of
// an RSA key only in the certificates that it parses itself, and one of 30 kB takes seconds to check.
const longestNotice = 8 << 10

func startStatement(cluster string, farewell []byte) []byte {
	return slices.Concat([]byte("reprise start notice 1"), farewell, []byte(cluster))
}

// StartNotice returns the bytes of a start notice. Secure is the agent's.
func StartNotice(secure *tls.Config, cluster string, farewell int64) ([]byte, error) {
	cert, when := secure.Certificates[0], binary.BigEndian.AppendUint64(nil, uint64(farewell))
	key, ok := cert.PrivateKey.(crypto.Signer)
	if !ok || cert.Leaf.PublicKeyAlgorithm != x509.ECDSA {
		return nil, errors.New("a start notice needs a host certificate with an ECDSA key, as 'reprise keys' makes")
	}
	signature, err := crypto.SignMessage(key, nil, startStatement(cluster, when), crypto.SHA256)
	if err != nil {
		return nil, err
	}
	hello := &tls.Config{ServerName: startNoticeName, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
	for piece := range slices.Chunk(slices.Concat(when, []byte{byte(len(signature))}, signature, slices.Concat(cert.Certificate...)), 255) {
		hello.NextProtos = append(hello.NextProtos, string(piece))
	}
	var written firstWrite
	if err := tls.Client(&written, hello).Handshake(); written.bytes == nil { // it always fails
		return nil, err
	}
	return written.bytes, nil
}

// firstWrite is a connection that keeps what is first written to it, and then fails.
type firstWrite struct {
	net.Conn
	bytes []byte
}

func (w *firstWrite) Write(b []byte) (int, error) {
	if w.bytes == nil {
		w.bytes = slices.Clone(b)
	}
	return 0, io.ErrClosedPipe
}

// IsStartNotice reports whether a ClientHello is a start notice.
func IsStartNotice(hello *tls.ClientHelloInfo) bool { return hello.ServerName == startNoticeName }

// ReadStartNotice returns whose a start notice is, and the time of that host's farewell. It fails unless
// that host's agent signed it for this cluster.
func ReadStartNotice(hello *tls.ClientHelloInfo, authority *x509.CertPool, revoked config.Revoked, cluster string) (host string, farewell int64, err error) {
	b := []byte(strings.Join(hello.SupportedProtos, ""))
	if len(b) > longestNotice {
		return "", 0, errors.New("the start notice is too long")
	}
	if len(b) < 9 || len(b) <= 9+int(b[8]) {
		return "", 0, errors.New("the start notice is cut short")
	}
	when, signature := b[:8], b[9:9+int(b[8])]
	chain, err := x509.ParseCertificates(b[9+len(signature):])
	if err != nil {
		return "", 0, err
	}
	options := x509.VerifyOptions{Roots: authority, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verified, err := chain[0].Verify(options)
	if err != nil {
		return "", 0, err
	}
	state := &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: verified}
	if err := revoked.Check(state); err != nil {
		return "", 0, err
	}
	caller := config.CallerOf(state)
	if caller.Role != config.RoleAgent {
		return "", 0, errors.New("the start notice is not an agent's")
	}
	return caller.Host, int64(binary.BigEndian.Uint64(when)), chain[0].CheckSignature(x509.ECDSAWithSHA256, startStatement(cluster, when), signature)
}

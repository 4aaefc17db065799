package client

import (
	"bytes"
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
	"reprise.dev/reprise/internal/shim/tag"
)

// A start notice tells a recorder that a service is starting on a host whose agent has said farewell. The
// agent signs it beforehand, since a service has no key and cannot speak TLS before its runtime starts. It has the
// form of a TLS ClientHello, so that it needs no port of its own. The list of protocols holds, in pieces:
//
//	the farewell's time (8 bytes) | the signature's length (1) | the signature | the agent's certificates
//
// An agent that starts again without having said farewell gives its last promise, negated. That notice counts only
// if the host has been removed.

// A running notice has the same form, but for its name, and for an incarnation (8 bytes) after the time. It says that
// this incarnation ran services at that time. A standing notice says the same, and is sent by a service whose agent
// is down. The agent signs only the incarnation, and the service writes the date (tag.DateSize bytes) before that.

// longestNotice bounds the keys that a stranger can have a recorder use. Package tls limits the size of
// an RSA key only in the certificates that it parses itself, and one of 30 kB takes seconds to check.
const longestNotice = 8 << 10

// A noticeKind is the server name that marks a notice, how its signed statement begins, and the size of its facts.
type noticeKind struct {
	name, heading string
	size          int
}

var (
	startNotice    = noticeKind{"start-notice.invalid", "reprise start notice 1", 8}
	runningNotice  = noticeKind{"running-notice.invalid", "reprise running notice 1", 16}
	standingNotice = noticeKind{"standing-notice.invalid", "reprise standing notice 1", 8}
)

func (k noticeKind) statement(cluster string, facts []byte) []byte {
	return slices.Concat([]byte(k.heading), facts, []byte(cluster))
}

// A Notice is what a host's agent has signed.
type Notice struct {
	Host        string
	Time        int64
	Running     bool   // it is a running or a standing notice, and not a start notice
	Incarnation uint64 // 0 in a start notice
	Began       int64  // when the service that sent a standing notice began, or 0
}

// StartNotice returns the bytes of a start notice. Secure is the agent's.
func StartNotice(secure *tls.Config, cluster string, farewell int64) ([]byte, error) {
	return startNotice.sign(secure, cluster, nil, binary.BigEndian.AppendUint64(nil, uint64(farewell)))
}

// RunningNotice returns the bytes of a running notice. Secure is the agent's.
func RunningNotice(secure *tls.Config, cluster string, incarnation uint64, at int64) ([]byte, error) {
	return runningNotice.sign(secure, cluster, nil, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(at)), incarnation))
}

// StandingNotice returns the bytes of a standing notice, and where its date goes. Secure is the agent's.
func StandingNotice(secure *tls.Config, cluster string, incarnation uint64) (notice []byte, dateAt int, err error) {
	undated := bytes.Repeat([]byte{0xff}, tag.DateSize)
	notice, err = standingNotice.sign(secure, cluster, undated, binary.BigEndian.AppendUint64(nil, incarnation))
	return notice, bytes.Index(notice, binary.BigEndian.AppendUint64(undated, incarnation)), err
}

// IsRunningNotice reports whether the bytes of a notice are those of a running notice.
func IsRunningNotice(notice []byte) bool { return bytes.Contains(notice, []byte(runningNotice.name)) }

func (k noticeKind) sign(secure *tls.Config, cluster string, date, facts []byte) ([]byte, error) {
	cert := secure.Certificates[0]
	key, ok := cert.PrivateKey.(crypto.Signer)
	if !ok || cert.Leaf.PublicKeyAlgorithm != x509.ECDSA {
		return nil, errors.New("a start notice needs a host certificate with an ECDSA key, as 'reprise keys' makes")
	}
	signature, err := crypto.SignMessage(key, nil, k.statement(cluster, facts), crypto.SHA256)
	if err != nil {
		return nil, err
	}
	hello := &tls.Config{ServerName: k.name, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
	for piece := range slices.Chunk(slices.Concat(date, facts, []byte{byte(len(signature))}, signature, slices.Concat(cert.Certificate...)), 255) {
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

// IsNotice reports whether a ClientHello is a notice of any kind.
func IsNotice(hello *tls.ClientHelloInfo) bool {
	return hello.ServerName == startNotice.name || hello.ServerName == runningNotice.name || hello.ServerName == standingNotice.name
}

// ReadNotice fails unless a host's agent signed the notice for this cluster. Secret is the fleet's.
func ReadNotice(hello *tls.ClientHelloInfo, authority *x509.CertPool, revoked config.Revoked, secret uint64, cluster string) (Notice, error) {
	k, b := startNotice, []byte(strings.Join(hello.SupportedProtos, ""))
	if len(b) > longestNotice {
		return Notice{}, errors.New("the start notice is too long")
	}
	var date [tag.DateSize]byte
	switch hello.ServerName {
	case runningNotice.name:
		k = runningNotice
	case standingNotice.name:
		k, b = standingNotice, b[copy(date[:], b):]
	}
	if len(b) <= k.size || len(b) <= k.size+1+int(b[k.size]) {
		return Notice{}, errors.New("the start notice is cut short")
	}
	facts, signature := b[:k.size], b[k.size+1:][:b[k.size]]
	chain, err := x509.ParseCertificates(b[k.size+1+len(signature):])
	if err != nil {
		return Notice{}, err
	}
	options := x509.VerifyOptions{Roots: authority, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verified, err := chain[0].Verify(options)
	if err != nil {
		return Notice{}, err
	}
	state := &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: verified}
	if err := revoked.Check(state); err != nil {
		return Notice{}, err
	}
	caller := config.CallerOf(state)
	if caller.Role != config.RoleAgent {
		return Notice{}, errors.New("the start notice is not an agent's")
	}
	n := Notice{Host: caller.Host, Time: int64(binary.BigEndian.Uint64(facts)), Running: k != startNotice}
	switch k {
	case runningNotice:
		n.Incarnation = binary.BigEndian.Uint64(facts[8:])
	case standingNotice:
		var genuine bool
		n.Incarnation = binary.BigEndian.Uint64(facts)
		if n.Began, n.Time, genuine = tag.ReadDate(date, secret, n.Incarnation); !genuine {
			return Notice{}, errors.New("the notice was not dated by one of the fleet's services")
		}
	}
	return n, chain[0].CheckSignature(x509.ECDSAWithSHA256, k.statement(cluster, facts), signature)
}

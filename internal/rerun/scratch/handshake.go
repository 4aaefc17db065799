package scratch

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math"
	"math/big"
	"sync"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/tlspipe"
	"reprise.dev/reprise/internal/shim/abi"
)

// decrypt returns the plain bytes of a write that the log does not have. It answers a handshake itself.
func (cl *client) decrypt(b []byte, now int64) []byte {
	c := cl.copy
	if len(cl.handshake) > 0 && bytes.Equal(b, cl.conn.Opening.Life.Said[cl.handshake[0]]) {
		cl.playPrelude(func(write *abi.Record) bool { return write.Seq <= cl.handshake[0] })
		cl.handshake = cl.handshake[1:]
		return nil
	}
	if cl.resumed == nil && cl.accepted == nil && len(cl.unsent) == 0 && baseline.IsTLSRecord(b) {
		cl.accepted = acceptTLS()
		c.accepted = append(c.accepted, cl.accepted)
	}
	reply := simkernel.Reply{At: now + c.plan.usualLatency(&engine.Request{Conn: cl.conn})}
	if cl.accepted == nil {
		b = cl.resumed.openWrite(math.MaxUint64, b)
	} else {
		b = cl.accepted.Open(b)
		reply.Bytes = cl.accepted.Seal(nil)
	}
	switch {
	case cl.resumed.failed():
		reply.Guess = "the change reached its process in the middle of a TLS handshake"
	case cl.accepted != nil && cl.conn.IsOlderThanLog():
		reply.Guess, reply.Remedy = "a TLS connection that is idle in the recording was used, and its keys are not known", "try another delay, or a longer rerun"
	case cl.accepted != nil && cl.accepted.Err != nil:
		reply.Guess = "a new TLS connection failed, as it does if its client verifies the server's certificate"
		reply.Remedy = "try a delay that needs no new connection, or apply the change live"
	}
	cl.deliver(reply)
	return b
}

// certificate is signed by nobody. Its key protects nothing, since both ends are in the rerun.
var certificate = sync.OnceValues(func() (*tls.Certificate, error) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
})

// acceptTLS returns the server's end of a session that a rerun begins.
func acceptTLS() *tlspipe.End {
	return tlspipe.Server(&tls.Config{
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate() },
		SessionTicketsDisabled: true,
	})
}

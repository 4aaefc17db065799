package program

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"time"
)

// The files through which a client and its server meet.
const (
	addressFile     = "address"
	certificateFile = "certificate"
	doneFile        = "done"
)

// Announce tells the client where its server is, and so lets it start.
func Announce(address string) { publish(addressFile, []byte(address)) }

// Address returns what the server announced.
func Address() string { return string(await(addressFile)) }

// Listen listens on a free TCP port, and announces it.
func Listen() net.Listener {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	Announce(l.Addr().String())
	return l
}

// ServerTLS makes a certificate, and leaves it for the client to trust.
func ServerTLS() *tls.Config {
	key := Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	self := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(time.Hour),
	}
	der := Must(x509.CreateCertificate(rand.Reader, self, self, key.Public(), key))
	publish(certificateFile, der)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
}

// ClientTLS trusts the certificate that ServerTLS made.
func ClientTLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(Must(x509.ParseCertificate(await(certificateFile))))
	return &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(4)}
}

// Noise returns n random bytes.
func Noise(n int) []byte {
	b := make([]byte, n)
	Must(rand.Read(b))
	return b
}

// publish writes a file that no reader sees half of.
func publish(name string, data []byte) {
	Check(os.WriteFile("."+name, data, 0o600))
	Check(os.Rename("."+name, name))
}

func await(name string) []byte {
	for {
		data, err := os.ReadFile(name)
		if !os.IsNotExist(err) {
			return Must(data, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

package config

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"
)

// Keys is the path of a folder of keys. Give each role only its own files:
//
//	                    agent  recorder  worker  client  injector
//	ca.crt                x       x        x       x        x     the authority that all trust
//	ROLE.crt, ROLE.key            x        x       x        x     the role's own certificate
//	hosts/HOST.pem        x                                       the host's own certificate
//	issuer.pem                                                    makes those, and is given to no node
//	fleet.key             x       x        x       x              marks tags and summaries as this fleet's
//	hash.key              x                                       makes equal chunks encrypt alike
//	data.recipient        x                                       encrypts chunks
//	data.identity                                  x              decrypts them
type Keys string

const (
	authorityFile = "ca.crt"
	fleetKeyFile  = "fleet.key"
	hashKeyFile   = "hash.key"
	recipientFile = "data.recipient"
	identityFile  = "data.identity"
)

// A Role is what a certificate entitles its holder to be. The certificate's common name is the
// role, and may go on with a colon and the holder's name. An agent's must: the name is its host's.
type Role string

// The roles. A client is an engineer's command line, and an injector is that when it injects faults.
const (
	RoleAgent    Role = "agent"
	RoleRecorder Role = "recorder"
	RoleWorker   Role = "worker"
	RoleClient   Role = "client"
	RoleInjector Role = "injector"
)

// sharedRoles are those whose holders may share one certificate.
var sharedRoles = []Role{RoleRecorder, RoleWorker, RoleClient, RoleInjector}

// ServerName is the name in every recorder's certificate. Callers check it instead of the
// address that they dialled, which may be a relay's.
const ServerName = "recorder.reprise.internal"

// FleetKey is shared by every role. It authenticates clear summaries, and opens no data.
func (k Keys) FleetKey() ([32]byte, error) { return k.readKey(fleetKeyFile) }

// Secret is the number that marks this fleet's tags. Services see it, so it is derived from
// the fleet's key and reveals nothing of it.
func (k Keys) Secret() (uint64, error) {
	key, err := k.FleetKey()
	sum := sha256.Sum256(append(key[:], "tags"...))
	return binary.BigEndian.Uint64(sum[:]), err
}

// HashKey keys the hashes by which equal plain bytes are recognised.
func (k Keys) HashKey() ([32]byte, error) { return k.readKey(hashKeyFile) }

// Recipient encrypts chunks, and cannot decrypt them.
func (k Keys) Recipient() (*age.X25519Recipient, error) {
	return parseKey(k, recipientFile, age.ParseX25519Recipient)
}

// Identity decrypts chunks.
func (k Keys) Identity() (*age.X25519Identity, error) {
	return parseKey(k, identityFile, age.ParseX25519Identity)
}

// TLSFiles names a role's files, for libraries that open them by themselves.
func (k Keys) TLSFiles(r Role) (authority, certificate, key string) {
	return k.path(authorityFile), k.path(string(r) + ".crt"), k.path(string(r) + ".key")
}

// ClientTLS is for calling a recorder in any role but an agent's; see AgentTLS.
func (k Keys) ClientTLS(r Role) (*tls.Config, error) {
	_, certFile, keyFile := k.TLSFiles(r)
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if r == RoleWorker && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("loading the worker's certificate: %w; copy it from the fleet's keys, to which `reprise keys FOLDER --add-worker` adds it if they are from before 0.8", err)
	}
	if err != nil {
		return nil, fmt.Errorf("loading the %s's certificate: %w; copy it from the fleet's keys", r, err)
	}
	return k.clientTLS(cert)
}

func (k Keys) clientTLS(cert tls.Certificate) (*tls.Config, error) {
	pem, err := k.read(authorityFile)
	if err != nil {
		return nil, err
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM([]byte(pem)) {
		return nil, fmt.Errorf("%s holds no certificate", k.path(authorityFile))
	}
	return &tls.Config{
		Certificates: []tls.Certificate{cert},
		RootCAs:      authority,
		ServerName:   ServerName,
		MinVersion:   tls.VersionTLS13,
	}, nil
}

// ServerTLS is for a recorder's listener. It admits any role; see CallerOf.
func (k Keys) ServerTLS() (*tls.Config, error) {
	c, err := k.ClientTLS(RoleRecorder)
	if err != nil {
		return nil, err
	}
	c.ClientCAs, c.ClientAuth = c.RootCAs, tls.RequireAndVerifyClientCert
	return c, k.checkIssuer(c.Certificates[0])
}

// A Caller is who a connection's peer has proved to be.
type Caller struct {
	Role        Role   // "" if it has proved nothing
	Name        string // the whole common name
	Host        string // an agent's
	For         string // the person for whom it says that it acts, which it has not proved
	certificate []byte
}

// CallerOf returns the caller on a connection.
func CallerOf(c *tls.ConnectionState) Caller {
	if c == nil || len(c.VerifiedChains) == 0 {
		return Caller{}
	}
	chain := c.VerifiedChains[0]
	caller := Caller{Name: chain[0].Subject.CommonName, certificate: chain[0].Raw}
	byIssuer := slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return c.Subject.CommonName == issuerName })
	switch role, holder, _ := strings.Cut(caller.Name, ":"); {
	case Role(role) == RoleAgent && holder != "":
		caller.Role, caller.Host = RoleAgent, holder
	case slices.Contains(sharedRoles, Role(role)) && !byIssuer:
		caller.Role = Role(role)
	}
	return caller
}

// Fingerprint returns the SHA-256 of the caller's certificate, in hex.
func (c Caller) Fingerprint() string { return fmt.Sprintf("%x", sha256.Sum256(c.certificate)) }

func (k Keys) path(name string) string { return filepath.Join(string(k), name) }

func (k Keys) read(name string) (string, error) {
	b, err := os.ReadFile(k.path(name))
	if err != nil {
		return "", fmt.Errorf("%w; copy %s from the fleet's keys", err, name)
	}
	return strings.TrimSpace(string(b)), nil
}

func (k Keys) readKey(name string) (key [32]byte, err error) {
	text, err := k.read(name)
	if err != nil {
		return key, err
	}
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != len(key) {
		return key, fmt.Errorf("%s must hold %d hex digits", k.path(name), 2*len(key))
	}
	return [32]byte(b), k.checkFingerprint(name, text)
}

func parseKey[T any](k Keys, name string, parse func(string) (*T, error)) (*T, error) {
	text, err := k.read(name)
	if err != nil {
		return nil, err
	}
	key, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", k.path(name), err)
	}
	return key, k.checkFingerprint(name, text)
}

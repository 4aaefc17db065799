package config

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Credentials identify what a node read from its folder of keys, so that it can tell when they have been renewed.
type Credentials struct {
	Role Role
	Host string // an agent's

	files       [sha256.Size]byte // its certificate, its key and ca.crt
	fleet       string
	lacking     bool // some file could not be read
	authorities []*x509.Certificate
}

// In returns the same node's credentials as they are now in a folder.
func (c Credentials) In(k Keys) Credentials {
	authority, certificate, key := k.TLSFiles(c.Role)
	if c.Role == RoleAgent {
		certificate, key = k.HostFile(c.Host), k.HostFile(c.Host)
	}
	var all []byte
	c.lacking = false
	for _, path := range []string{authority, certificate, key} {
		text, err := os.ReadFile(path) // CheckRenewal says what is missing
		all, c.lacking = append(all, text...), c.lacking || err != nil
	}
	c.files, c.authorities = sha256.Sum256(all), k.Authorities()
	c.fleet, _ = k.Fleet() // likewise
	return c
}

// IsLacking reports whether the node had yet to get its keys, as an agent that enrols does as it starts.
func (c Credentials) IsLacking() bool { return c.Role != "" && (c.lacking || c.fleet == "") }

// Equal reports whether no certificate has changed.
func (c Credentials) Equal(other Credentials) bool { return c.files == other.files }

// CheckRenewal fails unless a node that runs with c would also work with the keys that are now in a folder.
func (c Credentials) CheckRenewal(k Keys) error {
	if fleet, err := k.Fleet(); err != nil {
		return err
	} else if fleet != c.fleet {
		return fmt.Errorf("%s has changed; if that is meant, restart the node", k.path(fleetKeyFile))
	}
	for _, old := range c.authorities {
		sameKey := func(a *x509.Certificate) bool {
			return bytes.Equal(a.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo)
		}
		if !slices.ContainsFunc(k.Authorities(), sameKey) {
			return fmt.Errorf("%s no longer has the authority %q; put it back, or restart the node if nothing was recorded under it", k.path(authorityFile), old.Subject.CommonName)
		}
	}
	secure, err := c.load(k)
	if err != nil {
		return err
	}
	chain, err := x509.ParseCertificates(slices.Concat(secure.Certificates[0].Certificate...))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: secure.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, issuer := range chain[1:] {
		options.Intermediates.AddCert(issuer)
	}
	verified, err := chain[0].Verify(options)
	if err == nil && CallerOf(&tls.ConnectionState{VerifiedChains: verified}).Role != c.Role {
		err = fmt.Errorf("it is not that of a %s", c.Role)
	}
	if err == nil && c.Role == RoleRecorder {
		options.DNSName, options.KeyUsages = ServerName, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		_, err = chain[0].Verify(options)
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		err = errors.New("it or its authority has expired, or is not valid yet") // the library's words change each second
	}
	if err != nil {
		return fmt.Errorf("the certificate of %q in %s: %w", chain[0].Subject.CommonName, k, err)
	}
	return nil
}

func (c Credentials) load(k Keys) (*tls.Config, error) {
	if c.Role != RoleAgent {
		return k.ClientTLS(c.Role)
	}
	_, hashErr := k.HashKey()
	_, recipientErr := k.Recipient()
	secure, err := k.AgentTLS(c.Host)
	return secure, errors.Join(err, hashErr, recipientErr)
}

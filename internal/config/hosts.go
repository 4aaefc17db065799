package config

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Each host has a certificate in its own name, so that none can speak for another. Hosts come and
// go long after the authority's key was thrown away, so they have an issuer of their own, whose
// key is kept. Whatever else it signs is good for nothing: see CallerOf.
const (
	issuerFile = "issuer.pem"
	issuerName = "issuer of hosts"
	hostsDir   = "hosts"
)

// Agent returns the common name of a host's agent.
func Agent(host string) string { return string(RoleAgent) + ":" + host }

// CheckHost fails unless a host may have a name.
func CheckHost(name string) error { return checkHolder(name) }

// HostFile is the path of the file that holds a host's certificate and key.
func (k Keys) HostFile(host string) string { return k.path(filepath.Join(hostsDir, host+".pem")) }

// Issue makes the files of those hosts that have none yet.
func (k Keys) Issue(hosts ...string) error {
	for _, host := range hosts {
		if err := checkHolder(host); err != nil {
			return err
		}
		if _, err := os.Stat(k.HostFile(host)); err == nil {
			continue
		}
		pem, err := k.newHost(host)
		if err != nil {
			return fmt.Errorf("%w; hosts' certificates are made where the fleet's keys are kept", err)
		}
		if err := errors.Join(os.MkdirAll(k.path(hostsDir), 0o700), WriteFile(k.HostFile(host), pem)); err != nil {
			return err
		}
	}
	return nil
}

// AgentTLS is for calling a recorder as a host's agent. Where the issuer's key is at hand, as it
// is on a stand-in, a host needs no file.
func (k Keys) AgentTLS(host string) (*tls.Config, error) {
	pem, err := os.ReadFile(k.HostFile(host))
	if errors.Is(err, fs.ErrNotExist) {
		pem, err = k.newHost(host)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing; make it with 'reprise keys FOLDER --host %s', and copy it here", k.HostFile(host), host)
	} else if err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(pem, pem)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", k.HostFile(host), err)
	}
	if name := cert.Leaf.Subject.CommonName; name != Agent(host) {
		return nil, fmt.Errorf("%s is the certificate of %q, and must be that of %q", k.HostFile(host), name, Agent(host))
	}
	if err := k.checkIssuer(cert); err != nil {
		return nil, err
	}
	return k.clientTLS(cert)
}

func (k Keys) newHost(host string) ([]byte, error) { return k.issue(template(Agent(host))) }

// issue returns a new certificate for a host, then the issuer's, and then the host's key.
func (k Keys) issue(certificate *x509.Certificate) ([]byte, error) {
	pair, err := tls.LoadX509KeyPair(k.path(issuerFile), k.path(issuerFile))
	if err != nil {
		return nil, err
	}
	issuer := holder{pair.Leaf, pair.PrivateKey.(crypto.Signer)}
	agent, err := issuer.sign(certificate)
	if err != nil {
		return nil, err
	}
	key, err := agent.keyPEM()
	return slices.Concat(agent.certPEM(), issuer.certPEM(), key), err
}

package config

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Generate makes the folder, which must be absent or empty, with a new fleet's keys. Besides
// ServerName, the recorders' certificate is good for this machine and for the given hosts.
//
// The folder appears whole or not at all, and is never overwritten: without its identity, all
// that was recorded is lost.
func (k Keys) Generate(hosts ...string) error { return k.GenerateFor(nil, hosts...) }

// GenerateFor is Generate, with certificates in some people's own names as well: NAME.client.crt,
// NAME.injector.crt and their keys.
func (k Keys) GenerateFor(people []string, hosts ...string) error {
	files, err := NewBundle(people, hosts...)
	if err != nil {
		return err
	}
	dir := filepath.Clean(string(k))
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".keys")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	for name, content := range files {
		if err := WriteFile(filepath.Join(draft, name), content); err != nil {
			return err
		}
	}
	// Unlike os.Rename, the system call replaces an empty folder, and only an empty one.
	if err := syscall.Rename(draft, dir); err != nil {
		return fmt.Errorf("making keys in %s: %w; keys are never overwritten", dir, err)
	}
	return syncFolder(filepath.Dir(dir))
}

// WriteFile replaces a file in one step, durably, readable by its owner alone.
func WriteFile(path string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func randomKey() []byte {
	b := make([]byte, 32)
	rand.Read(b)
	return fmt.Appendf(nil, "%x\n", b)
}

// newCertificates returns the files of a new authority, of the issuer of hosts and of each role.
// The authority's own key is thrown away, so that nobody can steal it.
func newCertificates(people, recorderNames []string, fingerprints []*url.URL) (map[string][]byte, error) {
	root, limited := template("authority"), template(issuerName)
	root.IsCA, root.KeyUsage, root.ExtKeyUsage = true, x509.KeyUsageCertSign, nil
	root.URIs = fingerprints
	limited.IsCA, limited.KeyUsage, limited.MaxPathLenZero = true, x509.KeyUsageCertSign, true
	authority, err := holder{}.sign(root)
	if err != nil {
		return nil, err
	}
	issuer, err := authority.sign(limited)
	if err != nil {
		return nil, err
	}
	issuerKey, err := issuer.keyPEM()
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{authorityFile: authority.certPEM(), issuerFile: append(issuer.certPEM(), issuerKey...)}

	holders := map[string]string{} // their common names, by the names of their files
	for _, role := range sharedRoles {
		holders[string(role)] = string(role)
	}
	for _, person := range people {
		if err := checkHolder(person); err != nil {
			return nil, err
		}
		for _, role := range []Role{RoleClient, RoleInjector} {
			holders[person+"."+string(role)] = string(role) + ":" + person
		}
	}
	for _, file := range slices.Sorted(maps.Keys(holders)) {
		cert := template(holders[file])
		if Role(holders[file]) == RoleRecorder {
			cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
			for _, name := range recorderNames {
				if ip := net.ParseIP(name); ip != nil {
					cert.IPAddresses = append(cert.IPAddresses, ip)
				} else {
					cert.DNSNames = append(cert.DNSNames, name)
				}
			}
		}
		h, err := authority.sign(cert)
		if err != nil {
			return nil, err
		}
		files[file+".crt"] = h.certPEM()
		if files[file+".key"], err = h.keyPEM(); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func checkHolder(name string) error {
	if name == "" || strings.ContainsRune(name, '/') {
		return fmt.Errorf("%q cannot be part of a file's name", name)
	}
	return nil
}

// template describes a certificate for a caller.
func template(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"Reprise"}, CommonName: name},
		NotBefore:             time.Now().AddDate(0, 0, -2), // wall clocks are not to be trusted
		NotAfter:              time.Now().AddDate(10, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

// A holder has a certificate and its key.
type holder struct {
	cert *x509.Certificate
	key  crypto.Signer
}

// sign makes a new key, and a certificate for it. If h is the zero holder, that signs itself.
func (h holder) sign(template *x509.Certificate) (holder, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return holder{}, err
	}
	if h.key == nil {
		h = holder{template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, h.cert, key.Public(), h.key)
	if err != nil {
		return holder{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return holder{cert, key}, err
}

func (h holder) certPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: h.cert.Raw})
}

func (h holder) keyPEM() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(h.key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

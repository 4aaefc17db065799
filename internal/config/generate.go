package config

import (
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
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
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
	files, err := newCertificates(people, append([]string{ServerName, "localhost", "127.0.0.1", "::1"}, hosts...))
	if err != nil {
		return err
	}
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	files[identityFile] = fmt.Appendln(nil, identity)
	files[recipientFile] = fmt.Appendln(nil, identity.Recipient())
	files[fleetKeyFile] = randomKey()
	files[hashKeyFile] = randomKey()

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

// newCertificates returns the files of a new authority and of each role. The authority's own key
// is thrown away, so that nobody can steal it.
func newCertificates(people, recorderNames []string) (map[string][]byte, error) {
	template := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject:               pkix.Name{Organization: []string{"Reprise"}, CommonName: name},
			NotBefore:             time.Now().AddDate(0, 0, -2), // wall clocks are not to be trusted
			NotAfter:              time.Now().AddDate(10, 0, 0),
			KeyUsage:              x509.KeyUsageDigitalSignature,
			BasicConstraintsValid: true,
		}
	}
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }

	authority := template("authority")
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	signer, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.CreateCertificate(rand.Reader, authority, authority, signer.Public(), signer)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{authorityFile: encode("CERTIFICATE", der)}

	holders := map[string]string{} // their common names, by the names of their files
	for _, role := range roles {
		holders[string(role)] = string(role)
	}
	for _, person := range people {
		if person == "" || strings.ContainsRune(person, '/') {
			return nil, fmt.Errorf("%q cannot be part of a file's name", person)
		}
		for _, role := range []Role{RoleClient, RoleInjector} {
			holders[person+"."+string(role)] = string(role) + ":" + person
		}
	}
	for _, file := range slices.Sorted(maps.Keys(holders)) {
		name := holders[file]
		cert := template(name)
		cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		if Role(name) == RoleRecorder {
			cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
			for _, name := range recorderNames {
				if ip := net.ParseIP(name); ip != nil {
					cert.IPAddresses = append(cert.IPAddresses, ip)
				} else {
					cert.DNSNames = append(cert.DNSNames, name)
				}
			}
		}
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return nil, err
		}
		certDER, certErr := x509.CreateCertificate(rand.Reader, cert, authority, key.Public(), signer)
		keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(certErr, keyErr); err != nil {
			return nil, err
		}
		files[file+".crt"] = encode("CERTIFICATE", certDER)
		files[file+".key"] = encode("PRIVATE KEY", keyDER)
	}
	return files, nil
}

package config

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"filippo.io/age"
)

// A Bundle is the files of a folder of keys, by name, for where they are kept in a secret store.
type Bundle map[string][]byte

// NewBundle returns a new fleet's keys. Its arguments are as for GenerateFor.
func NewBundle(people []string, hosts ...string) (Bundle, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return Bundle{
		identityFile:  fmt.Appendln(nil, identity),
		recipientFile: fmt.Appendln(nil, identity.Recipient()),
		fleetKeyFile:  randomKey(),
		hashKeyFile:   randomKey(),
	}.Recertified(people, hosts...)
}

// Recertified returns the same fleet's keys, with a new authority and new certificates.
func (b Bundle) Recertified(people []string, hosts ...string) (Bundle, error) {
	keys, err := b.only(identityFile, recipientFile, fleetKeyFile, hashKeyFile)
	if err != nil {
		return nil, err
	}
	certificates, err := newCertificates(people, append([]string{ServerName, "localhost", "127.0.0.1", "::1"}, hosts...), fingerprintURIs(keys))
	maps.Copy(keys, certificates)
	return keys, err
}

// Authorities returns the certificates that the bundle's holder trusts, as PEM.
func (b Bundle) Authorities() []byte { return b[authorityFile] }

// Trusting returns the bundle with other Authorities.
func (b Bundle) Trusting(authorities []byte) Bundle {
	changed := maps.Clone(b)
	changed[authorityFile] = authorities
	return changed
}

// agentFiles are those that all agents share.
var agentFiles = []string{authorityFile, fleetKeyFile, hashKeyFile, recipientFile}

// Split returns what each holder needs, by the names of the shared roles and one more. A "controller" is a client
// that can read nothing recorded, and can call ForHost.
func (b Bundle) Split() (map[string]Bundle, error) {
	own := func(r Role) []string { return []string{authorityFile, string(r) + ".crt", string(r) + ".key"} }
	parts := map[string]Bundle{}
	for holder, names := range map[string][]string{
		string(RoleRecorder): append(own(RoleRecorder), fleetKeyFile),
		string(RoleClient):   append(own(RoleClient), fleetKeyFile, identityFile),
		string(RoleInjector): own(RoleInjector),
		"controller":         slices.Concat(own(RoleClient), agentFiles, []string{issuerFile}),
	} {
		part, err := b.only(names...)
		if err != nil {
			return nil, err
		}
		parts[holder] = part
	}
	if part, err := b.only(append(own(RoleWorker), fleetKeyFile)...); err == nil { // certificates from before 0.8 lack it
		parts[string(RoleWorker)] = part
		parts["controller"]["worker.crt"] = part["worker.crt"] // which shows it that workers can start
	}
	return parts, nil
}

func (b Bundle) only(names ...string) (Bundle, error) {
	some := Bundle{}
	for _, name := range names {
		if len(b[name]) == 0 {
			return nil, fmt.Errorf("the keys lack %s", name)
		}
		some[name] = b[name]
	}
	return some, nil
}

// ForHost returns all that one host's agent needs, with a new certificate that lasts for some time.
func (k Keys) ForHost(host string, lifetime time.Duration) (Bundle, error) {
	if err := CheckHost(host); err != nil {
		return nil, err
	}
	certificate := template(Agent(host))
	certificate.NotAfter = time.Now().Add(lifetime)
	pem, err := k.issue(certificate)
	if err != nil {
		return nil, err
	}
	b := Bundle{path.Join(hostsDir, host+".pem"): pem}
	for _, name := range agentFiles {
		if b[name], err = os.ReadFile(k.path(name)); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// StoreForHost writes what ForHost returned. The host's own file comes last, so where that is, the others are too.
func (k Keys) StoreForHost(host string, b Bundle) error {
	names := append(slices.Clone(agentFiles), path.Join(hostsDir, host+".pem"))
	if _, err := b.only(names...); err != nil {
		return err
	}
	if err := os.MkdirAll(k.path(hostsDir), 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if err := WriteFile(k.path(name), b[name]); err != nil {
			return err
		}
	}
	return nil
}

package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"reprise.dev/reprise/internal/yamlfile"
)

// Revoked lists certificates that are no longer accepted. An entry is a common name, such as
// "agent:web-17", or "serial:" and a serial number in hexadecimal.
//
// A fingerprint would not do. Whoever holds a certificate can change its ECDSA signature to another
// that is valid, and so change the fingerprint; the name and the serial number are under the signature.
type Revoked []string

const serialPrefix = "serial:"

// Check fails if the peer of a connection has a revoked certificate, or one that a revoked certificate issued.
func (r Revoked) Check(c *tls.ConnectionState) error {
	if c == nil { // a simulation
		return nil
	}
	for _, chain := range c.VerifiedChains {
		for _, cert := range chain {
			if i := slices.IndexFunc(r, func(entry string) bool { return names(entry, cert) }); i >= 0 {
				return fmt.Errorf("the certificate of %q is revoked, by the entry %q in the config; see docs/config.md", chain[0].Subject.CommonName, r[i])
			}
		}
	}
	return nil
}

// MayNameARecorder reports whether some entry could match a recorder's certificate, or one that issued it.
func (r Revoked) MayNameARecorder() bool {
	return slices.ContainsFunc(r, func(entry string) bool {
		role, _, _ := strings.Cut(entry, ":")
		return !slices.Contains([]Role{RoleAgent, RoleWorker, RoleClient, RoleInjector}, Role(role))
	})
}

func names(entry string, cert *x509.Certificate) bool {
	if serial, ok := parseSerial(entry); ok {
		return cert.SerialNumber != nil && serial.Cmp(cert.SerialNumber) == 0
	}
	return entry == cert.Subject.CommonName
}

func parseSerial(entry string) (*big.Int, bool) {
	digits, ok := strings.CutPrefix(entry, serialPrefix)
	if !ok {
		return nil, false
	}
	return new(big.Int).SetString(strings.ReplaceAll(digits, ":", ""), 16)
}

// check removes the spaces around each entry's first colon, and notes the entries that could match no
// certificate, since those would silently revoke nothing.
func (r Revoked) check(p yamlfile.Place) {
	for i, entry := range r {
		role, holder, hasHolder := strings.Cut(entry, ":")
		role, holder = strings.TrimSpace(role), strings.TrimSpace(holder)
		if hasHolder {
			r[i] = role + ":" + holder
		}
		_, isSerial := parseSerial(r[i])
		isShared := slices.Contains(sharedRoles, Role(role))
		isName := entry == issuerName || isShared && (!hasHolder || isHolder(holder)) || Role(role) == RoleAgent && isHolder(holder)
		several := strings.Contains(holder, " ") && (Role(role) == RoleAgent || !p.At(i).Quoted())
		if !isSerial && !isName {
			p.At(i).Errorf("%q is neither a certificate's name, such as agent:HOST or client:NAME, nor serial:HEX", entry)
		} else if several {
			p.At(i).Errorf(`%q would be one name; list each certificate by itself, as in ["agent:web-1", "agent:web-2"]. If the name does have a space, quote a person's, or revoke a host by serial:HEX`, entry)
		}
	}
}

// secondEntry matches an entry that YAML has joined to the one before it, for want of a comma or a dash.
var secondEntry = regexp.MustCompile(`(?i)(^|[\s"'-])(agent|recorder|client|injector|serial)\s*:|\s-?(recorder|client|injector|` + issuerName + `)$`)

// isHolder is false of text that is meant as a list or a pattern, or has a character that cannot be seen.
func isHolder(name string) bool {
	return name != "" && !secondEntry.MatchString(name) && !strings.ContainsAny(name, ",;*?") && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
}

// AlsoRevoke has a running node refuse those that a later config revokes, though it cannot take up the rest of that.
func (c *Config) AlsoRevoke(later Revoked) {
	if c.RevokedSince == nil {
		return
	}
	if slices.Equal(later, c.Revoked) {
		c.RevokedSince.Store(nil)
	} else {
		c.RevokedSince.Store(&later)
	}
}

// CheckPeer fails if a connection's peer is revoked, by the config or by AlsoRevoke.
func (c *Config) CheckPeer(state *tls.ConnectionState) error {
	if err := c.Revoked.Check(state); err != nil || c.RevokedSince == nil {
		return err
	}
	if later := c.RevokedSince.Load(); later != nil {
		return later.Check(state)
	}
	return nil
}

package server

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/yamlfile"
)

// Settings are the operator's file. Its paths are relative to it. With no file there is no provider, and no group or token.
type Settings struct {
	URL string `yaml:"url"` // by which people reach the server
	TLS struct {
		Certificate string `yaml:"certificate"`
		Key         string `yaml:"key"`
	} `yaml:"tls"`
	OIDC          Provider            `yaml:"oidc"`
	Groups        map[string][]string `yaml:"groups"` // the rights of each
	Tokens        []Token             `yaml:"tokens"`
	SearchableIDs []string            `yaml:"searchable_ids" text:"verbatim"`
	Symptoms      []string            `yaml:"symptoms" text:"verbatim"`
	SessionLength time.Duration       `yaml:"session_length"`
	CloseAfter    time.Duration       `yaml:"close_after"` // with nothing added to an investigation; 0 for never

	rights map[string]access.Rights
	probes access.Probes
}

// A Provider is one of OpenID Connect.
type Provider struct {
	Issuer           string   `yaml:"issuer"`
	ClientID         string   `yaml:"client_id"`
	ClientSecretFile string   `yaml:"client_secret_file"`
	CAFile           string   `yaml:"ca_file"` // in place of the system's authorities
	Scopes           []string `yaml:"scopes"`  // besides openid
	GroupsClaim      string   `yaml:"groups_claim"`

	usualScopes bool // the file gives none
}

// A Token is a program's. Only its hash is here, so the file holds no secret.
type Token struct {
	Name   string   `yaml:"name"`
	SHA256 string   `yaml:"sha256"`
	Groups []string `yaml:"groups"`
}

// LoadSettings reads and checks a file, or returns the defaults if the path is empty.
func LoadSettings(path string) (*Settings, error) {
	s := &Settings{SessionLength: 12 * time.Hour, CloseAfter: 30 * 24 * time.Hour, OIDC: Provider{GroupsClaim: "groups"}}
	if path == "" {
		return s, nil
	}
	f, err := yamlfile.Load(path, s)
	if err != nil {
		return nil, err
	}
	s.checkAddresses(f.At())
	s.checkRights(f.At())
	if !f.At("oidc").Has("scopes") {
		s.OIDC.Scopes, s.OIDC.usualScopes = []string{"email", "profile", "groups"}, true
	}
	for _, file := range []*string{&s.TLS.Certificate, &s.TLS.Key, &s.OIDC.ClientSecretFile, &s.OIDC.CAFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	s.URL = strings.TrimSuffix(s.URL, "/")
	return s, f.Err()
}

func (s *Settings) hasProvider() bool { return s.OIDC.Issuer != "" }

func (s *Settings) checkAddresses(at yamlfile.Place) {
	if (s.TLS.Certificate == "") != (s.TLS.Key == "") {
		at.At("tls").Errorf("tls needs both a certificate and a key")
	}
	if s.SessionLength <= 0 {
		at.At("session_length").Errorf("session_length must be more than 0")
	}
	if s.CloseAfter < 0 {
		at.At("close_after").Errorf("close_after cannot be negative")
	}
	if !at.Has("oidc") {
		if s.URL != "" {
			at.At("url").Errorf("url needs oidc: with no provider, the server is reached only at its loopback address")
		}
		return
	}
	if u, err := url.Parse(s.URL); err != nil || !access.IsPrivate(u) || strings.Trim(u.Path, "/") != "" || u.RawQuery+u.Fragment != "" || u.User != nil {
		at.At("url").Errorf("url must be the address by which people reach the server, as in https://reprise.example.com, with no path")
	}
	if u, err := url.Parse(s.OIDC.Issuer); err != nil || !access.IsPrivate(u) {
		at.At("oidc", "issuer").Errorf("the issuer must be a URL that begins with https://")
	}
	if s.OIDC.ClientID == "" {
		at.At("oidc").Errorf("oidc needs a client_id")
	}
}

func (s *Settings) checkRights(at yamlfile.Place) {
	s.rights = map[string]access.Rights{}
	for group, names := range s.Groups {
		for _, name := range names {
			right, err := access.ParseRight(name)
			if err != nil {
				at.At("groups", group).Errorf("%v", err)
			}
			s.rights[group] |= right
		}
	}
	names := yamlfile.Names{Kind: "token"}
	for i, t := range s.Tokens {
		names.Declare(at.At("tokens", i, "name"), t.Name)
		if sum, err := hex.DecodeString(t.SHA256); err != nil || len(sum) != sha256.Size {
			at.At("tokens", i, "sha256").Errorf(`sha256 must be 64 hex digits, as from: printf %%s "$TOKEN" | sha256sum`)
		}
		for _, group := range t.Groups {
			if _, known := s.Groups[group]; !known {
				at.At("tokens", i, "groups").Errorf("groups does not list %q", group)
			}
		}
	}
	for i, pattern := range s.SearchableIDs {
		if err := s.probes.AllowID(pattern); err != nil {
			at.At("searchable_ids", i).Errorf("%v", err)
		}
	}
	for i, symptom := range s.Symptoms {
		if _, err := regexp.Compile(symptom); err != nil {
			at.At("symptoms", i).Errorf("%v", err)
		}
	}
	s.probes.Symptoms = s.Symptoms
}

// rightsOf returns all that some groups give.
func (s *Settings) rightsOf(groups []string) (all access.Rights) {
	for _, group := range groups {
		all |= s.rights[group]
	}
	return all
}

// program returns whoever has a token, if that is listed.
func (s *Settings) program(token string) (_ access.Person, found bool) {
	const shortest = 16 // a hash is no secret, so a token must be too long to guess from it
	for _, t := range s.Tokens {
		if len(token) >= shortest && subtle.ConstantTimeCompare([]byte(hashOf(token)), []byte(strings.ToLower(t.SHA256))) == 1 {
			return access.Person{Name: programPrefix + t.Name, Rights: s.rightsOf(t.Groups)}, true
		}
	}
	return access.Person{}, false
}

// programPrefix keeps programs' names apart from people's.
const programPrefix = "token:"

func hashOf(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

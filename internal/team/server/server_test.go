package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/team/investigate"
)

func load(t *testing.T, text string) (*Settings, error) {
	path := filepath.Join(t.TempDir(), "server.yaml")
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadSettings(path)
}

func options(t *testing.T, listen string, settings *Settings) Options {
	return Options{
		Options:  investigate.Options{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)},
		Settings: settings, Listen: listen, Owner: access.Person{Name: "owner", Rights: access.All},
	}
}

func serve(t *testing.T, settings *Settings) *Server {
	s := must.Get(Listen(options(t, "127.0.0.1:0", settings)))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- s.Serve(ctx) }()
	t.Cleanup(func() {
		stop()
		must.Do(t, <-ended)
	})
	return s
}

// send returns a response's status and body. The headers are names and values in turn.
func send(c *http.Client, method, address string, headers ...string) (int, string) {
	request := must.Get(http.NewRequest(method, address, nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response := must.Get(c.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

// who returns the name and the rights that a server gives a caller, or else its status.
func who(c *http.Client, s *Server, headers ...string) string {
	status, body := send(c, "POST", s.url+"/api/whoami", headers...)
	var a answer.Answer
	if status != http.StatusOK || json.Unmarshal([]byte(body), &a) != nil {
		return fmt.Sprint(status)
	}
	return fmt.Sprint(a.Caller.Name, " ", a.Caller.Rights)
}

const programsToken = "a-token-of-some-length"

var groups = fmt.Sprintf("groups: {oncall: [read, bodies], readers: [read]}\ntokens: [{name: ci, sha256: %s, groups: [readers]}]\n", hashOf(programsToken))

func TestWithNoProviderOnlyTheOwnerIsAnsweredAndOnlyOnLoopback(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", ":0", "[::]:0"} {
		if _, err := Listen(options(t, address, must.Get(load(t, groups)))); err == nil || !strings.Contains(err.Error(), "only on loopback") {
			t.Errorf("at %s: %v", address, err)
		}
	}
	s := serve(t, must.Get(load(t, groups)))
	for want, requests := range map[string][][]string{
		"owner [read bodies pull inject]": {nil, {"Host", "localhost:1234", "Origin", "http://localhost:1234"}},
		"token:ci [read]":                 {{"Authorization", "Bearer " + programsToken}},
		"401":                             {{"Authorization", "Bearer " + hashOf(programsToken)}, {"Authorization", "Bearer"}, {"Authorization", "Basic YTpi"}},
		"403": {
			{"Host", "rebound.example"}, {"Host", "rebound.example", "Origin", "http://rebound.example"}, {"Host", "localhost.rebound.example"},
			{"Origin", "http://other.example"}, {"Origin", "http://127.0.0.1:1"}, {"Origin", "null"}, {"Sec-Fetch-Site", "same-site"}, {"X-Forwarded-For", "192.0.2.1"},
		},
	} {
		for _, headers := range requests {
			if got := who(http.DefaultClient, s, headers...); got != want {
				t.Errorf("with %q the caller is %s, and not %s", headers, got, want)
			}
			if status, _ := send(http.DefaultClient, "POST", s.url+"/mcp", headers...); len(want) == 3 && fmt.Sprint(status) != want {
				t.Errorf("with %q, MCP answers %d", headers, status)
			}
		}
	}
	other := must.Get(http.NewRequestWithContext(context.WithValue(t.Context(), ownUserKey{}, func() bool { return false }), "POST", s.url, nil))
	if p, err := s.caller(other); err == nil {
		t.Errorf("another user's socket is taken for %v", p)
	}
}

// withProvider starts a provider, and a server that trusts it.
func withProvider(t *testing.T) (*mockoidc.MockOIDC, *Server) {
	provider := must.Get(mockoidc.Run())
	t.Cleanup(func() { must.Do(t, provider.Server.Close()) })
	secret := filepath.Join(t.TempDir(), "secret")
	must.Do(t, os.WriteFile(secret, []byte(provider.ClientSecret+"\n"), 0o600))
	settings := must.Get(load(t, groups+fmt.Sprintf("url: http://localhost\noidc: {issuer: %q, client_id: %q, client_secret_file: %q}", provider.Issuer(), provider.ClientID, secret)))
	if _, err := Listen(options(t, "0.0.0.0:0", settings)); err == nil || !strings.Contains(err.Error(), "need tls") {
		t.Errorf("off loopback with no TLS: %v", err)
	}
	settings.URL = "" // its port is not known yet
	return provider, serve(t, settings)
}

// browser follows redirects, once they have been changed.
func browser(change func(*url.URL) error) *http.Client {
	return &http.Client{Jar: must.Get(cookiejar.New(nil)), CheckRedirect: func(r *http.Request, _ []*http.Request) error {
		if change == nil {
			return nil
		}
		return change(r.URL)
	}}
}

func TestASessionHasItsGroupsRightsUntilItEnds(t *testing.T) {
	provider, s := withProvider(t)
	if got := who(http.DefaultClient, s); got != "401" {
		t.Errorf("with a provider, the server's own user is %s", got)
	}
	for want, user := range map[string]*mockoidc.MockUser{
		"a@example.com [read bodies]": {Subject: "1", Email: "a@example.com", EmailVerified: true, Groups: []string{"other", "oncall"}},
		"b@example.com []":            {Subject: "2", Email: "b@example.com", EmailVerified: true, Groups: []string{"Oncall", "read"}},
		"token_ci []":                 {Subject: "token:ci"},
	} {
		provider.QueueUser(user)
		var last string
		c := browser(func(u *url.URL) error { last = u.String(); return nil })
		page := s.url + "/alert/Double%20booking?at=2027-01-04T10%3A00%3A00Z"
		if status, body := send(c, "GET", page); status != http.StatusOK || last != page || who(c, s) != want {
			t.Errorf("%s arrives at %s as %s, with %d: %.100s", want, last, who(c, s), status, body)
		}
	}

	provider.QueueUser(&mockoidc.MockUser{Subject: "c", Groups: []string{"readers"}})
	c := browser(nil)
	send(c, "GET", s.url)
	for _, path := range []string{"/api/whoami", "/api/token", "/api/sign_out", "/mcp"} {
		if status, _ := send(c, "POST", s.url+path, "Origin", "https://other.example"); status != http.StatusForbidden {
			t.Errorf("another site's page gets %d from %s", status, path)
		}
	}
	var made struct{ Token string }
	_, body := send(c, "POST", s.url+"/api/token")
	must.Do(t, json.Unmarshal([]byte(body), &made))
	bearer := []string{"Authorization", "Bearer " + made.Token}
	if got := who(http.DefaultClient, s, bearer...); got != "c [read]" {
		t.Errorf("the token is of %s", got)
	}
	if status, _ := send(http.DefaultClient, "POST", s.url+"/api/token", "Cookie", "reprise-session="+made.Token); status != http.StatusUnauthorized {
		t.Errorf("a token that makes another gets %d", status)
	}
	send(c, "POST", s.url+"/api/sign_out")
	expired := must.Get(s.sessions.begin(session{Name: "d", Expires: time.Now()}, nil))
	if got := who(c, s) + who(c, s, bearer...) + who(c, s, "Authorization", "Bearer "+expired); got != "401401401" {
		t.Errorf("sessions that have ended get %s", got)
	}
}

func TestASignInThatWasMeddledWithFails(t *testing.T) {
	_, s := withProvider(t)
	for _, c := range [][2]string{{"/oidc/authorize", "nonce"}, {"/oidc/authorize", "code_challenge"}, {callbackPath, "state"}, {callbackPath, "code"}, {callbackPath, "error"}} {
		client := browser(func(u *url.URL) error {
			if query := u.Query(); u.Path == c[0] {
				query.Set(c[1], "other")
				u.RawQuery = query.Encode()
			}
			return nil
		})
		if status, _ := send(client, "GET", s.url); status < http.StatusBadRequest || who(client, s) != "401" {
			t.Errorf("with another %s: %d, as %s", c[1], status, who(client, s))
		}
	}

	var callback string
	send(browser(func(u *url.URL) error {
		if u.Path != callbackPath {
			return nil
		}
		callback = u.String()
		return http.ErrUseLastResponse
	}), "GET", s.url)
	victim := browser(nil)
	if status, _ := send(victim, "GET", callback); status != http.StatusBadRequest || who(victim, s) != "401" {
		t.Errorf("another browser finishes a sign-in, with %d", status)
	}
}

func TestAnEmailAddressThatNobodyCheckedIsNoName(t *testing.T) {
	if name := nameIn(map[string]any{"email": "boss@example.com", "email_verified": false}, "42"); name != "42" {
		t.Errorf("the name is %s", name)
	}
}

func TestMistakesInTheSettingsAreNamed(t *testing.T) {
	const provider = "oidc: {issuer: 'https://id.example', client_id: a}\n"
	for text, want := range map[string]string{
		"groups: {oncall: [read, body]}":               `"body" is not a right`,
		"tokens: [{name: ci, sha256: secret}]":         "64 hex digits",
		"tokens: [{name: ci, groups: [nobody]}]":       `does not list "nobody"`,
		"searchable_ids: ['a)|(.*']":                   "error parsing regexp",
		"symptoms: ['(']":                              "error parsing regexp",
		"tls: {certificate: a}":                        "both a certificate and a key",
		"url: https://reprise.example":                 "url needs oidc",
		provider:                                       "url must be",
		provider + "url: http://reprise.example":       "url must be",
		provider + "url: https://example.com/reprise":  "url must be",
		"url: https://a.example\noidc: {client_id: a}": "the issuer must be",
		"oidc: {issuer: 'http://id.example'}":          "the issuer must be",
		"session_length: 0s":                           "more than 0",
		"group: {oncall: [read]}":                      "group",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

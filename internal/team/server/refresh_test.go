package server

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"

	"reprise.dev/reprise/internal/must"
)

// A member has signed in as one of oncall and of readers, and has made a token.
type member struct {
	t        *testing.T
	provider *mockoidc.MockOIDC
	server   *Server
	user     *mockoidc.MockUser
	browser  *http.Client
	token    string
}

func signInMember(t *testing.T) *member {
	m := &member{t: t, user: &mockoidc.MockUser{Subject: "a", Groups: []string{"oncall", "readers"}}, browser: browser(nil)}
	m.provider, m.server = withProvider(t)
	m.signIn()
	m.makeToken()
	return m
}

func (m *member) makeToken() {
	var made struct{ Token string }
	_, body := send(m.browser, "POST", m.server.url+"/api/token")
	must.Do(m.t, json.Unmarshal([]byte(body), &made))
	m.token = made.Token
}

func (m *member) signIn() {
	m.provider.QueueUser(m.user)
	send(m.browser, "GET", m.server.url)
}

// age makes a refresh due.
func (m *member) age() {
	all, _, err := m.server.sessions.folder.All()
	must.Do(m.t, err)
	for hash, s := range all {
		s.Asked = s.Asked.Add(-refreshEvery)
		must.Do(m.t, m.server.sessions.folder.Put(hash, s))
	}
}

// expect asks with the token first, so that the browser does not refresh for it.
func (m *member) expect(when, want string) {
	m.t.Helper()
	byToken := who(http.DefaultClient, m.server, "Authorization", "Bearer "+m.token)
	if byCookie := who(m.browser, m.server); byToken != want || byCookie != want {
		m.t.Errorf("%s the token is of %s and the cookie of %s, and not %s", when, byToken, byCookie, want)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// intercept has a function answer in place of the provider, until the one that it returns is called.
func (m *member) intercept(answer func(*http.Request, http.RoundTripper) (*http.Response, error)) (undo func()) {
	usual := m.server.toProvider.Transport
	m.server.toProvider.Transport = roundTripper(func(r *http.Request) (*http.Response, error) { return answer(r, usual) })
	return func() { m.server.toProvider.Transport = usual }
}

func (m *member) refuseWith(status int, code string) (undo func()) {
	return m.intercept(func(*http.Request, http.RoundTripper) (*http.Response, error) {
		body := io.NopCloser(strings.NewReader(fmt.Sprintf(`{"error": %q}`, code)))
		return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": {"application/json"}}, Body: body}, nil
	})
}

func TestSomeoneWhoLeavesAGroupLosesItsRights(t *testing.T) {
	m := signInMember(t)
	m.user.Groups = []string{"readers"}
	m.expect("before a refresh is due", "a [read bodies]")
	m.age()
	m.expect("after leaving one group", "a [read]")

	m.user.Groups = nil
	m.age()
	m.server.sessionKeys.Clear() // as a restart does
	m.server.provider.Store(nil)
	m.expect("after leaving both", "a []")

	m.user.Groups = []string{"oncall"}
	m.age()
	m.server.refreshAll(t.Context())
	m.refuseWith(http.StatusServiceUnavailable, "")
	m.expect("after joining one while idle", "a [read bodies]")
}

// signInWithNoRefreshToken signs the member out and in again, while the provider's answers lack one.
func (m *member) signInWithNoRefreshToken() {
	m.intercept(func(r *http.Request, usual http.RoundTripper) (*http.Response, error) {
		response := must.Get(usual.RoundTrip(r))
		defer response.Body.Close()
		changed := *response
		changed.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(must.Get(io.ReadAll(response.Body))), `"refresh_token":`, `"other":`)))
		return &changed, nil
	})
	send(m.browser, "POST", m.server.url+"/api/sign_out")
	m.signIn()
	m.makeToken()
}

func TestWithNoRefreshTokenUserInfoGivesTheGroups(t *testing.T) {
	m := signInMember(t)
	m.signInWithNoRefreshToken()
	m.user.Groups = []string{"readers"}
	m.age()
	m.expect("after leaving a group", "a [read]")
}

func TestSessionsWorkWhileTheProviderFails(t *testing.T) {
	m := signInMember(t)
	for status, code := range map[int]string{http.StatusBadGateway: "", http.StatusTooManyRequests: "slow_down", http.StatusUnauthorized: "invalid_client"} {
		undo := m.refuseWith(status, code)
		m.age()
		m.expect(fmt.Sprint("after ", status), "a [read bodies]")
		undo()
	}
	calls := 0
	undo := m.intercept(func(*http.Request, http.RoundTripper) (*http.Response, error) {
		calls++
		return nil, io.ErrUnexpectedEOF
	})
	m.age()
	if m.expect("while it is down", "a [read bodies]"); calls != 1 {
		t.Errorf("two requests called it %d times", calls)
	}
	undo()
	m.user.Groups = []string{"readers"}
	m.age()
	m.expect("once it is back", "a [read]")
}

func TestARevokedGrantStopsASessionUntilTheNextSignIn(t *testing.T) {
	m := signInMember(t)
	undo := m.refuseWith(http.StatusBadRequest, "invalid_grant")
	m.age()
	m.expect("once revoked", "401")
	if status, _ := send(m.browser, "POST", m.server.url+"/api/token"); status != http.StatusUnauthorized {
		t.Errorf("making a token gets %d", status)
	}
	undo()
	m.signIn()
	m.expect("after signing in", "a [read bodies]")
}

func TestARefreshDoesNotUndoASignOut(t *testing.T) {
	m := signInMember(t)
	m.intercept(func(r *http.Request, usual http.RoundTripper) (*http.Response, error) {
		send(m.browser, "POST", m.server.url+"/api/sign_out")
		return usual.RoundTrip(r)
	})
	m.age()
	m.expect("after signing out", "401")
}

func TestTheSessionsFolderGivesNobodyTheGrant(t *testing.T) {
	m := signInMember(t)
	all, _, err := m.server.sessions.folder.All()
	must.Do(t, err)
	for hash, s := range all {
		const webTokenPrefix = "eyJhbGci"
		if strings.Contains(string(s.Secret), webTokenPrefix) || keyOf(hash).decrypt(s.Secret, new(any)) == nil {
			t.Errorf("the secret of %+v can be read", s)
		}
	}
}

func TestSessionsOfAnOlderReleaseStillWork(t *testing.T) {
	m := signInMember(t)
	all, _, err := m.server.sessions.folder.All()
	must.Do(t, err)
	for hash, s := range all {
		s.Secret, s.Asked = nil, time.Time{}
		must.Do(t, m.server.sessions.folder.Put(hash, s))
	}
	m.expect("with no grant", "a [read bodies]")
}

package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// People sign in by OpenID Connect's authorization code flow, with PKCE. The state, the nonce and the verifier of an attempt are in a
// cookie of the browser that began it, so a stranger costs the server no memory, and cannot finish an attempt in another's browser.

const (
	callbackPath    = "/callback"
	attemptLength   = 10 * time.Minute
	providerTimeout = 20 * time.Second
)

// cookie returns one that no script can read. Under https, its prefix keeps neighbouring hosts from setting it.
func (s *Server) cookie(name, value string, life time.Duration) *http.Cookie {
	c := &http.Cookie{Name: "reprise-" + name, Value: value, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode, MaxAge: int(life.Seconds())}
	if strings.HasPrefix(s.url, "https:") {
		c.Name, c.Secure = "__Host-"+c.Name, true
	}
	return c
}

// cookieOf returns a cookie's value, or "".
func (s *Server) cookieOf(r *http.Request, name string) string {
	if c, err := r.Cookie(s.cookie(name, "", 0).Name); err == nil {
		return c.Value
	}
	return ""
}

func (s *Server) clearCookie(w http.ResponseWriter, name string) {
	http.SetCookie(w, s.cookie(name, "", -time.Second))
}

// discover returns the provider, and a context in which to call it. It is not asked at the start, so the server starts while it is down.
func (s *Server) discover(ctx context.Context) (context.Context, *oidc.Provider, *oauth2.Config, error) {
	o := s.settings.OIDC
	ctx = oidc.ClientContext(ctx, s.toProvider)
	provider := s.provider.Load()
	if provider == nil {
		var err error
		if provider, err = oidc.NewProvider(ctx, o.Issuer); err != nil {
			return nil, nil, nil, err
		}
		s.provider.Store(provider)
	}
	secret, err := o.secret()
	return ctx, provider, &oauth2.Config{
		ClientID: o.ClientID, ClientSecret: secret, Endpoint: provider.Endpoint(), RedirectURL: s.url + callbackPath, Scopes: o.scopesAt(provider),
	}, err
}

// scopesAt returns the scopes to ask for. Some providers refuse "groups", so by default it is left out if their list lacks it.
func (p Provider) scopesAt(provider *oidc.Provider) []string {
	var published struct {
		Scopes []string `json:"scopes_supported"`
	}
	_ = provider.Claims(&published) // the list is optional
	refusesGroups := p.usualScopes && len(published.Scopes) > 0 && !slices.Contains(published.Scopes, "groups")
	return slices.DeleteFunc(append([]string{oidc.ScopeOpenID}, p.Scopes...), func(scope string) bool { return scope == "groups" && refusesGroups })
}

// secret is read each time, so that it can be rotated. A public client has none.
func (p Provider) secret() (string, error) {
	if p.ClientSecretFile == "" {
		return "", nil
	}
	text, err := os.ReadFile(p.ClientSecretFile)
	return strings.TrimSpace(string(text)), err
}

// beginSignIn sends a browser to the provider, to come back to the page that it asked for.
func (s *Server) beginSignIn(w http.ResponseWriter, r *http.Request) {
	_, _, client, err := s.discover(r.Context())
	if err != nil {
		s.log.Error("cannot use the identity provider", "error", err)
		http.Error(w, "The identity provider cannot be used just now, and the server's log says why.", http.StatusBadGateway)
		return
	}
	state, nonce, verifier, then := rand.Text(), rand.Text(), oauth2.GenerateVerifier(), r.URL.RequestURI()
	const longestReturn = 1000 // a cookie holds 4,096 bytes, and escaping may triple these
	if len(then) > longestReturn {
		then = "/"
	}
	s.clearOldAttempts(w, r)
	http.SetCookie(w, s.cookie("attempt-"+state, url.Values{"nonce": {nonce}, "verifier": {verifier}, "then": {then}}.Encode(), attemptLength))
	http.Redirect(w, r, client.AuthCodeURL(state, oidc.Nonce(nonce), oauth2.S256ChallengeOption(verifier)), http.StatusFound)
}

// clearOldAttempts keeps a browser's cookies within a proxy's limit on a header, which is 8 kB in nginx. A browser sends the oldest first.
func (s *Server) clearOldAttempts(w http.ResponseWriter, r *http.Request) {
	room, prefix := 3500, s.cookie("attempt-", "", 0).Name
	for _, c := range slices.Backward(r.Cookies()) {
		state, isAttempt := strings.CutPrefix(c.Name, prefix)
		if !isAttempt {
			continue
		}
		room -= len(c.Name) + len(c.Value)
		if room < 0 {
			s.clearCookie(w, "attempt-"+state)
		}
	}
}

func (s *Server) finishSignIn(w http.ResponseWriter, r *http.Request) {
	name := "attempt-" + r.FormValue("state")
	attempt, err := url.ParseQuery(s.cookieOf(r, name))
	if err != nil || attempt.Get("nonce") == "" {
		http.Error(w, "This sign-in was not begun in this browser, or took too long. Open the page again.", http.StatusBadRequest)
		return
	}
	s.clearCookie(w, name)
	who, granted, err := s.identify(r, attempt)
	if err != nil {
		s.log.Warn("a sign-in failed", "error", fmt.Sprintf("%.500s", err))
		http.Error(w, "The identity provider did not sign you in, and the server's log says why.", http.StatusUnauthorized)
		return
	}
	who.Expires = time.Now().Add(s.settings.SessionLength)
	token, err := s.renewSession(s.cookieOf(r, "session"), who, granted)
	if err != nil {
		s.refuse(w, err)
		return
	}
	s.sessionKeys.Store(hashOf(token), keyOf(token))
	http.SetCookie(w, s.cookie("session", token, s.settings.SessionLength))
	then, err := url.ParseRequestURI(attempt.Get("then"))
	if err != nil || !pagePath.MatchString(then.Path) {
		then = &url.URL{Path: "/"}
	}
	http.Redirect(w, r, s.url+then.RequestURI(), http.StatusFound)
}

// renewSession leaves a browser with one session, so that signing out ends every token that was made there.
func (s *Server) renewSession(token string, who session, granted grant) (string, error) {
	old, err := s.sessions.find(token)
	switch {
	case err != nil || old.Parent != "":
	case old.Subject == who.Subject:
		if err := s.service.Audit(s.personOf(who), "sign_in"); err != nil {
			return "", err
		}
		return token, s.sessions.put(token, who, granted)
	default:
		if err := s.sessions.end(token); err != nil {
			return "", err
		}
	}
	return s.beginSession(who, granted, "sign_in")
}

func (s *Server) beginSession(who session, secret any, what string) (string, error) {
	if err := s.service.Audit(s.personOf(who), what); err != nil {
		return "", err
	}
	return s.sessions.begin(who, secret)
}

func (s *Server) personOf(who session) access.Person {
	return access.Person{Name: who.Name, Subject: who.Subject, Rights: s.settings.rightsOf(who.Groups)}
}

// makeToken gives someone who has signed in a token for their command line and their agents.
func (s *Server) makeToken(w http.ResponseWriter, r *http.Request) {
	parent := s.cookieOf(r, "session")
	who, err := s.currentSession(parent)
	if err != nil || who.Parent != "" {
		s.refuse(w, answer.Refuse(answer.Unknown, "a token is made on the page, by someone who has signed in"))
		return
	}
	who.Parent = hashOf(parent)
	token, err := s.beginSession(who, keyOf(parent), "token")
	if err != nil {
		s.refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"token": token, "expires": who.Expires.UTC()}) // it fails only if the caller has gone
}

func (s *Server) signOut(w http.ResponseWriter, r *http.Request) {
	token := s.cookieOf(r, "session")
	if who, err := s.sessions.find(token); err == nil {
		if err := s.sessions.end(token); err != nil {
			s.refuse(w, err)
			return
		}
		_ = s.service.Audit(s.personOf(who), "sign_out") // that has logged any failure
	}
	s.clearCookie(w, "session")
	w.WriteHeader(http.StatusNoContent)
}

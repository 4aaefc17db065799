package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
	"unicode"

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

// discover returns the provider, and a context in which to call it. It is not asked until someone signs in, so sessions and
// tokens work while it is down.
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
		ClientID: o.ClientID, ClientSecret: secret, Endpoint: provider.Endpoint(), RedirectURL: s.url + callbackPath, Scopes: append([]string{oidc.ScopeOpenID}, o.Scopes...),
	}, err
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
	http.SetCookie(w, s.cookie("attempt-"+state, url.Values{"nonce": {nonce}, "verifier": {verifier}, "then": {then}}.Encode(), attemptLength))
	http.Redirect(w, r, client.AuthCodeURL(state, oidc.Nonce(nonce), oauth2.S256ChallengeOption(verifier)), http.StatusFound)
}

func (s *Server) finishSignIn(w http.ResponseWriter, r *http.Request) {
	name := "attempt-" + r.FormValue("state")
	attempt, err := url.ParseQuery(s.cookieOf(r, name))
	if err != nil || attempt.Get("nonce") == "" {
		http.Error(w, "This sign-in was not begun in this browser, or took too long. Open the page again.", http.StatusBadRequest)
		return
	}
	s.clearCookie(w, name)
	who, err := s.identify(r, attempt)
	if err != nil {
		s.log.Warn("a sign-in failed", "error", fmt.Sprintf("%.500s", err))
		http.Error(w, "The identity provider did not sign you in, and the server's log says why.", http.StatusUnauthorized)
		return
	}
	who.Expires = time.Now().Add(s.settings.SessionLength)
	token, err := s.beginSession(who, "sign_in")
	if err != nil {
		s.refuse(w, err)
		return
	}
	http.SetCookie(w, s.cookie("session", token, s.settings.SessionLength))
	then, err := url.ParseRequestURI(attempt.Get("then"))
	if err != nil || !pagePath.MatchString(then.Path) {
		then = &url.URL{Path: "/"}
	}
	http.Redirect(w, r, s.url+then.RequestURI(), http.StatusFound)
}

func (s *Server) beginSession(who session, what string) (string, error) {
	if err := s.service.Audit(s.personOf(who), what); err != nil {
		return "", err
	}
	return s.sessions.begin(who)
}

func (s *Server) personOf(who session) access.Person {
	return access.Person{Name: who.Name, Subject: who.Subject, Rights: s.settings.rightsOf(who.Groups)}
}

// identify redeems the provider's code, and verifies what that says.
func (s *Server) identify(r *http.Request, attempt url.Values) (who session, _ error) {
	if refusal := r.FormValue("error"); refusal != "" {
		return who, fmt.Errorf("%s: %s", refusal, r.FormValue("error_description"))
	}
	ctx, provider, client, err := s.discover(r.Context())
	if err != nil {
		return who, err
	}
	granted, err := client.Exchange(ctx, r.FormValue("code"), oauth2.VerifierOption(attempt.Get("verifier")))
	if err != nil {
		return who, err
	}
	signed, _ := granted.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: client.ClientID}).Verify(ctx, signed)
	if err != nil {
		return who, err
	}
	if id.Nonce != attempt.Get("nonce") || id.Subject == "" {
		return who, errors.New("the ID token is for another sign-in, or has no subject")
	}
	claims := map[string]any{}
	if err := id.Claims(&claims); err != nil {
		return who, err
	}
	if claims[s.settings.OIDC.GroupsClaim] == nil { // some providers give groups only here
		if info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(granted)); err == nil && info.Subject == id.Subject {
			_ = info.Claims(&claims) // without them, there are no rights
		}
	}
	return session{Name: nameIn(claims, id.Subject), Subject: id.Subject, Groups: groupsIn(claims[s.settings.OIDC.GroupsClaim])}, nil
}

// nameIn returns an email address, unless the provider says that nobody has checked it. Other names can often be chosen by their owners.
func nameIn(claims map[string]any, subject string) string {
	email, _ := claims["email"].(string)
	if verified := claims["email_verified"]; verified == false || verified == "false" || !strings.Contains(email, "@") {
		email = ""
	}
	plain := func(r rune) rune {
		if r == ':' || unicode.IsSpace(r) || !unicode.IsPrint(r) { // so it can pass neither for a program's name nor for a sentence
			return '_'
		}
		return r
	}
	return fmt.Sprintf("%.100s", strings.Map(plain, cmp.Or(email, subject)))
}

func groupsIn(claim any) (groups []string) {
	all, isList := claim.([]any)
	if !isList {
		all = []any{claim}
	}
	for _, each := range all {
		if group, isText := each.(string); isText {
			groups = append(groups, group)
		}
	}
	return groups
}

// makeToken gives someone who has signed in a token for their command line and their agents.
func (s *Server) makeToken(w http.ResponseWriter, r *http.Request) {
	parent := s.cookieOf(r, "session")
	who, err := s.sessions.find(parent)
	if err != nil || who.Parent != "" {
		s.refuse(w, answer.Refuse(answer.Unknown, "a token is made on the page, by someone who has signed in"))
		return
	}
	who.Parent = hashOf(parent)
	token, err := s.beginSession(who, "token")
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

package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// identify redeems the provider's code, and verifies what that says.
func (s *Server) identify(r *http.Request, attempt url.Values) (who session, g grant, _ error) {
	if refusal := r.FormValue("error"); refusal != "" {
		return who, g, fmt.Errorf("%s: %s", refusal, r.FormValue("error_description"))
	}
	ctx, provider, client, err := s.discover(r.Context())
	if err != nil {
		return who, g, err
	}
	granted, err := client.Exchange(ctx, r.FormValue("code"), oauth2.VerifierOption(attempt.Get("verifier")))
	if err != nil {
		return who, g, err
	}
	signed, _ := granted.Extra("id_token").(string)
	id, claims, err := s.verify(ctx, provider, signed)
	if err != nil {
		return who, g, err
	}
	if id.Nonce != attempt.Get("nonce") || id.Subject == "" {
		return who, g, errors.New("the ID token is for another sign-in, or has no subject")
	}
	wanted := s.settings.OIDC.GroupsClaim
	g = grant{Token: granted, GroupsInIDToken: claimAt(claims, wanted) != nil}
	if err := s.addUserInfo(ctx, provider, granted, id.Subject, claims); err != nil { // a session would have no rights
		return who, g, err
	}
	name, groups := nameIn(claims, id.Subject), groupsIn(claimAt(claims, wanted))
	if len(groups) == 0 { // Entra ID sends _claim_names in place of over 200 groups
		s.log.Warn("a person has no rights, since the provider names no group in groups_claim", "who", name, "groups_claim", wanted, "claims", slices.Sorted(maps.Keys(claims)))
	}
	if granted.RefreshToken == "" {
		s.log.Warn("the provider gave no refresh token, so a person may keep their groups for session_length; add offline_access to scopes", "who", name)
	}
	return session{Name: name, Subject: id.Subject, Groups: groups, Asked: time.Now()}, g, nil
}

// verify checks that the provider has issued an ID token to this server, and returns its claims.
func (s *Server) verify(ctx context.Context, provider *oidc.Provider, signed string) (*oidc.IDToken, map[string]any, error) {
	id, err := provider.Verifier(&oidc.Config{ClientID: s.settings.OIDC.ClientID}).Verify(ctx, signed)
	if err != nil {
		return nil, nil, err
	}
	claims := map[string]any{}
	if err := id.Claims(&claims); err != nil {
		return nil, nil, err
	}
	if party, named := claims["azp"]; named && party != s.settings.OIDC.ClientID {
		return nil, nil, errors.New("the ID token was issued to another client")
	}
	return id, claims, nil
}

// addUserInfo adds UserInfo's claims to those that lack the groups, since some providers give groups only there.
func (s *Server) addUserInfo(ctx context.Context, provider *oidc.Provider, granted *oauth2.Token, subject string, claims map[string]any) error {
	wanted := s.settings.OIDC.GroupsClaim
	if claimAt(claims, wanted) != nil || provider.UserInfoEndpoint() == "" {
		return nil
	}
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(granted))
	if err != nil {
		return fmt.Errorf("the ID token has no claim %q, and UserInfo failed: %w", wanted, err)
	}
	if info.Subject != subject {
		return errors.New("UserInfo is of another subject")
	}
	return info.Claims(&claims)
}

// claimAt returns the claim with a name, or else the one at a path such as realm_access.roles.
func claimAt(claims map[string]any, name string) any {
	first, rest, _ := strings.Cut(name, ".")
	if inner, isObject := claims[first].(map[string]any); isObject && claims[name] == nil {
		return claimAt(inner, rest)
	}
	return claims[name]
}

// nameIn returns an e-mail address if the provider has verified it, and otherwise the subject. Where the provider does not say,
// it has both. Other names can often be chosen by their owners.
func nameIn(claims map[string]any, subject string) string {
	email, _ := claims["email"].(string)
	name := subject
	switch verified := fmt.Sprint(claims["email_verified"]); {
	case !strings.Contains(email, "@") || verified == "false":
	case verified == "true":
		name = email
	default:
		name = fmt.Sprintf("%.50s(%s)", email, subject)
	}
	plain := func(r rune) rune {
		if r == ':' || unicode.IsSpace(r) || !unicode.IsPrint(r) { // so it can pass neither for a program's name nor for a sentence
			return '_'
		}
		return r
	}
	return fmt.Sprintf("%.100s", strings.Map(plain, name))
}

// groupsIn takes one name, a list of them, or an object's keys.
func groupsIn(claim any) (groups []string) {
	if object, isObject := claim.(map[string]any); isObject {
		return slices.Sorted(maps.Keys(object))
	}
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

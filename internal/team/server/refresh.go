package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/oauth2"
)

// Someone who leaves a group must lose its rights, so the provider is asked again for the groups of each session.
//
// That takes the provider's tokens, which are stored under a key that only the session's own tokens give. So after a restart a
// session is first refreshed by a request, before that is served. From then on it is also refreshed while idle, because some
// providers let a refresh token lapse after half an hour without use.
//
// Invariant: a request is served with the groups of an attempt that is under refreshEvery old. If the provider did not answer
// that attempt, they are the last that it gave.

const (
	refreshEvery   = 2 * time.Minute
	refreshTimeout = 5 * time.Second // a request may wait for this long
)

// A grant is what the provider gave at a sign-in, or at the last refresh.
type grant struct {
	Token           *oauth2.Token `json:"token"`
	GroupsInIDToken bool          `json:"groups_in_id_token"` // so UserInfo may never have them
}

var errRevoked = errors.New("the provider has refused the refresh token")

// currentSession returns the session of a token, with the groups that its person has now. The error is os.ErrNotExist if
// they must sign in.
func (s *Server) currentSession(token string) (session, error) {
	who, err := s.sessions.find(token)
	if err != nil {
		return who, err
	}
	hash, key := hashOf(token), keyOf(token)
	if who.Parent != "" {
		if who.Secret == nil { // it is from 0.8, and cannot refresh its parent
			parent, err := s.sessions.folder.Get(who.Parent)
			return who.withGroupsOf(parent, err)
		}
		hash = who.Parent
		if err := keyOf(token).decrypt(who.Secret, &key); err != nil {
			return who, err
		}
	}
	s.sessionKeys.Store(hash, key)
	return who.withGroupsOf(s.refreshed(hash, key))
}

func (s session) withGroupsOf(browser session, err error) (session, error) {
	if err == nil && browser.Revoked {
		err = os.ErrNotExist
	}
	s.Groups = browser.Groups
	return s, err
}

// refreshed returns a browser's session, which it first refreshes if that is due. Callers share one refresh, since a provider
// may revoke a grant whose refresh token is used twice.
func (s *Server) refreshed(hash string, key sessionKey) (session, error) {
	_, err, _ := s.refreshes.Do(hash, func() (any, error) { return nil, s.refreshIfDue(hash, key) })
	if err != nil {
		return session{}, err
	}
	return s.sessions.folder.Get(hash)
}

func (s *Server) refreshIfDue(hash string, key sessionKey) error {
	old, err := s.sessions.folder.Get(hash)
	switch {
	case err != nil:
		return err
	case time.Now().After(old.Expires):
		return os.ErrNotExist
	case old.Secret == nil || old.Revoked || time.Since(old.Asked).Abs() < refreshEvery:
		return nil
	}
	var granted grant
	if err := key.decrypt(old.Secret, &granted); err != nil {
		return err
	}
	who := old
	if err := s.askAgain(&who, &granted); err != nil {
		who.Revoked = errors.Is(err, errRevoked)
		s.log.Warn("cannot refresh a person's groups", "who", who.Name, "must_sign_in", who.Revoked, "error", fmt.Sprintf("%.500s", err))
	}
	who.Asked = time.Now()
	if who.Secret, err = key.encrypt(granted); err != nil {
		return err
	}
	return s.sessions.replace(hash, old, who)
}

// askAgain updates a person's groups. The grant must be stored even if it fails, since its refresh token may have been replaced.
func (s *Server) askAgain(who *session, g *grant) error {
	if g.Token.RefreshToken == "" && !g.Token.Valid() {
		return nil // the log said at the sign-in that this would happen
	}
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout) // a caller that hangs up must not prevent it
	defer cancel()
	ctx, provider, client, err := s.discover(ctx)
	if err != nil {
		return err
	}
	if g.Token.RefreshToken != "" {
		if err := g.renew(ctx, client); err != nil {
			return err
		}
	}
	claims := map[string]any{}
	signed, _ := g.Token.Extra("id_token").(string)
	if signed != "" {
		id, verified, err := s.verify(ctx, provider, signed)
		if err != nil {
			return err
		}
		if id.Subject != who.Subject {
			return errors.New("the ID token is of another subject")
		}
		claims = verified
	}
	if err := s.addUserInfo(ctx, provider, g.Token, who.Subject, claims); err != nil {
		return err
	}
	claim := claimAt(claims, s.settings.OIDC.GroupsClaim)
	if claim == nil && signed == "" && g.GroupsInIDToken {
		return errors.New("the provider gave no new ID token, and UserInfo names no group")
	}
	who.Groups = groupsIn(claim)
	return nil
}

// renew redeems the refresh token. It tries both ways of sending the client's secret itself, because package oauth2 reports
// only the error of the second, which may hide that the first was told of a revoked grant.
func (g *grant) renew(ctx context.Context, client *oauth2.Config) error {
	var refusal *oauth2.RetrieveError
	for _, style := range []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams} {
		client.Endpoint.AuthStyle = style
		renewed, err := client.TokenSource(ctx, &oauth2.Token{RefreshToken: g.Token.RefreshToken}).Token()
		if err == nil {
			g.Token = renewed
			return nil
		}
		if !errors.As(err, &refusal) || refusal.Response.StatusCode >= http.StatusTooManyRequests {
			return err
		}
		if refusal.ErrorCode == "invalid_grant" {
			return fmt.Errorf("%w: %w", errRevoked, err)
		}
	}
	return refusal
}

// keepRefreshing refreshes idle sessions, until the function that it returns is called.
func (s *Server) keepRefreshing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(refreshEvery / 4):
				s.refreshAll(ctx)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *Server) refreshAll(ctx context.Context) {
	s.sessionKeys.Range(func(hash, key any) bool {
		if _, err := s.refreshed(hash.(string), key.(sessionKey)); errors.Is(err, os.ErrNotExist) {
			s.sessionKeys.Delete(hash)
		}
		return ctx.Err() == nil
	})
}

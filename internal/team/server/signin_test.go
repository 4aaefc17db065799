package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/oauth2-proxy/mockoidc"

	"reprise.dev/reprise/internal/must"
)

// stopAt returns a change for a browser that does not go on to a path, and notes each such address.
func stopAt(path string, noted *[]string) func(*url.URL) error {
	return func(u *url.URL) error {
		if u.Path != path {
			return nil
		}
		*noted = append(*noted, u.String())
		return http.ErrUseLastResponse
	}
}

func TestSigningOutEndsATokenThatWasMadeBetweenTwoTabsSignIns(t *testing.T) {
	_, s := withProvider(t)
	var callbacks []string
	c := browser(stopAt(callbackPath, &callbacks))
	send(c, "GET", s.url)
	send(c, "GET", s.url)
	send(c, "GET", callbacks[0])
	var made struct{ Token string }
	_, body := send(c, "POST", s.url+"/api/token")
	must.Do(t, json.Unmarshal([]byte(body), &made))
	send(c, "GET", callbacks[1])
	before := who(http.DefaultClient, s, "Authorization", "Bearer "+made.Token)
	send(c, "POST", s.url+"/api/sign_out")
	if after := who(http.DefaultClient, s, "Authorization", "Bearer "+made.Token); before == "401" || after != "401" {
		t.Errorf("the token is of %s, and after signing out of %s", before, after)
	}
}

func TestUnfinishedSignInsDoNotFillABrowsersCookies(t *testing.T) {
	_, s := withProvider(t)
	var callbacks []string
	c := browser(stopAt(callbackPath, &callbacks))
	for range 60 {
		send(c, "GET", s.url)
	}
	if size := len(fmt.Sprint(c.Jar.Cookies(must.Get(url.Parse(s.url))))); size > 4<<10 {
		t.Errorf("its cookies take %d bytes", size)
	}
	if send(c, "GET", callbacks[55]); who(c, s) == "401" {
		t.Error("a recent tab cannot finish")
	}
}

func TestASignInFailsIfItsGroupsCouldNotBeAskedFor(t *testing.T) {
	provider, s := withProvider(t)
	provider.QueueUser(&mockoidc.MockUser{Subject: "1"})
	s.toProvider.Transport = withoutUserInfo{s.toProvider.Transport}
	c := browser(nil)
	if status, _ := send(c, "GET", s.url); status != http.StatusUnauthorized || who(c, s) != "401" {
		t.Errorf("it gets %d, as %s", status, who(c, s))
	}
}

type withoutUserInfo struct{ http.RoundTripper }

func (w withoutUserInfo) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == mockoidc.UserinfoEndpoint {
		return nil, http.ErrHandlerTimeout
	}
	return w.RoundTripper.RoundTrip(r)
}

func TestGroupsAreFoundInEachProvidersForm(t *testing.T) {
	for name, text := range map[string]string{
		"realm_access.roles":         `{"realm_access": {"roles": ["oncall"]}}`,
		"urn:zitadel:roles":          `{"urn:zitadel:roles": {"oncall": {"1": "example.com"}}}`,
		"https://example.com/groups": `{"https://example.com/groups": "oncall"}`,
	} {
		var claims map[string]any
		must.Do(t, json.Unmarshal([]byte(text), &claims))
		if got := groupsIn(claimAt(claims, name)); !slices.Equal(got, []string{"oncall"}) {
			t.Errorf("%s gives %q", name, got)
		}
	}
}

func TestAnAddressThatMayBeUnverifiedDoesNotPassForItsOwners(t *testing.T) {
	if name := nameIn(map[string]any{"email": "ada@example.com"}, "42"); name != "ada@example.com(42)" {
		t.Errorf("the name is %s", name)
	}
}

func TestAListedSymptomKeepsItsSpaces(t *testing.T) {
	probes := must.Get(load(t, "symptoms: [' 500 ']\nsearchable_ids: ['a ']")).probes
	if !probes.AllowsSymptom(" 500 ") || probes.AllowsSymptom("500") || probes.AllowsText("a") {
		t.Errorf("they are read as %+v", probes)
	}
}

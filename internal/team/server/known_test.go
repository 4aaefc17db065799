//go:build knownissues

package server

import (
	"testing"
	"time"
)

// KB51-no-refresh-token in journal/bugs.
func TestKnownIssueAGroupOutlastsItsMembershipWithNoRefreshToken(t *testing.T) {
	m := signInMember(t)
	m.signInWithNoRefreshToken()
	m.provider.FastForward(m.provider.AccessTTL + time.Minute)
	m.user.Groups = nil
	m.age()
	if got := who(m.browser, m.server); got == "a [read bodies]" {
		t.Errorf("after leaving every group, the caller is %s", got)
	}
}

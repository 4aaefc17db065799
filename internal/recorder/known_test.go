//go:build knownissues

package recorder_test

import (
	"math"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
)

// K24: no certificate can be revoked. Removing the host is all that an operator can do.
func TestKnownIssueAStolenCertificateCanBeShutOut(t *testing.T) {
	f := startOne(t)
	stolen := f.Dial(config.RoleAgent).Cluster("us")
	join(t, stolen, "host")
	must.Get(f.Dial(config.RoleClient).Cluster("us").Remove(t.Context(), "host"))
	if stolen.Post(t.Context(), &api.Notice{Key: "listeners/host", Value: []byte("{}"), Expires: math.MaxInt64}) == nil {
		t.Error("the certificate still works")
	}
}

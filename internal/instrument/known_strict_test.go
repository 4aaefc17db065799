//go:build knownissues

package instrument

import (
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
)

// O37-strict-peer-refuses-the-tag: nothing tells a server at a private address from a proxy.
func TestKnownIssueAStrictPeerRefusesTheTag(t *testing.T) {
	playUntagged(t, buildRPCs(t, versions{toolchains[0], "v1.85.0", "v0.64.0"}), hostdir.Config{})
}

// N-signed-tag-reaches-the-public: removing the tag would break the signature.
func TestKnownIssueASignedTagTravelsToAPublicHost(t *testing.T) {
	playScenes(t, buildRPCs(t, versions{toolchains[0], "v1.85.0", "v0.64.0"}), "public")
}

//go:build knownissues

package catalog

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// O66 in journal/bugs.
func TestKnownIssueTheSealOfOneProcessIsNotStored(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	silent := seal.Manifest{Cluster: "eu", Roster: roster.Roster{}.Join("silent", p.began)}
	silent = silent.Merge(must.Get(p.look(t.Context())).manifests[1])
	storeManifest(t, p.recorders.Dial(config.RoleRecorder).Cluster("eu"), p.began+2*minute, silent)
	state := func() seal.State {
		spans, _, err := p.SpansOf(t.Context(), time.Hour, seal.Selection{"us"})
		must.Do(t, err)
		return p.middle(t, spans).State
	}
	before := state()
	p.recorders.Stop(p.recorder(0))
	if after := state(); before == seal.Sealed && after != seal.Sealed {
		t.Errorf("the process was sealed, and with its cluster out of reach is %v", after)
	}
}

// KB78 in journal/bugs.
func TestKnownIssueTheEndsOfAPinHaveNoStoredPlan(t *testing.T) {
	opensPinnedTimeByItsPlans(t, 2.5, 6.5)
}

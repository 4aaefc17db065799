package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

func TestThereIsAStatusThoughAllHasExpired(t *testing.T) {
	recordertest.InVirtualTime(t, testThereIsAStatusThoughAllHasExpired)
}

func testThereIsAStatusThoughAllHasExpired(t *testing.T) {
	p := newPast(t)
	must.Get(retention.Advance(t.Context(), p.recorders.DialPrivileged().Cluster("us"), p.at(200)))
	status, err := p.Status(t.Context())
	if must.Do(t, err); status.SealedThrough != 0 || len(status.Clusters) != 1 || status.Clusters[0].Failure != nil {
		t.Errorf("got %+v", status)
	}
}

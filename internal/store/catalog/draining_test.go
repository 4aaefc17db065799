package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAGroupIsNeededUntilItIsCopiedWhateverHadExpiredBefore(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		m := newMove(t)
		c := must.Get(Open(m.Config))
		defer c.Close()
		v := must.Get(c.look(t.Context()))
		for through, needed := range map[int64]bool{m.at: true, m.at + minute: false} {
			v.copies[1].Through, v.copies[1].Gaps = through, seal.Stretches{{From: 1, To: m.at}}
			if d := must.Get(c.needsOf(t.Context(), v, 1)); d.KeptThrough.IsZero() == needed {
				t.Errorf("copied through %d, it is needed for %+v", through, d)
			}
		}
	})
}

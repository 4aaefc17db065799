package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

func TestAnIdleProcessAtTheMessagesLevelIsNotTakenForExact(t *testing.T) {
	w := new(world)
	h := w.join("a", "us")
	p := w.start("idle", h)
	w.settle(p, "")
	var from, to int64
	for w.now = second; w.now < 5*epoch; w.now += second {
		switch w.now / second {
		case 2:
			w.fallBack(p)
			from = w.now
		case 45:
			w.checkpoint(p)
			w.settle(p, "")
			to = w.now - 1
		}
		w.flush(h, w.now)
		w.ship(h)
		w.publish("us")
	}
	for _, horizon := range []int64{0, 3 * epoch} {
		first := horizon + min(horizon, seal.Margin) + 1
		gaps := seal.Judge(w.evidence(horizon)).Gaps(first, to+second)
		want := seal.Gap{Process: p.Process, Stretch: seal.Stretch{From: max(first, from), To: to}, Level: format.LevelMessages, Cause: "it is busy"}
		if len(gaps) != 1 || gaps[0] != want {
			t.Errorf("from a horizon of %d, the gaps are %+v, and not %+v", horizon, gaps, want)
		}
	}
}

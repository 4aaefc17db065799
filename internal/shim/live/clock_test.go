package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// The process read the clock, and was then paused for 3 s while its agent went on promising.
func TestAPauseDoesNotMakeAStampGainOnItsReading(t *testing.T) {
	b := newBench(t)
	b.begun, b.log.lost = true, true // so that events are stamped, and not written
	b.clock.read()
	ring().Floor = b.clock.fleet() - 1
	b.clock.mono -= 3_000_000
	r := abi.Record{Kind: abi.Clock}
	b.commit(&r, nil)
	if gain := r.Time - r.Mono - host().ClockOffset; gain != 0 {
		t.Errorf("the stamp is %d µs ahead of its reading", gain)
	}
}

func TestTheWallClocksSettingIsExact(t *testing.T) {
	var c clock
	seen := map[uint64]bool{}
	for began := c.nanos(); c.nanos()-began < 30_000_000 || len(seen) == 0; { // several ticks
		if s := c.setting(); s != 0 {
			seen[s] = true
		}
	}
	if len(seen) > 2 { // the clock may be stepped meanwhile
		t.Errorf("one kernel has %d settings", len(seen))
	}
}

package collect_test

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

const hour = int64(time.Hour / time.Microsecond)

// newFleetHost returns a host whose recorders last told the time that told points to.
func newFleetHost(t *testing.T) (h *host, told *int64) {
	h = newHost(t)
	told = new(h.dir.Now())
	h.heard = func() int64 { return *told }
	h.restart(nil)
	return h, told
}

func (h *host) shiftClock(by int64) { h.dir.SetClockOffset(h.dir.ClockOffset() + by) }

func TestWhatAHostDidFarAheadIsAHole(t *testing.T) {
	h, _ := newFleetHost(t)
	p := h.start("a")
	promised := h.drain().Time
	h.shiftClock(hour)
	p.Add(tick)
	p.Checkpoint()
	if h.collector.Flush(t.Context()) == nil {
		t.Fatalf("it promised a time that no recorder has told: %+v", h.last())
	}
	h.shiftClock(-hour)
	h.flush()
	p.Rewind()
	p.Recover()
	p.Checkpoint()
	resumed := p.Add(tick)
	h.drain()
	h.wantSealedHoles(promised+1, "a lost events 2 to 4: "+format.ClockAhead)
	if stored := h.stored()[p.ID]; len(stored) != 5 || !same(stored[4], resumed) || len(h.files()) != 1 {
		t.Errorf("stored %+v, and left %v", stored, h.files())
	}
}

func TestAHostThatMayBeBehindPromisesNothingAfterAFarTag(t *testing.T) {
	for _, behind := range []bool{false, true} {
		h, told := newFleetHost(t)
		p := h.start("a")
		promised := h.drain().Time
		p.HearFar(p.Now() + 1)
		p.Recover()
		p.Checkpoint()
		if s := h.flush(); s.Time != promised {
			t.Errorf("it promised %d µs more, with no word from a recorder", s.Time-promised)
		}
		if behind {
			h.shiftClock(hour)
		}
		*told = h.dir.Now()
		if s := h.flush(); s.Time < *told || behind != (s.Lost == format.ClockBehind && s.Since >= *told) {
			t.Errorf("behind is %v, and it said %+v", behind, s)
		}
	}
}

func TestAFarTagsHoleOutlastsItsReader(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	until := p.Now() + 20e6
	p.HearFar(until)
	p.Kill()
	h.flush()
	if hole := h.stored()[p.ID][2]; hole.Kind != abi.Hole || hole.Time < until {
		t.Errorf("got %+v, want a hole until %d", hole, until)
	}
}

// The agent is away for a minute, and returns while no recorder answers.
func TestRecordsWithNoLongGapShowThatTheClockDidNotJump(t *testing.T) {
	const second = 1_000_000
	for step, collects := range map[int64]bool{5 * second: true, 20 * second: false} {
		h, _ := newFleetHost(t)
		p := h.start("a")
		promised := h.drain().Time
		for range 60 * second / step {
			h.shiftClock(step)
			p.Add(tick)
		}
		h.restart(nil)
		if err := h.collector.Flush(t.Context()); (err == nil) != collects || (h.last().Time > promised+50*second) != collects {
			t.Errorf("with a record every %d µs it promises %d µs more: %v", step, h.last().Time-promised, err)
		}
	}
}

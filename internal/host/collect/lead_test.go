package collect_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// reboot replaces the host folder with an empty one, and keeps the sink.
func (h *host) reboot() {
	h.open(h.t.TempDir())
	h.restart(h.last())
}

func TestAReportGivesItsLatestStamp(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	ahead := p.Add(abi.Record{Kind: abi.Clock, Time: p.Now() + 4e6})
	h.drain()
	if got := h.flush().Reports[0].Latest; got != ahead.Time {
		t.Errorf("got %d, want %d", got, ahead.Time)
	}
}

func TestTheHoleOfALostFolderCoversStampsThatWereAhead(t *testing.T) {
	h := newHost(t)
	h.heard = func() int64 { return h.dir.Now() }
	p := h.start("a")
	h.drain()
	lost := p.Add(abi.Record{Kind: abi.Clock, Time: p.Now() + 4e6})
	p.Kill()
	h.reboot()
	for range 8 {
		if s := h.flush(); s.Since < lost.Time && lost.Time <= s.Time {
			t.Fatalf("%+v promises the time of a lost event, %d", s, lost.Time)
		}
		h.shiftClock(1e6)
	}
	if s := h.flush(); s.Lost != "" || s.Since == s.Time {
		t.Errorf("promises have not resumed: %+v", s)
	}
}

func TestARestartDoesNotSettleADoubtAboutTheClock(t *testing.T) {
	h, _ := newFleetHost(t)
	p := h.start("a")
	h.drain()
	p.HearFar(p.Now() + 1)
	p.Recover()
	p.Checkpoint()
	h.flush()
	p.Kill()
	h.heard = func() int64 { return h.dir.Now() }
	h.reboot()
	if s := h.flush(); !s.LostCode.Disorders() {
		t.Errorf("got %+v, whose loss would let a partial window hold events out of order", s)
	}
}

func TestStampsThatFallBelowTheLogDoNotDamageIt(t *testing.T) {
	h, _ := newFleetHost(t)
	p := h.start("a")
	p.Add(abi.Record{Kind: abi.Clock, Time: p.Now() + 4e6})
	h.drain()
	h.shiftClock(-hour)
	h.flush()
	p.Rewind()
	p.Recover()
	p.Checkpoint() // at the floor, which is below the event above
	h.flush()
	h.shiftClock(hour + 5e6)
	p.Checkpoint()
	if r := h.drain().Reports[0]; r.Gap != nil {
		t.Errorf("the process is still in a hole: %+v", *r.Gap)
	}
}

func TestOnlyAnIdleHostSaysFarewell(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	farewell := func() *format.Summary {
		h.drain()
		ok(t, h.collector.Farewell(t.Context()))
		return h.last()
	}
	if s := farewell(); s.Farewell {
		t.Errorf("with a process running, it said %+v", s)
	}
	p.Kill()
	if s := farewell(); !s.Farewell {
		t.Errorf("with no process running, it said %+v", s)
	}
}

func TestAnUnfollowedWriteIsReportedUntilItsTime(t *testing.T) {
	h := newHost(t)
	h.heard = func() int64 { return h.dir.Now() }
	h.restart(nil)
	p := h.start("a")
	h.drain()
	want := format.Unfollowed{Sender: 8, Seq: 5, From: p.Now() + 30e6, Stamp: p.Now() + 300e6}
	p.Header.Far = abi.FarWrite{Process: 8, Seq: 5, Time: want.Stamp}
	p.HearFar(want.From)
	h.flush()
	p.Kill()
	h.reboot()
	if got := h.flush().Unfollowed; len(got) != 1 || got[0] != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	h.shiftClock(hour)
	for range 3 {
		h.flush()
	}
	if s := h.last(); s.Unfollowed != nil {
		t.Errorf("after its time, got %+v", s)
	}
}

func TestTheHoleOfAnUnreadableRingCoversStampsThatWereAhead(t *testing.T) {
	for name, spoil := range map[string]func(h *host, ring string){
		"damaged": func(h *host, ring string) {
			file, err := os.OpenFile(ring, os.O_WRONLY, 0)
			ok(h.t, err)
			_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 64<<10), abi.RingHeader)
			ok(h.t, errors.Join(err, file.Close()))
		},
		"deleted": func(h *host, ring string) {
			ok(h.t, os.Remove(ring))
			h.restart(h.last())
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			p := h.start("a")
			h.drain()
			lost := p.Add(abi.Record{Kind: abi.Clock, Time: p.Now() + 4e6})
			p.Kill()
			spoil(h, p.RingFile())
			if hole := h.flush().Reports[0].Runs[0].Hole; hole.To < lost.Time {
				t.Errorf("the hole ends %d µs before the stamp of a lost event", lost.Time-hole.To)
			}
		})
	}
}

func TestADeathInAHoleEndsItAfterTheLostStamps(t *testing.T) {
	for name, c := range map[string]struct {
		lead, most int64
		old        bool
	}{
		"no lead":             {},
		"a lead":              {lead: 4e6, most: 4e6},
		"a service of 0.3":    {lead: 4e6, most: 5e6, old: true},
		"an impossible stamp": {lead: hour, most: 5e6},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			p := h.start("a")
			p.Lose(1, "its ring was full")
			h.drain()
			read := p.Now()
			p.Follow(read + c.lead - 1)
			if p.Lose(1, "its ring was full"); c.old {
				p.Header.LostLatest = 0
			}
			p.Kill()
			hole := h.flush().Reports[0].Runs[0].Hole
			if least, most := read+min(c.lead, c.most), h.dir.Now()+c.most+1; hole.To < least || hole.To > most {
				t.Errorf("the hole ends at %d, want %d to %d", hole.To, least, most)
			}
		})
	}
}

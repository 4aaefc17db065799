package seal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// lastWords returns what is said of a span from each horizon at which no earlier evidence is wanted.
func (f *fleet) lastWords(from, to int64, horizons ...int64) map[int64]seal.State {
	words := map[int64]seal.State{}
	for _, horizon := range horizons {
		v := seal.Judge(seal.Evidence{
			Manifests: []seal.Manifest{f.Manifest}, Horizon: horizon, RunUp: runUp,
			Summaries: slices.DeleteFunc(slices.Clone(f.summaries), func(s *format.Summary) bool { return s.Time < horizon }),
		})
		if !v.WantsEarlier(from, to) {
			words[horizon] = v.Span(from, to).State
		}
	}
	return words
}

// A writer's log ends in some way by time 760, and one of its writes is read later.
func lateRead(end string, left bool, heard format.Heard, read int64) *fleet {
	f, sender := newFleet("a", "b", "c"), born(8, "b", 10, 20)
	f.say("a", 1, 100)
	f.say("a", 100, read+100, born(7, "a", read+10, read+90, heard))
	f.say("c", 1, 100)
	if left {
		f.Roster = f.Roster.Remove("c", 100, true)
	} else {
		f.say("c", 100, read+100)
	}
	if end == "in a hole" {
		hole := &format.Hole{First: 10, Last: 10, From: 30, To: 90, Cause: "its ring was full"}
		sender.Next, sender.Runs = 12, append(sender.Runs, format.Run{First: 10, Last: 11, From: 30, To: 90, Hole: hole})
	}
	sender.Exited = end == "in a hole" || end == "with an exit"
	f.say("b", 1, 100, sender)
	f.say("b", 100, 750, format.Report{Process: sender.Process, Next: sender.Next, Exited: sender.Exited})
	switch end {
	case "with a fence":
		f.Roster = f.Roster.Fence("b", 750)
	case "with a removal":
		f.Roster = f.Roster.Remove("b", 760, false)
	case "with a restart":
		f.say("b", 760, read+100).Lost = "the host restarted"
	default:
		f.say("b", 750, 760)
		f.say("b", 760, read+100)
	}
	f.Roster = f.Roster.Close(read + 200)
	return f
}

func TestTheVerdictOnALateReadDoesNotDependOnTheHorizon(t *testing.T) {
	reads := []format.Heard{
		{Sender: 8, Highest: 5}, {Sender: 8, Highest: 50}, {Sender: 9, Highest: 5},
		{Sender: 8, Highest: 5, FirstNeeded: 5, LastNeeded: 5}, {Sender: 8, Highest: 50, FirstNeeded: 5, LastNeeded: 5},
		{Sender: 8, Highest: 50, FirstNeeded: 50, LastNeeded: 50},
	}
	for _, end := range []string{"in a hole", "with an exit", "with a fence", "with a removal", "with a restart", "with nothing"} {
		for _, heard := range reads {
			for _, left := range []bool{false, true} {
				for _, read := range []int64{1000, runUp / 4, runUp / 2, runUp + 400, runUp + 2000, 2*runUp + 400, 3 * runUp} {
					words := lateRead(end, left, heard, read).lastWords(read+20, read+80, 0, 50, 700, 755, 800, read/2+400, read)
					for _, state := range words {
						if all, given := words[0]; !given || state != all {
							t.Errorf("the log ends %s, a host has left (%v), %+v is read at %d: by horizon, got %v", end, left, heard, read, words)
							break
						}
					}
				}
			}
		}
	}
}

// The writer died in a hole before the horizon, and the read is over a run-up after the horizon.
func TestAVeryLateReadFromAHoleIsSealed(t *testing.T) {
	const read = 2*runUp + 800
	words := lateRead("in a hole", false, format.Heard{Sender: 8, Highest: 50}, read).lastWords(read+20, read+80, 0, 700)
	if got := fmt.Sprint(words); got != "map[0:sealed 700:sealed]" {
		t.Errorf("by horizon, got %s", got)
	}
}

// The hole for a far tag ends at 500, or a write that was not followed is stamped then, and its host says no more of it after 100.
func TestDisorderMayEndAfterItsHostsLastReport(t *testing.T) {
	for _, end := range []string{"a restart", "a fence", "a removal", "a restart, of a write", "a removal, of a write"} {
		f, reader, other := newFleet("a", "b"), born(8, "b", 10, 20), born(7, "a", 400, 410)
		hole := &format.Hole{First: 10, Last: 10, From: 30, To: 500, Cause: "any text", Code: format.CodeFarTag}
		reader.Next, reader.Latest, reader.Exited = 12, hole.To, true
		reader.Runs = append(reader.Runs, format.Run{First: 10, Last: 11, From: hole.From, To: hole.To, Hole: hole})
		if name, unfollowed := strings.CutSuffix(end, ", of a write"); unfollowed {
			f.say("b", 1, 100).Unfollowed, end = []format.Unfollowed{{Sender: 7, Seq: 9, From: 90, Stamp: 500}}, name
		} else {
			f.say("b", 1, 100, reader)
		}
		f.NoteOverhang(f.summaries[0], seal.Overhang(f.summaries[0]))
		f.Manifest = seal.Manifest{Cluster: "us"}.Merge(f.Manifest)
		switch end {
		case "a restart":
			f.say("b", 200, 900).Lost = "the host restarted"
		case "a fence":
			f.Roster = f.Roster.Fence("b", 100)
		case "a removal":
			f.Roster = f.Roster.Remove("b", 600, false)
		}
		f.say("a", 1, 310)
		f.say("a", 310, 450, other)
		f.say("a", 450, 900, format.Report{Process: other.Process, Next: 20, Runs: []format.Run{{First: 10, Last: 19, From: 810, To: 890, Segment: 1, Epoch: 1}}})
		f.Roster = f.Roster.Close(1000)
		if got := fmt.Sprint(f.lastWords(820, 880, 0, 300)); got != "map[0:broken]" {
			t.Errorf("after %s: by horizon, got %s", end, got)
		}
	}
}

// An agent is killed after it has spooled the promise of 300, and before its bookmark has moved from 100. Its
// successor's backlog is dated 100, and so lies before a horizon of 200, although it was made later.
func TestABacklogMayBeDatedBeforeAPromiseThatPrecededIt(t *testing.T) {
	for _, content := range []string{"a birth", "later events", "an image"} {
		f, p := newFleet("a"), born(7, "a", 210, 220)
		more := format.Report{Process: p.Process, Next: 20, Latest: 420, Runs: []format.Run{{First: 10, Last: 19, From: 410, To: 420, Segment: 1, Epoch: 1}}}
		f.say("a", 1, 100)
		switch content {
		case "a birth":
			f.say("a", 100, 300)
			p = born(7, "a", 410, 420)
			f.say("a", 100, 100, p)
		case "later events":
			f.say("a", 100, 300, p)
			p = more
			f.say("a", 100, 100, p)
		case "an image":
			p = born(7, "a", 290, 420)
			pending := p
			pending.Images, pending.Pending = nil, []uint64{1}
			f.say("a", 100, 300, pending)
			f.say("a", 100, 100, p)
		}
		f.say("a", 100, 600, idle(p))
		f.say("a", 600, 900, idle(p))
		f.Roster = f.Roster.Close(1000)
		if got := fmt.Sprint(f.lastWords(410, 420, 0, 200)); got != "map[0:sealed]" {
			t.Errorf("with %s in the backlog: by horizon, got %s", content, got)
		}
	}
}

// Messages are held up for as much as three run-ups, so that many outlive their senders.
func TestNoVerdictInAStormDependsOnTheHorizon(t *testing.T) {
	stormWithHorizons(t, []uint64{65, 108, 442, 987}, func(*storm) {})
}

// Agents are also killed after a summary is in the spool, and before the bookmark has moved.
func TestNoVerdictDependsOnTheHorizonWhenFlushesAreRepeated(t *testing.T) {
	stormWithHorizons(t, []uint64{283, 1147}, func(s *storm) {
		for _, h := range s.hosts {
			if s.awake(h) && s.chance(15) {
				s.flushWithoutBookmark(h)
				s.asleep[h] = s.now + s.Int64N(8*second)
			}
		}
	})
}

func stormWithHorizons(t *testing.T, shownBugs []uint64, alsoEachTick func(*storm)) {
	const shortRunUp = 3 * epoch
	eachStorm(t, shownBugs, func(s *storm) error {
		held := map[int64][]message{} // by the tick in which they are delivered
		for s.now < 200*second {
			s.step(harsh)
			alsoEachTick(s)
			live := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.dead })
			if len(live) == 0 {
				continue
			}
			p := live[s.IntN(len(live))]
			if due := (s.now + s.Int64N(3*shortRunUp)) / tick; s.chance(8) {
				held[due] = append(held[due], s.write(p))
			}
			s.inFlight[p] = append(s.inFlight[p], held[s.now/tick]...)
		}
		for _, summary := range s.stored {
			for i, r := range summary.Reports {
				summary.Reports[i].Latest = s.processes[r.ID-1].events[r.Next-1].Time
			}
		}
		judge := func(horizon int64) *seal.Verdict {
			e := s.evidence(horizon)
			e.RunUp = shortRunUp
			return seal.Judge(e)
		}
		all := judge(0)
		for range 12 {
			horizon := s.Int64N(s.now)
			v := judge(horizon)
			for at := horizon + seal.Margin; at < s.now; at += tick {
				got, want := v.Span(at, at), all.Span(at, at)
				// Time that is open is judged again, and may then be found broken.
				if final := got.State != seal.Open || want.State != seal.Broken; final && !v.WantsEarlier(at, at) && got.State != want.State {
					return fmt.Errorf("from a horizon of %d, got %+v, and from 0, %+v", horizon, got, want)
				}
			}
		}
		return nil
	})
}

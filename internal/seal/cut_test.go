package seal_test

import (
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// Two hosts make an exchange each second, and one of them falls silent after its tenth.
func TestTimeIsSealedOnlyOnceAWatermarkClosesIt(t *testing.T) {
	const second = 1_000_000
	for fate, want := range map[string]seal.State{"silent": seal.Open, "fenced": seal.Partial, "back": seal.Sealed, "idle": seal.Sealed} {
		f := newFleet("a", "b")
		f.Roster.Through = 100 * second
		for i, host := range []string{"a", "b"} {
			report := born(format.ProcessID(7+i), host, 400, 410)
			for now := int64(second); now <= 10*second || now <= 30*second && (host == "a" || fate == "back"); now += second {
				s := f.say(host, max(1, now-second), now, report)
				s.Clocks = clockbounds.Report{Kernel: 1, Drained: now, Exchanges: []clockbounds.Exchange{{
					Asker: clockbounds.Name(host, 1), Peer: 5, Asked: now - second/2, Read: now - second/2 + 50, Answered: now - second/2 + 100, At: now,
				}}}
				s.Clocks.Events.Add(now-second+1, now-second+1)
				s.Clocks.Events.Add(now-1, now-1)
				if report.Runs, report.Images = nil, nil; fate == "idle" && host == "b" && now == 10*second {
					s.Reports = nil
				}
			}
		}
		if fate == "fenced" {
			f.Roster = f.Roster.Fence("b", 10*second)
		}
		verdict := f.judge(0)
		early, end := verdict.Span(7*second, 8*second), verdict.Span(9*second, 10*second)
		if early.State != seal.Sealed || end.State != want || want == seal.Open && (len(end.Waits) != 1 || end.Waits[0].Host != "b") {
			t.Errorf("%s: got %+v and then %+v, want it %v", fate, early, end, want)
		}
	}
}

// Host b is removed after its third second, and is back in the fifteenth. Host a is lost after its fourteenth.
func TestARemovedHostThatReturnsReopensNoCut(t *testing.T) {
	f := newFleet("a", "b")
	f.Roster.Through = 100 * second
	run := func(host string, report format.Report, from, to int64) {
		for now := from * second; now <= to*second; now += second {
			s := f.say(host, max(1, now-second), now, report)
			s.Clocks = clockbounds.Report{Kernel: 1, Drained: now, Exchanges: []clockbounds.Exchange{{
				Asker: clockbounds.Name(host, 1), Peer: 5, Asked: now - second/2, Read: now - second/2 + 50, Answered: now - second/2 + 100, At: now,
			}}}
			s.Clocks.Events.Add(now-second+1, now-second+1)
			s.Clocks.Events.Add(now-1, now-1)
			report = idle(report)
		}
	}
	run("a", born(7, "a", 400, 410), 1, 14)
	run("b", born(8, "b", 400, 410), 1, 3)
	f.Roster = f.Roster.Remove("b", 4*second, false)
	f.want(t, 6*second, 8*second, seal.Sealed)

	f.Roster = f.Roster.Merge(roster.Roster{Members: []roster.Member{{Host: "b", Since: 14 * second}}}).Fence("a", 14*second)
	run("b", idle(born(8, "b", 400, 410)), 15, 30)
	f.want(t, 6*second, 8*second, seal.Sealed)
}

// The first host falls mute at once, and the others join one by one, so each instant has other clocks to await than the last.
func TestClosingCutsSearchesLittleMoreForEachHostThatJoins(t *testing.T) {
	const hosts, recorders, seconds = 100, 3, 30
	var names []string
	for i := range hosts {
		names = append(names, fmt.Sprint("h", i))
	}
	f := newFleet(names...)
	f.Roster.Through = 100 * second
	for i, host := range names {
		report := born(format.ProcessID(7+i), host, 400, 410)
		for now := int64(second); now <= seconds*second; now += second {
			s := f.say(host, max(1, now-second), now+int64(i), report)
			if report = idle(report); i > 0 && now < int64(3+i/5)*second {
				continue
			}
			s.Clocks = clockbounds.Report{Kernel: 1, Drained: now}
			s.Clocks.Events.Add(now-1, now-1)
			s.Since += int64(i) * min(now/second-1, 1)
			for r := clockbounds.ID(0); r < recorders && (i > 0 || now == second); r++ {
				s.Clocks.Exchanges = append(s.Clocks.Exchanges, clockbounds.Exchange{
					Asker: clockbounds.Name(host, 1), Peer: 5 + r, Asked: now - second/2, Read: now - second/2 + 50, Answered: now - second/2 + 100, At: now,
				})
			}
		}
	}
	verdict := f.judge(0)
	if s := verdict.Span(10*second, 25*second); s.State != seal.Open || len(s.Waits) != 1 || s.Waits[0].Host != "h0" {
		t.Errorf("got %+v, want it to await the mute host", s)
	}
	if walks := verdict.Walks(); walks == 0 || walks > hosts {
		t.Errorf("it searched the graph %d times", walks)
	}
}

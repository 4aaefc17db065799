//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// N-cut-does-not-await-a-new-host in journal/bugs. Host b's stamps are 4 s ahead, so what it stamps at 11 s can be read
// on host a at 7 s. A cut at 8 s needs b's log that far, whether its first process began at the start or just then.
func TestKnownIssueACutDoesNotAwaitAHostsFirstProcess(t *testing.T) {
	const cut, written = 8 * second, 11 * second
	for _, firstRuns := range []int64{5 * second, written} {
		f := newFleet("a", "b")
		f.Roster.Through = 100 * second
		run := func(id format.ProcessID, host string, ahead, from int64) {
			report := born(id, host, from-second+1, from-1)
			f.say(host, 1, from-second)
			for now := from; now <= 30*second; now += second {
				s, mono := f.say(host, now-second, now, report), now-ahead
				s.Clocks = clockbounds.Report{Kernel: 1, Drained: mono, Exchanges: []clockbounds.Exchange{{
					Asker: clockbounds.Name(host, 1), Peer: 5, Asked: mono - second/2, Read: mono - second/2 + 50, Answered: mono - second/2 + 100, At: now,
				}}}
				s.Clocks.Events.Add(mono-second+1, now-second+1)
				s.Clocks.Events.Add(mono-1, now-1)
				report = idle(report)
			}
		}
		run(7, "a", 0, 2*second)
		run(8, "b", 4*second, firstRuns)
		verdict := f.judge(0)
		state, end := verdict.Span(7*second, cut).State, verdict.End(cut, verdict.Closure(7*second, cut))
		if state == seal.Sealed && end.Through < written {
			t.Errorf("b first runs a process at %d s: the cut is sealed, with logs only through %d µs", firstRuns/second, end.Through)
		}
	}
}

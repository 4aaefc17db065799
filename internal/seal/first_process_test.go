package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// Host b's stamps are 4 s ahead, so what it stamps at 11 s can be read on host a at 7 s. A cut at 8 s needs b's log that far,
// whenever its first process began, and is open until that is stored.
func TestACutAwaitsAHostsFirstProcess(t *testing.T) {
	const cut, written = 8 * second, 11 * second
	for name, c := range map[string]struct {
		measured, firstRuns, stored int64 // of host b
		want                        seal.State
	}{
		"it ran before the cut":          {second, 5 * second, 30 * second, seal.Sealed},
		"it begins after the cut":        {second, written, 30 * second, seal.Sealed},
		"so does the host's clock":       {10 * second, written, 30 * second, seal.Sealed},
		"only the idle time is stored":   {second, written, 10 * second, seal.Open},
		"the host stays idle throughout": {second, 31 * second, 30 * second, seal.Sealed},
	} {
		f := newFleet("a", "b")
		f.Roster.Through = 100 * second
		run := func(id format.ProcessID, host string, ahead, measured, from, through int64) {
			report := born(id, host, from-second+1, from-1)
			f.say(host, 1, measured)
			for now := measured + second; now <= through; now += second {
				s, mono := f.say(host, now-second, now), now-ahead+10*second
				s.Statement = format.Statement{Inventory: "self", Since: s.Since, Through: s.Time}
				s.Clocks = clockbounds.Report{Kernel: 1, Drained: mono, Exchanges: []clockbounds.Exchange{{
					Asker: clockbounds.Name(host, 1), Peer: 5, Asked: mono - second/2, Read: mono - second/2 + 50, Answered: mono - second/2 + 100, At: now - ahead,
				}}}
				if now >= from {
					s.Reports, report = []format.Report{report}, idle(report)
					s.Clocks.Events.Add(mono-second+1, now-second+1)
					s.Clocks.Events.Add(mono-1, now-1)
				}
			}
		}
		run(7, "a", 0, second, 2*second, 30*second)
		run(8, "b", 4*second, c.measured, c.firstRuns, c.stored)
		verdict := f.judge(0)
		state, end := verdict.Span(7*second, cut).State, verdict.End(cut, verdict.Closure(7*second, cut))
		if state != c.want || state == seal.Sealed && c.firstRuns <= written && end.Through < written {
			t.Errorf("%s: the cut is %v, with logs through %d µs", name, state, end.Through)
		}
	}
}

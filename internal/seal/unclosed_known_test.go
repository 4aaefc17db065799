//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// Host b makes its last exchange in its fifth second. See journal/bugs/O9-sealed-with-no-watermark.md.
func TestKnownIssueTimeIsSealedWithNoWatermarkAfterTwoMinutes(t *testing.T) {
	f := newFleet("a", "b")
	f.Roster.Through = 200 * second
	for i, host := range []string{"a", "b"} {
		report := born(format.ProcessID(7+i), host, 400, 410)
		for now := int64(second); now <= 140*second; now += second {
			s := f.say(host, max(1, now-second), now, report)
			s.Clocks = clockbounds.Report{Kernel: 1, Drained: now}
			if host == "a" || now <= 5*second {
				s.Clocks.Exchanges = []clockbounds.Exchange{{Asker: clockbounds.Name(host, 1), Peer: 5, Asked: now - 200, Read: now - 150, Answered: now - 100, At: now}}
			}
			s.Clocks.Events.Add(now-1, now-1)
			report = idle(report)
		}
	}
	if f.judge(0).Span(9*second, 10*second).State == seal.Sealed {
		t.Error("the time is sealed, and no watermark closes it")
	}
}

//go:build knownissues

package clockbounds_test

import "testing"

// wantOrdered demands that a cause which takes some µs, either way between two hosts, is placed before its effect.
func (f *fleet) wantOrdered(t *testing.T, a, b *node, at, takes int64) {
	evidence, _ := f.run()
	estimate := evidence.Graph().Estimate()
	time := func(n *node, at int64) int64 { return estimate.Scale(n.id()).Time(n.read(at)) }
	if early := max(time(a, at)-time(b, at+takes), time(b, at)-time(a, at+takes)); early >= 0 {
		t.Errorf("an effect is placed %d µs before its cause", early)
	}
}

// See journal/bugs/O16-cause-outside-the-record.md.
func TestKnownIssueACauseThatIsFasterThanTheExchangesIsMisplaced(t *testing.T) {
	f := newFleet(1, 0)
	f.delays = [3][3]int64{{60, 40_000, 40_000}, {1000, 60, 1000}, {1000, 1000, 60}}
	f.wantOrdered(t, f.hosts[0], f.hosts[2], began+10*second, 2000)
}

package clockbounds_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
)

// One clock jumps by 50 µs to 3 s, while it is connected or cut off. Every two events must be placed to within the
// resolution, unless one is in a blind time. And only that host may have one, close to its jump or its silence.
func TestAnEstimateIsAsAccurateAsItSays(t *testing.T) {
	const from, to = began + 4*second, began + lasts - second
	for seed := range uint64(48) {
		f := newFleet(seed, 2e-6)
		if seed%2 == 0 { // the clusters are close, so the resolution is fine
			f.delays = [3][3]int64{{60, 90, 70}, {80, 60, 100}, {60, 120, 60}}
		}
		faulty := f.hosts[0]
		faulty.jumpAt, faulty.jump = began+7*second+f.Int64N(second), []int64{0, 50, 2000, 9000, 200_000, 3 * second}[seed/2%6]
		trouble := [2]int64{faulty.jumpAt, faulty.jumpAt}
		if seed >= 24 {
			faulty.silent = [2]int64{began + 6*second, began + 8*second + f.Int64N(4*second)}
			trouble = faulty.silent
		}
		evidence, hosts := f.run()
		estimate := evidence.Graph().Estimate()
		accuracy := estimate.Accuracy(hosts, from, to)
		for _, b := range accuracy.Blind {
			if b.Host.Name != faulty.name || b.From < trouble[0]-3*second || b.To > trouble[1]+8*second || faulty.jump == 0 && seed < 24 {
				t.Errorf("seed %d: %s is called blind from %d to %d µs", seed, b.Host.Name, b.From-began, b.To-began)
			}
		}
		for _, e := range faulty.events {
			blind := slices.ContainsFunc(accuracy.Blind, func(b clockbounds.Blind) bool { return b.From <= e.stamp && e.stamp <= b.To })
			for _, other := range f.hosts[1:] {
				apart := estimate.Scale(faulty.id()).Time(e.reading) - estimate.Scale(other.id()).Time(other.read(e.when))
				if !blind && from <= e.stamp && e.stamp <= to && max(apart, -apart) > accuracy.Resolution {
					t.Fatalf("seed %d: %d µs in, an event is misplaced by %d µs, and the accuracy is %+v", seed, e.when-began, apart, accuracy)
				}
			}
		}
	}
}

func TestClustersThatAreCutOffFromEachOtherAreBlind(t *testing.T) {
	var evidence clockbounds.Evidence
	var hosts []clockbounds.Host
	for i, name := range []string{"a", "b"} {
		host, recorder := &node{name: name}, clockbounds.ID(i+1)
		for at := int64(began); at < began+lasts; at += second / 2 {
			exchange := clockbounds.Exchange{Asker: host.id(), Peer: recorder, Asked: at, Read: at + 100, Answered: at + 200, At: at}
			report := clockbounds.Report{Kernel: 1, Drained: at, Exchanges: []clockbounds.Exchange{exchange}}
			if exchange.Asker, exchange.Peer = recorder, 3-recorder; at < began+8*second {
				report.Exchanges = append(report.Exchanges, exchange)
			}
			report.Events.Add(at, at)
			evidence.Add(clockbounds.Promise{Host: host.host(), Since: at - second/2, Time: at}, report)
		}
		hosts = append(hosts, evidence.Hosts(host.host(), began+lasts, false)...)
	}
	estimate := evidence.Graph().Estimate()
	joined, apart := estimate.Accuracy(hosts, began+4*second, began+7*second), estimate.Accuracy(hosts, began+14*second, began+17*second)
	if len(joined.Blind) != 0 || joined.Resolution == 0 || len(apart.Blind) != 1 {
		t.Errorf("the accuracy is %+v while the recorders exchange, and %+v later", joined, apart)
	}
}

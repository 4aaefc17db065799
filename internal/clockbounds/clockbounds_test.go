package clockbounds_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/hostid"
)

const (
	second = 1_000_000
	began  = 1_800_000_000 * second // the true time
	lasts  = 20 * second
)

// A node has a monotonic clock that drifts, and may jump once.
type node struct {
	name         string
	cluster      int
	origin       int64
	drift        float64
	jumpAt, jump int64
	lead         int64 // of its stamps over the true time
	silent       [2]int64
	events       []event
}

type event struct{ when, reading, stamp int64 }

func (n *node) id() clockbounds.ID { return clockbounds.Name(n.name, 1) }

func (n *node) host() hostid.ID { return hostid.ID{Name: n.name} }

func (n *node) read(t int64) int64 {
	reading := n.origin + t - began + int64(n.drift*float64(t-began))
	if n.jumpAt != 0 && t >= n.jumpAt {
		reading += n.jump
	}
	return reading
}

// A fleet has three clusters, each of three recorders and two hosts. Its links are slower one way than the other.
type fleet struct {
	*rand.Rand
	hosts, recorders []*node
	delays           [3][3]int64         // the least, by cluster
	steering         func(t int64) int64 // how far the fleet's time is from the true time
}

func newFleet(seed uint64, drift float64) *fleet {
	f := &fleet{Rand: rand.New(rand.NewPCG(seed, 0)), steering: func(int64) int64 { return 0 }}
	for cluster := range 3 {
		for i := range 5 {
			n := &node{name: fmt.Sprint(cluster, "-", i), cluster: cluster, origin: 1 + f.Int64N(1e12), drift: drift * (2*f.Float64() - 1), lead: f.Int64N(3000)}
			if i < 3 {
				f.recorders = append(f.recorders, n)
			} else {
				f.hosts = append(f.hosts, n)
			}
		}
		for other := range 3 {
			if f.delays[cluster][other] = 20_000 + f.Int64N(30_000); other == cluster {
				f.delays[cluster][other] = 60
			}
		}
	}
	return f
}

func (f *fleet) delay(from, to *node) int64 {
	return f.delays[from.cluster][to.cluster] + int64(f.ExpFloat64()*40)
}

// run returns the evidence of the fleet's summaries.
func (f *fleet) run() (*clockbounds.Evidence, []clockbounds.Host) {
	var exchanges []clockbounds.Exchange
	for _, asker := range slices.Concat(f.hosts, f.recorders) {
		for _, peer := range f.recorders {
			if asker == peer || asker.cluster != peer.cluster && slices.Contains(f.hosts, asker) {
				continue
			}
			for t := began + f.Int64N(250_000); t < began+lasts; t += 250_000 {
				there := t + f.delay(asker, peer)
				back := there + f.delay(peer, asker)
				if t < asker.silent[0] || t > asker.silent[1] {
					exchanges = append(exchanges, clockbounds.Exchange{
						Asker: asker.id(), Peer: peer.id(), Asked: asker.read(t), Read: peer.read(there), Answered: asker.read(back), At: back + f.steering(back),
					})
				}
			}
		}
	}
	evidence := new(clockbounds.Evidence)
	var hosts []clockbounds.Host
	for _, h := range f.hosts {
		for since := int64(began); since < began+lasts; since += 2 * second {
			report := clockbounds.Report{Kernel: 1, Drained: h.read(since + 2*second), Exchanges: exchanges}
			for t := since + f.Int64N(50_000); t < since+2*second; t += 1 + f.Int64N(50_000) {
				e := event{t, h.read(t) &^ 3, t + h.lead}
				h.events = append(h.events, e)
				report.Events.Add(e.reading, e.stamp)
			}
			evidence.Add(clockbounds.Promise{Host: hostid.ID{Name: h.name}, Since: since + h.lead, Time: since + 2*second + h.lead - 1}, report)
			exchanges = nil
		}
		hosts = append(hosts, evidence.Hosts(hostid.ID{Name: h.name}, began+lasts/2, false)...)
	}
	return evidence, hosts
}

func TestACauseThatIsNoFasterThanTheExchangesIsOrdered(t *testing.T) {
	for seed := range uint64(12) {
		drift := []float64{0, 5e-6, 400e-6}[seed%3]
		f := newFleet(seed, drift)
		evidence, _ := f.run()
		estimate := evidence.Graph().Estimate()
		for range 2000 {
			from, to := f.hosts[f.IntN(6)], f.hosts[f.IntN(6)]
			sent := began + 5*second + f.Int64N(lasts-5*second)
			// The exchanges go by way of recorders, and their fastest is a little over the least delay.
			received := sent + f.delays[from.cluster][to.cluster] + 300
			if a, b := estimate.Scale(from.id()).Time(from.read(sent)), estimate.Scale(to.id()).Time(to.read(received)); a >= b {
				t.Fatalf("seed %d: a message from %s to %s arrives %d µs before it is sent", seed, from.name, to.name, a-b)
			}
		}
	}
}

// The hosts of one cluster must agree closely, however far that is from the others and however lopsided its links.
func TestTheHostsOfAClusterAgreeToWithinTheirJitter(t *testing.T) {
	for seed := range uint64(8) {
		f := newFleet(seed, 2e-6)
		evidence, _ := f.run()
		estimate := evidence.Graph().Estimate()
		for at := int64(began + 5*second); at < began+lasts; at += 77_777 {
			for i := 0; i < 6; i += 2 {
				a, b := f.hosts[i], f.hosts[i+1]
				apart := estimate.Scale(a.id()).Time(a.read(at)) - estimate.Scale(b.id()).Time(b.read(at))
				if max(apart, -apart) > 40 {
					t.Fatalf("seed %d: %s and %s are %d µs apart", seed, a.name, b.name, apart)
				}
			}
		}
	}
}

func TestSteeringTheFleetsTimeMisplacesNoClock(t *testing.T) {
	for name, steering := range map[string]func(int64) int64{
		"by steps": func(at int64) int64 { return (at - began) / (6 * second) % 2 * -200_000 },
		"steadily": func(at int64) int64 { return (at - began) / -200 },
	} {
		f := newFleet(1, 0)
		f.steering = steering
		a, b := f.hosts[0], f.hosts[1]
		b.silent = [2]int64{began, began + 3*second} // it joins late
		evidence, _ := f.run()
		estimate := evidence.Graph().Estimate()
		time := func(n *node, at int64) int64 { return estimate.Scale(n.id()).Time(n.read(at)) }
		for at := b.silent[1]; at < began+lasts; at += 10_000 {
			if time(a, at) >= time(b, at+300) || time(b, at) >= time(a, at+300) {
				t.Errorf("%s: %d µs in, two events that are 300 µs apart are out of order", name, at-began)
				break
			}
		}
	}
}

func TestAClockThatJumpsMisplacesNoOther(t *testing.T) {
	f := newFleet(1, 0)
	f.hosts[2].jumpAt, f.hosts[2].jump = began+10*second, 3*second
	evidence, _ := f.run()
	estimate, a, b := evidence.Graph().Estimate(), f.hosts[3], f.hosts[0]
	for at := int64(began + 5*second); at < began+lasts; at += 10_000 {
		for _, way := range [][2]*node{{a, b}, {b, a}} {
			received := at + f.delays[way[0].cluster][way[1].cluster] + 300
			if estimate.Scale(way[0].id()).Time(way[0].read(at)) >= estimate.Scale(way[1].id()).Time(way[1].read(received)) {
				t.Fatalf("%d µs in, a message from %s arrives before it is sent", at-began, way[0].name)
			}
		}
	}
}

func TestAClockThatJumpsIsMisplacedOnlyBetweenTwoExchanges(t *testing.T) {
	for _, jump := range []int64{200_000, 40 * second} {
		f := newFleet(1, 0)
		a, b := f.hosts[2], f.hosts[3]
		a.jumpAt, a.jump = began+10*second, jump
		evidence, _ := f.run()
		estimate := evidence.Graph().Estimate()
		for at := int64(began + 5*second); at < began+lasts; at += 10_000 {
			apart := estimate.Scale(a.id()).Time(a.read(at)) - estimate.Scale(b.id()).Time(b.read(at))
			near := max(at-a.jumpAt, a.jumpAt-at) < 250_000
			if apart = max(apart, -apart); apart > 250_000 || !near && apart > 500 {
				t.Fatalf("%d µs after a jump of %d µs, the clock is misplaced by %d µs", at-a.jumpAt, jump, apart)
			}
		}
	}
}

// Windows that end at different times must place an event alike.
func TestAnEstimateDependsOnNoLaterExchange(t *testing.T) {
	const cut = began + 11*second + 123_456
	var all, early []clockbounds.Exchange
	rng := rand.New(rand.NewPCG(1, 1))
	for at := int64(began); at < began+lasts; at += 250_000 {
		e := clockbounds.Exchange{Asker: 1, Peer: 2, Asked: at - began, Read: at - began + 5000 + rng.Int64N(100), Answered: at - began + 200, At: at + 200}
		if all = append(all, e); e.At <= cut {
			early = append(early, e)
		}
	}
	for id := range clockbounds.ID(2) {
		a, b := clockbounds.NewGraph(all).Estimate().Scale(id+1), clockbounds.NewGraph(early).Estimate().Scale(id+1)
		for reading := int64(second); a.Time(reading) <= cut; reading += 1000 {
			if a.Time(reading) != b.Time(reading) {
				t.Fatalf("reading %d is at %d, or at %d", reading, a.Time(reading), b.Time(reading))
			}
		}
	}
}

// A closed cut has the first exchange after it, and may have no later one.
func TestAnEstimateNearAJumpDependsOnlyOnTheNextExchange(t *testing.T) {
	for _, silence := range []int64{0, 7 * second} {
		jumper := &node{origin: 1, jumpAt: began + 6*second + 100_000, jump: 1_300_000}
		var all []clockbounds.Exchange
		for at := int64(began); at < began+lasts; at += 250_000 {
			all = append(all, clockbounds.Exchange{Asker: 3, Peer: 2, Asked: at, Read: at + 100, Answered: at + 200, At: at + 200})
			if at < jumper.jumpAt || at >= jumper.jumpAt+silence {
				all = append(all, clockbounds.Exchange{Asker: 1, Peer: 2, Asked: jumper.read(at), Read: at + 100, Answered: jumper.read(at + 200), At: at + 200})
			}
		}
		whole := clockbounds.NewGraph(all).Estimate().Scale(1)
		for i, last := range all {
			if last.Asker != 1 || last.At < began+2*second {
				continue
			}
			early := clockbounds.NewGraph(all[:i+1]).Estimate().Scale(1)
			for reading := int64(second); reading < last.Asked; reading += 10_000 {
				if apart := whole.Time(reading) - early.Time(reading); max(apart, -apart) > 1 {
					t.Fatalf("with the exchanges of the first %d µs, reading %d is placed %d µs from where it is with all", last.At-began, reading, apart)
				}
			}
		}
	}
}

func TestWatermarksHoldWhateverTheClocksDo(t *testing.T) {
	for seed := range uint64(12) {
		f := newFleet(seed, 0.2)
		faulty := seed%2 == 1
		if faulty {
			f.hosts[0].lead, f.hosts[1].lead = 4*second, -3*second
			f.hosts[2].jumpAt, f.hosts[2].jump = began+7*second, 3600*second
			f.hosts[3].silent = [2]int64{began + 9*second, began + 13*second}
		} else {
			f = newFleet(seed, 50e-6)
		}
		evidence, hosts := f.run()
		marks := evidence.Graph().Prover(hosts).Watermarks(began, began+lasts)
		for _, w := range marks {
			lastBefore, firstAfter := int64(0), int64(clockbounds.Never)
			for _, h := range f.hosts {
				for _, e := range h.events {
					if e.stamp <= w.Before {
						lastBefore = max(lastBefore, e.when)
					}
					if e.stamp > w.After {
						firstAfter = min(firstAfter, e.when)
					}
				}
			}
			if lastBefore >= firstAfter {
				t.Fatalf("seed %d: %+v is false by %d µs", seed, w, lastBefore-firstAfter)
			}
		}
		width := marks.Width(began+5*second, began+8*second)
		if t.Logf("seed %d: %d watermarks, %d µs wide", seed, len(marks), width); !faulty && width > second || faulty && (width < 7*second || width > 12*second) {
			t.Errorf("seed %d: the intervals are %d µs wide", seed, width)
		}
	}
}

func TestACutAwaitsAHostThatHasMadeNoExchangeSince(t *testing.T) {
	f := newFleet(1, 0)
	f.hosts[4].silent = [2]int64{began + 10*second, began + 2*lasts}
	evidence, hosts := f.run()
	prover := evidence.Graph().Prover(hosts)
	if closed := prover.Watermarks(began, began+8*second).Latest(began + 8*second); closed > began+9*second {
		t.Errorf("a cut before the silence is closed only %d µs later", closed-began-8*second)
	}
	const cut = began + 12*second
	if closed := prover.Watermarks(began, cut).Latest(cut); closed != clockbounds.Never || !slices.Equal(prover.Awaited(cut), []hostid.ID{{Name: f.hosts[4].name}}) {
		t.Errorf("a cut in the silence is closed at %d, and awaits %v", closed, prover.Awaited(cut))
	}
}

// BenchmarkLargeFleet has 999 hosts in three clusters, and 20 s of their exchanges.
func BenchmarkLargeFleet(b *testing.B) {
	f := newFleet(1, 5e-6)
	for i := len(f.hosts); i < 999; i++ {
		f.hosts = append(f.hosts, &node{name: fmt.Sprint("host-", i), cluster: i % 3, origin: 1 + f.Int64N(1e12)})
	}
	evidence, hosts := f.run()
	graph := evidence.Graph()
	for name, work := range map[string]func(){
		"graph":      func() { evidence.Graph() },
		"closed":     func() { graph.Prover(hosts).Closed() },
		"estimate":   func() { graph.Estimate() },
		"watermarks": func() { graph.Prover(hosts).Watermarks(began, began+lasts) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

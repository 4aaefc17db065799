package fleet

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const gossipers = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 40ms}]
hosts: [{name: h0, cluster: us, clock_offset: -100ms}, {name: h1, cluster: eu, clock_offset: 100ms}]
processes:
`

// The services keep vector clocks of their own and print them, so the truth here is not taken from any log.
func TestWhyAgreesWithTheServicesOwnVectorClocks(t *testing.T) {
	t.Parallel()
	f, ip, topology := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1", gossipers
	var addresses []string
	for i := range 6 {
		addresses = append(addresses, fmt.Sprintf(`"%s:%d"`, ip, 7000+i))
	}
	for i := range addresses {
		topology += fmt.Sprintf("  - {name: p%d, host: h%d, command: [%s, \"%d\", %s]}\n", i, i%2, program("gossip"), i, strings.Join(addresses, ", "))
	}
	f.start(topology)
	// A datagram for a peer that is not yet listening goes untagged, and counts as from outside.
	for _, n := range f.services() {
		f.eventually(n.Name+" is listening", func() bool { return f.read(n.Stdout) != "" })
	}
	time.Sleep(4 * time.Second)
	w := f.pull(next(6 * time.Second))
	f.down()

	type event struct {
		ID, Kind, Text string
		Time           time.Time
		clock          []int
	}
	// At a window's edges, some of what could join two events is rightly unknown.
	events := slices.DeleteFunc(list[event](f, f.ok("events", w.path, "--kind", "output")), func(e event) bool {
		return e.Time.Before(w.From.Add(blur)) || e.Time.After(w.To.Add(-blur))
	})
	for i := range events {
		f.must(json.Unmarshal([]byte(events[i].Text), &events[i].clock))
	}
	before := func(a, b event) bool {
		return slices.EqualFunc(a.clock, b.clock, func(x, y int) bool { return x <= y })
	}
	for i, a := range events {
		for _, b := range events[:i] {
			if before(a, b) {
				t.Fatalf("%s happened before %s, and is listed after it", a.ID, b.ID)
			}
		}
	}

	seen := map[string]int{}
	for range 400 {
		i := rand.N(len(events))
		a, b := events[i], events[min(max(i+int(rand.NormFloat64()*50), 0), len(events)-1)]
		want := "concurrent"
		switch {
		case a.ID == b.ID:
			continue
		case before(a, b):
			want = "before"
		case before(b, a):
			want = "after"
		}
		answer := f.ok("why", w.path, a.ID, b.ID)
		got := one[struct {
			Relation string
			Chain    []event
		}](f, answer)
		if got.Relation != want || (len(got.Chain) == 0) != (want == "concurrent") {
			t.Fatalf("clocks %v and %v are %s, but %v", a.clock, b.clock, want, answer)
		}
		seen[want]++
	}
	if t.Log(len(events), "events;", seen); len(seen) < 3 {
		t.Error("some relation was never sampled")
	}
}

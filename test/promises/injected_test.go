package promises

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// Here alone the faults are Reprise's own. Each must show in what the witnesses printed live, and be
// an event; the audit then proves that a replay prints the same.
func TestInjectedFaultsReproduce(t *testing.T) {
	f := up(t, recorded, nil)
	f.checkInjected(f.load(recorded), f.awaitWhole)
}

// Faults do the same at the messages level, and to calls that pass through a proxy.
func TestInjectedFaultsAtTheMessagesLevel(t *testing.T) {
	onlyIfLong(t, "it repeats a test")
	f := up(t, recorded, nil)
	f.order("messages", "*")
	f.checkInjected(f.load(recorded, f.withProxies()...), func() []span {
		f.order("auto", "*")
		return f.awaitSealing()
	}, "--partial")
}

func (f *fleet) checkInjected(c *client, settle func() []span, pullFlags ...string) {
	const delay = 300 * time.Millisecond
	t, w := f.T, f.watch()
	c.rate.Store(2 * usualRate)
	time.Sleep(epoch)
	lasts := (3 * epoch).String()
	faults := []object{
		{"kind": "delay", "from": "us-1a", "to": "us-1b", "by": delay.String(), "for": lasts},
		{"kind": "drop", "from": "us-2a", "to": "us-1a", "probability": 0.3, "for": lasts},
		{"kind": "duplicate", "from": "us-1b", "to": "us-2a", "for": lasts},
		{"kind": "error", "from": "eu-1a", "to": "us-*", "for": lasts},
		{"kind": "reset", "from": "us-1?", "to": "eu-1a", "probability": 0.3, "for": lasts},
		{"kind": "partition", "between": []string{"us", "ap"}, "after": "2s", "for": "3s"},
		{"kind": "crash", "process": "eu-1b", "after": "4s"},
		{"kind": "pause", "process": "ap-1a", "after": "6s", "by": "2s"},
		{"kind": "clock", "process": "us-2a", "by": "-1h", "for": lasts},
	}
	applied := now().Truncate(time.Microsecond)
	if o := f.ask("fault", "apply", f.write("faults.yaml", object{"faults": faults})); o.code != 0 {
		t.Fatal(o)
	}
	inForce := span{From: now(), To: applied.Add(3 * epoch)}
	time.Sleep(3 * epoch)
	spans := settle()

	live := f.readTruth()
	got := map[string][]fact.Fact{} // by message
	for _, witness := range live {
		for _, said := range witness.facts {
			if said.Did == "got" {
				got[said.Message] = append(got[said.Message], said)
			}
		}
	}
	delayed := 0
	for _, sent := range live["us-1a"].facts {
		if arrivals := got[sent.Message]; sent.Did == "sent" && arrivals != nil && arrivals[0].Name == "us-1b" {
			journey := span{From: wall(sent.At), To: wall(arrivals[0].At)}
			if delayed++; inForce.covers(journey) && journey.length() < delay {
				t.Errorf("NO FAULT: %s took only %v", sent.Message, journey.length())
			}
		}
	}
	parted := span{From: inForce.From.Add(2 * time.Second), To: applied.Add(5 * time.Second)}.widened(-margin)
	for name, witness := range live {
		for _, sent := range witness.facts {
			for _, arrival := range got[sent.Message] {
				between := name[:2] + arrival.Name[:2]
				if sent.Did == "sent" && (between == "usap" || between == "apus") && arrival.Clock.Knows(sent.ID) &&
					parted.covers(span{From: wall(sent.At), To: wall(arrival.At)}) {
					t.Errorf("NO FAULT: %s crossed the partition, from %v to %v", sent.Message, sent.ID, arrival.ID)
				}
			}
		}
	}
	some := func(name string, holds func(fact.Fact) bool) bool {
		return slices.ContainsFunc(live[name].facts, holds)
	}
	for effect, seen := range map[string]bool{
		"a delay":     delayed > 0,
		"a duplicate": some("us-2a", func(said fact.Fact) bool { return len(got[said.Message]) > 1 }),
		"an error":    some("eu-1a", func(said fact.Fact) bool { return said.Did == "failed" && inForce.holds(wall(said.At)) }),
		"a crash":     some("eu-1b", func(said fact.Fact) bool { return said.Did == "began" && wall(said.At).After(applied) }),
	} {
		if !seen {
			t.Errorf("NO FAULT: no witness tells of %s", effect)
		}
	}

	whole, o := f.pull(span{From: spans[0].From, To: spans[len(spans)-1].To}, pullFlags...)
	if o.code != 0 {
		t.Fatalf("LOST: %v", o)
	}
	fired := list[struct{ Detail string }](t, run("events", whole.dir, "--kind", "fault"))
	for _, fault := range faults {
		if !slices.ContainsFunc(fired, func(e struct{ Detail string }) bool { return strings.HasPrefix(e.Detail, fault["kind"].(string)) }) {
			t.Errorf("NO FAULT: none of the %d fault events is a %s", len(fired), fault["kind"])
		}
	}
	f.count("fault events", len(fired))
	f.auditAll(spans, w, c)
}

// A disk fault fails writes while it is in force, and only then. Its window replays like any other.
func TestDiskFaultReproduces(t *testing.T) {
	onlyIfLong(t, "Reprise's own tests cover it")
	const victim = "us-2a"
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch)
	fault := object{"kind": "disk", "process": victim, "error": "ENOSPC", "for": "5m"}
	for _, step := range []struct {
		command []string
		fails   bool
	}{
		{[]string{"fault", "list"}, false},
		{[]string{"fault", "apply", f.write("faults.yaml", object{"faults": []object{fault}})}, true},
		{[]string{"fault", "clear"}, false},
	} {
		if o := f.ask(step.command...); o.code != 0 {
			t.Fatal(o)
		}
		time.Sleep(epoch)
		_, err := post(http.DefaultClient, fact.Message{ID: "after-" + step.command[1], Save: true, Route: []fact.Hop{{Witness: f.address(victim)}}})
		if step.fails != (err != nil) || err != nil && !strings.Contains(err.Error(), "no space") {
			t.Errorf("WRONG FAULT: after %v, a write gives %v", step.command, err)
		}
	}
	f.auditAll(f.awaitWhole(), w, c)
}

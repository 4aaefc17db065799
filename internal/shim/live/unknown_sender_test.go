package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

const (
	farFlow, farListener = 2, 4
	farRule              = 9
)

// newFar is newFaulted for a connection that has just been accepted from another machine, whose client the rule names.
func newFar(t *testing.T, rule abi.Rule) faulted {
	f := newFaulted(t, syscall.SOCK_STREAM, rule)
	rule.ID, rule.From, rule.Odds, rule.Until = farRule, abi.NameOf("booking"), abi.Certain, 1<<62
	f.faults.Load([]abi.Rule{rule})
	s, flow := f.socket, f.newFlow(farFlow)
	s.remote, s.distant, s.listenerID, flow.accepted = *f.address(farIP, 1), true, farListener, f.clock.mono
	s.attach(flow)
	f.send("request")
	return f
}

func (f faulted) bookingsHello(since int64) tag.Message {
	m := helloAt(farFlow, since)
	m.Hello.Name, m.Hello.Host = abi.NameOf("booking"), host().ID+1
	return m
}

func (f faulted) dials(ip uint64) {
	f.take(ip, tag.Message{Kind: tag.Dialling, Flow: farListener, Hello: tag.Hello{Conn: farFlow, Since: f.present()}})
}

func TestAPartitionHoldsBytesWhoseHelloIsUnproven(t *testing.T) {
	f := newFar(t, abi.Rule{Kind: abi.Partition})
	f.born = f.clock.mono
	f.take(farIP, f.bookingsHello(f.present()))
	if x, passes := f.judge(); !f.socket.unproven() || passes || x.record.Kind != abi.Fault {
		t.Errorf("unproven is %v, and the read passes: %v", f.socket.unproven(), passes)
	}
}

func TestAPartitionHoldsBytesWhoseHelloIsDue(t *testing.T) {
	f := newFar(t, abi.Rule{Kind: abi.Partition})
	f.dials(farIP)
	if _, passes := f.judge(); passes {
		t.Error("the read passes before the Hello")
	}
	f.take(farIP, f.bookingsHello(f.present()))
	if x, passes := f.judge(); passes || x.record.Kind != abi.Fault || ring().Ungreeted != 0 {
		t.Errorf("after the Hello the read passes: %v; and rule %d has failed", passes, ring().Ungreeted)
	}
}

func TestAnOutsiderIsNotHeldForAnothersHello(t *testing.T) {
	for name, stage := range map[string]func(faulted){
		"from another machine": func(f faulted) { f.dials(farIP + 1) },
		"that never comes":     func(f faulted) { f.dials(farIP); f.clock.mono += helloPatience },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFar(t, abi.Rule{Kind: abi.Partition})
			stage(f)
			if _, passes := f.judge(); !passes {
				t.Error("the read is held")
			}
		})
	}
}

func TestAFaultFailsIfAHelloComesAfterItsBytes(t *testing.T) {
	for name, c := range map[string]struct {
		dialledAfter int64
		closes       bool
		failed       uint64
	}{"open": {-1000, false, farRule}, "closed": {-1000, true, farRule}, "of a later connection": {1000, true, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newFar(t, abi.Rule{Kind: abi.Partition})
			f.judge()
			if c.closes {
				f.socket.detach()
			}
			if f.take(farIP, f.bookingsHello(f.clock.fleet()+c.dialledAfter)); ring().Ungreeted != c.failed {
				t.Errorf("rule %d has failed", ring().Ungreeted)
			}
		})
	}
}

func TestADelayDoesNotCountTheTimeOnALongLink(t *testing.T) {
	const by, flight = 100_000, 90_000 // µs
	f := newFar(t, abi.Rule{Kind: abi.Delay, By: by})
	write := f.bookingsHello(f.clock.fleet() - 2*flight)
	write.Kind, write.Tag = tag.Write, tag.Tag{Size: uint64(len("request")), Seq: 5, Time: f.clock.fleet() - flight}
	came := f.clock.fleet()
	f.take(farIP, write)
	if _, passes := f.judge(); passes || f.socket.judged < came+by {
		t.Errorf("it is held for %d µs after it came", f.socket.judged-came)
	}
}

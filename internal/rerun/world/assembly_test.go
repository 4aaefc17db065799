package world

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A fuelled actor keeps how many preemption checks it was last given.
type fuelled struct {
	scripted
	checks uint64
}

func (f *fuelled) Follow(_ []byte, checks uint64, _ *[]byte) error {
	f.checks = checks
	return nil
}

// hashing returns a process whose log ends in slices that each took 1.2 ms for two preemption checks, and the last of them.
func hashing(t *testing.T) (*process, abi.Record) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	change, last := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}), abi.Record{}
	for range 10 {
		last = log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 2, Time: b.Now + 1200})
	}
	_, ps := studied(t, b, change)
	return ps[0], last
}

func TestAProcessWhoseLogEndsInAssemblyIsStoppedAtItsNextCheck(t *testing.T) {
	p, last := hashing(t)
	actor := new(fuelled)
	p.actor, p.left = actor, false
	if err := p.follow(&last); err != nil || actor.checks != 1 {
		t.Errorf("it runs on for %d checks: %v", actor.checks, err)
	}
}

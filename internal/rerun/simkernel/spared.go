package simkernel

import (
	"cmp"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// blindSpots say where a fault that names a sender may spare that sender's traffic to one process.
type blindSpots struct {
	sockets  map[links.Socket]bool
	rules    []abi.Rule
	narrowed bool // rules has only those that would treat some recorded sender otherwise than an outside one
}

// arrival is Judge.Arrival for input on a socket, which may have closed. It lists the faults that may have spared that input.
func (p *process) arrival(s *socket, now int64, form faultmatch.Form, from *faultmatch.Party, method []byte) *abi.Rule {
	fired := p.judge.Arrival(now, form, from, method)
	isMissing := from.Name.Size == 0
	if fired != nil || !isMissing && (from != p.world.parties[0] || !p.isUnnamed(s)) {
		return fired
	}
	rules := p.rulesBySender()
	for i := range rules {
		if faultmatch.MayPick(&rules[i], now, form, method) {
			p.assume("the change", fmt.Sprintf("the fault %q spared input that may be from a sender which it names, since nothing named the sender", rules[i].Text.Text()))
		}
	}
	return nil
}

func (p *process) isUnnamed(s *socket) bool {
	if s == nil {
		return false
	}
	o := cmp.Or(s.recorded, s.twin)
	return o != nil && p.blind.sockets[links.SocketOf(p.Process.ID, o.Conn, o.FD)]
}

func (p *process) rulesBySender() []abi.Rule {
	b := &p.blind
	if b.narrowed {
		return b.rules
	}
	b.narrowed, b.rules = true, slices.DeleteFunc(slices.Clone(b.rules), func(rule abi.Rule) bool {
		for _, sender := range p.world.parties {
			if faultmatch.Spares(&rule, sender, &p.judge.Self) {
				return false
			}
		}
		return true
	})
	return b.rules
}

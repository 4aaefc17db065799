package seal

import "reprise.dev/reprise/internal/format"

// blockMissingPrograms blocks the time in which a host's platform ran a program that was meant to be recorded, and was not.
func (v *Verdict) blockMissingPrograms() {
	for _, h := range v.hosts {
		var order []format.MissingProcess
		times := map[format.MissingProcess][]Stretch{}
		for _, s := range h.summaries {
			for _, p := range s.Missing {
				if _, ok := times[p]; !ok {
					order = append(order, p)
				}
				times[p] = append(times[p], Stretches{{From: s.Since + 1, To: s.Time}}.Without(h.unenrolled(s.Incarnation))...)
			}
		}
		for _, p := range order {
			process := format.Process{Name: p.Name, Service: p.Service, Host: h.Name, Cluster: h.Cluster}
			for _, s := range (Stretches{}).With(times[p]...) {
				hole := Hole{Process: process, Hole: format.Hole{From: s.From, To: s.To, Cause: p.Cause}}
				o := obstacle{state: Broken, cause: p.Cause, wait: Wait{Cluster: h.Cluster, Host: h.Name}, hole: hole}
				if p.Name == "" {
					o.reach = reachNobody
				}
				v.block(s.From, s.To, o)
			}
		}
	}
}

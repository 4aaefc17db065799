package catalog

import (
	"cmp"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// An overview is what opening a window needs to know of some time. Its size grows with the processes, and not with their events.
//
// Invariant: an instant's state does not depend on the span that it is judged in. So overviews can be clipped and joined,
// and the result has the gaps and the absent hosts of a verdict on that whole span.
type overview struct {
	seal.Stretch
	Blocks      seal.Blocks
	Missing     []window.Gap
	Inventories []window.Inventory
	Hosts       map[string]seal.Stretches // the time that each has accounted for
	Lives       []life
}

// A life is a process, and the time from its first planned event to its last.
type life struct {
	ID                  format.ProcessID
	Name, Host, Cluster string
	seal.Stretch
}

// overview returns that of a survey which has been planned.
func (s *survey) overview() overview {
	m := s.planned
	o := overview{Stretch: seal.Stretch{From: m.From, To: m.To}, Blocks: s.blocks, Missing: m.Missing, Inventories: m.Inventories, Hosts: s.promised}
	for _, p := range m.Processes {
		o.Lives = append(o.Lives, life{p.ID, p.Name, p.Host, p.Cluster, seal.Stretch{From: p.Segments[0].From, To: p.Segments[len(p.Segments)-1].To}})
	}
	return o
}

func overlap(a, b seal.Stretch) bool { return a.From <= b.To && b.From <= a.To }

// joinOverviews returns a manifest of a span that some overviews cover. Its processes have no segments.
func joinOverviews(all []overview, span seal.Stretch) *window.Manifest {
	hosts, processes := map[string]bool{}, map[format.ProcessID]*window.Process{}
	var blocks seal.Blocks
	var gaps []seal.Gap
	var inventories []*window.Manifest
	for _, o := range all {
		blocks = append(blocks, o.Blocks...)
		for _, g := range o.Missing {
			if g.Overlaps(span.From, span.To) {
				gaps = append(gaps, seal.Gap{
					Process: format.Process{ID: g.ID, Name: g.Process, Host: g.Host, Cluster: g.Cluster}, Level: g.Level, Cause: g.Cause,
					Stretch: seal.Stretch{From: max(g.From.UnixMicro(), span.From), To: min(g.To.UnixMicro(), span.To)},
				})
			}
		}
		for host, promised := range o.Hosts {
			if len(promised.Within(span.From, span.To)) > 0 {
				hosts[host] = true
			}
		}
		for _, l := range o.Lives {
			if overlap(l.Stretch, span) {
				processes[l.ID] = &window.Process{Process: format.Process{ID: l.ID, Name: l.Name, Host: l.Host, Cluster: l.Cluster}}
			}
		}
		inventories = append(inventories, &window.Manifest{From: o.From, To: o.To, Inventories: o.Inventories})
	}
	byName := func(a, b *window.Process) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) }
	m := &window.Manifest{
		From: span.From, To: span.To, Absent: blocks.Lacks(blocks.Span(span.From, span.To)), Missing: reportGaps(seal.JoinGaps(gaps)),
		Inventories: window.JoinInventories(inventories, span.From, span.To, func(host string) bool { return hosts[host] }),
		Processes:   slices.SortedFunc(maps.Values(processes), byName),
	}
	m.Hosts = slices.DeleteFunc(slices.Sorted(maps.Keys(hosts)), func(host string) bool { return slices.Contains(m.Absent, host) })
	return m
}

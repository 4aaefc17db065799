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
	Blocks      []seal.Block
	Missing     []window.Gap
	Hosts       []string
	Inventories []window.Inventory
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
	o := overview{Stretch: seal.Stretch{From: m.From, To: m.To}, Blocks: s.blocks, Missing: m.Missing, Hosts: m.Hosts, Inventories: m.Inventories}
	for _, p := range m.Processes {
		o.Lives = append(o.Lives, life{p.ID, p.Name, p.Host, p.Cluster, seal.Stretch{From: p.Segments[0].From, To: p.Segments[len(p.Segments)-1].To}})
	}
	return o
}

// sealed returns the time that nothing blocks.
func (o *overview) sealed() seal.Stretches {
	var blocked []seal.Stretch
	for _, b := range o.Blocks {
		if !b.Fenced {
			blocked = append(blocked, b.Stretch)
		}
	}
	return seal.Stretches{}.With(blocked...).Around(o.From, o.To)
}

// acceptsBlocks is accepts for the part of an overview that lies within a span. No host may be awaited in it.
func (r Request) acceptsBlocks(blocks []seal.Block, span seal.Stretch) bool {
	return r.Partial || !slices.ContainsFunc(blocks, func(b seal.Block) bool {
		return overlap(b.Stretch, span) && !b.Fenced && (b.Absent == "" || !slices.Contains(r.AcceptAbsent, b.Absent))
	})
}

func overlap(a, b seal.Stretch) bool { return a.From <= b.To && b.From <= a.To }

// joinOverviews returns a manifest of a span that some overviews cover. Its processes have no segments.
func joinOverviews(all []overview, span seal.Stretch) *window.Manifest {
	absent, hosts, processes := map[string]bool{}, map[string]bool{}, map[format.ProcessID]*window.Process{}
	var gaps []seal.Gap
	var inventories []*window.Manifest
	for _, o := range all {
		for _, b := range o.Blocks {
			if b.Absent != "" && overlap(b.Stretch, span) {
				absent[b.Absent] = true
			}
		}
		for _, g := range o.Missing {
			if g.Overlaps(span.From, span.To) {
				gaps = append(gaps, seal.Gap{
					Process: format.Process{ID: g.ID, Name: g.Process, Host: g.Host, Cluster: g.Cluster}, Level: g.Level, Cause: g.Cause,
					Stretch: seal.Stretch{From: max(g.From.UnixMicro(), span.From), To: min(g.To.UnixMicro(), span.To)},
				})
			}
		}
		for _, host := range o.Hosts {
			hosts[host] = true
		}
		for _, l := range o.Lives {
			if overlap(l.Stretch, span) {
				processes[l.ID] = &window.Process{Process: format.Process{ID: l.ID, Name: l.Name, Host: l.Host, Cluster: l.Cluster}}
			}
		}
		inventories = append(inventories, &window.Manifest{From: o.From, To: o.To, Inventories: o.Inventories})
	}
	maps.DeleteFunc(hosts, func(host string, _ bool) bool { return absent[host] })
	byName := func(a, b *window.Process) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) }
	return &window.Manifest{
		From: span.From, To: span.To, Absent: slices.Sorted(maps.Keys(absent)), Missing: reportGaps(seal.JoinGaps(gaps)),
		Hosts: slices.Sorted(maps.Keys(hosts)), Inventories: window.JoinInventories(inventories, span.From, span.To),
		Processes: slices.SortedFunc(maps.Values(processes), byName),
	}
}

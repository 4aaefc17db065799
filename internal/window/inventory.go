package window

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
)

// An Inventory is one of those that a window was sealed against. The window has every service that it listed on its hosts,
// or names that service. It says nothing of any other.
type Inventory struct {
	// Name is as `agent --inventory` took it, or "up" or "record". It is NoInventory for time that 0.7 or an earlier release recorded.
	Name  string   `json:"name"`
	Hosts []string `json:"hosts"`
	// Unreplayable names the processes that it listed as unable to replay.
	Unreplayable []string `json:"unreplayable,omitempty"`
}

// NoInventory stands for that of a host which had none.
const NoInventory = "none"

// inventories gathers them from summaries. Each has its hosts and its unreplayable processes as sets.
type inventories map[string]struct{ hosts, unreplayable map[string]bool }

// add takes in a summary, if it bears on the time from through to.
func (all inventories) add(s *format.Summary, from, to int64) {
	promises, states := s.Since < to && s.Time >= from, s.Statement.Since < to && s.Statement.Through >= from
	if !promises && !states {
		return
	}
	name := cmp.Or(s.Statement.Inventory, NoInventory)
	sets, known := all[name]
	if !known {
		sets.hosts, sets.unreplayable = map[string]bool{}, map[string]bool{}
		all[name] = sets
	}
	sets.hosts[s.Host] = true
	for _, process := range s.Statement.Unreplayable {
		sets.unreplayable[process] = true
	}
}

func (all inventories) list() (list []Inventory) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		list = append(list, Inventory{name, slices.Sorted(maps.Keys(all[name].hosts)), slices.Sorted(maps.Keys(all[name].unreplayable))})
	}
	return list
}

// Sealed reports whether every process is exact throughout the window's time, but for those that are listed as unable to replay.
func (m *Manifest) Sealed() bool {
	isListed := func(g Gap) bool {
		return slices.ContainsFunc(m.Inventories, func(in Inventory) bool {
			return slices.Contains(in.Hosts, g.Host) && slices.Contains(in.Unreplayable, g.Process)
		})
	}
	return len(m.Absent) == 0 && !slices.ContainsFunc(m.Missing, func(g Gap) bool { return !isListed(g) })
}

// DescribeInventories says what a window was sealed against, in whole sentences. Some shortens a list.
func DescribeInventories(all []Inventory, some func([]string) string) string {
	var sources, unreplayable []string
	for _, in := range all {
		sources = append(sources, in.Name+" on "+some(in.Hosts))
		unreplayable = append(unreplayable, in.Unreplayable...)
	}
	text := "Inventories: " + cmp.Or(strings.Join(sources, "; "), NoInventory) + ". Services that they do not list may also have run."
	if len(unreplayable) > 0 {
		text += " Listed as unable to replay: " + some(unreplayable) + "."
	}
	return text
}

package window

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
)

// An Inventory is one of those that a window was sealed against. The window has every service that it listed on its hosts,
// or names that service or that time. It says nothing of any other.
type Inventory struct {
	// Name is as `agent --inventory` took it, or "up" or "record". It is NoInventory for time that 0.7 or an earlier release recorded.
	Name  string   `json:"name"`
	Hosts []string `json:"hosts"`
	// Unreplayable names the services that it listed as unable to replay, and UnreplayableIDs has their processes.
	Unreplayable    []string           `json:"unreplayable,omitempty"`
	UnreplayableIDs []format.ProcessID `json:"unreplayable_ids,omitempty"`
	// Between has the times in which a listed service had no recorded process, and was starting or stopping, or may have run unseen by its platform.
	Between []Interval `json:"between_processes,omitempty"`
	// Unwatched has the times in which one of the Hosts may have run a service that the window neither has nor names: the host
	// was not on the roster, or its platform's record of short lives is gone.
	Unwatched []Interval `json:"unwatched,omitempty"`
}

// An Interval is some time of one service, or of a whole host.
type Interval struct {
	Host    string    `json:"host"`
	Process string    `json:"process,omitempty"`
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
}

// NoInventory stands for that of a host which had none.
const NoInventory = "none"

// inventories gathers them from summaries, by name.
type inventories map[string]*gathered

type gathered struct {
	hosts        map[string]bool
	unreplayable map[format.Unreplayable]bool
	between      []Interval
	unwatched    []Interval
	promised     map[string][]Interval // by host
}

// add takes in a summary, if it bears on the time from through to.
func (all inventories) add(s *format.Summary, from, to int64) {
	promises, states := s.Since < to && s.Time >= from, s.Statement.Since < to && s.Statement.Through >= from
	if !promises && !states {
		return
	}
	name := cmp.Or(s.Statement.Inventory, NoInventory)
	if all[name] == nil {
		all[name] = &gathered{hosts: map[string]bool{}, unreplayable: map[format.Unreplayable]bool{}, promised: map[string][]Interval{}}
	}
	g := all[name]
	g.hosts[s.Host] = true
	for _, u := range s.Statement.Unreplayable {
		g.unreplayable[u] = true
	}
	if promises {
		g.promised[s.Host] = joinIntervals(append(g.promised[s.Host], Interval{Host: s.Host, From: Time(s.Since + 1), To: Time(s.Time)}))
	}
	for _, life := range s.Statement.Allowed {
		switch allowed := (Interval{s.Host, life.Name, Time(max(life.From, from)), Time(min(life.To, to))}); {
		case life.From > to || life.To < from:
		case life.Name == "":
			g.unwatched = append(g.unwatched, allowed)
		default:
			g.between = append(g.between, allowed)
		}
	}
}

// unpromised returns the parts of some time for which no summary of a host speaks, under any inventory.
func (all inventories) unpromised(host string, from, to time.Time) (rest []Interval) {
	var promised []Interval
	for _, g := range all {
		promised = append(promised, g.promised[host]...)
	}
	for _, i := range joinIntervals(promised) {
		if i.From.After(from) {
			rest = append(rest, Interval{Host: host, From: from, To: i.From.Add(-time.Microsecond)})
		}
		from = i.To.Add(time.Microsecond)
	}
	if !from.After(to) {
		rest = append(rest, Interval{Host: host, From: from, To: to})
	}
	return rest
}

// list returns the inventories of the time from through to.
func (all inventories) list(from, to int64) (list []Inventory) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		in := Inventory{Name: name, Hosts: slices.Sorted(maps.Keys(all[name].hosts)), Between: joinIntervals(all[name].between)}
		unwatched := slices.Clone(all[name].unwatched)
		for _, host := range in.Hosts {
			unwatched = append(unwatched, all.unpromised(host, Time(from), Time(to))...)
		}
		in.Unwatched = joinIntervals(unwatched)
		for u := range all[name].unreplayable {
			if in.Unreplayable = append(in.Unreplayable, u.Name); u.ID != 0 {
				in.UnreplayableIDs = append(in.UnreplayableIDs, u.ID)
			}
		}
		slices.Sort(in.Unreplayable)
		slices.Sort(in.UnreplayableIDs)
		in.Unreplayable = slices.Compact(in.Unreplayable)
		list = append(list, in)
	}
	return list
}

// joinIntervals puts intervals in order, and makes one of those of a service that touch.
func joinIntervals(all []Interval) (joined []Interval) {
	whose := func(a, b Interval) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Process, b.Process)) }
	slices.SortFunc(all, func(a, b Interval) int { return cmp.Or(whose(a, b), a.From.Compare(b.From)) })
	for _, next := range all {
		if n := len(joined) - 1; n < 0 || whose(joined[n], next) != 0 || next.From.Sub(joined[n].To) > time.Microsecond {
			joined = append(joined, next)
		} else if next.To.After(joined[n].To) {
			joined[n].To = next.To
		}
	}
	return joined
}

// Sealed reports whether every process is exact throughout the window's time, but for those that are listed as unable to replay.
func (m *Manifest) Sealed() bool {
	counts := func(g Gap) bool {
		return !slices.ContainsFunc(m.Inventories, func(in Inventory) bool { return slices.Contains(in.UnreplayableIDs, g.ID) })
	}
	return len(m.Absent) == 0 && !slices.ContainsFunc(m.Missing, counts)
}

// DescribeInventories says what a window was sealed against, in whole sentences. Some shortens a list.
func DescribeInventories(all []Inventory, some func([]string) string) string {
	const layout = "15:04:05.000"
	var sources, unreplayable, between, unwatched []string
	for _, in := range all {
		sources = append(sources, in.Name+" on "+some(in.Hosts))
		unreplayable = append(unreplayable, in.Unreplayable...)
		for _, i := range in.Between {
			between = append(between, fmt.Sprintf("%s from %s to %s", i.Process, i.From.Format(layout), i.To.Format(layout)))
		}
		for _, i := range in.Unwatched {
			unwatched = append(unwatched, fmt.Sprintf("%s from %s to %s", i.Host, i.From.Format(layout), i.To.Format(layout)))
		}
	}
	text := "Inventories: " + cmp.Or(strings.Join(sources, "; "), NoInventory) + ". Services that they do not list may also have run."
	if len(unreplayable) > 0 {
		text += " Listed as unable to replay: " + some(unreplayable) + "."
	}
	if len(between) > 0 {
		text += " Ran, or may have run, with no recorded process: " + some(between) + "."
	}
	if len(unwatched) > 0 {
		text += " Not watched throughout: " + some(unwatched) + "."
	}
	return text
}

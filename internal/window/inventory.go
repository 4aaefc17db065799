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
	// was not on the roster, its platform's record of short lives is gone, or its statement is.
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
	missing      []Interval
	promised     map[string][]Interval // by host
	stated       map[string][]Interval // likewise
}

// add takes in a summary, if it bears on the time from through to.
func (all inventories) add(s *format.Summary, from, to int64) {
	promises, states := s.Since < to && s.Time >= from, s.Statement.Since < to && s.Statement.Through >= from
	if !promises && !states {
		return
	}
	name := cmp.Or(s.Statement.Inventory, NoInventory)
	if all[name] == nil {
		all[name] = &gathered{hosts: map[string]bool{}, unreplayable: map[format.Unreplayable]bool{}, promised: map[string][]Interval{}, stated: map[string][]Interval{}}
	}
	g := all[name]
	g.hosts[s.Host] = true
	for _, u := range s.Statement.Unreplayable {
		g.unreplayable[u] = true
	}
	if promises {
		g.promised[s.Host] = joinIntervals(append(g.promised[s.Host], Interval{Host: s.Host, From: Time(s.Since + 1), To: Time(s.Time)}))
	}
	if states {
		g.stated[s.Host] = joinIntervals(append(g.stated[s.Host], Interval{Host: s.Host, From: Time(s.Statement.Since + 1), To: Time(s.Statement.Through)}))
	}
	for _, life := range s.Statement.Missing {
		g.missing = append(g.missing, Interval{cmp.Or(life.Host, s.Host), life.Name, Time(life.From), Time(life.To)})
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

// without returns the parts of an interval that none of some others has, whoever's they are. It sorts them.
func (i Interval) without(others []Interval) (rest []Interval) {
	slices.SortFunc(others, func(a, b Interval) int { return a.From.Compare(b.From) })
	for _, other := range others {
		if other.From.After(i.To) || other.To.Before(i.From) {
			continue
		}
		if other.From.After(i.From) {
			rest = append(rest, Interval{i.Host, i.Process, i.From, other.From.Add(-time.Microsecond)})
		}
		i.From = other.To.Add(time.Microsecond)
	}
	if !i.From.After(i.To) {
		rest = append(rest, i)
	}
	return rest
}

// doubts returns the time of one inventory that a seal let pass, though no statement clears it: its statement is gone, or names
// a missing life on a host that was off the roster. The span's gaps have the rest.
func (all inventories) doubts(name string, span Span) (doubts []Interval) {
	unclear := slices.Clone(all[name].missing)
	for host, promised := range all[name].promised {
		var stated []Interval
		for _, g := range all {
			stated = append(stated, g.stated[host]...)
		}
		for _, i := range promised {
			unclear = append(unclear, i.without(stated)...)
		}
	}
	for _, i := range clipIntervals(unclear, span.From, span.To) {
		var gaps []Interval
		for _, g := range span.Missing {
			if g.Host == i.Host && g.Process == i.Process && g.ID == 0 {
				gaps = append(gaps, Interval{From: g.From, To: g.To})
			}
		}
		doubts = append(doubts, i.without(gaps)...)
	}
	return doubts
}

// list returns the inventories of a span.
func (all inventories) list(span Span) (list []Inventory) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		in := Inventory{Name: name, Hosts: slices.Sorted(maps.Keys(all[name].hosts)), Between: joinIntervals(all[name].between)}
		unwatched := slices.Clone(all[name].unwatched)
		for _, host := range in.Hosts {
			var promised []Interval
			for _, g := range all {
				promised = append(promised, g.promised[host]...)
			}
			unwatched = append(unwatched, Interval{Host: host, From: Time(span.From), To: Time(span.To)}.without(promised)...)
		}
		if span.Sealed && name != NoInventory {
			unwatched = append(unwatched, all.doubts(name, span)...)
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

package window

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// An opened window holds no segment. It names a span that was found fit to pull, and says what that span lacks.
//
// Invariant: whatever is fetched for it is planned, ordered and cut by the code that pulls, from the same request. So it
// gives a pulled window's answers. Until then every process is listed as a gap, so no reader can take it for an empty fleet.

// Opened is the rest of the request that a window was opened with. Its Manifest has the span, the selection and the part.
type Opened struct {
	Partial      bool     `json:"partial,omitempty"`
	AcceptAbsent []string `json:"accept_absent,omitempty"`
	Reads        bool     `json:"reads,omitempty"`
}

// AsOpened returns the manifest of the opened window that stands for a plan.
func (m *Manifest) AsOpened(request Opened) *Manifest {
	opened := &Manifest{
		From: m.From, To: m.To, Absent: m.Absent, Missing: slices.Clone(m.Missing), Only: m.Only, Held: m.Held,
		Hosts: m.Hosts, Inventories: m.Inventories, Opened: &request,
	}
	for _, p := range m.Processes {
		opened.Missing = append(opened.Missing, NewGap(p.Process, m.From, m.To, format.LevelMissing, NotFetched))
	}
	return opened
}

// WriteOpened makes a window in dir, which must be Replaceable, of a manifest that AsOpened returned. It returns the window's size.
func WriteOpened(dir string, m *Manifest) (bytes int64, err error) {
	d, err := NewDraft(dir)
	if err != nil {
		return 0, err
	}
	defer d.Close()
	return d.finish(d.writer.store(m))
}

// Fulfils reports whether a plan is of the same recording as an opened window, and has all that the window was said to have.
func (m *Manifest) Fulfils(opened *Manifest) bool {
	promised, named := *opened, map[format.ProcessID]bool{}
	promised.Missing = nil
	for _, g := range opened.Missing {
		if g.Cause == NotFetched {
			named[g.ID] = true
		} else {
			promised.Missing = append(promised.Missing, g)
		}
	}
	// Ids are random, so one process in common is proof enough.
	shared := slices.ContainsFunc(m.Processes, func(p *Process) bool { return named[p.ID] }) ||
		slices.ContainsFunc(m.Missing, func(g Gap) bool { return named[g.ID] })
	// A selection promises nothing of the other hosts, and names those whose summaries happened to be read.
	lacksAHost := len(opened.Only) == 0 && slices.ContainsFunc(opened.Hosts, func(host string) bool { return !slices.Contains(m.Hosts, host) && !slices.Contains(m.Absent, host) })
	return (shared || len(named) == 0) && !lacksAHost && m.From == opened.From && m.To == opened.To && !m.lacksMoreThan(&promised)
}

// JoinInventories returns the inventories of the time from through to, given manifests of some times that cover it.
// Accounts says whether a host's summaries speak for any of that time.
func JoinInventories(parts []*Manifest, from, to int64, accounts func(host string) bool) (joined []Inventory) {
	byName := map[string]*Inventory{}
	for _, m := range parts {
		for _, part := range m.Inventories {
			in := cmp.Or(byName[part.Name], &Inventory{Name: part.Name})
			in.Hosts, in.Unreplayable = union(in.Hosts, part.Hosts), union(in.Unreplayable, part.Unreplayable)
			in.UnreplayableIDs = union(in.UnreplayableIDs, part.UnreplayableIDs)
			in.Between, in.Unwatched = append(in.Between, part.Between...), append(in.Unwatched, part.Unwatched...)
			byName[in.Name] = in
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		in := byName[name]
		isOther := func(i Interval) bool { return !accounts(i.Host) }
		in.Between, in.Unwatched = slices.DeleteFunc(in.Between, isOther), slices.DeleteFunc(in.Unwatched, isOther)
		if in.Hosts = slices.DeleteFunc(in.Hosts, func(host string) bool { return !accounts(host) }); len(in.Hosts) == 0 {
			continue
		}
		for _, m := range parts {
			for _, host := range in.Hosts {
				if !slices.ContainsFunc(m.Inventories, func(part Inventory) bool { return part.has(host) }) {
					in.Unwatched = append(in.Unwatched, Interval{Host: host, From: Time(m.From), To: Time(m.To)})
				}
			}
		}
		in.Between, in.Unwatched = clipIntervals(in.Between, from, to), clipIntervals(in.Unwatched, from, to)
		joined = append(joined, *in)
	}
	return joined
}

func (in Inventory) has(host string) bool {
	_, found := slices.BinarySearch(in.Hosts, host)
	return found
}

func clipIntervals(all []Interval, from, to int64) (within []Interval) {
	for _, i := range all {
		if first, last := max(i.From.UnixMicro(), from), min(i.To.UnixMicro(), to); first <= last {
			within = append(within, Interval{i.Host, i.Process, Time(first), Time(last)})
		}
	}
	return joinIntervals(within)
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Root returns the window in whose cache w is, through any number of extensions; or else w.
func (w *Window) Root() *Window {
	for w.parent != nil {
		w = w.parent
	}
	return w
}

// Extended opens the extension of some name, if it has been written and is sound. One that is damaged is only a cache
// to fill again, and says nothing of the window.
func (w *Window) Extended(name string) (*Window, error) {
	extension, err := OpenAny(w.Cache(name))
	if err != nil {
		return nil, err
	}
	extension.parent = w
	if verified, _ := w.verified.Load(name); verified != extension.Hash {
		if err := extension.packs.Verify(context.Background(), func(int, []byte) error { return nil }); err != nil {
			return nil, err
		}
		w.verified.Store(name, extension.Hash)
	}
	return extension, nil
}

// ExtendWith opens the extension of some name. If there is none yet, it first has write make one in a folder.
func (w *Window) ExtendWith(ctx context.Context, name string, write func(dir string) error) (*Window, error) {
	if extension, err := w.Extended(name); err == nil {
		return extension, nil
	}
	turn, err := w.awaitCache(ctx, w.Cache(name)+".lock")
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	if extension, err := w.Extended(name); err == nil { // another command was fetching it
		return extension, nil
	}
	if err := write(w.Cache(name)); err != nil {
		return nil, err
	}
	return w.Extended(name)
}

// keepOnlyPlan turns a manifest that has been ordered and cut into that of a lazy window with no segments.
func (w *Writer) keepOnlyPlan(m *Manifest) error {
	m.leaveAsStored()
	return w.keepOnly(m, nil)
}

// leaveAsStored has a manifest that has been cut name only chunks that the store has.
func (m *Manifest) leaveAsStored() {
	for _, p := range m.Processes {
		p.ahead = nil
		for _, s := range p.Segments {
			s.limit = 0             // it is by the recorded stamps, and has been applied
			for i := range s.Logs { // a list that has an upload is the manifest's own
				s.Logs[i].forgetUpload()
			}
		}
	}
}

package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/threshold"
)

// Time is sealed without the hosts that were off the roster then, and a stored seal stands for the statements of the inventories.
// So a verdict never waits for a returned host's backlog, or for a late statement. A window must have both all the same, or
// what it holds would depend on how far beyond its end its reader happened to read.
//
// Invariant: whoever plans a window follows each such host by name, until its summaries have told all that they will of the span.

// A follower takes one host's summaries in order, and reports whether it wants more.
type follower func(*format.Summary) (more bool)

// readOn hands each of some hosts' followers the summaries after an instant, until it wants no more or there are none.
// The first listing reaches some time, before which those hosts have few summaries.
func (c *Catalog) readOn(ctx context.Context, v *view, followers map[hostid.ID]follower, after, first int64) error {
	defer v.keepListed()()
	for length := slack.Microseconds(); ; length *= 2 {
		maps.DeleteFunc(followers, func(host hostid.ID, _ follower) bool { return v.stored(host) <= after })
		if len(followers) == 0 {
			return nil
		}
		named := &lookAhead{hosts: map[hostid.ID]int64{}, few: max(threshold.Of.FewHosts, v.hostCount()/fewOfAll)}
		for host := range followers {
			named.hosts[host] = v.stored(host)
		}
		length = min(length, c.sampleLength(v)*int64(max(v.hostCount()/len(followers), 1)), page.Microseconds())
		next := seal.Stretch{From: after + 1, To: max(first, after+length)}
		for _, expired := range v.expired.Within(next.To, clockbounds.Never) { // it has only what some pin needs
			if expired.From == next.To {
				next.To = expired.To
			}
		}
		err := c.listAside(ctx, v, named, next, func(later []*format.Summary) {
			slices.SortStableFunc(later, inOrderOfTime)
			for _, s := range later {
				if read := followers[s.HostID()]; read != nil && seal.Vouches(v.stored(s.HostID()), s) && !read(s) {
					delete(followers, s.HostID())
				}
			}
		})
		if err != nil {
			return err
		}
		after = next.To
	}
}

func inOrderOfTime(a, b *format.Summary) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Since, b.Since))
}

// A backlog is what a returned host has stored after some instant, up to the last summary that can tell of that instant.
type backlog struct {
	host      hostid.ID
	summaries []*format.Summary
	elsewhere map[*format.Summary]string // as in a Catalog
	earliest  int64                      // they tell of no time before this
}

func (b *backlog) hasEventsBy(t int64) bool {
	return slices.ContainsFunc(b.summaries, func(s *format.Summary) bool {
		return slices.ContainsFunc(s.Reports, func(r format.Report) bool { return len(r.Runs) > 0 && r.Runs[0].From <= t })
	})
}

// readBacklog reads that of an absence, which has the instant or begins later.
func (c *Catalog) readBacklog(ctx context.Context, v *view, absence seal.Absence, instant int64) (*backlog, error) {
	b := &backlog{host: absence.Host, elsewhere: map[*format.Summary]string{}, earliest: clockbounds.Never}
	keep := func(s *format.Summary) { b.summaries, b.elsewhere[s] = append(b.summaries, s), c.elsewhere[s] }
	var promise *format.Summary // its first beyond the instant, which comes with every event up to then
	read := func(s *format.Summary) bool {
		if keep(s); absence.Incarnation != 0 && s.Incarnation != absence.Incarnation {
			return true
		}
		if promise == nil {
			b.earliest = min(b.earliest, earliestOf(s))
		}
		if promise == nil && s.Time > s.Since {
			promise = s
		}
		return promise == nil || stillOwes(s, promise)
	}
	after, first := max(instant, absence.From-1), int64(0)
	if absence.Returned {
		first = absence.To + slack.Microseconds()
	}
	if absence.Returned && c.readsArchive(v, after) { // which cannot be listed by host
		after = max(after, absence.To-slack.Microseconds())
	}
	if err := c.readOn(ctx, v, map[hostid.ID]follower{b.host: read}, after, first); err != nil || promise == nil || promise.Since > after {
		return b, err
	}
	// A host that fell behind dates all of a backlog but its end by its last promise.
	defer v.keepListed()()
	only := &lookAhead{hosts: map[hostid.ID]int64{b.host: promise.Since}, few: 1}
	return b, c.listAside(ctx, v, only, seal.Stretch{From: promise.Since, To: promise.Since}, func(dated []*format.Summary) {
		for _, s := range dated {
			if s.HostID() == b.host && s.Since == s.Time {
				keep(s)
			}
		}
	})
}

// earliestOf returns the first instant that a summary tells of.
func earliestOf(s *format.Summary) int64 {
	earliest := s.Since + 1
	if s.Statement.Through > s.Statement.Since {
		earliest = min(earliest, s.Statement.Since+1)
	}
	for _, r := range s.Reports {
		if len(r.Runs) > 0 {
			earliest = min(earliest, r.Runs[0].From)
		}
		if r.Gap != nil {
			earliest = min(earliest, r.Gap.From)
		}
	}
	return earliest
}

// stillOwes reports whether a summary awaits the fate of a checkpoint that an earlier one did.
func stillOwes(s, earlier *format.Summary) bool {
	return slices.ContainsFunc(s.Reports, func(r format.Report) bool {
		return len(r.Pending) > 0 && slices.ContainsFunc(earlier.Reports, func(e format.Report) bool { return e.ID == r.ID && slices.Min(r.Pending) < e.Next })
	})
}

// readsArchive reports whether a listing from some time on reads any group's archive.
func (c *Catalog) readsArchive(v *view, from int64) bool {
	return slices.ContainsFunc(v.copies, func(copied Copied) bool {
		return len(copied.Manifest.Stored) > 0 && (copied.isRead() || from < copied.horizon)
	})
}

// backlogsOf returns the backlogs that tell of the time from through to.
func (c *Catalog) backlogsOf(ctx context.Context, v *view, from, to int64) (all []*backlog, _ error) {
	for _, absence := range seal.Absences(v.manifests, from, to) {
		b, err := c.readBacklog(ctx, v, absence, min(to, absence.To))
		if err != nil {
			return nil, err
		}
		if b.earliest > to {
			continue
		}
		all = append(all, b)
		if !b.hasEventsBy(to + pairing.MaxSkew) {
			continue
		}
		for _, s := range b.summaries {
			for i := range v.copies {
				v.copies[i].noteListed(s.Time, s.Time)
			}
		}
	}
	return all, nil
}

// addBacklogs adds to some evidence whatever it lacks of them.
func (c *Catalog) addBacklogs(e *seal.Evidence, backlogs []*backlog) {
	type date struct {
		host hostid.ID
		time int64
	}
	if len(backlogs) == 0 {
		return
	}
	listed := map[date]bool{} // a listing has all of one date, or none
	for _, s := range e.Summaries {
		listed[date{s.HostID(), s.Time}] = true
	}
	for _, b := range backlogs {
		before := len(e.Summaries)
		for _, s := range b.summaries {
			if !listed[date{b.host, s.Time}] {
				e.Summaries, c.elsewhere[s] = append(e.Summaries, s), b.elsewhere[s]
			}
		}
		for _, s := range e.Summaries[before:] {
			listed[date{b.host, s.Time}] = true
		}
	}
}

// noteBacklogs finds when the backlog of each absence in a span begins, so that the heads of earlier time can stand.
func (c *Catalog) noteBacklogs(ctx context.Context, v *view, span seal.Stretch) {
	v.backlogs = map[seal.Absence]int64{}
	for _, absence := range seal.Absences(v.manifests, span.From, span.To) {
		if b, err := c.readBacklog(ctx, v, absence, span.From); err == nil { // or else it may begin at any time
			v.backlogs[absence] = b.earliest
		}
	}
}

// readStatements gives use the statements that some evidence lacks of the time up to an instant. It returns the hosts that have
// yet to make theirs. Each host's summaries are in order.
func (c *Catalog) readStatements(ctx context.Context, v *view, evidence []*format.Summary, to int64, use func(*format.Summary)) (unstated []hostid.ID, _ error) {
	lasts := map[hostid.ID]*format.Summary{}
	for _, s := range evidence {
		lasts[s.HostID()] = s
	}
	followers, after := map[hostid.ID]follower{}, int64(clockbounds.Never)
	for host, last := range lasts {
		lacks := func(s *format.Summary) bool {
			return s.Statement.Inventory != "" && s.Statement.Through < min(to, last.Time)
		}
		if !lacks(last) {
			continue
		}
		unstated = append(unstated, host)
		if v.stored(host) > last.Time {
			after = min(after, last.Time)
		}
		followers[host] = func(s *format.Summary) bool {
			if s.Time <= last.Time {
				return true
			}
			if use(s); !lacks(s) {
				unstated = slices.DeleteFunc(unstated, func(other hostid.ID) bool { return other == host })
			}
			return lacks(s)
		}
	}
	err := c.readOn(ctx, v, followers, after, 0)
	return unstated, err
}

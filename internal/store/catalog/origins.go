package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// maxFollowed bounds the hosts whose summaries one origin reads from its epoch to the present.
const maxFollowed = 32

// An originFinder reads the evidence on segments that began long before the time that is judged. See seal.Overdue.
type originFinder struct {
	*Catalog
	view     *view
	evidence seal.Evidence // the recent one
	to, end  int64         // the ends of the judged time, and of its evidence

	fleets  map[seal.Stretch][]*format.Summary // every host's, for each time that has been read
	overdue int                                // how many origins are sought
	// horizon, if not 0, is where the recent evidence should begin instead, since that costs less than the origins would.
	horizon int64
}

// findOrigins adds to some evidence the origins of some segments, and reports whether it found any. It may give up,
// and leave in the view the horizon from which to read instead.
func (c *Catalog) findOrigins(ctx context.Context, v *view, e *seal.Evidence, overdue []seal.Overdue, to, end int64) (found bool, _ error) {
	parsed, listed := c.parsed, c.listed // the next listing is of recent time again
	defer func() { c.parsed, c.listed = parsed, listed }()
	f := &originFinder{Catalog: c, view: v, evidence: *e, to: to, end: end, fleets: map[seal.Stretch][]*format.Summary{}, overdue: len(overdue)}
	e.Origins = map[format.ProcessID]*seal.Verdict{}
	slices.SortStableFunc(overdue, func(a, b seal.Overdue) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, o := range overdue {
		origin, err := f.find(ctx, o)
		if v.wantedHorizon = f.horizon; err != nil || f.horizon != 0 {
			return false, err
		}
		e.Origins[o.ID], found = origin, found || origin != nil
	}
	return found, nil
}

// find returns a segment's origin. It returns nil for one that seems spoiled, and is recent enough for all evidence to be read.
func (f *originFinder) find(ctx context.Context, o seal.Overdue) (*seal.Verdict, error) {
	own, start, err := f.followBack(ctx, o)
	if err != nil {
		return nil, err
	}
	epoch, usual := f.settings.CheckpointEvery.Microseconds(), f.settings.RunUp().Microseconds()
	isRecent, began := f.to-start <= usual, start/epoch*epoch
	followed, reach := map[string][]*format.Summary{o.Host: own}, int64(0) // every host is read for so long around the epoch
	for {
		around := seal.Stretch{From: began - reach - slack.Microseconds(), To: min(began+epoch+reach, f.end)}
		e := seal.Evidence{Horizon: around.From, RunUp: f.evidence.RunUp}
		if reach > 0 {
			if e.Summaries, err = f.fleet(ctx, around); err != nil {
				return nil, err
			}
		}
		e.Summaries = slices.DeleteFunc(slices.Clone(e.Summaries), func(s *format.Summary) bool {
			return len(followed[s.Host]) > 0 && s.Time >= followed[s.Host][0].Time
		})
		for _, host := range slices.Sorted(maps.Keys(followed)) {
			e.Summaries = append(e.Summaries, followed[host]...)
		}
		e.Manifests, e.Unread = f.evidence.Manifests, f.evidence.Unread
		origin := seal.JudgeOrigin(e)
		lack := origin.LackOf(o, f.to)
		if lack == nil {
			return origin, nil
		}
		switch _, isFollowed := followed[lack.Host]; {
		case f.to-start > f.evidence.RunUp && !isRecent:
			return origin, nil
		case reach == 0 && isRecent && f.isNear(began):
			f.horizon = began - slack.Microseconds()
			return nil, nil
		case reach == 0:
			reach = epoch + slack.Microseconds()
		case lack.Host != "" && !lack.Earlier && !isFollowed && len(followed) < maxFollowed:
			if followed[lack.Host], err = f.ofHost(ctx, lack.Host, o, around.To+1, f.end); err != nil {
				return nil, err
			}
		case isRecent:
			return nil, nil
		case reach >= usual:
			return origin, nil
		default:
			reach *= 3
		}
	}
}

// isNear reports whether it costs less to read all the summaries back to an instant. An origin that needs other hosts reads three
// epochs of them, and each further one judges those again.
func (f *originFinder) isNear(began int64) bool {
	return began <= f.evidence.Horizon && f.evidence.Horizon-began <= int64(2+f.overdue/2)*f.settings.CheckpointEvery.Microseconds()
}

// fleet returns every host's summaries of some time.
func (f *originFinder) fleet(ctx context.Context, time seal.Stretch) (_ []*format.Summary, err error) {
	if f.fleets[time] == nil {
		elsewhere := f.elsewhere
		f.fleets[time], err = f.summaries(ctx, f.view, time.From, time.To)
		maps.Copy(f.elsewhere, elsewhere)
	}
	return f.fleets[time], err
}

// followBack reads the summaries of a segment's host, back to where its replay starts or as far as a run-up may reach.
func (f *originFinder) followBack(ctx context.Context, o seal.Overdue) (own []*format.Summary, start int64, _ error) {
	limit := max(f.evidence.Horizon-f.evidence.RunUp, f.view.began-1)
	for to, from := f.end, f.evidence.Horizon; ; to = from - 1 {
		from = max(limit, from-min(2*(f.end-from), 6*page.Microseconds()))
		earlier, err := f.ofHost(ctx, o.Host, o, from, to)
		own = append(earlier, own...)
		if start, found := o.Start(own); found || err != nil {
			return own, start, err
		}
		if from <= limit {
			return own, from, nil
		}
	}
}

// ofHost returns one host's summaries of some time, in order, with only what may bear on a segment.
func (f *originFinder) ofHost(ctx context.Context, host string, o seal.Overdue, from, to int64) ([]*format.Summary, error) {
	v, lists, errs := f.view, make([][]found, len(f.groups)), make([]error, len(f.groups))
	f.eachGroup(func(i int, group *client.Cluster) {
		stored := f.evidence.Manifests[f.clusterOf(i)].Stored[host]
		for first := from; first <= min(to, stored) && errs[i] == nil; first += page.Microseconds() {
			last := min(first+page.Microseconds()-1, to, stored)
			entries := f.archived(ctx, v, i, first, last)
			if v.failures[i] == nil {
				listed, _ := group.SummariesOf(ctx, host, first, last) // whatever is not listed shows as a gap
				entries = append(entries, listed...)
			}
			for _, e := range entries {
				s, err := format.ParseSummary(e.Summary)
				if errs[i] = errors.Join(errs[i], err); err == nil && s.Host == host {
					lists[i] = append(lists[i], found{e.ID, s})
				}
			}
		}
	})
	var all []*format.Summary
	seen := map[client.ID]bool{}
	for i, list := range lists {
		for _, s := range list {
			if !seen[s.id] {
				left := f.whatIsLeft(v, s.Summary)
				all, seen[s.id], f.elsewhere[left] = append(all, left), true, f.groups[i].Name
			}
		}
	}
	slices.SortStableFunc(all, inOrderOfTime)
	trim(all, o, (o.Epoch+2)*f.settings.CheckpointEvery.Microseconds()+f.settings.RunUp().Microseconds())
	return all, errors.Join(append(errs, ctx.Err())...)
}

// trim drops the reports of the other processes once they are beyond a segment's epoch, and the peers and exchanges
// after a time. Hours of summaries then fit in memory.
func trim(summaries []*format.Summary, o seal.Overdue, after int64) {
	beyond := map[format.ProcessID]int64{} // since which summary's Time
	for _, s := range summaries {
		s.Reports = slices.Clone(slices.DeleteFunc(s.Reports, func(r format.Report) bool { return beyond[r.ID] != 0 && s.Time > beyond[r.ID] }))
		for _, r := range s.Reports {
			if n := len(r.Runs); r.ID != o.ID && n > 0 && r.Runs[n-1].Epoch > o.Epoch && len(r.Pending) == 0 {
				beyond[r.ID] = s.Time
			}
		}
		if s.Since > after {
			s.Peers, s.Clocks.Exchanges = nil, nil
		}
	}
}

package seal

import (
	"cmp"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/roster"
)

// A host is what is known of one machine.
type host struct {
	hostid.ID
	members      []roster.Member   // in order
	summaries    []*format.Summary // in order of time
	removals     []roster.Removal  // by membership; the zero value where none stands
	incarnations []roster.Incarnation
	addresses    []roster.Address
	stored       int64            // as in a Manifest
	chains       map[string]int64 // likewise
}

// gatherHosts finds the time that some cluster or host has not accounted for.
func (v *Verdict) gatherHosts(e Evidence) {
	hosts := map[hostid.ID]*host{}
	rosters := map[string]roster.Roster{}
	if len(e.Unread) > 0 {
		v.unreadable = e.Unread[0]
	}
	for _, m := range e.Manifests {
		seen := Sight(e.Manifests, m.Cluster)
		v.blockCluster(m, seen)
		v.blockSplits(m)
		v.noted = v.noted.With(m.Disorder...)
		if m.Roster.Through == 0 {
			v.unreadable = m.Cluster
		}
		if m.Roster.Horizon != 0 { // it has forgotten some removals
			v.firstRemoval = min(v.firstRemoval, m.Roster.Horizon)
		}
		known := m.Known(seen)
		rosters[m.Cluster] = known.Roster
		for _, member := range known.Roster.Members {
			if seen.IsFenced() && member.Until == 0 {
				member.Until = m.Heard(member)
			}
			removal := known.Removal(member)
			if removal.After != 0 {
				member.Until = min(cmp.Or(member.Until, m.Heard(member)), removal.After)
				v.firstRemoval = min(v.firstRemoval, removal.After)
			}
			key := hostid.ID{Cluster: m.Cluster, Name: member.Host}
			if member.Early != 0 {
				v.block(member.Early, member.Since, absence(key))
			}
			if hosts[key] == nil {
				hosts[key] = &host{ID: key, incarnations: m.Roster.IncarnationsOf(member.Host), stored: m.Stored[member.Host], chains: m.Chains}
			}
			hosts[key].members = append(hosts[key].members, member)
			hosts[key].removals = append(hosts[key].removals, removal)
			v.Began = min(v.Began, member.Since+1)
		}
		for _, a := range m.Roster.Addresses {
			if h := hosts[hostid.ID{Cluster: m.Cluster, Name: a.Host}]; h != nil {
				h.addresses = append(h.addresses, a)
			}
		}
	}
	for _, s := range e.Summaries {
		switch h := hosts[s.HostID()]; {
		case h == nil || !sensible(s):
		case Vouches(h.stored, s):
			h.summaries = append(h.summaries, s)
		case s.Time == h.stored && s.Lost != "" && h.removedBy(never):
			// No later promise will vouch for it. It may be on one disk only, so just its loss counts.
			loss := *s
			loss.Reports = nil
			h.summaries = append(h.summaries, &loss)
		}
	}
	for _, s := range e.LateUploads {
		if h := hosts[s.HostID()]; h != nil && sensible(s) && Vouches(h.stored, s) {
			v.uploads.Add(s)
			v.lateUploads = append(v.lateUploads, s)
		}
	}
	v.hosts = slices.SortedFunc(maps.Values(hosts), func(a, b *host) int { return hostid.Compare(a.ID, b.ID) })
	for _, h := range v.hosts {
		slices.SortStableFunc(h.summaries, func(a, b *format.Summary) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Since, b.Since))
		})
		v.tile(h)
		v.tileIncarnations(h)
		v.blockRecalled(h)
		v.blockLostHosts(h, rosters[h.Cluster])
		v.blockClones(h)
	}
}

// blockCluster blocks the time after a cluster's cut, when it is not known which hosts it had.
func (v *Verdict) blockCluster(m Manifest, seen Sighting) {
	awaited := int64(never)
	if seen.IsFenced() {
		awaited = seen.Through
		v.fencedClusters = append(v.fencedClusters, fencedCluster{m.Cluster, awaited})
		hosts := seen.Hosts()
		if len(hosts) == 0 { // none is known, so the cluster must be accepted by its own name
			hosts = []string{m.Cluster}
		}
		for _, host := range hosts {
			v.block(awaited+1, never, absence(hostid.ID{Cluster: m.Cluster, Name: host}))
		}
	}
	v.block(m.Roster.Through+1, awaited, obstacle{state: Open, wait: Wait{Cluster: m.Cluster, For: AwaitedManifest}})
}

// A fencedCluster is a cluster whose roster is not known after a time.
type fencedCluster struct {
	name  string
	after int64
}

// Lacks returns all that a window of a span lacks: its absent hosts, and any fenced cluster as a whole,
// since hosts may have joined it that no other cluster has seen.
func (v *Verdict) Lacks(s Span) []string {
	lacks := slices.Clone(s.Absent)
	for _, c := range v.fencedClusters {
		if c.after < s.To && !slices.Contains(lacks, c.name) {
			lacks = append(lacks, c.name)
		}
	}
	return lacks
}

// sensible reports whether a summary's numbers could be those of a log, and its processes are its own
// host's. One that is not sensible is no evidence, and leaves a gap.
func sensible(s *format.Summary) bool {
	for _, r := range s.Reports {
		if cmp.Or(r.Host, s.Host) != s.Host || cmp.Or(r.Cluster, s.Cluster) != s.Cluster || r.Latest >= never {
			return false
		}
		for _, run := range r.Runs {
			if run.Segment > run.First || run.First > run.Last || run.Last >= r.Next || run.From > run.To || run.To >= never {
				return false
			}
		}
	}
	return s.Since <= s.Time
}

// tile blocks whatever part of a host's time its promises do not cover.
func (v *Verdict) tile(h *host) {
	covered := v.blockGaps(h, h.summaries, h.members[0].Since)
	v.blockUnpromised(h, covered+1, never, h.awaited(""))
}

// blockGaps blocks the gaps between some of a host's promises after a time, and returns where they end.
func (v *Verdict) blockGaps(h *host, summaries []*format.Summary, since int64) (covered int64) {
	promises := slices.SortedFunc(slices.Values(summaries), func(a, b *format.Summary) int { return cmp.Compare(a.Since, b.Since) })
	covered = max(since, v.horizon-1)
	for _, s := range promises {
		if s.Since > covered {
			o := h.awaited("")
			if loss := h.lossAfter(s.Since); loss != nil {
				o = obstacle{state: Broken, hole: Hole{
					Process: format.Process{Host: h.Name, Cluster: h.Cluster},
					Hole:    format.Hole{From: covered + 1, To: s.Since, Cause: loss.Lost, Code: loss.LostCode},
				}}
			}
			if o.state == Open {
				v.noteSkip(h, s, covered+1)
			}
			if o.disorders() { // even a partial window would hold its events, out of order
				v.block(covered+1, s.Since, o)
			}
			v.blockUnpromised(h, covered+1, s.Since, o)
		}
		covered = max(covered, s.Time)
	}
	return covered
}

// awaited is the obstacle that a host's next summaries would remove.
func (h *host) awaited(process string) obstacle {
	return obstacle{state: Open, wait: Wait{Cluster: h.Cluster, Host: h.Name, Process: process, For: AwaitedLog}}
}

// absence is the obstacle of a host that nobody waits for.
func absence(host hostid.ID) obstacle {
	return obstacle{state: Partial, wait: Wait{Cluster: host.Cluster, Host: host.Name}}
}

// lossAfter returns the first summary that gives up on whatever is missing at time t, if any does.
func (h *host) lossAfter(t int64) *format.Summary {
	for _, s := range h.summaries {
		if s.Lost != "" && s.Since >= t {
			return s
		}
	}
	return nil
}

// blockUnlessFenced is block for something that a host lacks. Wherever it was off the roster,
// the host is merely absent.
func (v *Verdict) blockUnlessFenced(h *host, from, to int64, o obstacle) {
	for i, m := range h.members {
		if m.Until == 0 {
			continue
		}
		back := int64(never)
		if i+1 < len(h.members) {
			back = h.members[i+1].Since
		}
		v.block(from, min(to, m.Until), o)
		absent := Stretch{From: max(from, m.Until+1), To: min(to, back)}
		if m.Presumed == 0 {
			v.block(absent.From, absent.To, absence(h.ID))
		} else {
			for _, s := range (Stretches{absent}).Without(v.evidence.Sealed.Within(m.Since, m.Presumed)) {
				v.block(s.From, s.To, absence(h.ID))
			}
		}
		// A removal gives up on the host's earlier memberships too.
		removed := slices.ContainsFunc(h.removals[i:], func(r roster.Removal) bool { return r.After != 0 })
		if o.state == Open && !removed && absent.From <= absent.To {
			v.fenced = append(v.fenced, absent)
		}
		from = max(from, back+1)
	}
	v.block(from, to, o)
}

// inOrder returns a map's values in the order of their keys, so that no verdict depends on chance.
func inOrder[K cmp.Ordered, V any](m map[K]V) []V {
	values := make([]V, 0, len(m))
	for _, k := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[k])
	}
	return values
}

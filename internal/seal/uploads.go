package seal

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A run whose frame has been uploaded needs no sender. That stops a lost log from spoiling its readers, and theirs.

// A Wanted is some frames that a host should upload.
type Wanted struct {
	Host    hostid.ID
	Uploads []format.Upload
}

// newPart returns a part for a run, from one of its events on.
func (v *Verdict) newPart(l *log, run *format.Run, first uint64) part {
	p := part{first: first, last: run.Last, from: run.From, run: run}
	switch {
	case !v.uploads.Of(&l.Process, run).IsZero():
		p.run = run.AsKept()
	case !run.Frame.IsZero() && run.NeedsPayloads():
		p.cached = run
		if v.willUpload != nil && v.willUpload(l.host) {
			p.run = run.AsKept()
		}
	}
	return p
}

// WantedUploads lists the frames that would make exact the most of the time from through to, by host. They are those of
// the runs that read a write which could not be regenerated even if every frame were uploaded.
// A host that is fenced or removed is asked too, but its readers are asked as if it will not answer.
func (v *Verdict) WantedUploads(from, to int64) (wanted []Wanted) {
	isMember := func(h *host) bool { return h.lastPromise() == never }
	byHost := judge(v.evidence, func(*host) bool { return true }).lackingFrames(from, to)
	if slices.ContainsFunc(v.hosts, func(h *host) bool { return byHost[h.ID] != nil && !isMember(h) }) {
		maps.Copy(byHost, judge(v.evidence, isMember).lackingFrames(from, to))
	}
	for _, host := range slices.SortedFunc(maps.Keys(byHost), hostid.Compare) {
		wanted = append(wanted, *byHost[host])
	}
	return wanted
}

// lackingFrames returns those that a verdict took to be uploaded, and could not have done without.
func (v *Verdict) lackingFrames(from, to int64) map[hostid.ID]*Wanted {
	byHost := map[hostid.ID]*Wanted{}
	for _, s := range v.segments {
		l, last := s.log, s.runs[len(s.runs)-1]
		if last.until < from || !v.willUpload(l.host) {
			continue
		}
		for _, p := range l.parts[l.find(s.runs[0].Last) : l.find(last.Last)+1] {
			if p.cached == nil || p.from > to || p.from >= s.invalidFrom[awaited].since || !v.lacksWrites(l, p.cached) {
				continue
			}
			if byHost[l.host.ID] == nil {
				byHost[l.host.ID] = &Wanted{Host: l.host.ID}
			}
			w := byHost[l.host.ID]
			w.Uploads = append(w.Uploads, format.Upload{Process: l.ID, First: p.cached.First, Last: p.cached.Last, Frame: p.cached.Frame})
		}
	}
	return byHost
}

// MayUpload returns the hosts whose later summaries could make some of a time exact, by an Upload.
func (v *Verdict) MayUpload(from, to int64) map[hostid.ID]bool {
	hosts := map[hostid.ID]bool{}
	if v.Span(from, to).State == Sealed {
		return hosts
	}
	for _, s := range v.spoiledFor(from) {
		l, since := s.log, s.invalidFrom[awaited].since
		if since > to || hosts[l.host.ID] {
			continue
		}
		if i := slices.IndexFunc(s.runs, func(r run) bool { return r.To >= since }); i >= 0 {
			cached := l.parts[l.find(s.runs[i].Last)].cached
			hosts[l.host.ID] = cached != nil && v.lacksWrites(l, cached)
		}
	}
	return hosts
}

// spoiledFor returns the spoiled segments that last until an instant, and those that they need.
func (v *Verdict) spoiledFor(from int64) (spoiled []*segment) {
	seen := map[*segment]bool{}
	add := func(s *segment) {
		if s.invalidFrom[awaited].since != never && !seen[s] {
			spoiled, seen[s] = append(spoiled, s), true
		}
	}
	for _, s := range v.segments {
		if s.runs[len(s.runs)-1].until >= from {
			add(s)
		}
	}
	for i := 0; i < len(spoiled); i++ {
		for _, n := range spoiled[i].needs {
			add(n.of)
		}
	}
	return spoiled
}

// LateUploads returns those of the evidence's that are vouched for.
func (v *Verdict) LateUploads() []*format.Summary { return v.lateUploads }

// lacksWrites reports whether a run needs a write that cannot be regenerated. A known sender's log from before
// the horizon is assumed to be sound.
func (v *Verdict) lacksWrites(l *log, r *format.Run) bool {
	isSpoiled := func(s *segment) bool {
		cause := s.invalidFrom[awaited].cause
		return cause != nil && (!cause.earlier || cause.unknown)
	}
	alone := newSegment(l, r, r.From)
	alone.runs = []run{{r, r.To}}
	v.checkHeard(alone)
	return isSpoiled(alone) || slices.ContainsFunc(alone.needs, func(n need) bool {
		return isSpoiled(n.of) && n.unmetFrom(n.of.invalidFrom[awaited]) <= r.To
	})
}

package publisher

import (
	"cmp"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// suspectAfterCuts is how long a host may be silent before its last events are suspected to be lost.
const suspectAfterCuts = 10

// suspectSilentHosts reports each machine's silence once. Only a farewell accounts for a silence. A machine
// that is fenced, removed or replaced may have lost its last events all the same.
func (p *publisher) suspectSilentHosts(now int64) {
	limit := min(suspectAfterCuts*p.settings.CutEvery, p.settings.FenceAfter)
	for _, in := range p.manifest.Roster.Incarnations {
		key := roster.Key(in.Host, in.ID)
		last := max(in.Since, p.manifest.Chains[key], p.promised[key])
		if now-last > format.UploadWithin {
			delete(p.suspected, key)
		} else if p.suspected[key] != last && p.silentFor(limit, key, last, now) && !p.saidFarewell(in, last) {
			p.suspected[key] = last
			p.suspect(last, key)
		}
	}
}

// suspectUntilFenced reports the time by which a fence is late. Readers keep nothing until they hear of the fence, and
// the report of a silence covers only FenceAfter and a little more.
func (p *publisher) suspectUntilFenced(last, now int64) {
	const usualDelay = 3 * time.Second
	covered := p.settings.FenceAfter.Microseconds()
	for since := now - covered; since > max(last+usualDelay.Microseconds(), now-format.UploadWithin); since -= covered {
		p.suspect(since, "")
	}
}

// saidFarewell reports whether an incarnation's last promise is known to have been a farewell.
func (p *publisher) saidFarewell(in roster.Incarnation, last int64) bool {
	member, _ := p.manifest.Roster.Latest(in.Host)
	removal := p.manifest.Removal(member)
	return p.farewells[roster.Key(in.Host, in.ID)] >= last || removal.Left && removal.After == last
}

// firstNewHole returns when the first hole began that a summary reports after its host's last promise, or 0.
func firstNewHole(s *format.Summary) (first int64) {
	note := func(h *format.Hole) {
		if h != nil && h.From > s.Since {
			first = min(cmp.Or(first, h.From), h.From)
		}
	}
	for _, r := range s.Reports {
		note(r.Gap)
		for _, run := range r.Runs {
			note(run.Hole)
		}
	}
	return first
}

// suspectHole reports a process's hole, which may hide writes that others have read, as when its ring is lost. One check
// covers at least FenceAfter, so a host whose rings keep filling is reported only that often.
func (p *publisher) suspectHole(host string, from int64) {
	if last, known := p.holes[host]; !known || from < last || from > last+p.settings.FenceAfter.Microseconds() {
		p.holes[host] = from
		p.suspect(from-1, "")
	}
}

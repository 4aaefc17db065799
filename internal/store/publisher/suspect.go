package publisher

import (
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

// saidFarewell reports whether an incarnation's last promise is known to have been a farewell.
func (p *publisher) saidFarewell(in roster.Incarnation, last int64) bool {
	member, _ := p.manifest.Roster.Latest(in.Host)
	removal := p.manifest.Removal(member)
	return p.farewells[roster.Key(in.Host, in.ID)] >= last || removal.Left && removal.After == last
}

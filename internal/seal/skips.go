package seal

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A Skip is time of which the evidence lacks a machine's summaries, though a manifest vouches for a later one. A machine
// ships in order, and only once. So if the evidence is all that is stored of that time, those have been destroyed.
type Skip struct {
	Host hostid.ID
	Stretch
}

// Skips lists those that the verdict waits for.
func (v *Verdict) Skips() []Skip { return v.skips }

// noteSkip notes the gap from an instant up to a summary, as far as the machine that made the summary owed it.
func (v *Verdict) noteSkip(h *host, next *format.Summary, from int64) {
	for _, in := range h.incarnations {
		owed := Stretch{From: max(from, in.Since+1), To: next.Since}
		if in.ID == next.Incarnation && owed.From <= owed.To && in.Cloned == 0 && !h.hasTwin(in.ID) {
			v.skips = append(v.skips, Skip{h.ID, owed})
		}
	}
}

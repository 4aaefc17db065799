package seal

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// A far tag spoils time well after the summary that reports it. Its host repeats the report until that
// time has passed, but may restart or leave first. A verdict on that time then has no cause to read the
// host's last summaries, so the manifest gives it one.

// NoteOverhang adds a summary's Overhang to Overhangs.
func (m *Manifest) NoteOverhang(s *format.Summary, overhang Stretch) {
	if overhang != (Stretch{}) {
		m.addOverhang(roster.Key(s.Host, s.Incarnation), overhang)
	}
}

// Overhang returns the time after a summary's promise in which it says that events may be out of order, or the zero value.
func Overhang(s *format.Summary) Stretch {
	var latest int64
	for _, u := range s.Unfollowed {
		latest = max(latest, min(u.Stamp, u.From+longestUnfollowed))
	}
	for _, r := range s.Reports {
		for _, run := range r.Runs {
			if run.Hole != nil && run.Hole.Code.Disorders() {
				latest = max(latest, run.Hole.To)
			}
		}
	}
	if latest > s.Time { // the limit is on how far back one host can make readers look
		return Stretch{From: s.Time, To: min(latest, s.Time+2*longestUnfollowed)}
	}
	return Stretch{}
}

func (m *Manifest) addOverhang(key string, s Stretch) {
	if m.Overhangs == nil {
		m.Overhangs = map[string]Stretch{}
	}
	old := m.Overhangs[key]
	m.Overhangs[key] = Stretch{From: max(old.From, s.From), To: max(old.To, s.To)}
}

// blockOverhangs asks for the summaries before the horizon that may spoil the time after it.
func (v *Verdict) blockOverhangs(manifests []Manifest) {
	for _, m := range manifests {
		for _, s := range inOrder(m.Overhangs) {
			if v.hides(s.From) && s.To >= v.horizon {
				o := obstacle{to: s.To, state: Open, earlier: true, wait: Wait{Cluster: m.Cluster, For: "its earlier summaries"}}
				v.block(forever, s.To, o)
				if s.To > v.unread.to {
					v.unread = o
				}
			}
		}
	}
}

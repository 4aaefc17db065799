package explain

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/query/verdict"
)

// leads returns the delays of a search that removed the symptom only on a guess: the shortest of each event, the innermost events first.
func (e *explainer) leads(s *search) []Cause {
	leads := []Cause{}
	for _, t := range s.leads() {
		_, flags := e.change(t.Step, t.by, e.auditDelay(t.Step, t.by))
		lead := Cause{Message: t.ID, Threshold: t.by, Sources: []Source{}, RerunFlags: flags, Reason: t.outcome.Reason, Trials: s.trialsOf(&cure{Step: t.Step})}
		lead.Summary = fmt.Sprintf("The symptom may go if %s (%v) %v later.", inWords(&t.Event), t.ID, t.by)
		if own, rival := staleReads(e.story, t.Step); own != nil {
			lead.Summary, lead.Rival = own.inWords(rival)+" "+lead.Summary, &rival.write.ID
		}
		leads = append(leads, lead)
	}
	return leads
}

func (s *search) leads() (chosen []*trial) {
	shortest, cures := map[*verdict.Step]*trial{}, []*cure{}
	for _, t := range s.trials {
		switch earlier := shortest[t.Step]; {
		case !t.outcome.IsLead():
		case earlier == nil:
			shortest[t.Step], cures = t, append(cures, &cure{Step: t.Step})
		case t.by < earlier.by:
			shortest[t.Step] = t
		}
	}
	// A timer or a reply is a lead only if no request is.
	if slices.ContainsFunc(cures, func(c *cure) bool { return isRequest(c.Step) }) {
		cures = slices.DeleteFunc(cures, func(c *cure) bool { return !isRequest(c.Step) })
	}
	slices.SortStableFunc(cures, func(a, b *cure) int { return a.Time.Compare(b.Time) })
	for _, c := range innermost(cures) {
		chosen = append(chosen, shortest[c.Step])
	}
	return chosen
}

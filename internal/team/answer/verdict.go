package answer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// OfRerun tells a rerun that has no symptom, and so no verdict.
func OfRerun(r *rerun.Report) []Line {
	summary := Say(Summary, "The rerun does not differ from the recording. With no symptom, there is no verdict.")
	if r.FirstDifference != nil {
		summary = Say(Summary, "The rerun first differs at %v. With no symptom, there is no verdict.", r.FirstDifference)
	}
	return append([]Line{summary}, doubtsOf(r)...)
}

func doubtsOf(r *rerun.Report) (lines []Line) {
	if r == nil {
		return nil
	}
	if guess := r.UntrustedFrom; guess != nil {
		lines = append(lines, Say(Caveat, "The rerun had to guess at %v, and what came of that may be false.", guess.First).With(verdict.Describe(guess)))
	}
	if r.Outcome == nil {
		return lines
	}
	for _, use := range r.Scratch {
		if !use.Used {
			lines = append(lines, Say(Caveat, "No scratch copy answered for one of the stores.").With(use.Address+": "+use.Why))
		}
	}
	sentences := func(doubts []*simkernel.Doubt) (all []string) {
		for _, d := range doubts {
			all = append(all, fmt.Sprintf("%s, %s: %s", d.Process, d.Peer, d.Why))
		}
		return all
	}
	return slices.Concat(lines, listed(r.Premises, "It rests on what no recording can show"),
		listed(sentences(r.Unanswered), "Some questions had no recorded answer"), listed(sentences(r.Assumed), "It made assumptions"))
}

// OfVerdict tells what a change did to a symptom.
func OfVerdict(o *verdict.Outcome) []Line {
	headline := strings.ToUpper(string(o.Verdict))
	switch {
	case o.Verdict == verdict.Inconclusive:
		headline += fmt.Sprintf(", though the rerun looks %s.", o.Observed)
	case o.Confirmed:
		headline += ", and confirmed."
	case o.Traffic == verdict.StoryTraffic:
		headline += " FOR THE STORY ALONE. That is NOT CONFIRMED with all the traffic."
	case len(o.OnlyIf) > 0:
		headline += " ONLY ON A CONDITION that nothing shows, so it is NOT CONFIRMED."
	default:
		headline += ", but NOT CONFIRMED."
	}
	lines := []Line{Say(Summary, "%s The symptom shows %s in the recording, and %s in the rerun.", headline,
		Count(len(o.Symptom.Recorded), "time", "times"), Count(len(o.Symptom.Rerun), "time", "times")).With(o.Reason)}
	for _, condition := range o.OnlyIf { // which may name a store
		lines = append(lines, Say(Caveat, "It holds only if").With(condition))
	}
	if o.Doubt != nil {
		lines = append(lines, Say(Caveat, "To settle it:").With(o.Doubt.Step))
	}
	lines = append(lines, doubtsOf(o.Report)...)
	for _, c := range o.Controls {
		agreement := map[bool]string{true: "agrees", false: "DISAGREES"}[c.Agrees]
		lines = append(lines, Say(Detail, "A control %s, with %s.", agreement, Count(c.Matches, "match", "matches")).With(c.Change))
	}
	return lines
}

// OfExplanation tells a search for causes.
func OfExplanation(x *explain.Explanation) []Line {
	confirmed := 0
	for _, c := range x.Causes {
		if c.Confirmed {
			confirmed++
		}
	}
	var headline string
	switch {
	case confirmed > 0:
		headline = Count(confirmed, "cause is", "causes are") + " CONFIRMED"
	case len(x.Causes)+len(x.Leads) > 0:
		headline = "No cause is confirmed, but there are leads"
	case x.RuledOut:
		headline = "It persists whichever earlier event is delayed"
	default:
		headline = "No cause was found, and timing is not ruled out"
	}
	lines := []Line{Say(Summary, "%s, after %s.", headline, Count(int(x.Reruns), "rerun", "reruns")).With(x.Conclusion)}
	if x.CutShort {
		lines = append(lines, Say(Caveat, "The budget ran out before the search had ended."))
	}
	if x.Untried+x.Inconclusive > 0 {
		lines = append(lines, Say(Caveat, "Events that were not delayed: %d. Delays that had no verdict: %d.", x.Untried, x.Inconclusive))
	}
	if x.Symptom.Life != "" {
		lines = append(lines, Line{Kind: Event, ID: x.Symptom.String(), Text: "It first shows at", Data: x.Text})
	}
	for i, c := range slices.Concat(x.Causes, x.Leads) {
		standing := map[bool]string{true: "CONFIRMED", false: "NOT CONFIRMED"}[c.Confirmed]
		if i >= len(x.Causes) {
			standing = "ONLY A LEAD"
		}
		lines = append(lines, ofCause(i+1, standing, c)...)
	}
	return lines
}

func ofCause(number int, standing string, c explain.Cause) []Line {
	decides := map[bool]string{true: "decides", false: "may decide"}[c.Confirmed]
	cause := Say(Cause, "Cause %d, %s: the timing of this event %s it, by %v.", number, standing, decides, c.Threshold).With(c.Summary)
	cause.ID, cause.Change = c.Message.String(), map[string][]string{}
	for pair := range slices.Chunk(c.RerunFlags, 2) {
		flag := strings.TrimPrefix(pair[0], "--")
		cause.Change[flag] = append(cause.Change[flag], pair[1:]...)
	}
	var arguments []string
	for _, flag := range slices.Sorted(maps.Keys(cause.Change)) {
		var value any = cause.Change[flag]
		if flag == "traffic" { // a tool's schema has it as a string
			value = strings.Join(cause.Change[flag], ",")
		}
		arguments = append(arguments, fmt.Sprintf("%s=%q", flag, value))
	}
	lines := []Line{cause, {Kind: Detail, Depth: 1, Text: "To repeat it, rerun this answer's id with " + strings.Join(arguments, " "), Data: c.Reason}}
	if c.Rival != nil {
		lines = append(lines, Line{Kind: Event, Depth: 1, ID: c.Rival.String(), Text: "It raced with"})
	}
	for _, s := range c.Sources { // a file and a line are the binary's, and no request chooses them
		lines = append(lines, Line{Kind: Event, Depth: 1, ID: s.Event.String(), Text: fmt.Sprintf("%s:%d", shortPath(s.File), s.Line), Data: s.What})
	}
	return lines
}

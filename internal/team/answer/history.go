package answer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// mostCaveats bounds those of each sort, so that all sorts are on the first page.
const mostCaveats = 3

// some returns a line for each of the first few of a list, and one that counts the rest.
func some[T any](all []T, what string, line func(T) Line) (lines []Line) {
	for _, each := range all[:min(len(all), mostCaveats)] {
		lines = append(lines, line(each))
	}
	if more := len(all) - mostCaveats; more > 0 {
		lines = append(lines, Say(Caveat, "There are %d more %s.", more, what))
	}
	return lines
}

// listed returns one caveat for some of an engine's sentences, if there are any.
func listed(sentences []string, text string) []Line {
	if len(sentences) == 0 {
		return nil
	}
	return []Line{Say(Caveat, "%s (%d):", text, len(sentences)).With(strings.Join(sentences, "\n"))}
}

// Lacks says what a window lacks. What a lazy one has not fetched is no loss, since a question that needs it fetches it.
func Lacks(absent []string, missing []window.Gap) []Line {
	missing = slices.DeleteFunc(slices.Clone(missing), func(g window.Gap) bool { return g.Cause == window.NotFetched })
	slices.SortStableFunc(missing, func(a, b window.Gap) int { return cmp.Compare(gapRank(a), gapRank(b)) })
	return slices.Concat(
		some(absent, "absent hosts or clusters", func(name string) Line { return Say(Caveat, "The window lacks whatever ran on %s.", name) }),
		some(missing, "gaps", func(g window.Gap) Line {
			what := g.Whose()
			if g.Level == format.LevelMessages {
				what = "the memory of " + what
			}
			return Say(Caveat, "The window lacks %s, from %s to %s.", what, Instant(g.From), Instant(g.To)).With(g.Cause)
		}))
}

// gapRank puts first the gaps that hide most.
func gapRank(g window.Gap) int {
	switch {
	case g.Level == format.LevelMessages:
		return 2
	case g.Process != "":
		return 1
	}
	return 0
}

// OfHistory tells a history.
func OfHistory(h *inspect.History) []Line {
	holding, uncertain, processes := 0, false, map[string]bool{}
	var events []Line
	for _, m := range h.Events {
		events, uncertain, processes[m.Process] = append(events, ofMessage(m, h.Text)), uncertain || m.OrderUncertain, true
		if !m.Linking {
			holding++
		}
	}
	searched := fmt.Sprintf("from %s to %s", Instant(h.From), Instant(h.To))
	summary := Say(Summary, "The text is in %s, of a story of %d in %s.", Count(holding, "event", "events"), len(events), Count(len(processes), "process", "processes"))
	if len(events) == 0 {
		summary = Say(Summary, "The text was not found in what could be searched %s.", searched)
	}
	lines := slices.Concat([]Line{summary},
		listed(h.Unfinished, "There may be more of it beyond what was searched"),
		Lacks(h.Absent, h.Missing),
		listed(h.Unsearched, "Some traffic could not be read, and was not searched"),
		listed(h.Unscanned, "Some hosts could not search all of that time"))
	if uncertain {
		lines = append(lines, Say(Caveat, `Where the order is marked as uncertain, a cause that passed outside the record may be listed later. "why" tells.`))
	}
	if len(events) > 0 {
		lines = append(lines, Say(Detail, "The search was %s.", searched))
	}
	return append(lines, events...)
}

// methodOf is as much of a method as anyone may see. A store's operations name its tables and keys, so only its protocol is given.
func methodOf(method string, protocol protocols.Protocol) string {
	return cmp.Or(string(protocol), export.MaskedMethod(method))
}

func ofEvent(e inspect.Event) Line {
	m := &Message{Process: e.Process, Kind: string(e.Kind), Peer: e.Peer, Reply: e.Reply, Outside: e.Outside}
	l := Line{Kind: Event, Time: e.Time, ID: e.ID.String(), Message: m, Data: e.Detail}
	if e.Method != nil {
		if m.Method = methodOf(*e.Method, e.Protocol); m.Method != *e.Method {
			l.Data = strings.TrimSpace(l.Data + " " + *e.Method)
		}
	}
	if e.Text != nil {
		l.Data = *e.Text
	}
	what := cmp.Or(m.Method, "bytes")
	if e.Reply {
		what = "the reply to " + what
	}
	switch e.Kind {
	case inspect.Send:
		l.Text = fmt.Sprintf("%s sends %s to %s", e.Process, what, e.Peer)
	case inspect.Deliver:
		l.Text = fmt.Sprintf("%s gets %s from %s", e.Process, what, e.Peer)
	case inspect.Output:
		l.Text = e.Process + " prints"
	default:
		l.Text = fmt.Sprintf("%s: %s", e.Process, e.Kind)
	}
	if e.OrderUncertain {
		l.Text += " (order uncertain)"
	}
	if e.Unconfirmed {
		l.Text += " (killed or stopped just then: perhaps never written)"
	}
	return l
}

func ofMessage(m inspect.Message, sought string) Line {
	l := ofEvent(m.Event)
	if m.Body != nil && (m.Text == nil || !strings.Contains(*m.Text, sought)) {
		l.Data = m.Metadata + *m.Body
	}
	if m.Decoded != "" {
		l.Data += "\ndecoded: " + m.Decoded
	}
	l.Focus = max(0, strings.Index(l.Data, sought))
	if m.SentAt != nil {
		l.Message.SentAt = m.SentAt.String()
		l.Text += ", sent at " + l.Message.SentAt
	}
	if m.Unlinked {
		l.Text += " (its other end was not found)"
	}
	return l
}

// OfTrace tells one request.
func OfTrace(t *trace.Trace) []Line {
	var spans []Line
	depths, uncertain := map[string]int{}, false
	for _, s := range t.Spans {
		if s.Parent != nil {
			depths[s.ID] = depths[*s.Parent] + 1
		}
		spans, uncertain = append(spans, ofSpan(s, depths[s.ID])), uncertain || s.Uncertain != ""
		for _, m := range s.Marks {
			l := Line{Kind: Event, Depth: depths[s.ID] + 1, Time: m.Time, ID: m.ID.String(), Text: string(m.Kind), Data: m.Text}
			if m.Uncertain != "" || s.Uncertain != "" {
				l.Text, uncertain = "? "+l.Text, true
			}
			spans = append(spans, l)
		}
	}
	undrawn := slices.DeleteFunc(slices.Clone(t.Uncertain), func(c trace.Caveat) bool { return c.Drawn })
	lines := slices.Concat([]Line{Say(Summary, "The request has %s.", Count(len(t.Spans), "span", "spans"))},
		some(t.Missing, "things missing", func(c trace.Caveat) Line { return Say(Caveat, "Some of the request is missing.").With(c.Why) }),
		some(undrawn, "such sets of events", func(c trace.Caveat) Line {
			return Say(Caveat, "%s may be the request's too, such as %v.", Count(len(c.Events), "event", "events"), c.Events[:min(len(c.Events), 3)]).With(c.Why)
		}))
	if uncertain {
		lines = append(lines, Say(Caveat, "What is marked with ? is likely to be this request's, and is not proved to be."))
	}
	return append(lines, spans...)
}

func ofSpan(s trace.Span, depth int) Line {
	what := cmp.Or(methodOf(s.Method, s.Protocol), "bytes")
	l := Line{Kind: Span, Depth: depth, Time: s.From, Text: fmt.Sprintf("%s sends %s to %s", s.Process, what, s.Peer)}
	if s.Kind == trace.Server || s.Kind == trace.Consumer {
		l.Text = fmt.Sprintf("%s gets %s from %s", s.Process, what, s.Peer)
	}
	if len(s.Events) > 0 {
		l.ID = s.Events[0].String()
	}
	l.Text += fmt.Sprint(", ", s.To.Sub(s.From).Round(10*time.Microsecond))
	for _, mark := range []struct {
		applies bool
		text    string
	}{{s.Unanswered, ", no reply"}, {s.Failed, ", failed"}, {s.Shared, ", shared with other requests"}} {
		if mark.applies {
			l.Text += mark.text
		}
	}
	if s.Uncertain != "" {
		l.Text = fmt.Sprintf("? %s (uncertain: %s)", l.Text, s.Uncertain.Brief())
	}
	if said := cmp.Or(s.Statement, s.Method); said != what {
		l.Data = said
	}
	if outcome := cmp.Or(s.Outcome, s.Answer); outcome != "" {
		l.Data = strings.TrimSpace(l.Data + " -> " + outcome)
	}
	return l
}

// A Relation is what `reprise why --json` prints.
type Relation struct {
	Relation       causal.Relation
	Chain          []inspect.Event
	Left, Returned *inspect.Event
	Unread         string
}

// OfRelation tells how one event stands to another.
func OfRelation(first, second string, r *Relation) []Line {
	switch r.Relation {
	case causal.Same:
		return []Line{Say(Summary, "They are the same event.")}
	case causal.Concurrent:
		return []Line{Say(Summary, "%s is concurrent with %s: no chain of causes leads from either to the other.", first, second)}
	case causal.Before, causal.After:
		lines := []Line{Say(Summary, "%s happened %s %s, by this chain.", first, r.Relation, second)}
		for _, e := range r.Chain {
			lines = append(lines, ofEvent(e))
		}
		return lines
	}
	lines := []Line{Say(Summary, "How %s stands to %s is unknown. No recorded message joins them, but a cause may have passed outside the record.", first, second)}
	if r.Unread != "" {
		lines = []Line{
			Say(Summary, "How %s stands to %s is unknown.", first, second),
			Say(Caveat, "Only some processes were read, so recorded messages may join them through the others.").With(r.Unread),
		}
	}
	for _, e := range []*inspect.Event{r.Left, r.Returned} {
		if e != nil {
			lines = append(lines, ofEvent(*e))
		}
	}
	return lines
}

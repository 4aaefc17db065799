package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/verdict"
)

// Someone who has been paged cannot wait for a whole search. So a search says what it finds as it goes, and can be given a budget.
// Invariant: a search that is cut short claims no more than its finished reruns show, and never rules out timing.

// A Listener hears how a search goes. Either function may be called from any goroutine.
type Listener struct {
	Reruns func(made int64)
	News   func(sentence string)
}

type budgetSpent time.Duration

func (b budgetSpent) Error() string { return fmt.Sprintf("the budget of %v ran out", time.Duration(b)) }

// WithBudget returns a context under which a search ends after some time, with what it has. A budget of 0 is none.
func WithBudget(ctx context.Context, budget time.Duration) (context.Context, context.CancelFunc) {
	if budget == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, budget, budgetSpent(budget))
}

// IsSpent reports whether such a context's budget has run out.
func IsSpent(ctx context.Context) bool {
	_, spent := errors.AsType[budgetSpent](context.Cause(ctx))
	return spent
}

// NotBegun is the explanation of a search whose budget ran out before its first rerun.
func NotBegun(ctx context.Context, p verdict.Predicate) *Explanation {
	return &Explanation{
		About: p.About, Causes: []Cause{}, Leads: []Cause{}, CutShort: true,
		Conclusion: fmt.Sprintf("No cause was found, and timing is not ruled out: %v before the search began. What was prepared is kept for the next.", context.Cause(ctx)),
	}
}

// cutShort is the explanation of a search whose budget has run out, given the causes that have had their verdicts.
func (e *explainer) cutShort(ctx context.Context, s *search, causes []Cause) *Explanation {
	if slices.ContainsFunc(causes, Cause.stands) {
		x := e.explanation(slices.DeleteFunc(causes, func(c Cause) bool { return !c.stands() }), fmt.Sprintf("The symptom depends on timing. There may be more causes, since %v.", context.Cause(ctx)))
		x.CutShort = true
		return x
	}
	for _, c := range s.unproved() {
		_, flags := e.change(c.Step, c.found, e.auditDelay(c.Step, c.found))
		cause := Cause{Message: c.ID, Threshold: c.least, Sources: []Source{}, RerunFlags: flags, Trials: s.trialsOf(c), cure: c}
		cause.Reason = fmt.Sprintf("It has had no controls, since %v.", context.Cause(ctx))
		e.summarize(c, &cause)
		causes = append(causes, cause)
	}
	what := map[bool]string{true: "found", false: "confirmed"}[len(causes) == 0]
	x := e.explanation(append([]Cause{}, causes...), fmt.Sprintf("No cause was %s, and timing is not ruled out: %v after %d reruns.", what, context.Cause(ctx), e.reruns.Load()))
	x.Leads, x.CutShort, x.Inconclusive = e.leads(s), true, len(s.with(verdict.Inconclusive))
	return x
}

// unproved returns the innermost cures that probes have found, and that have had no whole verdict.
func (s *search) unproved() (cures []*cure) {
	for _, t := range s.with(verdict.Cured) {
		narrowed := slices.IndexFunc(s.narrowed, func(c *cure) bool { return c.Step == t.Step })
		switch {
		case slices.ContainsFunc(cures, func(c *cure) bool { return c.Step == t.Step }):
		case narrowed >= 0:
			cures = append(cures, s.narrowed[narrowed])
		default:
			cures = append(cures, &cure{Step: t.Step, found: t.by, least: t.by})
		}
	}
	slices.SortStableFunc(cures, func(a, b *cure) int { return a.Time.Compare(b.Time) })
	return slices.DeleteFunc(innermost(cures), func(c *cure) bool { return c.judged })
}

// warnOfStores says which of the story's stores have no copy. A delay that moves a request to one can then be only a lead.
func (e *explainer) warnOfStores() {
	warned := e.Scratch.Addresses()
	for _, s := range e.story.Steps {
		if s.Protocol != "" && s.Protocol != protocols.NATS && !slices.Contains(warned, s.PeerAddress) {
			warned = append(warned, s.PeerAddress)
			e.listener.News(fmt.Sprintf("The story uses %s at %s, so a delay that moves its requests there can be only a lead. List it in the file of --scratch.", s.Protocol, s.PeerAddress))
		}
	}
}

// report tells what is new in a probe's outcome.
func (e *explainer) report(s *verdict.Step, by time.Duration, o *verdict.Outcome) {
	once := func(key any, sentence string) {
		if _, told := e.told.LoadOrStore(key, true); !told {
			e.listener.News(sentence)
		}
	}
	if o.Report != nil {
		for _, use := range o.Scratch {
			if !use.Used && slices.ContainsFunc(e.story.Steps, func(s verdict.Step) bool { return s.PeerAddress == use.Address }) {
				once(use.Address, fmt.Sprintf("No copy can answer for %s, so a delay that moves the story's requests there can be only a lead: %s.", use.Address, use.Why))
			}
		}
	}
	if o.Verdict == verdict.Cured {
		once(s, fmt.Sprintf("So far, with no controls: the symptom goes if %s %v later (--delay %v=%[2]v).", inWords(&s.Event), by, s.ID))
	}
}

package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/window"
)

// openWindow accepts or refuses a span as Pull does, and writes a window that holds none of its segments.
// It returns the plan that the window stands for, and the window's size.
func (c *Catalog) openWindow(ctx context.Context, r Request) (*window.Manifest, int64, error) {
	m, err := c.overviewOf(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	opened := m.AsOpened(window.Opened{Partial: r.Partial, AcceptAbsent: r.AcceptAbsent, Reads: r.Reads})
	if err := c.mayReplace(ctx, r.Dir, opened, true); err != nil {
		return nil, 0, err
	}
	size, err := window.WriteOpened(r.Dir, opened)
	return m, size, err
}

// errJudgeWhole says that a span is to be judged here and as a whole, as a pull would. That also says what is wrong with it.
var errJudgeWhole = errors.New("the span must be judged as a whole")

// overviewOf is plan, for a caller that needs no segments. It reads the summaries only of time that has no stored plan,
// and leaves that to workers if there is much of it.
func (c *Catalog) overviewOf(ctx context.Context, r Request) (*window.Manifest, error) {
	deadline := time.Now().Add(r.Wait)
	for {
		v, err := c.look(ctx)
		if err != nil {
			break
		}
		from, to := r.Span(v.now)
		if v, err = c.lookPastCuts(ctx, v, seal.Stretch{From: from, To: to}); err != nil {
			break
		}
		r.Span, r.Wait = between(from, to), max(time.Until(deadline), 0)
		m, err := c.joinPages(ctx, v, r, seal.Stretch{From: v.start(from, to), To: to})
		if m != nil {
			m.Only, m.Held = r.Only, r.Part
		}
		if errors.Is(err, errJudgeWhole) {
			if time.Since(v.taken) < usualLag/2 {
				r.view = v
			}
			break
		}
		if m != nil || err != nil {
			return m, err
		}
		if !client.Sleep(ctx, 2*poll) {
			return nil, ctx.Err()
		}
	}
	r.Wait = max(time.Until(deadline), 0)
	m, _, err := c.plan(ctx, r)
	return m, err
}

// lookPastCuts returns v, or a later view if some group did not answer. No stored plan stands without them all, and to judge
// a long span of a large fleet takes longer than most cuts last.
func (c *Catalog) lookPastCuts(ctx context.Context, v *view, span seal.Stretch) (*view, error) {
	patience := c.patienceToJudge(v, seal.Stretches{span})
	isGone := func(m seal.Manifest) bool { return seal.Sight(v.manifests, m.Cluster).IsFenced() }
	if patience == 0 || !v.hasFailure() || !c.storesPlans() || slices.ContainsFunc(v.manifests, isGone) {
		return v, nil
	}
	return c.look(client.WithPatience(ctx, patience))
}

// joinPages opens or refuses a span, by its stored plans and by judging the rest. It returns nil and no error if the request
// waits for some time whose stored plan it does not accept.
func (c *Catalog) joinPages(ctx context.Context, v *view, r Request, span seal.Stretch) (*window.Manifest, error) {
	if span.To < v.began || c.recallHosts(ctx, v, span.From) != nil || v.checkKept(span.From, span.To) != nil {
		return nil, errJudgeWhole
	}
	var heads []*head
	patient := client.WithPatience(ctx, c.patienceToJudge(v, seal.Stretches{span}))
	if len(r.Only) == 0 {
		heads, _ = c.standingHeads(patient, v, span) // without them, the summaries are read
	}
	var blocks seal.Blocks
	for _, h := range heads {
		blocks = append(blocks, h.Blocks...)
	}
	stated := blocks.Span(span.From, span.To)
	r.outOfTime = r.Wait == 0
	refused := !r.accepts(stated)
	switch {
	case refused && !c.isCostly(v, seal.Stretches{span}):
		return nil, errJudgeWhole
	case refused && (r.Partial || stated.State < seal.Broken && r.Wait > 0):
		r.Waiting(stated)
		return nil, nil
	case refused:
		r.Wait = 0
	}

	stored := overviewsOf(patient, c.groups[0], heads)
	var covered seal.Stretches
	for _, o := range stored {
		covered = covered.With(o.Stretch)
	}
	found, err := c.overviewsOfRest(ctx, v, r, covered.Around(span.From, span.To), len(stored) > 0)
	if err != nil {
		return nil, err
	}
	if !refused && len(found.Spans) == 0 {
		return joinOverviews(append(stored, found.Overviews...), span), nil
	}
	if !c.isCostly(v, seal.Stretches{span}) {
		return nil, errJudgeWhole
	}
	for _, o := range found.Overviews {
		stated = stated.Then(o.Blocks.Span(o.From, o.To))
	}
	for _, s := range found.Spans {
		stated = stated.Then(s)
	}
	stated.To, v.only, v.thorough = span.To, r.Only, len(r.Only) > 0
	return nil, c.refuse(ctx, v, stated)
}

// overviewsOfRest judges the time of a span that has no stored plan. IsPart says that some other time has one.
func (c *Catalog) overviewsOfRest(ctx context.Context, v *view, r Request, rest seal.Stretches, isPart bool) (findings, error) {
	page := pageRequest{Times: rest, Only: r.Only, Partial: r.Partial, AcceptAbsent: r.AcceptAbsent, Wait: r.Wait}
	if !v.hasFailure() && len(rest) > 0 {
		page.Patience = c.patienceToJudge(v, rest[len(rest)-1:])
	}
	if d := c.workersFor(ctx, v, rest); d != nil {
		pages := []seal.Stretches{rest} // what a selection needs of other processes depends on the whole span
		if len(r.Only) == 0 {
			pages = c.pages(v, rest)
		}
		if found, ok := c.deal(ctx, d, overviewKind, page, pages); ok {
			return found, nil
		}
	}
	if !isPart {
		return findings{}, errJudgeWhole
	}
	found, err := c.judgeOverviews(ctx, page, r.Waiting)
	if err != nil && ctx.Err() == nil {
		err = errJudgeWhole
	}
	return found, err
}

func (c *Catalog) overviewsOfPage(ctx context.Context, page pageRequest, progress func()) (findings, error) {
	return c.judgeOverviews(ctx, page, func(seal.Span) { progress() })
}

// judgeOverviews returns the overview of each of a page's stretches that its request accepts, and the spans of the others.
func (c *Catalog) judgeOverviews(ctx context.Context, page pageRequest, waiting func(seal.Span)) (found findings, _ error) {
	r := Request{Only: page.Only, Partial: page.Partial, AcceptAbsent: page.AcceptAbsent, Wait: page.Wait, Waiting: waiting, refusesBriefly: true, forOverview: true}
	// The latest goes first, so that the request's Wait is spent on the time that may need it.
	for _, s := range slices.Backward(page.Times) {
		r.Span, r.followsCheckpoints = between(s.From, s.To), s.From-c.Epochs(s.From, s.From)[0].From <= 1
		_, judged, err := c.awaitPlan(ctx, r)
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			found.Spans = append(found.Spans, refusal.Span)
		} else if err != nil {
			return found, err
		} else {
			found.Overviews = append(found.Overviews, judged.overview())
		}
		r.Wait = 0
	}
	return found, nil
}

// PullOpened is Pull, of what a window was opened for. The request gives only the folder, what to fetch, and whom to tell.
func (c *Catalog) PullOpened(ctx context.Context, opened *window.Manifest, r Request) error {
	_, _, err := c.Pull(ctx, r.of(opened))
	return err
}

// PlanOpened returns the plan that PullOpened would write, neither ordered nor cut.
func (c *Catalog) PlanOpened(ctx context.Context, opened *window.Manifest, r Request) (*window.Manifest, error) {
	m, _, err := c.plan(ctx, r.of(opened))
	if err == nil && !m.Fulfils(opened) {
		return nil, errUnfulfilled
	}
	return m, err
}

// of makes a request ask for what a window was opened for.
func (r Request) of(opened *window.Manifest) Request {
	r.Span, r.Only, r.Part = between(opened.From, opened.To), opened.Only, opened.Held
	r.Partial, r.AcceptAbsent, r.Reads = opened.Opened.Partial, opened.Opened.AcceptAbsent, opened.Opened.Reads && !r.Choice.PlanOnly
	r.opened = opened
	return r
}

var errUnfulfilled = errors.New("the recorders do not now have all that it was opened with; `reprise status` shows which cannot be read, and opening it again takes what there is")

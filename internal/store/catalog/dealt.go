package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// Judging a minute of a large fleet takes hundreds of megabytes of summaries and seconds of several cores. So time that has
// no stored plan is judged on workers, a page to a task, and the command gets only the findings.
//
// Invariant: a task runs the code that the command would have run, on a shorter span. An instant's state does not depend on
// the span that it is judged in, so the findings can be joined. If the tasks fail, the command judges the time itself.

const (
	// coresToJudge is how many a task keeps busy.
	coresToJudge = 6
)

// summariesIn returns about how many summaries the fleet's hosts write in some µs.
func (c *Catalog) summariesIn(v *view, length int64) int64 {
	return int64(v.hostCount()) * (length / c.settings.CutEvery.Microseconds())
}

func (v *view) hostCount() (hosts int) {
	for _, m := range v.manifests {
		hosts += len(seal.Sight(v.manifests, m.Cluster).Hosts())
	}
	return hosts
}

// sampleLength returns how much time's summaries to hold at once, in µs, if each is soon let go.
func (c *Catalog) sampleLength(v *view) int64 {
	return slack.Microseconds() * max(1, 2*threshold.Of.FewSummaries/max(c.summariesIn(v, slack.Microseconds()), 1))
}

// isCostly reports whether judging some time here would read more than a few summaries.
func (c *Catalog) isCostly(v *view, times seal.Stretches) bool {
	return c.summariesToJudge(v, times) > cmp.Or(c.few, threshold.Of.FewSummaries)
}

// patienceToJudge returns how long a link that is cut is worth waiting for, if some time would otherwise be judged afresh.
func (c *Catalog) patienceToJudge(v *view, times seal.Stretches) time.Duration {
	const summariesPerSecond, most = 5000, 30 * time.Second
	return min(time.Duration(c.summariesToJudge(v, times)/summariesPerSecond)*time.Second, most)
}

func (c *Catalog) summariesToJudge(v *view, times seal.Stretches) int64 {
	var read []seal.Stretch
	for _, s := range times {
		read = append(read, seal.Stretch{From: max(v.began, s.From-c.settings.CheckpointEvery.Microseconds()), To: min(v.now, s.To+slack.Microseconds())})
	}
	var length int64
	for _, s := range (seal.Stretches{}).With(read...) {
		length += s.To - s.From
	}
	return c.summariesIn(v, length)
}

// workersFor returns the dealer whose workers should judge some time, or nil if this process should.
func (c *Catalog) workersFor(ctx context.Context, v *view, times seal.Stretches) *task.Dealer {
	if c.Dealer == nil || !c.isCostly(v, times) {
		return nil
	}
	if d, err := c.Dealer(); err == nil && d.HasWorkers(ctx) {
		return d
	}
	return nil
}

// pageLength returns how much time to judge at once in this process, in µs. That is less than most in a large fleet, to bound the memory.
func (c *Catalog) pageLength(v *view, most time.Duration) int64 {
	mostSummaries := 4 * threshold.Of.SummariesPerPage
	epoch := c.settings.CheckpointEvery.Microseconds()
	return min(most.Microseconds(), max(2, mostSummaries/max(c.summariesIn(v, epoch), 1))*epoch)
}

// pages divides some time among tasks, at the ends of Epochs. A page may have several stretches, and its pages do not overlap.
func (c *Catalog) pages(v *view, times seal.Stretches) (pages []seal.Stretches) {
	epoch := c.settings.CheckpointEvery.Microseconds()
	epochs := int(max(1, min(threshold.Of.SummariesPerPage/max(c.summariesIn(v, epoch), 1), pullPage.Microseconds()/epoch)))
	for len(times) > 0 {
		_, end, _ := c.epochs(times[0].From, 0, epochs-1)
		if end >= v.now { // there are no summaries of the future
			return append(pages, times)
		}
		pages, times = append(pages, times.Within(times[0].From, end)), times.Within(end+1, times[len(times)-1].To)
	}
	return pages
}

// A pageRequest is what a task needs of a Request.
type pageRequest struct {
	Times        seal.Stretches
	Only         seal.Selection
	Known        []seal.Match // what it has matched in other pages
	Partial      bool
	AcceptAbsent []string
	Wait         time.Duration
	Patience     time.Duration // as for client.WithPatience
}

// findings are a task's answer. Gob cannot encode all their parts, so they cross as compressed JSON.
type findings struct {
	Overviews []overview
	Spans     []seal.Span // for an overview, those that were refused
	Selected  selected
}

// defineJudging returns a kind of task that runs on a catalog of its own.
func defineJudging(name string, judge func(*Catalog, context.Context, pageRequest, func()) (findings, error)) *task.Kind[pageRequest, []byte] {
	return task.Define(name, func(ctx context.Context, env *task.Env, r pageRequest) ([]byte, error) {
		fleet, err := env.Fleet()
		c, ok := fleet.(*Catalog)
		if !ok {
			return nil, errors.Join(err, fmt.Errorf("%w: it has no catalog", task.ErrUnfit))
		}
		var polls uint64
		found, err := judge(c, client.WithPatience(ctx, r.Patience), r, func() { polls++; env.Progress(polls, polls+1) })
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(found)
		return pack(text), err
	})
}

// The kinds are defined in init, since they and the functions that deal them refer to each other.
var overviewKind, spansKind *task.Kind[pageRequest, []byte]

func init() {
	overviewKind = defineJudging("overview", (*Catalog).overviewsOfPage)
	spansKind = defineJudging("spans", (*Catalog).spansOfPage)
}

// deal runs a task for each page, and returns all their findings, or false if they failed.
func (c *Catalog) deal(ctx context.Context, d *task.Dealer, kind *task.Kind[pageRequest, []byte], r pageRequest, pages []seal.Stretches) (all findings, ok bool) {
	tasks := make([]task.Task[pageRequest], len(pages))
	for i, page := range pages {
		r.Times = page
		tasks[i] = task.Task[pageRequest]{Args: r, Name: "judge from " + window.Time(page[0].From).Format(time.TimeOnly), Cores: coresToJudge}
	}
	each := make([]findings, len(pages))
	err := kind.Run(ctx, d, tasks, task.Hooks[[]byte]{Done: func(i int, packed []byte, _ string) error {
		text, err := unpack(packed)
		return errors.Join(err, json.Unmarshal(text, &each[i]))
	}})
	for _, found := range each {
		all.Overviews, all.Spans = append(all.Overviews, found.Overviews...), append(all.Spans, found.Spans...)
		all.Selected.add(found.Selected)
	}
	return all, err == nil
}

package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/task"
)

// A lonePool is one worker in this process, whose tasks each open a catalog of their own. It is also their job.
type lonePool struct {
	config *config.Config
	site   *task.Site
	gate   *task.Gate
	few    int64
	tasks  atomic.Int64
}

func (p *lonePool) Run(ctx context.Context, call task.Call, l task.Listener) (task.Outcome, error) {
	p.tasks.Add(1)
	outcome, err := p.site.Run(ctx, call, l, p, p.gate)
	if err != nil {
		return outcome, task.FailureOf(err)
	}
	return outcome, nil
}

func (p *lonePool) View() (task.View, <-chan struct{}) {
	return task.View{Workers: []task.Status{{Worker: p, Name: "worker", Cluster: "us", State: task.Ready, Cores: coresToJudge}}}, nil
}

func (p *lonePool) Fleet(task.Priority) (task.Fleet, error) {
	c, err := Open(p.config)
	if err == nil {
		c.few = p.few
	}
	return c, err
}

func (*lonePool) Want(string, int)                                    {}
func (*lonePool) Close()                                              {}
func (*lonePool) Owner() string                                       { return "" }
func (*lonePool) Shared(context.Context, format.Hash) ([]byte, error) { return nil, task.ErrUnfit }
func (*lonePool) Recall(context.Context, format.Hash) ([]byte, bool)  { return nil, false }
func (*lonePool) Store(context.Context, format.Hash, []byte)          {}

// withWorker returns another catalog of the same fleet, which reads so few summaries itself and has a worker for the rest.
func (p past) withWorker(t testing.TB, few int64) (*Catalog, *lonePool) {
	pool := &lonePool{config: p.recorders.Config, site: task.NewSite(t.TempDir()), gate: task.NewGate(coresToJudge), few: few}
	dealer := task.NewDealer(task.Options{Connect: func(*task.Dealer) task.Pool { return pool }})
	t.Cleanup(dealer.Close)
	c := must.Get(Open(p.recorders.Config))
	t.Cleanup(c.Close)
	c.few, c.Dealer = few, func() (*task.Dealer, error) { return dealer, nil }
	return c, pool
}

// A host is lost, with writes that others have read. They upload those soon, or minutes later, or never. With no plans, with
// plans, after the host's removal and with new plans, a command that reads no summary gives the answers of one that reads them all.
func TestPlansAndWorkersAnswerAsTheSummariesDo(t *testing.T) {
	for seed, uploadedAfter := range []int64{8, 100, 0} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(uint64(seed), 2))
				c := &crowd{hosts: 6, groups: 2, seconds: 270, lostAt: 70 + dice.Int64N(40), uploadedAfter: uploadedAfter}
				c.store(t)
				command, pool := c.withWorker(t, 1)
				c.few = 1 << 40
				for step, next := range []func(){func() { c.planAll(t) }, func() { c.removeLostHost(t, 100) }, func() { c.planAll(t) }, func() {}} {
					c.compare(t, command, dice)
					before := pool.tasks.Load()
					must.Get(command.overviewOf(t.Context(), Request{Span: between(c.at(0.2), c.at(4)), Partial: true}))
					if dealt := pool.tasks.Load() - before; uploadedAfter != 0 && (dealt == 0) != (step%2 == 1) {
						t.Errorf("at step %d, opening four minutes took %d tasks", step, dealt)
					}
					next()
				}
				if command.parsed != nil {
					t.Error("the command read summaries")
				}
			})
		})
	}
}

func (c *crowd) compare(t *testing.T, command *Catalog, dice *rand.Rand) {
	t.Helper()
	for _, r := range []Request{{}, {Partial: true}, {AcceptAbsent: []string{c.lostHost()}}, {Only: seal.Selection{"service1-*"}}} {
		from := c.began + dice.Int64N(3*minute)
		r.Span = between(from, min(from+dice.Int64N(3*minute), c.at(4.3)))
		opened := verdictOf(command.overviewOf(t.Context(), r))
		pulled, _, err := c.plan(t.Context(), r)
		if want := verdictOf(pulled, err); opened != want {
			t.Fatalf("with %v, %v and %v, it opens as\n%s\nand pulls as\n%s", r.Partial, r.AcceptAbsent, r.Only, opened, want)
		}
	}
	recorded := func(c *Catalog) []string { // the present moves on
		spans := must.Get(c.Spans(t.Context(), time.Hour))
		return statesOf(spans[:len(spans)-1])
	}
	if got, want := recorded(command), recorded(c.Catalog); !slices.Equal(got, want) {
		t.Fatalf("the spans are\n%v\nand by the summaries\n%v", got, want)
	}
}

// Whatever is read from such a host names a sender that the usual evidence lacks. Looking for it once meant reading back half an hour.
func TestTheServicesOfASilentHostNeedNoEarlierSummaries(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		c := &crowd{hosts: 6, groups: 2, seconds: 330, lostAt: 30, uploadedAfter: 5, runsOn: true}
		c.store(t)
		for range 2 {
			for _, minutes := range []float64{3.5, 4.5} {
				v, epoch := must.Get(c.look(t.Context())), c.Epochs(c.at(minutes), c.at(minutes))[0]
				v.followsCheckpoints = true
				got := must.Get(c.evaluate(t.Context(), v, epoch.From, epoch.To)).Spans(epoch.From, epoch.To)
				if back := epoch.From - c.listed.From; back > 2*minute {
					t.Errorf("for minute %v, the summaries were read back %d µs", minutes, back)
				}
				want := must.Get(c.evaluate(t.Context(), v, c.began, epoch.To)).Spans(epoch.From, epoch.To)
				if !slices.Equal(statesOf(got), statesOf(want)) || got[0].State != seal.Partial {
					t.Errorf("minute %v is\n%v\nand by all the summaries\n%v", minutes, statesOf(got), statesOf(want))
				}
			}
			c.removeLostHost(t, 200)
		}
	})
}

func TestEachEpochHasOneRecorderAndTwoThatStandBy(t *testing.T) {
	for _, recorders := range []int{1, 2, 3, 9, 36} {
		for epoch := range int64(40) {
			var ranks []int64
			for place := range recorders {
				if rank, concerns := (&Planner{place: place, recorders: recorders}).rank(epoch); concerns {
					ranks = append(ranks, rank)
				}
			}
			if slices.Sort(ranks); !slices.Equal(ranks, []int64{0, 1, 2}[:min(recorders, 3)]) {
				t.Errorf("among %d recorders, epoch %d has the ranks %v", recorders, epoch, ranks)
			}
		}
	}
}

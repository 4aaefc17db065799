package task

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/window"
)

// A failingWorker fails every task at once.
type failingWorker struct {
	err error
	ran int
}

func (w *failingWorker) Run(context.Context, Call, Listener) (Outcome, error) {
	w.ran++
	return Outcome{}, FailureOf(w.err)
}

type fixedPool []Status

func (p fixedPool) View() (View, <-chan struct{}) { return View{Workers: slices.Clone(p)}, nil }
func (fixedPool) Want(string, int)                {}
func (fixedPool) Close()                          {}

// failingPool has a worker with 100 bytes of memory for each error.
func failingPool(errs ...error) (p fixedPool) {
	for i, err := range errs {
		p = append(p, Status{Worker: &failingWorker{err: err}, Name: fmt.Sprint("worker-", i), State: Ready, Cores: 1, Memory: 100})
	}
	return p
}

func (p fixedPool) attempts() (n int) {
	for _, s := range p {
		n += s.Worker.(*failingWorker).ran
	}
	return n
}

// run runs a task with a dealer that has so much memory itself, and returns what that said.
func (p fixedPool) run(t *testing.T, task Task[sleeping], memory uint64) (said string, err error) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDealer(Options{Connect: func(*Dealer) Pool { return p }, Memory: func() uint64 { return memory }, Say: func(text string) { said += text + "\n" }})
		defer d.Close()
		_, err = square.One(t.Context(), d, task)
	})
	return said, err
}

func TestNoFailureOfAWorkerIsFinalOrUntold(t *testing.T) {
	failures := []error{
		errors.New("the span is open, not sealed"), syscall.ENOSPC, &window.Damaged{What: "its own copy", Why: "a bit flipped"},
		&window.Broken{}, &NoRoom{What: "it", Need: 200, Free: 100}, Mistake(syscall.EIO),
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		errs := make([]error, 1+random.IntN(5))
		for i := range errs {
			errs[i] = failures[random.IntN(len(failures))]
		}
		pool, leads := failingPool(errs...), random.IntN(2) == 0
		said, err := pool.run(t, Task[sleeping]{Leads: leads}, 1000)
		if err != nil || leads && pool.attempts() > maxFailures {
			t.Errorf("seed %d: after %d attempts with %v: %v", seed, pool.attempts(), errs, err)
		}
		for _, s := range pool {
			if s.Worker.(*failingWorker).ran > 0 && !strings.Contains(said, s.Name+" failed") {
				t.Errorf("seed %d: the failure of %s was not told: %s", seed, s.Name, said)
			}
		}
	}
}

func TestAMistakeInTheQuestionDoesNotComeHere(t *testing.T) {
	for workers := 1; workers <= 3; workers++ {
		pool := failingPool(slices.Repeat([]error{Mistake(errors.New("no such event"))}, workers)...)
		if _, err := pool.run(t, Task[sleeping]{}, 1000); err == nil || pool.attempts() != min(workers, 2) {
			t.Errorf("with %d workers, %d attempts gave %v", workers, pool.attempts(), err)
		}
	}
}

func TestATaskThatFitsNowhereIsGivenToOneWorkerAtMost(t *testing.T) {
	need := NoRoom{What: "60 processes must replay together", Need: 200}
	pool := failingPool(&need, &need, &need)
	_, err := pool.run(t, Task[sleeping]{}, 150)
	if room, ok := errors.AsType[*NoRoom](err); !ok || room.Need != 200 || room.Free != 150 || pool.attempts() != 1 {
		t.Errorf("%d attempts gave %v", pool.attempts(), err)
	}
	pool = failingPool(&window.Damaged{})
	if _, err := pool.run(t, Task[sleeping]{NotHere: errors.New("it is too large")}, 1000); err == nil {
		t.Error("a task ran here though it may not")
	}
}

// A starvedPool's workers fall silent for 9 s of every 10 while they have a task, and go on with it.
type starvedPool struct {
	*fakePool
	began time.Time
}

func (p starvedPool) View() (View, <-chan struct{}) {
	view, _ := p.fakePool.View()
	for i, w := range p.workers {
		w.mu.Lock()
		if w.ran > 0 && (time.Since(p.began)+time.Duration(i)*time.Second)%(10*time.Second) >= time.Second {
			view.Workers[i].State = Silent
		}
		w.mu.Unlock()
	}
	return view, nil
}

func (p *fakePool) attempts() (n int) {
	for _, w := range p.workers {
		n += w.ran
	}
	return n
}

func TestATaskIsNotCopiedToEveryStarvedWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := starvedPool{newPool(t, "us-1", "us-2", "us-3", "us-4", "us-5", "us-6", "us-7", "us-8"), time.Now()}
		d := NewDealer(Options{Connect: func(*Dealer) Pool { return pool }})
		defer d.Close()
		if ranOn(t, d, Task[sleeping]{Args: sleeping{For: 2 * time.Minute}}); pool.attempts() > 3 {
			t.Errorf("it was dealt %d times", pool.attempts())
		}
	})
}

func TestADealerThatWasStalledDoesNotTakeItsWorkersForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, "us-1")
		stall := sync.OnceFunc(func() {
			time.Sleep(5 * time.Second)
			pool.workers[0].behave(frozen) // until its news has been read
			time.AfterFunc(3*tick, func() { pool.workers[0].behave(healthy) })
		})
		var said string
		d := NewDealer(Options{Connect: func(*Dealer) Pool { return pool }, Say: func(text string) { said += text }})
		defer d.Close()
		err := square.Run(t.Context(), d, []Task[sleeping]{{Args: sleeping{For: 20 * time.Second}}}, Hooks[int]{Progress: func(_, _ uint64) { stall() }})
		if err != nil || said != "" {
			t.Errorf("%v: %s", err, said)
		}
	})
}

// A leadingWorker's tasks deal theirs to its own process.
type leadingWorker struct {
	localJob
	site *Site
}

func (w leadingWorker) Onward(map[string]State, func(string)) *Dealer { return InProcess(nil) }

func (w leadingWorker) Run(ctx context.Context, call Call, l Listener) (Outcome, error) {
	return w.site.Run(ctx, call, l, w, NewGate(1))
}

// leadTwice deals a task that moves for an hour, and on a worker one that hangs. It says the same line all the while.
var leadTwice = Define("test.lead", func(ctx context.Context, env *Env, _ int) (int, error) {
	d, stuck := env.Fleetwide(), Hooks[int]{Progress: func(_, _ uint64) { fmt.Fprintln(env.Notes, "replaying: 99%") }}
	if _, onWorker := env.job.(leadingWorker); !onWorker {
		return 0, nil
	}
	for range 4 {
		if _, err := square.One(ctx, d, Task[sleeping]{Args: sleeping{For: 15 * time.Minute}}); err != nil {
			return 0, err
		}
	}
	return 0, silent.Run(ctx, d, []Task[time.Duration]{{Args: 3 * time.Hour}}, stuck)
})

func TestALeaderThatHangsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := fixedPool{{Worker: leadingWorker{site: NewSite(t.TempDir())}, Name: "worker", State: Ready, Cores: 1}}
		d, began := NewDealer(Options{Connect: func(*Dealer) Pool { return pool }}), time.Now()
		defer d.Close()
		_, err := leadTwice.One(t.Context(), d, Task[int]{Leads: true})
		if took := time.Since(began); err != nil || took < time.Hour || took > time.Hour+3*longestSilence {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAWorkerThatHasFailedToLeadLeadsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := failingPool(errors.New("it cannot read the whole fleet"))
		d := NewDealer(Options{Connect: func(*Dealer) Pool { return pool }})
		defer d.Close()
		for _, leads := range []bool{true, true, false} {
			ranOn(t, d, Task[sleeping]{Leads: leads})
		}
		if pool.attempts() != 2 {
			t.Errorf("it had %d attempts", pool.attempts())
		}
	})
}

func TestATaskThatKillsItsWorkersDoesNotRunWhereThatWouldSpread(t *testing.T) {
	for name, c := range map[string]struct {
		isOnward, runs bool
		notHere        error
	}{"a command": {runs: true}, "a leader": {isOnward: true}, "a command with no room": {notHere: errors.New("it is too large")}} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, "us-1", "us-2", "us-3", "us-4")
			for _, w := range pool.workers {
				w.behave(dies)
			}
			d := NewDealer(Options{Connect: func(*Dealer) Pool { return mortalPool{pool} }})
			defer d.Close()
			d.isOnward = c.isOnward
			if _, err := square.One(t.Context(), d, Task[sleeping]{Args: sleeping{For: time.Minute}, NotHere: c.notHere}); (err == nil) != c.runs {
				t.Errorf("the dealer of %s gives %v", name, err)
			}
		})
	}
}

// A mortalPool loses each worker once that has ended a task.
type mortalPool struct{ *fakePool }

func (p mortalPool) View() (View, <-chan struct{}) {
	view, _ := p.fakePool.View()
	for i, w := range p.workers {
		w.mu.Lock()
		if w.ended {
			view.Workers[i].State = Silent
		}
		w.mu.Unlock()
	}
	return view, nil
}

package task

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window"
)

// These tests run in virtual time, against workers that misbehave on demand.

type sleeping struct {
	N    int
	For  time.Duration
	Fail string
}

func linesOf(n int) (lines []string) {
	for i := range 4 {
		lines = append(lines, fmt.Sprintf("line %d of task %d\n", i, n))
	}
	return lines
}

var square = Define("test.square", func(ctx context.Context, env *Env, a sleeping) (int, error) {
	for i, line := range linesOf(a.N) {
		select {
		case <-time.After(a.For / 4):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		env.Progress(uint64(i+1), 4)
		fmt.Fprint(env.Notes, line)
		if _, err := io.WriteString(env.Output, line); err != nil {
			return 0, err
		}
	}
	if a.Fail != "" {
		return 0, fmt.Errorf("replaying: %w", &window.Broken{Holes: []window.Hole{{Cause: a.Fail}}})
	}
	return a.N * a.N, nil
})

type behaviour int

const (
	healthy behaviour = iota
	dies              // a second into each task
	frozen            // and its pool knows
	hangs             // but its pool does not
	slow
	diskFull
	behaviours
)

type fakeWorker struct {
	name, cluster string
	site          *Site
	gate          *Gate

	mu        sync.Mutex
	behaviour behaviour
	ran       int
	ended     bool // some task
}

func (w *fakeWorker) behave(b behaviour) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.behaviour = b
}

func (w *fakeWorker) Run(ctx context.Context, call Call, l Listener) (Outcome, error) {
	w.mu.Lock()
	b := w.behaviour
	w.ran++
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ended = true
	}()
	switch b {
	case frozen, hangs:
		<-ctx.Done()
	case diskFull:
		return Outcome{}, FailureOf(syscall.ENOSPC)
	case slow:
		select {
		case <-time.After(40 * time.Second):
		case <-ctx.Done():
		}
	case dies:
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Second)
		defer cancel()
	}
	outcome, err := w.site.Run(ctx, call, l, localJob{InProcess(nil)}, w.gate)
	if ctx.Err() != nil {
		return Outcome{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Outcome{}, FailureOf(err)
	}
	return outcome, nil
}

type fakePool struct {
	workers []*fakeWorker
	mu      sync.Mutex
	wanted  int
}

func (p *fakePool) View() (view View, _ <-chan struct{}) {
	for _, w := range p.workers {
		w.mu.Lock()
		state := Ready
		if w.behaviour == frozen {
			state = Silent
		}
		w.mu.Unlock()
		view.Workers = append(view.Workers, Status{Worker: w, Name: w.name, Cluster: w.cluster, State: state, Cores: 2})
	}
	return view, nil
}

func (p *fakePool) Want(_ string, more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted += more
}

func (*fakePool) Close() {}

// newPool has a worker for each name, whose cluster is the part before the hyphen.
func newPool(t *testing.T, names ...string) *fakePool {
	p := new(fakePool)
	for _, name := range names {
		cluster, _, _ := strings.Cut(name, "-")
		p.workers = append(p.workers, &fakeWorker{name: name, cluster: cluster, site: NewSite(t.TempDir()), gate: NewGate(2)})
	}
	return p
}

func (p *fakePool) dealer(t *testing.T) *Dealer {
	d := NewDealer(Options{Connect: func(*Dealer) Pool { return p }})
	t.Cleanup(d.Close)
	return d
}

// ranOn runs one task, and returns the worker whose result was taken.
func ranOn(t *testing.T, d *Dealer, task Task[sleeping]) (worker string) {
	t.Helper()
	must.Do(t, square.Run(t.Context(), d, []Task[sleeping]{task}, Hooks[int]{Done: func(_, _ int, name string) error {
		worker = name
		return nil
	}}))
	return worker
}

func TestWhateverWorkersDoEachTaskIsAnsweredOnceAndRightly(t *testing.T) {
	wasted, here, spool := 0, 0, t.TempDir()
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			pool := newPool(t, []string{"us-1", "eu-1", "us-2", "eu-2"}[:random.IntN(5)]...)
			tasks := make([]Task[sleeping], 1+random.IntN(40))
			outputs, notes := make([]bytes.Buffer, len(tasks)), make([]bytes.Buffer, len(tasks))
			for i := range tasks {
				weight := 1 + random.Uint64N(40)
				tasks[i] = Task[sleeping]{
					Args: sleeping{N: i, For: time.Duration(weight) * 100 * time.Millisecond}, Weight: weight, Priority: Priority(random.IntN(2)),
					Cluster: []string{"us", "eu", "ap", ""}[random.IntN(4)], Affinity: []string{"", "", "", "a"}[random.IntN(4)],
					Cores: []int{0, 0, 2, AllCores}[random.IntN(4)], Output: &outputs[i], Notes: &notes[i], Spool: []string{"", spool}[i%2],
				}
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for len(pool.workers) > 0 && ctx.Err() == nil {
					pool.workers[random.IntN(len(pool.workers))].behave(behaviour(random.IntN(int(behaviours))))
					select {
					case <-time.After(time.Duration(random.IntN(3000)) * time.Millisecond):
					case <-ctx.Done():
					}
				}
			}()

			d, results := pool.dealer(t), map[int][]int{}
			var done, total uint64
			err := square.Run(ctx, d, tasks, Hooks[int]{
				Done: func(i, result int, worker string) error {
					if results[i] = append(results[i], result); worker == Here {
						here++
					}
					return nil
				},
				Progress: func(now, of uint64) {
					if now < done || now > of {
						t.Errorf("seed %d: progress went from %d to %d of %d", seed, done, now, of)
					}
					done, total = now, of
				},
			})
			if err != nil || done != total || pool.wanted != 0 {
				t.Fatalf("seed %d: %v, with %d of %d done and %d tasks still wanted", seed, err, done, total, pool.wanted)
			}
			for i := range tasks {
				want := strings.Join(linesOf(i), "")
				if !slices.Equal(results[i], []int{i * i}) || outputs[i].String() != want || notes[i].String() != want {
					t.Errorf("seed %d: task %d gave %v, the output %q and the notes %q", seed, i, results[i], &outputs[i], &notes[i])
				}
			}
			if accounts := d.Accounts(); accounts != nil {
				for _, a := range accounts.Workers {
					wasted += a.Wasted
				}
			}
		})
	}
	if wasted < 100 || here == 0 {
		t.Errorf("only %d attempts were wasted, and %d tasks ran in process", wasted, here)
	}
}

func TestOneBadWorkerCostsSeconds(t *testing.T) {
	for _, b := range []behaviour{dies, frozen, hangs, slow, diskFull} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, "us-1", "us-2", "eu-1")
			time.AfterFunc(time.Second, func() { pool.workers[0].behave(b) })
			tasks := slices.Repeat([]Task[sleeping]{{Args: sleeping{For: 1500 * time.Millisecond}, Cluster: "us", Priority: Background}}, 20)
			began := time.Now()
			must.Do(t, square.Run(t.Context(), pool.dealer(t), tasks, Hooks[int]{}))
			if took := time.Since(began); took > 20*time.Second || pool.workers[2].ran > 0 { // the sound worker alone takes 15 s
				t.Errorf("with behaviour %d it took %v, and %d tasks left their cluster", b, took, pool.workers[2].ran)
			}
		})
	}
}

func TestTheHeaviestTasksAreDealtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks := slices.Repeat([]Task[sleeping]{{Args: sleeping{For: time.Second}, Weight: 1, Priority: Background}}, 10)
		tasks = append(tasks, Task[sleeping]{Args: sleeping{For: 10 * time.Second}, Weight: 10, Priority: Background})
		began := time.Now()
		must.Do(t, square.Run(t.Context(), newPool(t, "us-1").dealer(t), tasks, Hooks[int]{}))
		if took := time.Since(began); took > (10+longDepth-1)*time.Second { // those that are dealt with it may get the cores first; dealt last, it would end after 15 s
			t.Errorf("it took %v", took)
		}
	})
}

func TestAnInteractiveTaskDoesNotWaitBehindAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, "us-1")
		ctx, cancel := context.WithCancel(t.Context())
		replayed := make(chan error)
		go func() {
			replayed <- square.Run(ctx, pool.dealer(t), slices.Repeat([]Task[sleeping]{{Args: sleeping{For: time.Minute}, Priority: Background}}, 100), Hooks[int]{})
		}()
		time.Sleep(time.Second)
		began := time.Now()
		if ranOn(t, pool.dealer(t), Task[sleeping]{Args: sleeping{For: time.Second}}); time.Since(began) != time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		cancel()
		if err := <-replayed; !errors.Is(err, context.Canceled) || time.Since(began) != time.Second {
			t.Errorf("cancelling gave %v, after %v", err, time.Since(began))
		}
	})
}

func TestATaskThatIsQueuedBehindAnotherCommandsDoesNotComeHere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, "us-1")
		long := Task[sleeping]{Args: sleeping{For: 3 * time.Minute}, Cores: AllCores, Priority: Background}
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { ranOn(t, pool.dealer(t), long) })
		time.Sleep(time.Second)
		if got := ranOn(t, pool.dealer(t), long); got != "us-1" {
			t.Errorf("it ran on %s", got)
		}
	})
}

func TestAffinityHoldsAcrossCommandsUntilItsWorkerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, homes := newPool(t, "us-1", "us-2", "us-3"), map[string]string{}
		for round := range 3 {
			for i := range 20 {
				key := fmt.Sprint("story ", i)
				got := ranOn(t, pool.dealer(t), Task[sleeping]{Affinity: key})
				if moved := got != homes[key]; round > 0 && moved != (round == 2 && homes[key] == "us-2") {
					t.Errorf("in round %d, %s went from %s to %s", round, key, homes[key], got)
				}
				homes[key] = got
			}
			if round == 1 {
				pool.workers[1].behave(frozen)
			}
		}
		if got := ranOn(t, pool.dealer(t), Task[sleeping]{Affinity: "story 0", Avoid: homes["story 0"]}); got == homes["story 0"] || got == Here {
			t.Errorf("a task that avoids %s ran on %s", homes["story 0"], got)
		}
	})
}

func TestATasksOwnErrorIsRepeatedElsewhereAndKeepsItsType(t *testing.T) {
	for workers, attempts := range []int{0, 1, 2, 2} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, []string{"us-1", "us-2", "us-3"}[:workers]...)
			_, err := square.One(t.Context(), pool.dealer(t), Task[sleeping]{Args: sleeping{Fail: "a full ring"}})
			broken, ok := errors.AsType[*window.Broken](err)
			if !ok || broken.Holes[0].Cause != "a full ring" || !strings.HasPrefix(err.Error(), "replaying: ") {
				t.Errorf("with %d workers: %v", workers, err)
			}
			for _, w := range pool.workers {
				attempts -= w.ran
			}
			if attempts != 0 {
				t.Errorf("with %d workers, the attempts were off by %d", workers, attempts)
			}
		})
	}
}

func TestOutputThatDiffersInASecondAttemptIsAnError(t *testing.T) {
	for _, second := range []string{"abXd", "ab", "abX"} {
		var out bytes.Buffer
		s := newStreams(&out, nil, "")
		first, _ := s.open(func() {})
		must.Get(first.Write([]byte("abc")))
		again, _ := s.open(func() {})
		if _, err := again.Write([]byte(second)); err == nil {
			again.end(true)
		}
		if !errors.Is(s.outputError(), errOutputDiffers) || out.String() != "abc" {
			t.Errorf("after %q: %v, and the output is %q", second, s.outputError(), &out)
		}
	}
}

func TestSpooledOutputIsThatOfTheAttemptWhichIsTaken(t *testing.T) {
	var out bytes.Buffer
	s := newStreams(&out, nil, t.TempDir())
	lost, _ := s.open(func() {})
	taken, _ := s.open(func() {})
	must.Get(lost.Write([]byte("b, a")))
	must.Get(taken.Write([]byte("a, b")))
	lost.end(false)
	if taken.end(true); s.outputError() != nil || out.String() != "a, b" {
		t.Errorf("%v, and the output is %q", s.outputError(), &out)
	}
}

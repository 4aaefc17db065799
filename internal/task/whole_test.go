package task

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// These are the needs of a whole window's tasks.

func TestTasksStayNearTheirChunksAndKeepEveryWorkerBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, epochs, workers, cores = 40, 20, 4, 2
		var tasks []Task[sleeping]
		for i := range hosts * epochs {
			tasks = append(tasks, Task[sleeping]{Args: sleeping{For: time.Second}, Cluster: "us", Near: fmt.Sprint("host ", i%hosts), Priority: Background})
		}
		d, began, ran := newPool(t, "us-1", "us-2", "us-3", "us-4").dealer(t), time.Now(), map[[2]string]int{}
		must.Do(t, square.Run(t.Context(), d, tasks, Hooks[int]{Done: func(i, _ int, worker string) error {
			ran[[2]string{tasks[i].Near, worker}]++
			return nil
		}}))
		if took, least := time.Since(began), hosts*epochs*time.Second/(workers*cores); took > least+2*time.Second {
			t.Errorf("they took %v, where %v is the least", took, least)
		}
		atHome := 0
		for _, task := range tasks[:hosts] {
			atHome += ran[[2]string{task.Near, ranOn(t, d, Task[sleeping]{Cluster: "us", Affinity: task.Near})}]
		}
		if atHome < len(tasks)*3/4 {
			t.Errorf("%d of %d ran where a task with that Affinity does", atHome, len(tasks))
		}
	})
}

var silent = Define("test.silent", func(ctx context.Context, _ *Env, d time.Duration) (int, error) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return 0, ctx.Err()
})

func TestASilentTaskIsDealtAgainOnlyIfItsWorkerIsIdle(t *testing.T) {
	for _, c := range []struct {
		busy  time.Duration // of each second
		lasts time.Duration
		again bool
	}{{time.Second, 5 * time.Minute, false}, {0, 2 * time.Minute, true}, {time.Second, 15 * time.Minute, true}} {
		synctest.Test(t, func(t *testing.T) {
			pool, began := newPool(t, "us-1", "us-2"), time.Now()
			for _, w := range pool.workers {
				w.site.spent = func() time.Duration { return time.Since(began) / time.Second * c.busy }
			}
			must.Get(silent.One(t.Context(), pool.dealer(t), Task[time.Duration]{Args: c.lasts}))
			if attempts := pool.workers[0].ran + pool.workers[1].ran; attempts > 1 != c.again {
				t.Errorf("%+v: it had %d attempts", c, attempts)
			}
		})
	}
}

func TestALeaderIsNotDoubledByAShortSilence(t *testing.T) {
	for silence, attempts := range map[time.Duration]int{5 * time.Second: 0, 20 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, "us-1", "us-2")
			d, first := pool.dealer(t), pool.workers[0]
			go func() {
				time.Sleep(100 * time.Second)
				first.behave(frozen) // which its pool sees, though its task goes on
				time.Sleep(silence)
				first.behave(healthy)
			}()
			got := ranOn(t, d, Task[sleeping]{Args: sleeping{For: 200 * time.Second}, Leads: true})
			if got != first.name || pool.workers[1].ran != attempts {
				t.Errorf("after %v of silence it ran on %s, and %d times elsewhere", silence, got, pool.workers[1].ran)
			}
			for _, account := range d.Accounts().Workers {
				if account.WastedSeconds > silence.Seconds() {
					t.Errorf("after %v of silence: %+v", silence, account)
				}
			}
		})
	}
}

// A countingJob is also its Fleet, each of whose chunks is its own name.
type countingJob struct {
	localJob
	owner   string
	fetched *int
}

func (j countingJob) Owner() string                 { return j.owner }
func (j countingJob) Fleet(Priority) (Fleet, error) { return j, nil }
func (countingJob) Frames() window.FrameSource      { return nil }
func (countingJob) Close()                          {}

func (j countingJob) SourceOf(context.Context, *window.Manifest, func(int, int, int64)) (window.Source, error) {
	return windowtest.Source(func(name format.Hash) ([]byte, error) {
		*j.fetched++
		return name[:], nil
	}), nil
}

var fetchOne = Define("test.fetch", func(ctx context.Context, env *Env, name format.Hash) (chunk []byte, err error) {
	err = env.Source(nil, nil)(ctx, []format.Hash{name}, func(_ []format.Hash, chunks [][]byte) error {
		chunk = chunks[0]
		return nil
	})
	return chunk, err
})

func TestAChunkIsKeptForItsOwnerWhileItIsSoundAndThereIsRoom(t *testing.T) {
	dir := t.TempDir()
	site, fetched := NewSite(dir), 0
	defer site.Close()
	site.Evict(Limits{Idle: time.Hour, Chunks: 10_000}) // which has room for two
	fetch := func(when, owner string, name byte, want int) {
		t.Helper()
		before, hash := fetched, format.Hash{name}
		call := Call{Kind: fetchOne.name, Args: must.Get(Encode(hash))}
		outcome := must.Get(site.Run(t.Context(), call, Listener{Progress: func(float64) {}, Queued: func() {}}, countingJob{owner: owner, fetched: &fetched}, NewGate(1)))
		if chunk := must.Get(Decode[[]byte](outcome.Result)); !bytes.Equal(chunk, hash[:]) || fetched-before != want {
			t.Errorf("%s: %d fetches gave %x", when, fetched-before, chunk)
		}
	}
	files := func() []string { return must.Get(filepath.Glob(filepath.Join(dir, "chunks", "*"))) }
	fetch("at first", "alice", 1, 1)
	fetch("again", "alice", 1, 0)
	fetch("for another", "mallory", 1, 1)
	for _, path := range files() {
		must.Do(t, os.WriteFile(path, make([]byte, len(format.Hash{})), 0o600))
	}
	fetch("once it is damaged", "alice", 1, 1)
	fetch("a second", "alice", 2, 1)
	fetch("the first, beside that", "alice", 1, 0)
	if n := len(files()); n != 2 {
		t.Errorf("%d chunks are kept", n)
	}
	if site.Evict(Limits{Chunks: 10_000}); len(files()) > 0 {
		t.Error("idle chunks are kept")
	}
}

func TestTasksStayInTheirClusterThoughAnothersWorkerIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tasks []Task[sleeping]
		for i := range 100 {
			tasks = append(tasks, Task[sleeping]{Args: sleeping{For: time.Second}, Cluster: "us", Near: fmt.Sprint(i % 10), Priority: Background})
		}
		d, began := newPool(t, "us-1", "eu-1").dealer(t), time.Now()
		must.Do(t, square.Run(t.Context(), d, tasks, Hooks[int]{}))
		if took, want := time.Since(began), 50*time.Second; took < want || took > want+2*time.Second {
			t.Errorf("they take %v", took)
		}
	})
}

func TestTasksAreDealtWhileTheirListIsStillBeingMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts, each = 3, 20
		began, ended := time.Now(), map[int]time.Duration{}
		list := func(_ context.Context, add func([]Task[sleeping]) error) error {
			for part := range parts {
				tasks := make([]Task[sleeping], each)
				for i := range tasks {
					tasks[i] = Task[sleeping]{Args: sleeping{N: part*each + i, For: time.Second}, Cluster: "us", Near: fmt.Sprint("host ", i%4), Priority: Background}
				}
				must.Do(t, add(tasks))
				time.Sleep(time.Duration(part) * time.Minute) // the second joins the first's piles, and the third finds none
			}
			return nil
		}
		must.Do(t, square.RunAsListed(t.Context(), newPool(t, "us-1", "us-2").dealer(t), list, Hooks[int]{Done: func(i, result int, _ string) error {
			if _, again := ended[i]; again || result != i*i {
				t.Errorf("task %d gave %d", i, result)
			}
			ended[i] = time.Since(began)
			return nil
		}}))
		for i := range parts * each {
			if at, done := ended[i]; !done || at < time.Minute != (i < 2*each) {
				t.Errorf("task %d ended at %v", i, at)
			}
		}
	})
}

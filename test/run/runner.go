package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/test/programs"
	"reprise.dev/reprise/test/steal"
)

// A plan is what a tier runs.
type plan struct {
	suites []suite // their tests go in the queue
	queued []job
	beside []lane // these reserve no cores, and have the lowest priority
}

// A lane is jobs that run one after another.
type lane []job

// minParallelCores is the least on which lanes run at the same time as each other and as the queue.
const minParallelCores = 16

// A runner prints each job's output in one piece, when the job ends.
type runner struct {
	only  []string // if not empty, the names of the steps, suites and tests to run
	cores []int
	began time.Time

	mu      sync.Mutex // guards out and results
	out     io.Writer
	results []result
}

func newRunner(out io.Writer, only []string) *runner {
	return &runner{only: only, cores: steal.AllowedCores(), began: time.Now(), out: out}
}

// names reports whether a word is a job's name, its suite's, or its test's.
func names(word, job string) bool {
	return word == job || word == path.Dir(job) || word == path.Base(job)
}

func (r *runner) chosen(jobs []job) []job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j job) bool {
		return len(r.only) > 0 && !slices.ContainsFunc(r.only, func(word string) bool { return names(word, j.name) })
	})
}

func errNoSuch(name string) error { return fmt.Errorf("this tier has no step, suite or test %q", name) }

// run returns an error if the run itself went wrong. The jobs' failures are in the results.
func (r *runner) run(ctx context.Context, p plan) error {
	folder, err := os.MkdirTemp("", "reprise-programs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)

	var all sync.WaitGroup
	all.Go(func() { r.runQueue(ctx, append(r.chosen(p.queued), r.chosen(r.build(ctx, folder, p.suites))...)) })
	for _, l := range p.beside {
		if len(r.cores) < minParallelCores {
			all.Wait()
		}
		all.Go(func() { r.runLane(ctx, r.chosen(l)) })
	}
	all.Wait()
	if ctx.Err() != nil {
		r.report(result{name: "the rest", err: context.Cause(ctx)})
	}
	for _, word := range r.only {
		if !slices.ContainsFunc(r.results, func(r result) bool { return r.err != nil || names(word, r.name) }) {
			return errNoSuch(word)
		}
	}
	return nil
}

// build builds the suites that have a chosen test, all at once, and returns their tests.
func (r *runner) build(ctx context.Context, folder string, suites []suite) []job {
	suites = slices.DeleteFunc(slices.Clone(suites), func(s suite) bool {
		wanted := func(word string) bool {
			return strings.TrimPrefix(word, tinyPrefix) == s.name || s.declares(path.Base(word))
		}
		return len(r.only) > 0 && !slices.ContainsFunc(r.only, wanted)
	})
	if len(suites) == 0 {
		return nil
	}
	if err := programs.Reprise(".").Build(ctx, folder); err != nil {
		r.report(result{name: "build-reprise", err: err})
		return nil
	}
	tests := make([][]job, len(suites))
	var builds sync.WaitGroup
	for i, s := range suites {
		builds.Go(func() {
			var built result
			tests[i], built = s.build(ctx, folder, r.cores)
			r.report(built)
		})
	}
	builds.Wait()
	return slices.Concat(tests...)
}

func (r *runner) runQueue(ctx context.Context, jobs []job) {
	q, ended := newQueue(r.cores, jobs, parseDurations(storedDurations)), make(chan *booking)
	for {
		for ctx.Err() == nil {
			b := q.next(time.Since(r.began))
			if b == nil {
				break
			}
			go func() {
				r.report(b.run(ctx, b.reserved))
				ended <- b
			}()
		}
		if len(q.running) == 0 {
			return
		}
		q.release(<-ended)
	}
}

func (r *runner) runLane(ctx context.Context, l lane) {
	for _, j := range l {
		if ctx.Err() == nil {
			j.command = append([]string{"nice", "-n", "19"}, j.command...)
			r.report(j.run(ctx, r.cores))
		}
	}
}

func (r *runner) report(ended result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ended.err != nil || string(ended.output) != "PASS\n" && len(ended.output) > 0 {
		fmt.Fprintf(r.out, "== %s\n%s", ended.name, ended.output)
	}
	fmt.Fprintf(r.out, "%s %v\n", r.elapsed(), ended)
	r.results = append(r.results, ended)
}

func (r *runner) elapsed() string {
	seconds := int(time.Since(r.began).Seconds())
	return fmt.Sprintf("%02d:%02d", seconds/60, seconds%60)
}

// summarize repeats the failures, and reports whether there was none.
func (r *runner) summarize() bool {
	failed := slices.DeleteFunc(slices.Clone(r.results), func(r result) bool { return r.err == nil })
	for _, f := range failed {
		fmt.Fprintf(r.out, "\n== what failed in %s\n%s", f.name, failures(f.output))
	}
	fmt.Fprintln(r.out)
	for _, f := range failed {
		fmt.Fprintln(r.out, f)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, in %s\n", len(r.results)-len(failed), len(failed), r.elapsed())
	return len(failed) == 0
}

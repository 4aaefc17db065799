package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A chunkStore is a task.Fleet that has some chunks.
type chunkStore func(format.Hash) ([]byte, error)

func (s chunkStore) SourceOf(context.Context, *window.Manifest, func(int, int, int64)) (window.Source, error) {
	return windowtest.Source(s), nil
}
func (chunkStore) Frames() window.FrameSource { return nil }
func (chunkStore) Close()                     {}

// narrowTask is a command's, on a plan that needs no fleet to order it.
var (
	narrowPlan *window.Manifest
	narrowTask = task.Define("test.narrow", func(ctx context.Context, env *task.Env, line commandLine) ([]byte, error) {
		return runCommandOn(ctx, env, line, func(a *app) error { return a.readRemotely(ctx, narrowPlan) })
	})
)

func TestANarrowQuestionAnswersAsTheWindowOrPrintsNothingFalse(t *testing.T) {
	w := replaytest.Relay(t).Window
	// remotely returns the output, and how many chunks were asked for. The one with the failing number cannot be had.
	remotely := func(args []string, failing int64) (string, int64, error) {
		plan := windowtest.Open(t, w.Dir())
		for _, p := range plan.Processes {
			for _, s := range p.Segments {
				s.Contents = must.Get(plan.Contents(s))
			}
		}
		var fetches atomic.Int64
		dealer := task.InProcess(func() (task.Fleet, error) {
			return chunkStore(func(name format.Hash) ([]byte, error) {
				if fetches.Add(1) == failing {
					return nil, errors.New("unreachable")
				}
				return w.Chunk(name)
			}), nil
		})
		defer dealer.Close()
		var out bytes.Buffer
		narrowPlan = plan.Manifest
		_, err := narrowTask.One(t.Context(), dealer, task.Task[commandLine]{Args: commandLine{Args: args}, Output: &out})
		return out.String(), fetches.Load(), err
	}

	a, b := w.Processes[0].Segments[1], w.Processes[1].Segments[1]
	at := func(t int64) string { return window.Time(t).Format(time.RFC3339Nano) }
	for _, args := range [][]string{
		{"events", w.Dir(), "--json", "--from", at(a.From), "--to", at(a.To)},
		{"events", w.Dir(), "--json", "--from", at(a.From), "--to", at(a.To), "--process", "a", "--no-text"},
		{"why", w.Dir(), "--json", fmt.Sprint(a.Process.Event(a.First)), fmt.Sprint(b.Process.Event(b.Last))},
	} {
		var want, stderr bytes.Buffer
		if code := Main(args, &want, &stderr); code != 0 || want.Len() == 0 {
			t.Fatalf("%v: exit %d, %s", args, code, &stderr)
		}
		got, fetches, err := remotely(args, 0)
		if err != nil || got != want.String() {
			t.Errorf("%v gives %v and\n%.1000s\nand not\n%.1000s", args, err, got, &want)
		}
		for _, failing := range []int64{1, fetches/2 + 1} {
			if got, fetches, err := remotely(args, failing); (err == nil) != (fetches < failing) || !strings.HasPrefix(want.String(), got) {
				t.Errorf("%v, when fetch %d fails, gives %v and\n%.1000s", args, failing, err, got)
			}
		}
	}
}

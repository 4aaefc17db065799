package windowtest

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/window"
)

// sourcesOf gives sources that are like a worker's: each has only the chunks that its plan names when it is asked.
func sourcesOf(chunk func(format.Hash) ([]byte, error)) window.SourceOf {
	return func(plan *window.Manifest) window.Source {
		return func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
			named := map[format.Hash]bool{}
			for _, p := range plan.Processes {
				for name := range p.PlannedChunks {
					named[name] = true
				}
			}
			if slices.ContainsFunc(names, func(name format.Hash) bool { return !named[name] }) {
				return errors.New("a task asks for a chunk that its plan does not name")
			}
			return Source(chunk)(ctx, names, put)
		}
	}
}

// OrderApart runs a task as workers do. Every other question goes to a new holder, as if the last had been lost.
func OrderApart(ctx context.Context, t *window.OrderTask, chunk func(format.Hash) ([]byte, error)) (*window.Ordering, error) {
	sourceOf := sourcesOf(chunk)
	holders := map[string]*window.HeldLogs{}
	return t.RunApart(func(encodedSetting, encodedCommon []byte, questions []window.HolderQuestion) ([][]byte, error) {
		setting, err := window.ParseOrderSetting(encodedSetting)
		var common *pairing.Common
		if err == nil && encodedCommon != nil {
			common, err = pairing.ParseCommon(encodedCommon)
		}
		answers := make([][]byte, len(questions))
		for i := 0; i < len(questions) && err == nil; i++ {
			q := questions[i]
			held := holders[string(q.Logs)]
			if delete(holders, string(q.Logs)); held == nil {
				held, err = setting.Hold(ctx, q.Logs, sourceOf)
				holders[string(q.Logs)] = held
			}
			if err == nil {
				answers[i], err = held.Answer(ctx, q.Asks, common, sourceOf)
			}
		}
		return answers, err
	})
}

// Cutter runs tasks as workers do.
func Cutter(chunk func(format.Hash) ([]byte, error)) window.Cutter {
	return func(ctx context.Context, tasks []window.CutTask) (_ [][]window.CutPart, err error) {
		results := make([][]window.CutPart, len(tasks))
		for i := 0; i < len(tasks) && err == nil; i++ {
			results[i], err = tasks[i].Run(ctx, sourcesOf(chunk))
		}
		return results, err
	}
}

// apart is a Choice of only the plan, which is ordered and cut by tasks in their encoded form.
func apart(chunk func(format.Hash) ([]byte, error)) window.Choice {
	return window.Choice{PlanOnly: true, Cutter: Cutter(chunk), Orderer: func(ctx context.Context, asked *window.OrderTask) (*window.Ordering, error) {
		encoded, err := asked.Encode()
		if err != nil {
			return nil, err
		}
		t, err := encoded.Parse()
		if err != nil {
			return nil, err
		}
		o, err := OrderApart(ctx, t, chunk)
		if err != nil {
			return nil, err
		}
		return t.Needed(o), nil
	}}
}

// WantSameApart requires a plan to be ordered and cut by tasks just as it is in one process. It returns why the latter fails, if it does.
func WantSameApart(t testing.TB, m *window.Manifest, chunk func(format.Hash) ([]byte, error)) error {
	t.Helper()
	var hashes [2]format.Hash
	for i, choice := range []window.Choice{{PlanOnly: true}, apart(chunk)} {
		plan, dir := m.ShallowClone(), filepath.Join(t.TempDir(), "plan")
		plan.Choose(choice)
		_, err := window.Write(t.Context(), dir, plan, Source(chunk))
		if i == 0 && err != nil {
			return err
		}
		must(t, err)
		w, err := window.OpenAny(dir)
		must(t, err)
		hashes[i] = w.Hash
	}
	if hashes[0] != hashes[1] {
		t.Fatal("ordered and cut by tasks, the window has another plan")
	}
	return nil
}

// storedLog returns one that was flushed.
func (b *Builder) storedLog(name format.Hash) ([]byte, error) {
	if log, ok := b.logs[name]; ok {
		return log, nil
	}
	return nil, errors.New("the test has a chunk of its own")
}

package windowtest

import (
	"context"
	"errors"
	"path/filepath"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/window"
)

// OrderApart runs a task as workers do. Every other question goes to a new holder, as if the last had been lost.
func OrderApart(ctx context.Context, t *window.OrderTask, chunk func(format.Hash) ([]byte, error)) (*window.Ordering, error) {
	sourceOf := func(*window.Manifest) window.Source { return Source(chunk) }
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
			results[i], err = tasks[i].Run(ctx, func(*window.Manifest) window.Source { return Source(chunk) })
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

// wantSameApart requires a plan to be ordered and cut by tasks just as it is in one process. So every test of pairing tests that too.
func (b *Builder) wantSameApart(m *window.Manifest) {
	b.t.Helper()
	chunk := func(name format.Hash) ([]byte, error) {
		if log, ok := b.logs[name]; ok {
			return log, nil
		}
		return nil, errors.ErrUnsupported // the test has a chunk of its own
	}
	var hashes [2]format.Hash
	for i, choice := range []window.Choice{{PlanOnly: true}, apart(chunk)} {
		plan, dir := m.Clone(), filepath.Join(b.t.TempDir(), "plan")
		plan.Choose(choice)
		_, err := window.Write(b.t.Context(), dir, plan, Source(chunk))
		if i == 0 && err != nil { // it is one that no pull would write
			return
		}
		must(b.t, err)
		w, err := window.OpenAny(dir)
		must(b.t, err)
		hashes[i] = w.Hash
	}
	if hashes[0] != hashes[1] {
		b.t.Fatal("ordered and cut by tasks, the window has another plan")
	}
}

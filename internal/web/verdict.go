package web

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
)

// A verdictQuestion asks whether a rerun's last delay cures or causes a symptom.
type verdictQuestion struct {
	ref
	Symptom string `json:"symptom"` // plain text
	About   string `json:"q"`
}

// verdict repeats a rerun with its controls.
func (s *Server) verdict(ctx context.Context, m *meter, q verdictQuestion) (*verdict.Outcome, error) {
	if len(q.Delays) == 0 {
		return nil, errors.New("this window is not a rerun; choose a message, and delay it")
	}
	delay := q.Delays[len(q.Delays)-1]
	from, err := s.resolve(ctx, m, ref{q.Window, q.Delays[:len(q.Delays)-1]})
	if err != nil {
		return nil, err
	}
	change, followed, err := from.delaying(delay)
	if err != nil {
		return nil, err
	}
	return once(ctx, &s.jobs, m, from.key("verdict", delay, q.Symptom, q.About), func(ctx context.Context, _ *meter) (*verdict.Outcome, error) {
		dir, err := s.windowRegistry.place(".experiment")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		stores, err := s.windowRegistry.openScratch()
		if err != nil {
			return nil, err
		}
		defer stores.Close()
		r := &verdict.Rerunner{Window: from.Inspector, Output: filepath.Join(dir, "rerun"), For: followed, Scratch: stores, Memo: &rerun.Memo{Dir: dir}}
		return r.Run(ctx, change, verdict.Predicate{Symptom: regexp.MustCompile(regexp.QuoteMeta(q.Symptom)), About: q.About})
	})
}

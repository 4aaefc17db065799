package web

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"

	"reprise.dev/reprise/internal/query/verdict"
)

// A verdictQuestion is about the last delay of a rerun, and a line that a story has in either run.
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
		dir, err := os.MkdirTemp(s.shelf.folder, ".verdict-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		r := verdict.Rerunner{Window: from.Inspector, Output: filepath.Join(dir, "rerun"), For: followed}
		return r.Run(ctx, change, verdict.Predicate{Symptom: regexp.MustCompile(regexp.QuoteMeta(q.Symptom)), About: q.About})
	})
}

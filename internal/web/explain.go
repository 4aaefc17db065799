package web

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"

	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
)

// Commands does what the commands of the same names do, so that the page gives the same answers as fast.
// Each writes lines of progress. A symptom is a regular expression.
type Commands interface {
	// Explain may be given a lazy window.
	Explain(ctx context.Context, in *inspect.Inspector, symptom, about string, progress io.Writer) (*Explained, error)
	// Report returns the HTML of a story and its explanation, with the values of some fields.
	Report(ctx context.Context, in *inspect.Inspector, x *Explained, about string, show []string, progress io.Writer) (string, error)
}

// Explained is what a search for a symptom's causes has found.
type Explained struct {
	*explain.Explanation
	Pattern string   `json:"pattern"` // the symptom, as it was given
	Proofs  []string `json:"proofs"`  // for each cause, the command that repeats its proof
}

func (s *Server) explain(ctx context.Context, m *meter, q verdictQuestion) (*Explained, error) {
	if q.Symptom == "" {
		return nil, errors.New("choose a line of output to explain")
	}
	v, err := s.lookUp(q.Window)
	if len(q.Delays) > 0 {
		v, err = s.resolve(ctx, m, q.ref)
	}
	if err != nil {
		return nil, err
	}
	return once(ctx, &s.jobs, m, v.key("explain", q.Symptom, q.About), func(ctx context.Context, m *meter) (*Explained, error) {
		m.of("Trying delays of what led up to it")
		return s.commands.Explain(ctx, v.Inspector, regexp.QuoteMeta(q.Symptom), q.About, m)
	})
}

type reportQuestion struct {
	verdictQuestion
	Show []string `json:"show"`
}

// report returns the post-mortem of a symptom. The search for its cause is not repeated.
func (s *Server) report(ctx context.Context, m *meter, q reportQuestion) (string, error) {
	x, err := s.explain(ctx, m, q.verdictQuestion)
	if err != nil {
		return "", err
	}
	v, err := s.resolve(ctx, m, q.ref)
	if err != nil {
		return "", err
	}
	m.of("Writing the report")
	return s.commands.Report(ctx, v.Inspector, x, cmp.Or(x.About, q.Symptom), q.Show, m)
}

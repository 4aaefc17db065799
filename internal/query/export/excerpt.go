package export

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
)

// An Excerpt is as much of what an event said as an export with the same options would hold.
type Excerpt struct {
	Method, Status, Detail string
	Fields                 []string // JSON objects, one for each part of the body that had any
	Body                   string
}

// Excerpts replays some events, which are in order. It also returns the fields of o.Show that none of them had.
// It takes only Show, Raw and Progress from o.
func Excerpts(ctx context.Context, in *inspect.Inspector, events []inspect.Message, o Options) (excerpts map[format.EventID]*Excerpt, unmatched []string, err error) {
	excerpts = map[format.EventID]*Excerpt{}
	q := inspect.Transcript{From: events[0].Record.Time, To: events[len(events)-1].Record.Time, Progress: o.Progress}
	for _, e := range events {
		excerpts[e.ID] = new(Excerpt)
		if !slices.Contains(q.Processes, e.Process) {
			q.Processes = append(q.Processes, e.Process)
		}
	}
	policy := newPolicy(o.Show, o.Raw)
	err = in.Transcribe(ctx, q, func(l *inspect.Line) error {
		x := excerpts[l.ID]
		e := policy.event(l, x != nil)
		if x == nil {
			return nil
		}
		x.Method, x.Status, x.Detail = e.method, e.status.String(), e.detail
		x.Body += e.metadata + e.body
		if e.fields != "" {
			x.Fields = append(x.Fields, e.fields)
		}
		return nil
	})
	return excerpts, policy.unmatched(), err
}

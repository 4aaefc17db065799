package scope

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/steps"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A store's clients have replicas that are no part of the story, and a scratch copy needs their statements; see scratch/others.go.

// replicas returns those of some processes that are of the same service as one of the story's clients.
func (s *Scope) replicas(processes []*window.Process) []*window.Process {
	services := map[string]bool{}
	for _, p := range s.Plan.Processes {
		services[p.Service] = services[p.Service] || slices.Contains(s.Extent.Clients, p.Name)
	}
	return slices.DeleteFunc(slices.Clone(processes), func(p *window.Process) bool { return !services[p.Service] })
}

// theirs returns the replicas that a selection leaves out, or left out before the scope grew, so that they are read only once.
func (s *Scope) theirs(chosen rerun.Selection, others []*window.Process) rerun.Selection {
	if s.firstOthers == nil {
		s.firstOthers = others
	}
	theirs := rerun.Selection{Processes: map[format.ProcessID]bool{}, RunUp: chosen.RunUp, To: s.roundUp(s.Until), KeepsRunUp: chosen.KeepsRunUp}
	for _, p := range s.replicas(s.firstOthers) {
		theirs.Processes[p.ID] = true
	}
	return theirs
}

// otherClients returns the statements of those of the replicas that are not chosen.
func (s *Scope) otherClients(ctx context.Context, chosen, theirs rerun.Selection) ([]*scratch.Client, error) {
	span := scratch.Span{Kinds: s.Like.Scratch.Kinds(), From: theirs.RunUp, Until: theirs.To, KeepsRunUp: theirs.KeepsRunUp}
	if len(span.Kinds) == 0 || len(theirs.Processes) == 0 {
		return nil, nil
	}
	path := filepath.Join(s.folder("statements"), nameOf(theirs, span))
	all, kept := loadStatements(path)
	if !kept {
		var err error
		if all, err = s.readStatements(ctx, theirs, span); err != nil {
			return nil, err
		}
		storeStatements(path, all)
	}
	clients, errs := make([][]*scratch.Client, len(all)), make([]error, len(all))
	parallel.For(len(all), func(i int) { clients[i], errs[i] = all[i].Clients() })
	return slices.DeleteFunc(slices.Concat(clients...), func(c *scratch.Client) bool { return chosen.Processes[c.Process.ID] }), errors.Join(errs...)
}

// readStatements deals tasks for them if the fleet has the logs. It replays those that the tasks cannot read.
func (s *Scope) readStatements(ctx context.Context, theirs rerun.Selection, span scratch.Span) (all []rerun.Statements, err error) {
	segments := slices.DeleteFunc(theirs.Segments(s.Plan), func(segment *window.Segment) bool {
		return !segment.IsExact() || segment.Next != nil && segment.Next.From <= theirs.RunUp
	})
	reading := steps.Begin(ctx, "reading the statements of the stores' %d other clients", len(theirs.Processes))
	defer reading.End()
	if s.Deal != nil && len(segments) > 0 {
		var unread []format.ProcessID
		dealt := s.Deal(ctx, func(d *task.Dealer) (err error) {
			all, unread, err = rerun.DealStatements(ctx, d, s.Plan, segments, span, func(done, total uint64) {
				reading.Report("%d%%", 100*done/max(total, 1))
			})
			return err
		})
		if dealt == nil {
			segments = slices.DeleteFunc(segments, func(segment *window.Segment) bool { return !slices.Contains(unread, segment.Process.ID) })
		} else if all = nil; ctx.Err() != nil { // otherwise the window may hold them, and Fetch says what is wrong if it does not
			return nil, dealt
		}
	}
	if len(segments) == 0 {
		return all, nil
	}
	defer steps.Begin(ctx, "fetching and replaying %d segments of the stores' other clients", len(segments)).End()
	w, _, err := s.fetch(ctx, segments)
	if err != nil {
		return nil, err
	}
	processes := slices.DeleteFunc(slices.Clone(w.Processes), func(p *window.Process) bool {
		return !slices.ContainsFunc(segments, func(segment *window.Segment) bool { return segment.Process.ID == p.ID })
	})
	clients, err := scratch.ReadClients(ctx, s.Like.Memo, w, processes, span)
	if err != nil {
		return nil, err
	}
	replayed, err := rerun.EncodeStatements(clients)
	return append(all, replayed), err
}

// storeStatements writes a file of their gob, and its hash. It only saves time, so a failure leaves nothing.
func storeStatements(path string, all []rerun.Statements) {
	var b bytes.Buffer
	if gob.NewEncoder(&b).Encode(all) != nil {
		return
	}
	draft, err := os.CreateTemp(filepath.Dir(path), "draft-")
	if err != nil {
		return
	}
	sum := format.Sum(b.Bytes())
	_, _ = draft.Write(append(b.Bytes(), sum[:]...)) // the hash shows a failure
	if draft.Close() != nil || os.Rename(draft.Name(), path) != nil {
		_ = os.Remove(draft.Name())
	}
}

func loadStatements(path string) (all []rerun.Statements, ok bool) {
	b, _ := packs.ReadFile(filepath.Split(path)) // one that is missing has no hash
	end := len(b) - len(format.Hash{})
	if end < 0 || format.Sum(b[:end]) != format.Hash(b[end:]) || gob.NewDecoder(bytes.NewReader(b[:end])).Decode(&all) != nil {
		return nil, false
	}
	return all, true
}

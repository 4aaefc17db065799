package scope

import (
	"bytes"
	"context"
	"encoding/gob"
	"os"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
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

// theirs returns the replicas that a selection leaves out, or left out before the scope grew. Their stamps
// depend on which of them are ordered together, so they are read and kept together.
func (s *Scope) theirs(chosen rerun.Selection, others []*window.Process) rerun.Selection {
	if s.firstOthers == nil {
		s.firstOthers = others
	}
	theirs := rerun.Selection{Processes: map[format.ProcessID]bool{}, RunUp: chosen.RunUp, To: chosen.To}
	for _, p := range s.replicas(s.firstOthers) {
		theirs.Processes[p.ID] = true
	}
	return theirs
}

// otherClients returns the statements of those of the replicas that are not chosen.
func (s *Scope) otherClients(ctx context.Context, chosen, theirs rerun.Selection) ([]*scratch.Client, error) {
	addresses := s.Like.Scratch.Addresses()
	if len(addresses) == 0 || len(theirs.Processes) == 0 {
		return nil, nil
	}
	path := filepath.Join(s.folder("statements"), nameOf(theirs, addresses))
	clients, kept := loadClients(path)
	if !kept {
		var err error
		if clients, err = s.readClients(ctx, theirs, addresses); err != nil {
			return nil, err
		}
		storeClients(path, clients)
	}
	return slices.DeleteFunc(clients, func(c *scratch.Client) bool { return chosen.Processes[c.Process.ID] }), nil
}

func (s *Scope) readClients(ctx context.Context, theirs rerun.Selection, addresses []string) ([]*scratch.Client, error) {
	segments := slices.DeleteFunc(theirs.Segments(s.Plan), func(segment *window.Segment) bool {
		return !segment.IsExact() || segment.Next != nil && segment.Next.From <= theirs.RunUp
	})
	if len(segments) == 0 {
		return nil, nil
	}
	w, err := s.Fetch(ctx, segments)
	if err != nil {
		return nil, err
	}
	processes := slices.DeleteFunc(slices.Clone(w.Processes), func(p *window.Process) bool { return !theirs.Processes[p.ID] })
	return scratch.ReadClients(ctx, s.Like.Memo, w, processes, addresses, theirs.RunUp, theirs.To)
}

// storeClients writes a file of their gob, and its hash. It only saves time, so a failure leaves nothing.
func storeClients(path string, clients []*scratch.Client) {
	var b bytes.Buffer
	if gob.NewEncoder(&b).Encode(clients) != nil {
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

func loadClients(path string) (clients []*scratch.Client, ok bool) {
	b, _ := packs.ReadFile(filepath.Split(path)) // one that is missing has no hash
	end := len(b) - len(format.Hash{})
	if end < 0 || format.Sum(b[:end]) != format.Hash(b[end:]) || gob.NewDecoder(bytes.NewReader(b[:end])).Decode(&clients) != nil {
		return nil, false
	}
	return clients, true
}

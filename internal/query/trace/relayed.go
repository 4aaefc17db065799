package trace

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// receivers says where, in the segments that a lazy window lacks, some requests were delivered.
type receivers map[window.Relayed][]window.Receiver

// The answers are kept beside the window, so that a later trace of the same request needs no network.
const receiversName = "receivers"

type storedReceivers struct {
	Request   window.Relayed
	Receivers []window.Receiver
}

func loadReceivers(lazy *window.Window) receivers {
	var stored []storedReceivers
	all := receivers{}
	text, _ := packs.ReadFile(filepath.Split(lazy.Cache(receiversName))) // a cache may be deleted
	if json.Unmarshal(text, &stored) == nil {
		for _, s := range stored {
			all[s.Request] = s.Receivers
		}
	}
	return all
}

// find adds those of some requests.
func (all receivers) find(ctx context.Context, f Fetcher, elsewhere Elsewhere, lazy *window.Window, requests []window.Relayed) error {
	plan, err := lazy.SharedPlan()
	if err != nil {
		return err
	}
	var found [][]window.Receiver
	candidates := plan.Candidates(requests, func(s *window.Segment) bool { return lazy.Process(s.Process.ID) == nil || !lazy.Holds(s) })
	if elsewhere != nil {
		found, err = elsewhere.Receivers(ctx, candidates, requests)
	} else {
		found, err = window.FindReceivers(ctx, candidates, requests, f.Source(lazy, plan))
	}
	if err != nil {
		return err
	}
	for i, r := range requests {
		all[r] = slices.SortedFunc(slices.Values(found[i]), func(a, b window.Receiver) int {
			return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Seq, b.Seq))
		})
	}
	var stored []storedReceivers
	for request, receivers := range all {
		stored = append(stored, storedReceivers{request, receivers})
	}
	if text, err := json.Marshal(stored); err == nil && lazy.MakeCache() == nil {
		_ = os.Remove(lazy.Cache(receiversName))                 // a window from anyone may have a link there
		_ = os.WriteFile(lazy.Cache(receiversName), text, 0o600) // they can be found again
	}
	return nil
}

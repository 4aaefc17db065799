// Package fleetsearch lets a history search a fleet's recording, with no window to start from.
package fleetsearch

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// A Search is a Hunt, but for its Reach, that leaves a lazy window in the Request's folder.
type Search struct {
	inspect.Search
	inspect.Hunt
	Request  catalog.Request
	Thorough bool // as in a catalog.Widening
	// Found, if set, is given the first hits in order of time, before anything is replayed.
	Found func([]inspect.Sighting)
	// Spread, if set, replays the processes on workers, and the window is then Imageless as a rule. It must be of the same Search.
	Spread *Spread
	// Rebuild is as in a catalog.Widening.
	Rebuild func(plan *window.Manifest) window.Rebuild
	// Meanwhile, if set, is called once a window has been searched, and while the hosts search the rest of the time.
	Meanwhile func(context.Context, *inspect.Inspector)
	// Doing, if set, is told as each step begins.
	Doing func(step string)
	// Written, if set, is told of each window that is written in the folder.
	Written func(*window.Window) error
}

// Run returns the history.
func (s Search) Run(ctx context.Context, c *catalog.Catalog) (*inspect.History, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wider := &catalog.Widening{Request: s.Request, Around: s.Around, Within: s.Within, Gap: s.Gap, SpareEvents: s.SpareEvents, Thorough: s.Thorough, Doing: s.Doing, Rebuild: s.Rebuild}
	if s.Spread != nil {
		wider.Apart = s.Spread.Begin
	}
	if !s.Decoded { // hosts do not know the types of messages
		wider.Text = s.Text
	}
	if s.Found != nil {
		wider.Found = func(all []catalog.Sighted) { s.Found(sightings(s.Text, all)) }
	}
	s.Reach = func(earlier, later int) (inspect.Stretch, error) {
		if wider.Cores = runtime.GOMAXPROCS(0); s.Spread != nil {
			wider.Cores = s.Spread.dealer.Cores()
		}
		scanned, err := c.Widen(ctx, wider, earlier, later)
		if err != nil {
			return inspect.Stretch{}, err
		}
		w, err := window.Open(wider.Dir)
		if err == nil && s.Written != nil {
			err = s.Written(w)
		}
		if err != nil {
			return inspect.Stretch{}, err
		}
		in := inspect.New(w)
		hosts := &inspect.HostSearch{
			From: scanned.From, To: scanned.To, Unscanned: scanned.Unscanned, Unfinished: scanned.Unfinished, Skipped: scanned.Skipped, Moments: scanned.Moments,
			Exactly: scanned.Located,
			Follow: func(leads []caches.Lead) (bool, []string, error) {
				var meanwhile sync.WaitGroup
				defer meanwhile.Wait()
				if s.Meanwhile != nil {
					meanwhile.Go(func() { s.Meanwhile(ctx, in) })
				}
				return c.Follow(ctx, wider, leads)
			},
		}
		for _, o := range scanned.Opaque {
			hosts.Opaque = append(hosts.Opaque, inspect.Opaque(o))
		}
		stretch := inspect.Stretch{In: in, Holds: scanned.Suspects, Hosts: hosts}
		if w.Imageless {
			stretch.Finds = s.Spread.finds
			go func() { _, _ = w.SharedPlan() }() // the traces and the stub need it, and meet any error again
		}
		return stretch, nil
	}
	return inspect.Trace(ctx, s.Search, s.Hunt)
}

func sightings(text string, all []catalog.Sighted) []inspect.Sighting {
	found := make([][]inspect.Sighting, len(all))
	parallel.For(len(all), func(i int) { found[i] = inspect.Sight(text, all[i].Process, all[i].Frames) })
	return slices.SortedStableFunc(slices.Values(slices.Concat(found...)), func(a, b inspect.Sighting) int { return cmp.Compare(a.Time, b.Time) })
}

package scope

import (
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/steps"
	"reprise.dev/reprise/internal/window"
)

// Most of a story's first verdict goes on what does not depend on the change. A worker keeps that in memory, for any command.
// Invariant: a Prepared is named by all that it is a function of, and no run changes it. Every command begins with the
// narrowest scope, whatever earlier ones have widened theirs to, so its answer does not depend on who has asked before.

// A Prepared is a selection that is ready to be rerun: its window, what that recorded, and its restored stores.
type Prepared struct{ rerunner *verdict.Rerunner }

// A Shelf returns the Prepared of a name, and calls prepare if it has none. That is given a folder, and returns how much memory it takes.
// One shelf's names must be of one window, predicate, scratch file and replay cache.
type Shelf func(ctx context.Context, name string, prepare func(dir string) (*Prepared, int64, error)) (*Prepared, error)

// Close ends its stores, and frees its memory.
func (p *Prepared) Close() {
	p.rerunner.Release()
	p.rerunner.Scratch.Close()
}

// These are about what a Prepared holds for each event of its window, and for each statement of another client, in bytes.
const memoryPerEvent, memoryPerStatement = 600, 2500

// bytes is about how much memory it holds.
func (p *Prepared) bytes() int64 {
	bytes := int64(eventsOf(p.rerunner.Window.Manifest))*memoryPerEvent + p.rerunner.Scratch.Bytes()
	for _, c := range p.rerunner.Others {
		bytes += int64(len(c.Said)) * memoryPerStatement
	}
	return bytes
}

// A recipe is what a Prepared is made of.
type recipe struct {
	chosen rerun.Selection
	others []*window.Process // those that chosen leaves out
	theirs rerun.Selection   // those of them that give their statements; see others.go
	scoped bool
	// No change is before from, and no rerun lasts beyond until.
	from, until int64
}

// rerunnerOf returns a Rerunner of a recipe, with the scope's settings.
func (s *Scope) rerunnerOf(ctx context.Context, of recipe) (*verdict.Rerunner, error) {
	if s.Shelf != nil {
		p, err := s.Shelf(ctx, nameOf(of.chosen, of.theirs, of.scoped, of.from, of.until), func(dir string) (*Prepared, int64, error) {
			p, err := s.prepare(ctx, of, dir)
			if err != nil {
				return nil, 0, err
			}
			return p, p.bytes(), nil
		})
		if err != nil {
			return nil, err
		}
		return p.rerunner.Lend(&s.Like), nil
	}
	dir, err := os.MkdirTemp(s.Dir, "prepared-")
	if err != nil {
		return nil, err
	}
	p, err := s.prepare(ctx, of, dir)
	if err != nil {
		return nil, err
	}
	s.own = append(s.own, p)
	return p.rerunner.Lend(&s.Like), nil
}

// prepare gets the window and the other clients' statements at once, and then the story and the stores.
func (s *Scope) prepare(ctx context.Context, of recipe, dir string) (*Prepared, error) {
	if of.scoped {
		if err := s.fitStory(of.chosen); err != nil {
			return nil, err
		}
	}
	early, cancel := context.WithCancel(ctx)
	var reading, preparing errgroup.Group
	defer func() {
		cancel()
		_ = reading.Wait() // one error is enough
	}()
	var clients []*scratch.Client
	reading.Go(func() (err error) {
		clients, err = s.otherClients(early, of.chosen, of.theirs)
		return err
	})
	reading.Go(func() error {
		s.Like.Scratch.Approach(early, of.chosen.RunUp)
		return nil
	})
	w, err := s.windowOf(ctx, of.chosen, of.others)
	if err != nil {
		return nil, err
	}
	r := &verdict.Rerunner{
		Window: inspect.New(w), Scratch: s.Like.Scratch.Anew(), Memo: &rerun.Memo{Dir: dir}, Transcripts: s.folder("transcripts"), Scoped: of.scoped, Shortened: true,
		Ended: ended(s.Plan, w.Manifest),
	}
	p := &Prepared{r}
	r.Keep(ctx)
	if !of.scoped && !replay.IsKept(ctx, w) { // each then replays the fleet, and may need most of the memory
		preparing.SetLimit(1)
	}
	stores := rerun.Options{Scratch: r.Scratch, Memo: r.Memo, Shortened: true}
	preparing.Go(func() error {
		if err := reading.Wait(); err != nil {
			return err
		}
		stores.Others = clients
		return rerun.PrepareStores(ctx, w, min(of.from, w.To), min(of.until, w.To), of.scoped, stores)
	})
	preparing.Go(func() error {
		defer steps.Begin(ctx, "searching the recording").End()
		return r.Observe(ctx, s.Predicate)
	})
	if err := preparing.Wait(); err != nil {
		p.Close()
		return nil, err
	}
	r.Others = clients
	return p, nil
}

// release frees the messages of all that the scope has prepared for itself. The runs that are under way go on, but may replay more.
func (s *Scope) release() {
	for _, p := range s.own {
		p.rerunner.Release()
	}
}

// Release is for a scope that will be run no more for now.
func (s *Scope) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
}

// Close ends the stores that the scope has restored for itself. No run may be under way.
func (s *Scope) Close() {
	for _, p := range s.own {
		p.Close()
	}
}

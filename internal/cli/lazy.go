package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A windowCommand runs on the window that is a command's first argument, and is given the other arguments.
type windowCommand = func(*cobra.Command, *inspect.Inspector, []string) error

// A fetchFunc returns the window that a command reads, given the one that it names.
type fetchFunc = func(context.Context, *window.Window) (*window.Window, error)

// withInspector runs a command on a whole window. It first fetches the rest of a lazy one.
func (a *app) withInspector(run windowCommand) func(*cobra.Command, []string) error {
	return a.withWindow(a.whole, run)
}

// withLogs runs a command that fetches for itself what it needs of a lazy window, which may be Imageless. An opened one is first made lazy.
func (a *app) withLogs(run windowCommand) func(*cobra.Command, []string) error {
	return a.withWindow(a.orderedLogs, run)
}

// withWindow runs a command on what fetch makes of its window.
func (a *app) withWindow(fetch fetchFunc, run windowCommand) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		w, err := a.open(args[0])
		if err == nil {
			w, err = fetch(cmd.Context(), w)
		}
		if err != nil {
			return err
		}
		if w.IsRemote() {
			return a.runRemotely(cmd, w, args[1:], run)
		}
		return run(cmd, inspect.New(w), args[1:])
	}
}

// openWhole opens a window, and fetches the rest of it if it is lazy.
func (a *app) openWhole(ctx context.Context, dir string) (*window.Window, error) {
	w, err := window.Open(dir)
	if err != nil {
		return nil, err
	}
	return a.whole(ctx, w)
}

// whole returns a window with every segment of w's time. If some of that time was only awaited when a lazy
// window was planned, it is planned again, by each command until nothing is.
func (a *app) whole(ctx context.Context, w *window.Window) (*window.Window, error) {
	if w.Root().Opened != nil || w.IsStub() && a.offline {
		return a.pulled(ctx, w)
	}
	if w.Awaits() {
		settled, err := a.extendIf(ctx, w, "settled", func(m *window.Manifest, c *catalog.Catalog) error {
			if err := c.Replan(ctx, m, w.Manifest); err != nil || !m.Awaits() {
				return err
			}
			return errors.New("some of its time is still awaited")
		})
		if err == nil || errors.Is(err, catalog.ErrUnreached) {
			return settled, err
		}
	}
	return a.extendIf(ctx, w, "whole", func(m *window.Manifest, c *catalog.Catalog) error { return c.Replan(ctx, m, w.Manifest) })
}

// allLogs returns a window with every log of w's time, which perhaps cannot be replayed.
func (a *app) allLogs(ctx context.Context, w *window.Window) (*window.Window, error) {
	return a.extend(ctx, w, "logs", func(m *window.Manifest, _ *catalog.Catalog) { m.Choose(window.Choice{LogsOnly: true}) })
}

// holding returns a window that has an event of w's time. If there is no such event, it returns w. It is Imageless only if w is.
func (a *app) holding(ctx context.Context, w *window.Window, id format.EventID) (*window.Window, error) {
	if !w.IsLazy() {
		return w, nil
	}
	if s, err := w.Locate(id); err == nil && s.Last > s.Checkpoint { // it may have a checkpoint without the events that follow
		return w, nil
	}
	return a.segmentOf(ctx, w, id, w.Imageless)
}

// playing returns a window that has an event of a lazy one's time, and a window in which its process can be taken there.
func (a *app) playing(ctx context.Context, w *window.Window, id format.EventID) (holder, played *window.Window, err error) {
	if s, absent := w.Locate(id); !w.Imageless || absent != nil || s.Last == s.Checkpoint {
		if w.Imageless {
			holder, err = a.segmentOf(ctx, w, id, false)
		} else {
			holder, err = a.holding(ctx, w, id)
		}
		return holder, holder, err
	}
	if replay.CanSeek(w, id) {
		return w, w, nil
	}
	played, err = a.segmentOf(ctx, w, id, false)
	return w, played, err
}

// following is playing, for a process that is then to go on to the end of the lazy window's time.
func (a *app) following(ctx context.Context, w *window.Window, id format.EventID) (holder, played *window.Window, err error) {
	if !w.IsLazy() {
		return w, w, nil
	}
	plan, err := w.SharedPlan()
	if err != nil {
		return nil, nil, err
	}
	var onward []*window.Segment
	for _, p := range plan.Processes {
		for s := p.Segment(id.Seq); s != nil && p.Life() == id.Life; s = s.Next {
			onward = append(onward, s)
		}
	}
	if len(onward) <= 1 || !w.Imageless && !slices.ContainsFunc(onward, func(s *window.Segment) bool { return !w.Holds(s) }) {
		return a.playing(ctx, w, id)
	}
	isOnward := func(s *window.Segment) bool {
		return slices.ContainsFunc(onward, func(o *window.Segment) bool { return o.ID() == s.ID() })
	}
	holder, err = a.extend(ctx, w, fmt.Sprintf("onward-%v.%d", onward[0].Process.ID, onward[0].Checkpoint), func(m *window.Manifest, c *catalog.Catalog) {
		m.Choose(a.toReplay(w, m, c, isOnward))
	})
	return holder, holder, err
}

// segmentOf returns the extension of a lazy window that has the segment of an event, or else that window.
func (a *app) segmentOf(ctx context.Context, w *window.Window, id format.EventID, imageless bool) (*window.Window, error) {
	plan, err := w.SharedPlan()
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(plan.Processes, func(p *window.Process) bool { return p.Life() == id.Life && p.Segment(id.Seq) != nil })
	if i < 0 {
		return w, nil
	}
	wanted := plan.Processes[i].Segment(id.Seq)
	name, isWanted := fmt.Sprintf("segment-%v.%d", wanted.Process.ID, wanted.Checkpoint), func(s *window.Segment) bool { return s.ID() == wanted.ID() }
	if imageless {
		return a.extendImageless(ctx, w, name+"-logs", isWanted)
	}
	return a.extend(ctx, w, name, func(m *window.Manifest, c *catalog.Catalog) {
		m.Choose(a.toReplay(w, m, c, isWanted))
	})
}

// toReplay chooses some segments of a lazy window's plan, with what they need in order to replay.
func (a *app) toReplay(w *window.Window, plan *window.Manifest, c *catalog.Catalog, wanted func(*window.Segment) bool) window.Choice {
	return window.Choice{Segments: wanted, Frames: c.Frames(), Rebuild: a.rebuildOf(w, plan.Clone())} // writing it changes the plan
}

// rebuildOf returns what rebuilds the frames that a plan's hosts have lost. The window is as for dealer.
func (a *app) rebuildOf(w *window.Window, plan *window.Manifest) window.Rebuild {
	say := a.progress()
	return replay.RebuildFor(plan, func() (*task.Dealer, error) { return a.nearby(w) }, func(done, total uint64) {
		say("replaying the senders of what no cache has: %d%% of %d events", 100*done/max(total, 1), total)
	})
}

// extendImageless is extend for the logs of some segments.
func (a *app) extendImageless(ctx context.Context, w *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
	return a.extend(ctx, w, name, func(m *window.Manifest, _ *catalog.Catalog) {
		m.Choose(window.Choice{Segments: wanted, Imageless: true, KeepPlan: true})
	})
}

// extend returns an extension of a lazy window, and any other window as it is.
func (a *app) extend(ctx context.Context, w *window.Window, name string, choose func(*window.Manifest, *catalog.Catalog)) (*window.Window, error) {
	return a.extendIf(ctx, w, name, func(m *window.Manifest, c *catalog.Catalog) error {
		choose(m, c)
		return nil
	})
}

// extendIf is extend, but choose may refuse.
func (a *app) extendIf(ctx context.Context, w *window.Window, name string, choose func(*window.Manifest, *catalog.Catalog) error) (*window.Window, error) {
	if !w.IsLazy() || a.offline {
		return w, nil
	}
	var c *catalog.Catalog
	extension, err := w.Extension(ctx, name, func(m *window.Manifest) (_ window.Source, err error) {
		if c, err = a.catalogOf(w); err != nil {
			return nil, err
		}
		if err := c.Unabridge(ctx, m); err != nil {
			return nil, err
		}
		if err := choose(m, c); err != nil {
			return nil, err
		}
		return c.SourceOf(ctx, m, a.telling(catalog.Request{}).Fetched)
	})
	if c != nil {
		c.Close()
	}
	if err != nil && ctx.Err() == nil {
		err = cannotFetch(w, err)
	}
	return extension, err
}

// cannotFetch explains an error in fetching more of a window, if there is one.
func cannotFetch(w *window.Window, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s holds only some of its processes, and the others cannot be fetched (--offline does without them): %w", w.Root().Dir(), err)
}

// rememberConfig notes in a lazy or an opened window's cache where its config is, so that later commands need not be told.
func (a *app) rememberConfig(w *window.Window) error {
	if !w.IsLazy() && w.Opened == nil || a.env != nil {
		return nil
	}
	path, err := filepath.Abs(a.config)
	if err := errors.Join(err, w.MakeCache()); err != nil {
		return err
	}
	return os.WriteFile(w.Cache("config"), []byte(folderIdentity(w)+path), 0o600)
}

// recalledConfig returns what rememberConfig noted, unless the window has been copied since:
// a window from anyone must not choose the addresses to call, or the keys to use.
func recalledConfig(w *window.Window) string {
	noted, _ := packs.ReadFile(filepath.Split(w.Cache("config"))) // config.Load says what to do without one
	if path, ok := strings.CutPrefix(string(noted), folderIdentity(w)); ok {
		return path
	}
	return ""
}

func folderIdentity(w *window.Window) string {
	var stat syscall.Stat_t
	_ = syscall.Stat(w.Dir(), &stat) // the window is open, so it is there
	return fmt.Sprintf("%d.%d:", stat.Dev, stat.Ino)
}

package scope

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/steps"
	"reprise.dev/reprise/internal/window"
)

// An engineer tries several changes on one story, and each needs the same preparation. So that is kept beside the window.
// Invariant: all that is kept is named by all that it is a function of, so a command gives the same answer with it as without.
// It gets its name only when it is whole, it is checked as it is read, and it may be deleted at any time between commands.

// KeptBeside returns a folder for a Source's Kept, or "" if a window's cache cannot be written.
func KeptBeside(w *window.Window) string {
	dir := w.Cache("reruns")
	if w.MakeCache() != nil || !makeFolder(dir) {
		return ""
	}
	return dir
}

// makeFolder reports false if there is anything else in its place, such as a link in a window from anyone.
func makeFolder(dir string) bool {
	_ = os.Mkdir(dir, 0o700) // it may be there
	info, err := os.Lstat(dir)
	return err == nil && info.IsDir()
}

// folder returns one for a kind of thing that is kept.
func (s *Scope) folder(kind string) string {
	if dir := filepath.Join(s.Kept, kind); s.Kept != "" && makeFolder(dir) {
		return dir
	}
	dir := filepath.Join(s.Dir, kind)
	makeFolder(dir) // its first use reports a failure
	return dir
}

// keptVersion is raised whenever the same name would be given to something else.
const keptVersion = 4

func nameOf(inputs ...any) string {
	return format.Sum(fmt.Appendln(nil, keptVersion, inputs)).String()[:32]
}

// windowOf returns the window of a selection, and writes it unless it is kept.
func (s *Scope) windowOf(ctx context.Context, chosen rerun.Selection, others []*window.Process) (*window.Window, error) {
	folder := s.folder("windows")
	dir := filepath.Join(folder, nameOf(chosen))
	if w, err := window.Open(dir); err == nil && w.Verify(ctx) == nil {
		now := time.Now()
		_ = os.Chtimes(dir, now, now) // it only says which to delete first
		return w, nil
	}
	fetching := steps.Begin(ctx, "fetching and ordering %d processes", len(chosen.Processes))
	fetched, isHeld, err := s.fetch(ctx, chosen.Segments(s.Plan))
	fetching.End()
	if err != nil {
		return nil, err
	}
	if isHeld { // a later command may fetch what this one could not
		dir = filepath.Join(folder, nameOf(chosen, fetched.Hash))
	}
	defer steps.Begin(ctx, "replaying %d processes up to the story", len(chosen.Processes)).End()
	draft, err := os.MkdirTemp(folder, "draft-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(draft)
	if err := chosen.Write(ctx, fetched, others, filepath.Join(draft, "window")); err != nil {
		return nil, err
	}
	forgetOldest(folder)
	if os.Rename(filepath.Join(draft, "window"), dir) != nil { // another command has just written it, or it is damaged
		if w, err := window.Open(dir); err == nil && w.Verify(ctx) == nil {
			return w, nil
		}
		if err := errors.Join(os.RemoveAll(dir), os.Rename(filepath.Join(draft, "window"), dir)); err != nil {
			return nil, err
		}
	}
	return window.Open(dir)
}

// forgetOldest deletes all but a few windows of a folder, and what commands that were killed have left. It spares any that may be in use.
func forgetOldest(folder string) {
	const few, inUse = 4, time.Hour
	entries, _ := os.ReadDir(folder) // what stays is only in a cache
	var all []os.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			all = append(all, info)
		}
	}
	slices.SortFunc(all, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for i, info := range all {
		if time.Since(info.ModTime()) > inUse && (i >= few || strings.HasPrefix(info.Name(), "draft-")) {
			_ = os.RemoveAll(filepath.Join(folder, info.Name()))
		}
	}
}

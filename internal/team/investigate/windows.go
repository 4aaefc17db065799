package investigate

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/team/answer"
)

// Windows share a disk with the audit log, and with no room for that nothing can be asked, not even a close. A window can be made again.
//
// Invariant: a step that is not running has files only if it is done, and the oldest of those give way when the disk is nearly full.

// folder is where a step may write a window.
func (s *Service) folder(id string) string { return filepath.Join(s.Dir, "windows", id) }

func (s *Service) folderOf(from source) string { return cmp.Or(from.Path, s.folder(from.Holder)) }

// removeWindow also deletes the draft that an unfinished command keeps beside it.
func (s *Service) removeWindow(id string) {
	s.removeWindows(func(name string) bool { return name == id || strings.HasPrefix(name, "."+id+".") })
}

// removeRemains deletes what commands were writing when the server last stopped. None may be running.
func (s *Service) removeRemains() {
	s.removeWindows(func(name string) bool {
		st, found := s.steps.get(name)
		return strings.HasPrefix(name, ".") || found && st.State != answer.Done
	})
}

func (s *Service) removeWindows(chosen func(name string) bool) {
	entries, _ := os.ReadDir(s.folder("")) // there is none before the first question
	for _, e := range entries {
		if !chosen(e.Name()) {
			continue
		}
		if err := os.RemoveAll(s.folder(e.Name())); err != nil {
			s.Log.Warn("cannot delete a window", "id", e.Name(), "error", err)
		}
	}
}

// makeRoom deletes the oldest windows while the disk is nearly full, but none that is new or in use.
func (s *Service) makeRoom(now time.Time) {
	const reserve, youngest = 256 << 20, 10 * time.Minute
	isFull := func() bool {
		usage, err := s.FS.GetDiskUsage(s.Dir)
		return err == nil && usage.AvailBytes < min(reserve, usage.TotalBytes/20)
	}
	if !isFull() {
		return
	}
	all, used := s.steps.where(func(step) bool { return true }), map[string]time.Time{}
	for _, st := range all {
		if s.job(st.ID) != nil {
			st.At = now
		}
		for _, id := range []string{st.ID, st.Holder} {
			if st.At.After(used[id]) {
				used[id] = st.At
			}
		}
	}
	slices.SortFunc(all, func(a, b step) int { return used[a.ID].Compare(used[b.ID]) })
	for _, st := range all {
		if _, err := os.Stat(s.folder(st.ID)); err == nil && now.Sub(used[st.ID]) >= youngest && isFull() {
			s.Log.Warn("the disk is nearly full, so the window that was used least lately is deleted", "id", st.ID)
			s.removeWindow(st.ID)
		}
	}
}

// expire deletes the windows that were pulled, and the steps that are in no investigation, once they are old.
func (s *Service) expire(now time.Time) {
	old := func(st step) bool {
		return now.Sub(st.At) > keepPulled && (st.Investigation == "" || st.Operation == "pull")
	}
	for _, st := range s.steps.where(old) {
		isLoose := st.Investigation == "" && now.Sub(st.At) > keepLoose
		if s.job(st.ID) != nil || !isLoose && st.Operation != "pull" {
			continue
		}
		s.removeWindow(st.ID)
		if !isLoose {
			continue
		}
		if err := errors.Join(s.steps.remove(st.ID), s.outcomes.Remove(st.ID)); err != nil {
			s.Log.Warn("cannot delete an old answer", "id", st.ID, "error", err)
		}
	}
}

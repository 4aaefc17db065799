package spool

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// A binary, or the base of a checkpoint, is shipped once and then only named. The recorders may delete it before a
// summary that names it can be shipped, as when the host is cut off for longer than keep_for, or they may be restored.
//
// Invariant: a chunk stays on this disk for as long as a summary that is not shipped names it, or the collector may
// name it again. When its pack is deleted it moves to a second folder, which does not count towards the spool's limit:
// that holds about one copy of each running binary, and of each process's base.

// KeptFolder returns the path of that folder, which is beside the spool's.
func KeptFolder(fsys vfs.FS, spool string) string {
	return fsys.PathJoin(fsys.PathDir(spool), "kept-"+fsys.PathBase(spool))
}

// A home is where a chunk is.
type home struct {
	pack.Place
	kept bool // in the second folder
}

// Retain says that of the pieces that were added so far, only these may be named by a summary that is yet to be added.
func (s *Spool) Retain(pieces []format.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.nameable[Pieces])
	for _, id := range pieces {
		s.nameable[Pieces][id] = true
	}
}

// Chunk returns a chunk that a summary in the spool names, whether or not it has been shipped, or nil if it has no sound copy.
func (s *Spool) Chunk(id api.ID) *api.Item {
	s.keeping.Lock() // so that it is not moved meanwhile
	defer s.keeping.Unlock()
	s.mu.Lock()
	at, held := s.homes[id]
	s.mu.Unlock()
	if !held {
		return nil
	}
	it, _ := s.folderOf(at).Read(at.Place) // nil if it is damaged
	return it
}

func (s *Spool) folderOf(at home) *pack.Folder {
	if at.kept {
		return s.kept
	}
	return s.folder
}

// namedBy returns the chunks that a summary's item names. One that cannot be read is never shipped, and names none.
func namedBy(it *api.Item) []format.Hash {
	summary, err := format.ParseSummary(it.Label.Summary)
	if err != nil {
		return nil
	}
	return summary.Chunks()
}

// isNeeded must be called under s.mu.
func (s *Spool) isNeeded(id api.ID) bool {
	return s.named[id] > 0 || s.nameable[Pieces][id] || s.nameable[Logs][id]
}

// openKept finds what an earlier spool kept. A copy in the first folder, which is read next, takes its place.
func (s *Spool) openKept() error {
	numbers, err := s.kept.Packs()
	for _, number := range numbers {
		if err == nil {
			s.keptBytes[number], _, err = s.kept.Recover(number, 0, func(it *api.Item, place pack.Place) error {
				s.homes[api.ID(it.Label.Id)] = home{place, true}
				return nil
			})
		}
	}
	return err
}

// remove deletes some packs of the first folder, and then each kept pack of which less than half is needed.
func (s *Spool) remove(numbers []uint64) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	// These go even if the copy fails, since that is what empties a full disk. The recorders have just confirmed them.
	errs := []error{s.keep(false, numbers)}
	for _, number := range numbers {
		errs = append(errs, s.folder.Remove(number))
	}
	sparse := s.sparse()
	if err := s.keep(true, sparse); err != nil {
		return errors.Join(append(errs, err)...)
	}
	for _, number := range sparse {
		errs = append(errs, s.kept.Remove(number))
		delete(s.keptBytes, number)
	}
	return errors.Join(errs...)
}

// sparse lists the kept packs of which less than half is needed.
func (s *Spool) sparse() (numbers []uint64) {
	needed := map[uint64]int64{}
	s.mu.Lock()
	for id, at := range s.homes {
		if at.kept && s.isNeeded(id) {
			needed[at.Pack] += at.Size
		}
	}
	s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.keptBytes)), func(number uint64) bool { return 2*needed[number] > s.keptBytes[number] })
}

// keep copies to a new kept pack the chunks that are needed in some packs of one folder, and forgets their others.
func (s *Spool) keep(fromKept bool, numbers []uint64) error {
	leaving := map[api.ID]home{}
	s.mu.Lock()
	maps.DeleteFunc(s.homes, func(id api.ID, at home) bool {
		if at.kept != fromKept || !slices.Contains(numbers, at.Pack) {
			return false
		}
		if s.isNeeded(id) {
			leaving[id] = at
		}
		return !s.isNeeded(id)
	})
	s.mu.Unlock()

	moved := map[api.ID]pack.Place{}
	var err error
	for id, at := range leaving {
		var it *api.Item
		if it, err = s.folderOf(at).Read(at.Place); errors.Is(err, pack.ErrDamaged) {
			err = nil
			continue
		} else if err == nil {
			moved[id], err = s.kept.Append(it)
		}
		if err != nil {
			break
		}
	}
	if number, size := s.kept.Writing(); number != 0 {
		s.keptBytes[number] = size
	}
	if err = errors.Join(err, s.kept.Finish()); err != nil {
		clear(moved)
		if fromKept {
			return err // they stay where they are
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for id, at := range leaving {
		place, copied := moved[id]
		switch {
		case s.homes[id] != at: // it was added again meanwhile
		case copied:
			s.homes[id] = home{place, true}
		default:
			delete(s.homes, id)
		}
	}
	return err
}

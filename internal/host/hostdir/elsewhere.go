package hostdir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A process that cannot reach the host folder leaves its note in abi.NotesFolder, which any user can fill with names.

// lookEvery is how often claims are looked for during a listing of that folder.
const lookEvery = 100 * time.Millisecond

func notePrefix(key abi.ClaimKey) string { return fmt.Sprintf("%s%016x.", abi.NotePrefix, uint64(key)) }

// eachNameUntilError is eachName for a visit that can fail.
func eachNameUntilError(folder string, visit func(name []byte) error) (failure error) {
	err := eachName(folder, func(name []byte, _ uint8) bool {
		failure = visit(name)
		return failure == nil
	})
	return cmp.Or(failure, err)
}

// eachNote visits the files in a folder whose names have any of some prefixes. It goes on looking for claims
// meanwhile, since a listing that left them unwatched would have to be followed by another.
func (d *Dir) eachNote(folder string, prefixes []string, visit func(path string, stat *unix.Stat_t)) error {
	err := eachNameUntilError(folder, func(name []byte) error {
		if slices.ContainsFunc(prefixes, func(p string) bool { return len(name) >= len(p) && string(name[:len(p)]) == p }) {
			var stat unix.Stat_t
			if path := filepath.Join(folder, string(name)); unix.Lstat(path, &stat) == nil {
				visit(path, &stat)
			}
		}
		if time.Since(d.claims.checkedAt) < lookEvery+d.claims.lookTook { // so that slow looks cannot stop the listing
			return nil
		}
		found, err := d.lookForClaims(Unrecorded)
		if found != nil {
			d.sight(found.pid, found.user)
		}
		return err
	})
	if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Path == folder && (os.IsNotExist(failed) || os.IsPermission(failed)) {
		return nil
	}
	return err
}

// readDescendantsNotes makes a sighting if a process ended while no agent ran, and a descendant of it began meanwhile.
func (d *Dir) readDescendantsNotes() error {
	c := &d.claims
	rings, _, err := d.List()
	if errors.Is(err, ErrDeleted) { // a flush reports that
		err = nil
	}
	if c.successors == 0 || len(rings) == 0 {
		return err
	}
	var prefixes []string
	for _, id := range rings {
		prefixes = append(prefixes, notePrefix(c.successors.Descended(uint64(id))))
	}
	return errors.Join(err, d.eachNote(abi.NotesFolder, prefixes, func(path string, note *unix.Stat_t) {
		id := rings[slices.IndexFunc(prefixes, func(p string) bool { return strings.HasPrefix(filepath.Base(path), p) })]
		ring, err := os.Lstat(d.file(processesFolder, id.String()+ringSuffix))
		if !c.trusts(note.Uid) && (err != nil || ownerOf(ring) != note.Uid) {
			return
		}
		if !d.holdsRing(id) {
			d.sight(note.Size, int64(note.Uid))
		}
		_ = os.Remove(path) // another user's note stays, and counts again after the agent's next absence
	}))
}

// readNotesElsewhere makes a sighting if an unrecorded process has left a note in abi.NotesFolder.
// Those files are their users' own, and so stay; the page has a hash of how they last stood.
func (d *Dir) readNotesElsewhere() error {
	c := &d.claims
	var sum uint64
	var latest unix.Stat_t
	var prefixes []string
	for _, key := range c.keys[Unrecorded] {
		prefixes = append(prefixes, notePrefix(key))
	}
	c.unwatched, c.checkedAt = false, time.Now()
	err := d.eachNote(abi.NotesFolder, prefixes, func(_ string, note *unix.Stat_t) {
		if !c.trusts(note.Uid) {
			return
		}
		sum += abi.Mix(abi.Mix(note.Ino, uint64(note.Ctim.Nano())), uint64(note.Size))
		if latest.Ctim.Nano() < note.Ctim.Nano() {
			latest = *note
		}
	})
	if err != nil {
		c.unwatched = true
		return err
	}
	if sum != 0 && sum != atomic.LoadUint64(&d.host.Notes) {
		d.sight(latest.Size, int64(latest.Uid))
		atomic.StoreUint64(&d.host.Notes, sum)
	}
	return nil
}

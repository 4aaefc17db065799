package window

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/window/packs"
)

// Replaceable returns an error unless dir is missing, or empty, or a window that nobody has reserved.
func Replaceable(dir string) error {
	if err := holdsOnlyAWindow(dir); err != nil {
		return err
	}
	f, err := lock(dir)
	if err == nil {
		return f.Close()
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func holdsOnlyAWindow(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Anyone may have a cache, an index or a manifest.json, so those alone are not a window.
	begun := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == packs.Folder || e.Name() == hashFile })
	for _, e := range entries {
		if !begun || !slices.Contains(names, e.Name()) {
			return fmt.Errorf("%s holds %s, which is no part of a window: choose a new or empty folder", dir, e.Name())
		}
	}
	return nil
}

// Original returns the manifest, less its segments, of the window in dir that may be the only copy
// of what happened. It is nil if there is no window, or a rerun, or one too damaged to open.
func Original(dir string) (*Manifest, error) {
	w := &Window{dir: dir, Manifest: new(Manifest)}
	err := w.readManifest()
	if _, damaged := errors.AsType[*Damaged](err); damaged || err == nil && w.Derived != "" {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s holds a window that cannot be read: %w", dir, err)
	}
	return w.Manifest, nil
}

// Fetched returns the manifests, as Original does, of the extensions in the cache of the window in dir that hold any segment.
func Fetched(dir string) (all []*Manifest) {
	extensions, _ := os.ReadDir(filepath.Join(dir, cacheFolder)) // there may be no cache
	for _, e := range extensions {
		extension := filepath.Join(dir, cacheFolder, e.Name())
		m, _ := Original(extension) // one that cannot be read is of no use
		if m != nil && len(m.Processes) > 0 {
			all = append(all, m)
		}
		all = append(all, Fetched(extension)...)
	}
	return all
}

// Covers reports whether m is of the same recording as old, and has all of old's span.
func (m *Manifest) Covers(old *Manifest) bool {
	// Ids are random, so one process in common is proof enough.
	shared := slices.ContainsFunc(old.Processes, func(p *Process) bool {
		return p != nil && slices.ContainsFunc(m.Processes, func(q *Process) bool { return q.ID == p.ID })
	})
	lacksMore := m.LacksSomeOf(old)
	if m.InPart() { // which epochs that is depends on the span
		return shared && !lacksMore && m.Held == old.Held && m.From == old.From && m.To == old.To
	}
	return shared && !lacksMore && m.From <= old.From && old.To <= m.To
}

// LacksSomeOf reports whether m lacks a host, or has a gap, where another window of some of its time does not.
func (m *Manifest) LacksSomeOf(other *Manifest) bool {
	return slices.ContainsFunc(m.Absent, func(host string) bool { return !slices.Contains(other.Absent, host) }) || m.lacksMoreThan(other)
}

// Expendable returns an error if dir holds a window that is not a rerun, even a damaged one.
// Whoever cannot make the same one again asks this before Create.
func Expendable(dir string) error {
	w := &Window{dir: dir, Manifest: new(Manifest)}
	if _, err := os.Stat(filepath.Join(dir, manifestFile)); err != nil || w.readManifest() == nil && w.Derived != "" {
		return nil
	}
	return fmt.Errorf("%s holds a window already, which may be the only copy: choose another folder, or remove that one", dir)
}

// destination returns the real path of the folder that a window is to replace, or why that cannot be replaced.
func destination(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return "", fmt.Errorf("%s is a mount point, which a window cannot replace: name a folder inside it", dir)
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 && isWorkingFolder(dir) {
		return "", fmt.Errorf("%s is the working folder, and is not empty: run this from another folder", dir)
	}
	return dir, nil
}

func isWorkingFolder(dir string) bool {
	this, thisErr := os.Stat(dir)
	working, workingErr := os.Stat(".")
	return thisErr == nil && workingErr == nil && os.SameFile(this, working)
}

// syncPath puts a file, or a folder's list of names, on the disk. Only tests change it.
var syncPath = func(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// syncWindow puts all of a folder on the disk. A file system commits a rename within seconds, and files' bytes much later.
// So this comes BEFORE a window takes another's place, or a power loss would leave neither.
func syncWindow(dir string) error {
	dir += string(filepath.Separator) // which sees through a link
	syncParent(dir)
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return syncPath(path)
	})
}

func syncParent(dir string) {
	_ = syncPath(dir + string(filepath.Separator) + "..") // it may not be ours to read
}

// moveDurably has move put a window in dir, and returns once a power loss would leave it there.
func moveDurably(move func(dir, from string) error, dir, from string) error {
	if err := syncWindow(from); err != nil {
		return err
	}
	if err := move(dir, from); err != nil {
		return err
	}
	syncParent(dir)
	return syncPath(dir)
}

// moveInto is replace for an empty folder that must stay where it is. The manifest goes last.
func moveInto(dir, from string) error {
	for _, name := range slices.Backward(names) {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.RemoveAll(from)
}

// replace puts one folder in another's place: in one step, if the file system can. If it fails, both are still there.
func replace(dir, with string) error {
	if unix.Renameat2(unix.AT_FDCWD, with, unix.AT_FDCWD, dir, unix.RENAME_EXCHANGE) == nil {
		return os.RemoveAll(with)
	}
	aside := with + ".old"
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	if err := os.Rename(dir, aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; the new window is in %s", err, with)
	}
	if err := os.Rename(with, dir); err != nil {
		return err
	}
	return os.RemoveAll(aside)
}

// reserve makes a folder if need be, and keeps others out of it until the result is closed.
func reserve(dir string) (*locked, error) {
	if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// Its name is known, so another user could have made it, in order to read or plant chunks.
	var stat syscall.Stat_t
	if err := syscall.Lstat(dir, &stat); err != nil || int(stat.Uid) != os.Getuid() || stat.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return nil, errors.Join(fmt.Errorf("%s belongs to someone else, or is not a folder; choose another name", dir), err)
	}
	return lock(dir)
}

// A locked is a folder that is being written.
type locked struct{ folder *os.File }

var errBusy = errors.New("another pull or recording is at work")

// lock does not wait. A file system that has no locks is written without.
func lock(dir string) (*locked, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("%w in %s; wait for it, or choose another folder", errBusy, dir), f.Close())
	}
	return &locked{f}, nil
}

// Close unlocks first, since a child that is between fork and exec would keep the lock.
func (l *locked) Close() error {
	_ = syscall.Flock(int(l.folder.Fd()), syscall.LOCK_UN) // it may never have been locked
	return l.folder.Close()
}

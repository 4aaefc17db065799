package hostdir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Services that run as other users share the host folder through its group. They may read the
// folder itself and its page, and may add files to the folders inside it. The sticky bit keeps them
// from removing or replacing each other's. Other users may reach abi.UnrecordedFile and abi.TouchedFile, and nothing else.
const (
	topMode    = 0o751 | os.ModeSetgid
	sharedMode = 0o730 | os.ModeSetgid | os.ModeSticky
	fileMode   = 0o640
)

// MakeFolder makes the host folder, or checks that the one which is there belongs to the agent's
// user. That one keeps the mode that the operator gave it, but only its owner may write to it.
func MakeFolder(path string) error {
	path = filepath.Clean(path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err == nil {
		return os.Chmod(path, topMode) // whatever the umask
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	link, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if err := checkOwner(path, link); err != nil && (link.IsDir() || ownerOf(link) != 0) {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := checkOwner(path, info); err != nil || info.Mode()&0o022 == 0 {
		return err
	}
	if info.Mode()&0o002 != 0 && isPublic(path, info) {
		return fmt.Errorf("%s is shared with other programs, which could no longer write to it; name a new folder inside it, such as %s", path, filepath.Join(path, "reprise"))
	}
	return os.Chmod(path, info.Mode()&^0o022)
}

// isPublic reports whether a folder that anyone may write to is in use for something else. A volume
// that was mounted for the agent alone often has that mode too.
func isPublic(path string, info fs.FileInfo) bool {
	for _, name := range []string{"/tmp", "/var/tmp", "/dev/shm", "/run/lock", os.TempDir()} {
		if public, err := os.Stat(name); err == nil && os.SameFile(public, info) {
			return true
		}
	}
	entries, _ := os.ReadDir(path) // if it cannot be read, opening it fails later
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		entry, err := e.Info()
		return err == nil && ownerOf(entry) != ownerOf(info)
	})
}

func ownerOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

func checkOwner(path string, info fs.FileInfo) error {
	if owner := ownerOf(info); int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to someone else (user %d), who could read the services' memory; remove it, or choose another folder", path, owner)
	}
	return nil
}

// checkContents fails if another user put something in the host folder while it could be written.
func (d *Dir) checkContents() error {
	for _, name := range []string{
		hostFile, lockFile, bookmarkFile, spareFile, unusedFile, incarnationFile, bellFile, abi.UnrecordedFile, abi.TouchedFile, abi.SendersFile, abi.ModesFile, ordersFile,
		processesFolder, binariesFolder, listenersFolder, countsFolder,
	} {
		info, err := os.Lstat(d.file(name))
		if err == nil {
			err = checkOwner(d.file(name), info)
		}
		// A stand-in's hosts share their listeners.
		if err == nil && info.Mode()&fs.ModeSymlink != 0 && name != listenersFolder {
			err = fmt.Errorf("%s is a link; remove it", d.file(name))
		}
		if err := ignoreMissing(err); err != nil {
			return err
		}
	}
	return nil
}

// A folder is one of those that services write to. Its files are reached through its descriptor, so
// that nothing which takes its name can lead the agent elsewhere.
type folder struct{ *os.File }

// share makes one of the folders inside the host folder, or takes it over, and opens it.
func (d *Dir) share(name string) error {
	if err := os.Mkdir(d.file(name), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	f, err := os.OpenFile(d.file(name), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	d.folders[name] = folder{f}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := checkOwner(f.Name(), info); err != nil {
		return err
	}
	var group uint16
	if name == listenersFolder {
		group = aclRead
	} else {
		d.opened[name] = info
	}
	err = unix.Fsetxattr(int(f.Fd()), "system.posix_acl_default", defaultACL(group), 0)
	if errors.Is(err, unix.EOPNOTSUPP) { // users could not be kept apart, so only the agent's may record
		return f.Chmod(0o700)
	} else if err != nil {
		return fmt.Errorf("setting the default ACL of %s: %w", f.Name(), err)
	}
	return f.Chmod(sharedMode)
}

const aclRead, aclWrite = 4, 2

// defaultACL lets a new file be read and written by its owner and by the agent's user, whatever the
// umask, and gives its group some other rights.
func defaultACL(group uint16) []byte {
	return aclOf([]uint32{uint32(os.Geteuid())}, aclRead|aclWrite, group)
}

// aclOf gives some users some rights, and the group no more than those. The owner may read and write.
func aclOf(users []uint32, rights, group uint16) []byte {
	const version, noID = 2, math.MaxUint32
	const tagOwner, tagUser, tagGroup, tagMask, tagOthers = 0x01, 0x02, 0x04, 0x10, 0x20
	type entry struct {
		Tag, Rights uint16
		ID          uint32
	}
	entries := []entry{{tagOwner, aclRead | aclWrite, noID}}
	for _, user := range slices.Compact(slices.Sorted(slices.Values(users))) {
		entries = append(entries, entry{tagUser, rights, user})
	}
	entries = append(entries, entry{tagGroup, group, noID}, entry{tagMask, rights, noID}, entry{tagOthers, 0, noID})
	acl, _ := binary.Append(binary.LittleEndian.AppendUint32(nil, version), binary.LittleEndian, entries) // they are of a fixed size
	return acl
}

// open opens a file that a service made, if it is an ordinary one.
func (f folder) open(name string, flag int) (*os.File, error) {
	return openPlainAt(int(f.Fd()), name, filepath.Join(f.Name(), name), flag)
}

// remove deletes a file, if it is there. A folder that a service has put in its place is left.
func (f folder) remove(name string) error {
	if err := unix.Unlinkat(int(f.Fd()), name, 0); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EISDIR) {
		return &fs.PathError{Op: "remove", Path: filepath.Join(f.Name(), name), Err: err}
	}
	return nil
}

// list returns the names of the ordinary files.
func (f folder) list() (names []string, err error) {
	fd, err := unix.Openat(int(f.Fd()), ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: f.Name(), Err: err}
	}
	listing := os.NewFile(uintptr(fd), f.Name())
	defer listing.Close()
	entries, err := listing.ReadDir(-1)
	for _, e := range entries {
		if e.Type().IsRegular() {
			names = append(names, e.Name())
		}
	}
	slices.Sort(names)
	return names, err
}

// openPlain opens a file that a service made, if it is an ordinary one: a link could lead to
// anything that the agent may read, and a pipe would hang it.
func openPlain(path string, flag int) (*os.File, error) {
	return openPlainAt(unix.AT_FDCWD, path, path, flag)
}

func openPlainAt(dir int, name, path string, flag int) (*os.File, error) {
	fd, err := unix.Openat(dir, name, flag|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	f := os.NewFile(uintptr(fd), path)
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(fmt.Errorf("%s is %w", path, errNotPlain), f.Close())
	}
	return f, nil
}

var errNotPlain = errors.New("not an ordinary file")

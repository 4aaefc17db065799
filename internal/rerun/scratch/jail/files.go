package jail

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// Home is the folder in which servers and their callers can make others.
const Home = "scratch"

// Mkdir makes a folder that belongs to the servers.
func (j *Jail) Mkdir(path string) error {
	uid, gid := serverIDs()
	return errors.Join(j.Root.MkdirAll(path, 0o700), j.Root.Lchown(path, uid, gid))
}

// Write makes a file that belongs to the servers.
func (j *Jail) Write(path string, contents io.Reader) error {
	f, err := j.Root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err = io.Copy(f, contents); errors.Is(err, syscall.ENOSPC) {
		return errors.New("the scratch copy is kept in memory, and does not fit in half of this machine's; use a larger machine, or a dump of fewer tables")
	}
	return errors.Join(err, f.Chown(serverIDs()))
}

// Import copies a file or a folder of the host's into the jail, which is how a server gets a backup that it cannot change.
// It follows a link only if that is what it is given, and leaves out sockets and devices.
func (j *Jail) Import(ctx context.Context, from, to string) error {
	from, err := filepath.EvalSymlinks(from)
	if err != nil {
		return err
	}
	var copies errgroup.Group
	copies.SetLimit(runtime.GOMAXPROCS(0))
	err = filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return j.Mkdir(target)
		case entry.Type().IsRegular():
			copies.Go(func() error { return j.importFile(path, target) })
		}
		return ctx.Err()
	})
	return errors.Join(err, copies.Wait())
}

func (j *Jail) importFile(from, to string) error {
	f, err := os.Open(from)
	if err != nil {
		return err
	}
	defer f.Close()
	return j.Write(to, f)
}

// Export copies a folder of the jail's into an empty one of the host's. It leaves out links, and the files whose names skip picks.
func (j *Jail) Export(ctx context.Context, from, to string, skip func(name string) bool) error {
	var copies errgroup.Group
	copies.SetLimit(runtime.GOMAXPROCS(0))
	err := fs.WalkDir(j.Root.FS(), from, func(path string, entry fs.DirEntry, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case entry.Type().IsRegular() && !skip(entry.Name()):
			copies.Go(func() error { return j.exportFile(path, target) })
		}
		return ctx.Err()
	})
	return errors.Join(err, copies.Wait())
}

func (j *Jail) exportFile(from, to string) error {
	source, err := j.Root.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	f, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, source)
	return errors.Join(err, f.Close())
}

// Bytes is how much memory the jail's files take, but for those of its forks.
func (j *Jail) Bytes() int64 {
	var stat syscall.Statfs_t
	_ = syscall.Statfs(j.Root.Name(), &stat) // one that has ended takes none
	return int64(stat.Blocks-stat.Bfree) * int64(stat.Bsize)
}

// LastLines returns the end of a program's output, on one line, for an error message.
func (j *Jail) LastLines(path string) string {
	const most = 6
	b, _ := j.Root.ReadFile(path) // a program that never started has none
	lines := strings.Split(strings.TrimSpace(string(b)), "\n")
	return strings.Join(lines[max(len(lines)-most, 0):], " / ")
}

// Installation returns the folders that the programs in one folder may need: it, and the libraries and data beside it.
func Installation(bindir string) []string {
	prefix := filepath.Dir(bindir)
	return []string{bindir, filepath.Join(prefix, "lib"), filepath.Join(prefix, "lib64"), filepath.Join(prefix, "share")}
}

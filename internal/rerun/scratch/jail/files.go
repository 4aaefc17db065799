package jail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/shim/kernel"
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

// LastLines returns the end of a program's output, on one line, for an error message.
func (j *Jail) LastLines(path string) string {
	const most = 6
	b, _ := j.Root.ReadFile(path) // a program that never started has none
	lines := strings.Split(strings.TrimSpace(string(b)), "\n")
	return strings.Join(lines[max(len(lines)-most, 0):], " / ")
}

var (
	sleeps        = regexp.MustCompile(`State:\s+S`)
	signalPending = regexp.MustCompile(`(Sig|Shd)Pnd:\s+0*[1-9a-f]`)
)

func (j *Jail) status(p Process) []byte {
	b, _ := j.Root.ReadFile(fmt.Sprintf("proc/%d/status", p)) // a process that is gone has none
	return b
}

// Asleep reports whether a process has handled its signals, and waits for something.
func (j *Jail) Asleep(p Process) bool {
	// The file is not written in one instant, so its state is read after its signals.
	return !signalPending.Match(j.status(p)) && sleeps.Match(j.status(p))
}

// ProcessorTime is for how long a process has run, without its waits for a core. It is 0 if the kernel does not say.
func (j *Jail) ProcessorTime(p Process) (ran time.Duration) {
	b, _ := j.Root.ReadFile(fmt.Sprintf("proc/%d/schedstat", p)) // the scan then fails
	_, _ = fmt.Sscan(string(b), &ran)                            // and leaves 0
	return ran
}

// Exited reports whether a process has ended.
func (j *Jail) Exited(p Process) bool {
	status := j.status(p)
	return len(status) == 0 || bytes.Contains(status, []byte("(zombie)"))
}

// Installation returns the folders that the programs in one folder may need: it, and the libraries and data beside it.
func Installation(bindir string) []string {
	prefix := filepath.Dir(bindir)
	return []string{bindir, filepath.Join(prefix, "lib"), filepath.Join(prefix, "lib64"), filepath.Join(prefix, "share")}
}

// PollTimeout returns how long a process has asked to wait in epoll, or 0 if that cannot be seen.
func (j *Jail) PollTimeout(p Process) time.Duration {
	b, _ := j.Root.ReadFile(fmt.Sprintf("proc/%d/syscall", p)) // the scan then fails
	var number, ignored, timeout uint64
	if _, err := fmt.Sscan(string(b), &number, &ignored, &ignored, &ignored, &timeout); err != nil || number != kernel.SysEpollWait {
		return 0
	}
	return time.Duration(max(int32(timeout), 0)) * time.Millisecond
}

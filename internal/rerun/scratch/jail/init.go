package jail

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file is the jail's first process.

const initName = "reprise-scratch"

// Any program that can make a jail, a test included, can also be one.
func init() {
	if os.Args[0] != initName || os.Getpid() != 1 {
		return
	}
	syscall.CloseOnExec(locatorFD)
	server := rpc.NewServer()
	if err := server.Register(new(Init)); err != nil {
		panic(err)
	}
	server.ServeConn(duplex{exitAtEnd{os.Stdin}, os.Stdout})
	os.Exit(1)
}

// exitAtEnd ends the process with its input. Package rpc would wait for the calls that are under way.
type exitAtEnd struct{ io.Reader }

func (r exitAtEnd) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err != nil {
		syscall.Exit(0)
	}
	return n, nil
}

// Init serves a Jail's calls. It is exported for package rpc.
type Init struct {
	waits sync.Map // from Process to func() error
	forks atomic.Int64
}

// systemPaths are what a server needs of the host. None holds a socket or a database.
var systemPaths = []string{
	"/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64", "/usr/share", "/usr/local/lib", "/etc/ld.so.cache", "/etc/alternatives", "/etc/localtime",
	"/dev/null", "/dev/zero", "/dev/urandom", "/dev/random", "/sys/devices/system/cpu/possible",
}

// Furnish replaces the root with a tmpfs that has, read-only, the system's programs and some folders.
func (*Init) Furnish(folders []string, _ *bool) error {
	// The new root covers this folder only until the pivot, after which all of the old root is at /host.
	const staging = "/dev"
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("making the mounts private: %w", err)
	}
	if err := unix.Mount("tmpfs", staging, "tmpfs", unix.MS_NOSUID, "mode=755"); err != nil {
		return fmt.Errorf("mounting a tmpfs: %w", err)
	}
	if err := errors.Join(os.Mkdir(staging+"/host", 0o700), unix.PivotRoot(staging, staging+"/host"), os.Chdir("/")); err != nil {
		return fmt.Errorf("changing the root: %w", err)
	}
	unix.Umask(0o022)
	for _, path := range slices.Concat(systemPaths, folders) {
		if err := share(path); err != nil {
			return fmt.Errorf("sharing %s: %w", path, err)
		}
	}
	uid, gid := serverIDs()
	return errors.Join(
		makeShared("/tmp"), makeShared("/dev/shm"), makeShared("/"+Home), os.MkdirAll("/etc", 0o755),
		os.WriteFile("/etc/passwd", fmt.Appendf(nil, "scratch:x:%d:%d::/%s:/bin/sh\n", uid, gid, Home), 0o644),
		os.WriteFile(clockLibrary, buildClockLibrary(), 0o755),
		mountProc(),
		unix.Unmount("/host", unix.MNT_DETACH),
	)
}

// mountProc leaves /proc empty where the kernel allows no new one. Only MongoDB needs it, and then says so as it starts.
func mountProc() error {
	if err := os.Mkdir("/proc", 0o755); err != nil {
		return err
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); !errors.Is(err, unix.EPERM) && !errors.Is(err, unix.EACCES) {
		return err
	}
	return nil
}

// serverIDs are the user and the group that servers run as.
func serverIDs() (uid, gid int) {
	if os.Geteuid() == 0 {
		return nobody, nobody
	}
	return os.Geteuid(), os.Getegid()
}

func makeShared(dir string) error { return errors.Join(os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o777)) }

// share makes one of the host's paths readable at the same place, if it exists and is not there yet.
func share(path string) error {
	info, err := os.Lstat("/host" + path)
	_, absent := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || absent == nil {
		return nil
	}
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	switch info.Mode().Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink("/host" + path)
		return errors.Join(err, os.Symlink(target, path))
	case fs.ModeDir:
		err = os.Mkdir(path, 0o755)
	default:
		err = os.WriteFile(path, nil, 0o644)
	}
	return errors.Join(err, unix.Mount("/host"+path, path, "", unix.MS_BIND|unix.MS_REC, ""),
		unix.MountSetattr(unix.AT_FDCWD, path, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID}))
}

// Start starts a program with no capability, and no way to gain one.
func (i *Init) Start(c Command, p *Process) error {
	cmd := &exec.Cmd{Path: c.Args[0], Args: c.Args, Dir: "/" + c.Dir, SysProcAttr: &syscall.SysProcAttr{}}
	cmd.Env = []string{"LD_PRELOAD=" + clockLibrary, "TZ=UTC", "PATH=/usr/bin:/bin"}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	output, err := os.Create("/" + c.Output)
	if err != nil {
		return err
	}
	defer output.Close()
	cmd.Stdout, cmd.Stderr = output, output
	if c.Input != "" {
		input, err := os.Open("/" + c.Input)
		if err != nil {
			return err
		}
		defer input.Close()
		cmd.Stdin = input
	}

	// Both settings belong to the thread that forks.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := errors.Join(unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	*p = Process(cmd.Process.Pid)
	i.waits.Store(*p, sync.OnceValue(cmd.Wait))
	return nil
}

// Wait waits for a process that Start has started.
func (i *Init) Wait(p Process, _ *bool) error {
	wait, _ := i.waits.Load(p)
	return wait.(func() error)()
}

// Signal sends a signal.
func (*Init) Signal(s Signal, _ *bool) error { return unix.Kill(int(s.To), s.Number) }

// Fork mounts an overlay on a folder. Its changes go to a tmpfs of its own.
func (i *Init) Fork(dir string, fork *string) error {
	top := fmt.Sprintf("/%s/fork-%d", Home, i.forks.Add(1))
	uid, gid := serverIDs()
	*fork = top[1:] + "/data"
	return errors.Join(
		os.Mkdir(top, 0o755), unix.Mount("tmpfs", top, "tmpfs", unix.MS_NOSUID, "mode=755"),
		os.Mkdir(top+"/data", 0o700), os.Mkdir(top+"/work", 0o700), os.Mkdir(top+"/changes", 0o700), os.Chown(top+"/changes", uid, gid),
		unix.Mount("overlay", top+"/data", "overlay", unix.MS_NOSUID, fmt.Sprintf("userxattr,lowerdir=/%s,upperdir=%s/changes,workdir=%[2]s/work", dir, top)),
	)
}

// Drop unmounts a fork.
func (*Init) Drop(fork string, _ *bool) error {
	return unix.Unmount("/"+filepath.Dir(fork), unix.MNT_DETACH)
}

// Package jail runs a database server where it can reach nothing: no network, no file of the host's but its programs, and no other process.
//
// A jail is this program, started again as the first process of new user, mount, PID, IPC and network namespaces. Its files
// are in a tmpfs that only those namespaces hold. It exits when its standard input ends, and the kernel then kills its
// children and frees the files. So nothing outlives the caller, however that ends.
package jail

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Jail is safe for concurrent use. The paths that its methods take are relative to its root.
type Jail struct {
	init   *exec.Cmd
	client *rpc.Client
	locator
	// Root is the jail's file system. A link that a server makes in it cannot lead to the host's files.
	Root *os.Root
}

// nobody is the user and group of the servers, if the caller is root.
const nobody = 65534

// duplex joins the two pipes between a caller and its jail.
type duplex struct {
	io.Reader
	io.WriteCloser
}

// New starts a jail that can read the system's programs and libraries, and those in some other folders.
func New(ctx context.Context, folders []string) (*Jail, error) {
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{initName}, Env: []string{}, Dir: "/", Stderr: os.Stderr, SysProcAttr: namespaces()}
	requests, requestsErr := cmd.StdinPipe()
	replies, repliesErr := cmd.StdoutPipe()
	if err := errors.Join(requestsErr, repliesErr); err != nil {
		return nil, err
	}
	ours, theirs, err := locatorSockets()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.ExtraFiles = []*os.File{theirs}
	if err := cmd.Start(); err != nil {
		ours.Close()
		return nil, unavailable(err)
	}
	j := &Jail{init: cmd, client: rpc.NewClient(duplex{replies, requests}), locator: locator{socket: ours}}
	err = j.call(ctx, "Furnish", folders, new(bool))
	if err == nil {
		j.Root, err = os.OpenRoot(fmt.Sprintf("/proc/%d/root", cmd.Process.Pid))
	}
	if err != nil {
		j.Close()
		return nil, unavailable(err)
	}
	return j, nil
}

func unavailable(err error) error {
	return fmt.Errorf("starting a sandbox for the scratch copy: %w; it needs Linux 5.11 or later, with user namespaces allowed", err)
}

func namespaces() *syscall.SysProcAttr {
	same := func(id int) []syscall.SysProcIDMap {
		ids := []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
		if os.Geteuid() == 0 && id != nobody {
			ids = append(ids, syscall.SysProcIDMap{ContainerID: nobody, HostID: nobody, Size: 1})
		}
		return ids
	}
	return &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWIPC | unix.CLONE_NEWNET,
		UidMappings: same(os.Geteuid()), GidMappings: same(os.Getegid()), GidMappingsEnableSetgroups: os.Geteuid() == 0,
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_DAC_OVERRIDE}, // for mounting, inside the namespaces
		Setsid:      true,                                                 // an interrupt at the terminal is for the caller alone
	}
}

// Close ends every process in the jail, and frees its files.
func (j *Jail) Close() {
	if j.Root != nil {
		j.Root.Close()
	}
	j.client.Close()
	j.socket.Close()
	_ = j.init.Wait() // how it ended changes nothing
}

func (j *Jail) call(ctx context.Context, method string, args, reply any) error {
	select {
	case done := <-j.client.Go("Init."+method, args, reply, nil).Done:
		return done.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A Command is a program to run in a jail.
type Command struct {
	Args          []string // the first is the program's full path
	Dir           string
	Input, Output string // files; Input may be "", and Output takes the errors too
}

// A Process is a process id inside a jail.
type Process int

// Start starts a program. Its gettimeofday reads the Clock of its working folder, if there is one.
func (j *Jail) Start(ctx context.Context, c Command) (Process, error) {
	p := new(Process)
	if err := j.call(ctx, "Start", c, p); err != nil {
		return 0, err
	}
	return *p, nil
}

// Wait waits for a process that Start returned, and fails unless it exits with 0.
func (j *Jail) Wait(ctx context.Context, p Process) error { return j.call(ctx, "Wait", p, new(bool)) }

// Run is Start and Wait.
func (j *Jail) Run(ctx context.Context, c Command) error {
	p, err := j.Start(ctx, c)
	if err != nil {
		return err
	}
	return j.Wait(ctx, p)
}

// A Signal is a signal to a process in a jail.
type Signal struct {
	To     Process
	Number syscall.Signal
}

// Signal signals any process in the jail.
func (j *Jail) Signal(ctx context.Context, p Process, number syscall.Signal) error {
	return j.call(ctx, "Signal", Signal{p, number}, new(bool))
}

// Fork returns a new folder with the contents of another, which must not change afterwards. Files are copied as they are opened for writing.
func (j *Jail) Fork(ctx context.Context, dir string) (string, error) {
	fork := new(string)
	if err := j.call(ctx, "Fork", dir, fork); err != nil {
		return "", err
	}
	return *fork, nil
}

// Drop frees a folder that Fork returned.
func (j *Jail) Drop(ctx context.Context, fork string) error {
	j.outerIDs.Clear() // those of its server will be given to others
	return j.call(ctx, "Drop", fork, new(bool))
}

// Dial connects to a Unix socket in the jail.
func (j *Jail) Dial(path string) (net.Conn, error) {
	socket, err := j.Root.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	info, err := socket.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().Type() != os.ModeSocket {
		return nil, fmt.Errorf("%s is not a socket", path)
	}
	return net.Dial("unix", fmt.Sprint("/proc/self/fd/", socket.Fd()))
}

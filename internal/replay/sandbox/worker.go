package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Worker is this program, started again to parse what nobody trusts with code that expects honest input.
//
// Before it reads anything, it installs a filter under which it can compute, use its channel, and
// trace one process. It can start no program, make no connection and open no file. Its calls of
// openat are sent to the parent instead, which opens those files that the Access lists, for reading.
type Worker struct {
	Channel *net.UnixConn

	access    Access
	creatable sync.Map // the paths that AllowCreate has named, and that are not yet created
	process   *os.Process
	exited    chan struct{}
	status    error // how it exited
	stderr    firstBytes
}

// An Access says what a Worker may reach.
type Access struct {
	Files map[string]string // by the path that the worker asks for, the path that we open for it
	// Traces, if not 0, is a process that Start returned. The worker may trace it, and signal it.
	Traces int
}

// TraceAdvice says what to do when the kernel refuses to let a replayed process be read or traced.
const TraceAdvice = "set the sysctl kernel.yama.ptrace_scope to 1 or less, or run with CAP_SYS_PTRACE; a container must also allow ptrace and process_vm_readv"

const (
	envWorker = "REPRISE_SANDBOX_WORKER"
	envTraces = "REPRISE_SANDBOX_TRACES"
	channelFD = 3
)

// StartWorker starts the work that was given to RunIfWorker under a name, and returns once it is confined.
// It ends with the calling program, or if memory runs out, as a sandbox does.
func StartWorker(name string, access Access) (*Worker, error) {
	if errProcessor != nil {
		return nil, errProcessor
	}
	channel, theirs, err := Pair()
	if err != nil {
		return nil, err
	}
	w := &Worker{Channel: channel, access: access, exited: make(chan struct{})}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{"reprise-" + name}, Dir: "/", Stderr: &w.stderr, ExtraFiles: []*os.File{theirs},
		Env: []string{envWorker + "=" + name, fmt.Sprint(envTraces, "=", access.Traces)},
		// While it is in the group of the process that it traces, no other process can be given that pid.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true, Pgid: access.Traces, Pdeathsig: syscall.SIGKILL},
	}
	started := make(chan error)
	parent() <- func() { started <- cmd.Start() }
	if err := errors.Join(<-started, theirs.Close()); err != nil {
		return nil, errors.Join(fmt.Errorf("starting a sandbox: %w", err), channel.Close())
	}
	w.process = cmd.Process
	theGuard.add(cmd.Process.Pid)
	go func() {
		w.status = cmd.Wait()
		close(w.exited)
	}()
	calls, err := ReceiveFile(channel)
	if err != nil {
		return nil, w.Failure()
	}
	go w.answer(calls)
	return w, nil
}

// Pid is the worker's id on this machine.
func (w *Worker) Pid() int { return w.process.Pid }

// AllowCreate lets the worker create or replace one file, once, under this process's limit on a file's size.
// The path must come from the user.
func (w *Worker) AllowCreate(path string) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) == nil {
		_ = unix.Prlimit(w.Pid(), unix.RLIMIT_FSIZE, &limit, nil) // it may have exited
	}
	w.creatable.Store(path, true)
}

// Close kills the worker and waits for it. It may be called more than once.
func (w *Worker) Close() {
	_ = w.process.Kill() // it may have exited
	<-w.exited
	_ = w.Channel.Close()
}

// Failure closes a worker that has stopped answering, and says why it did.
func (w *Worker) Failure() error {
	w.Close()
	line, _, _ := bytes.Cut(w.stderr, []byte("\n"))
	return fmt.Errorf("the debugger's sandbox has ended (%v): %q", w.status, line)
}

// firstBytes keeps the start of what is written to it.
type firstBytes []byte

func (f *firstBytes) Write(b []byte) (int, error) {
	const most = 512
	*f = append(*f, b[:min(len(b), most-len(*f))]...)
	return len(b), nil
}

// RunIfWorker returns at once, unless this process is the Worker of that name. Then it confines the process,
// does the work, and exits. Call it from an init function, so that any program that can start the worker can be it.
func RunIfWorker(name string, work func(channel *net.UnixConn, traces int) error) {
	if os.Getenv(envWorker) != name {
		return
	}
	traces, err := strconv.Atoi(os.Getenv(envTraces))
	var channel *net.UnixConn
	if err == nil {
		channel, err = Conn(os.NewFile(channelFD, "channel"))
	}
	if err == nil {
		err = restrict(channel, traces)
	}
	if err == nil {
		err = work(channel, traces)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

// Pair returns the two ends of a connection: one to use, and one to pass on.
func Pair() (*net.UnixConn, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("making a channel: %w; raise the limit on open files (ulimit -n)", err)
	}
	theirs := os.NewFile(uintptr(pair[1]), "channel")
	ours, err := Conn(os.NewFile(uintptr(pair[0]), "channel"))
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// Conn turns an end of a Pair into a connection, and closes the file.
func Conn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	if err != nil {
		return nil, err
	}
	unixConn, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("the channel is not a Unix socket"), conn.Close())
	}
	return unixConn, nil
}

// SendFile passes a descriptor over a channel, and closes it.
func SendFile(channel *net.UnixConn, f *os.File) error {
	_, _, err := channel.WriteMsgUnix([]byte{0}, unix.UnixRights(int(f.Fd())), nil)
	return errors.Join(err, f.Close())
}

// ReceiveFile returns what SendFile sent.
func ReceiveFile(channel *net.UnixConn) (*os.File, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := channel.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) == 0 {
		return nil, errors.New("the channel carried no descriptor")
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fds[0]), "received"), nil
}

package jail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// A caller must see whether a server's process sleeps, and for how long it has run. Where part of /proc is masked, as in a
// container, the kernel gives a jail no /proc of its own. So the caller reads its own, in which they are its descendants.
// They have other ids there, and the kernel translates an id that is sent as credentials on a Unix socket.

// locatorFD is the jail's end of that socket.
const locatorFD = 3

// A locator finds the ids that a jail's processes and threads have for its caller.
type locator struct {
	socket   *os.File
	asking   sync.Mutex
	outerIDs sync.Map // from Process to int32
}

func locatorSockets() (ours, theirs *os.File, _ error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, theirs = os.NewFile(uintptr(pair[0]), "locator"), os.NewFile(uintptr(pair[1]), "locator")
	if err := unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return nil, nil, errors.Join(err, ours.Close(), theirs.Close())
	}
	return ours, theirs, nil
}

// Locate sends a process's id on the socket. It fails if there is no such process.
func (*Init) Locate(p Process, _ *bool) error {
	credentials := unix.UnixCredentials(&unix.Ucred{Pid: int32(p), Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())})
	return unix.Sendmsg(locatorFD, []byte{0}, credentials, nil, 0)
}

// outerID returns 0 for a process that is gone.
func (j *Jail) outerID(p Process) int32 {
	if id, ok := j.outerIDs.Load(p); ok {
		return id.(int32)
	}
	j.asking.Lock()
	defer j.asking.Unlock()
	if j.call(context.Background(), "Locate", p, new(bool)) != nil {
		return 0
	}
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	_, size, _, _, err := unix.Recvmsg(int(j.socket.Fd()), make([]byte, 1), control, unix.MSG_DONTWAIT)
	if err != nil {
		return 0
	}
	messages, err := unix.ParseSocketControlMessage(control[:size])
	if err != nil || len(messages) == 0 {
		return 0
	}
	credentials, err := unix.ParseUnixCredentials(&messages[0])
	if err != nil {
		return 0
	}
	j.outerIDs.Store(p, credentials.Pid)
	return credentials.Pid
}

// procFile returns one of a process's or a thread's files in /proc, or nothing if it is gone.
func (j *Jail) procFile(p Process, name string) []byte {
	b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", j.outerID(p), name))
	return b
}

var innermostID = regexp.MustCompile(`(?m)^NSpid:.*\s(\d+)$`)

// threadNamed returns the last thread of a process that has a name, or 0.
func (j *Jail) threadNamed(p Process, name string) (last Process) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", j.outerID(p))) // a process that is gone has none
	for _, thread := range threads {
		status := string(j.procFile(p, "task/"+thread.Name()+"/status"))
		if match := innermostID.FindStringSubmatch(status); match != nil && strings.HasPrefix(status, "Name:\t"+name+"\n") {
			id, _ := strconv.Atoi(match[1]) // it is digits
			last = max(last, Process(id))
		}
	}
	return last
}

var (
	sleeps        = regexp.MustCompile(`State:\s+S`)
	signalPending = regexp.MustCompile(`(Sig|Shd)Pnd:\s+0*[1-9a-f]`)
)

// Asleep reports whether a process has handled its signals, and waits for something.
func (j *Jail) Asleep(p Process) bool {
	// The file is not written in one instant, so its state is read after its signals.
	return !signalPending.Match(j.procFile(p, "status")) && sleeps.Match(j.procFile(p, "status"))
}

// ProcessorTime is for how long a process has run, without its waits for a core. It is 0 if the kernel does not say.
func (j *Jail) ProcessorTime(p Process) (ran time.Duration) {
	_, _ = fmt.Sscan(string(j.procFile(p, "schedstat")), &ran) // a failure leaves 0
	return ran
}

// Exited reports whether a process has ended.
func (j *Jail) Exited(p Process) bool {
	j.outerIDs.Delete(p) // another process may have its number by now
	status := j.procFile(p, "status")
	return len(status) == 0 || bytes.Contains(status, []byte("(zombie)"))
}

// PollTimeout returns how long a process has asked to wait in epoll, or 0 if that cannot be seen.
func (j *Jail) PollTimeout(p Process) time.Duration {
	b := j.procFile(p, "syscall")
	var number, ignored, timeout uint64
	if _, err := fmt.Sscan(string(b), &number, &ignored, &ignored, &ignored, &timeout); err != nil || number != kernel.SysEpollWait {
		return 0
	}
	return time.Duration(max(int32(timeout), 0)) * time.Millisecond
}

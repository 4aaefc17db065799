package main

// A fleet's processes have sessions of their own, so a signal to a test's process group misses them, and
// those that outlive a failed test would load every later one. Each job therefore runs under a supervisor: a copy of
// this program that is a subreaper, so that every orphan becomes its child. It exits only when it has no child left.
// Since it reaps them all, its resource usage includes theirs.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// superviseArgument comes before the clone flags of the supervisor's new namespaces, its cores, and the command.
const superviseArgument = "-supervise"

// cleanUpTime is how long an interrupted command has before it is killed.
const cleanUpTime = 20 * time.Second

// mayMakeNamespaces is false for a user who is not root, and in a container without CAP_SYS_ADMIN.
// Tests then share the machine's network and /dev/shm, as under a plain go test.
var mayMakeNamespaces = sync.OnceValue(func() bool {
	probe := exec.Command("true")
	probe.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET}
	return probe.Run() == nil
})

// supervise returns the command's exit code.
func supervise(args []string) int {
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt, syscall.SIGTERM)
	command, err := startConfined(args)
	if err != nil {
		fmt.Fprintln(os.Stderr, "the supervisor:", err)
		return 1
	}
	go func() {
		<-interrupted
		_ = unix.Kill(-command.Pid, unix.SIGTERM) // it may have ended
		time.Sleep(cleanUpTime)
		_ = unix.Kill(-command.Pid, unix.SIGKILL)
	}()
	status := reapUntil(command.Pid)
	killDescendants()
	if status.Signaled() {
		fmt.Fprintln(os.Stderr, "ended by a signal:", status.Signal())
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}

func startConfined(args []string) (*os.Process, error) {
	namespaces, err := strconv.Atoi(args[0])
	if namespaces&unix.CLONE_NEWNS != 0 {
		err = errors.Join(err, unix.Mount("tmpfs", "/dev/shm", "tmpfs", 0, "mode=1777"))
	}
	if namespaces&unix.CLONE_NEWNET != 0 {
		err = errors.Join(err, raiseLoopback())
	}
	runtime.LockOSThread() // a child inherits the affinity of the thread that starts it
	err = errors.Join(err, pinThread(args[1]), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(args[2], args[3:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	err = cmd.Start()
	return cmd.Process, err
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// reapUntil reaps children, adopted ones too, until a given one has ended.
func reapUntil(pid int) (status unix.WaitStatus) {
	for {
		ended, err := unix.Wait4(-1, &status, 0, nil)
		if ended == pid {
			return status
		}
		if err != nil && err != unix.EINTR {
			panic(err)
		}
	}
}

// killDescendants kills this process's children until it has none. Each that dies leaves it the next generation.
// A child's id cannot be reused before it is reaped here, so no other process is signalled.
func killDescendants() {
	for {
		ended, err := unix.Wait4(-1, nil, unix.WNOHANG, nil)
		if err == unix.ECHILD {
			return
		}
		if ended == 0 {
			for _, pid := range children() {
				_ = unix.Kill(pid, unix.SIGKILL) // one that has changed its user is waited for
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func children() (pids []int) {
	ours := fmt.Sprintf("\nPPid:\t%d\n", os.Getpid())
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // the pattern is good
	for _, path := range paths {
		status, _ := os.ReadFile(path) // the process may have ended
		pid, err := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		if err == nil && strings.Contains(string(status), ours) {
			pids = append(pids, pid)
		}
	}
	return pids
}

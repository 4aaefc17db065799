package promises

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// A pid may pass to another process once its own has ended. So a node is known by its pid and its
// start time, which is read while its parent shows that the process is the checker's own.

// lineage returns a process's parent and start time, or zeros if there is no such process.
func lineage(pid int) (parent int, started uint64) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, 0
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) < 20 {
		return 0, 0
	}
	parent, _ = strconv.Atoi(fields[1])
	started, _ = strconv.ParseUint(fields[19], 10, 64)
	return parent, started
}

// exists reports whether n's pid still names the process that it named.
func (n node) exists() bool {
	_, started := lineage(n.Pid)
	return n.Running && started != 0 && started == n.started
}

// self is the checker's process.
func self() node {
	_, started := lineage(os.Getpid())
	return node{Pid: os.Getpid(), Running: true, started: started}
}

// child returns the process with a pid. It is not Running unless n is its parent.
func (n node) child(pid int) node {
	parent, started := lineage(pid)
	return node{Pid: pid, Running: parent == n.Pid && n.exists(), started: started}
}

// parent returns the parent of n. It is not Running if n is gone.
func (n node) parent() node {
	pid, _ := lineage(n.Pid)
	_, started := lineage(pid)
	parent := node{Pid: pid, Running: true, started: started}
	parent.Running = parent.child(n.Pid).Running && n.exists()
	return parent
}

// listedBy completes a line of `reprise ps`. It is not Running unless that stand-in's supervisor is its parent.
func (n node) listedBy(standIn string) node {
	if n.Running {
		var parent int
		parent, n.started = lineage(n.Pid)
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", parent)) // one that is gone is no supervisor
		n.Running = bytes.HasSuffix(command, []byte("\x00supervise\x00--dir\x00"+standIn+"\x00"))
	}
	return n
}

// signal signals the nodes that are running. One that has just died is left to its supervisor.
func signal(s syscall.Signal, nodes ...node) {
	for _, n := range nodes {
		if !n.Running {
			continue
		}
		// This holds a pidfd, so the process that is checked is the one that is signalled.
		if process, err := os.FindProcess(n.Pid); err == nil {
			if n.exists() {
				_ = process.Signal(s)
			}
			_ = process.Release()
		}
	}
}

func TestAReusedPidIsNotSignalled(t *testing.T) {
	cmd := exec.Command("sleep", "1h")
	must(t, cmd.Start())
	current := self().child(cmd.Process.Pid)
	if !current.exists() || current.parent() != self() {
		t.Errorf("%+v is not known as the checker's child", current)
	}
	earlier := current
	earlier.started--
	signal(syscall.SIGKILL, earlier, current.child(current.Pid), current.listedBy(t.TempDir()))
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	_ = cmd.Wait() // its status tells
	if by := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); by != syscall.SIGTERM {
		t.Errorf("it was ended by a signal that was meant for another: %v", by)
	}
}

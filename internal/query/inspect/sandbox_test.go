package inspect

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/debug"
)

// field returns one of a process's status.
func field(pid any, name string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%v/status", pid))
	_, rest, _ := strings.Cut(string(status), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func TestDelveReadsAWindowOnlyInsideTheSandbox(t *testing.T) {
	self := fmt.Sprint(os.Getpid())
	isConfined := func(pid string) bool {
		return field(pid, "PPid") == self && field(pid, "Seccomp_filters") > field(self, "Seccomp_filters")
	}
	in, line := relay(t)
	st := stepper(t, in)
	visit(t, st, found(t, in, line)[0].ID)
	must.Get(must.Get(st.Core()).Goroutines())

	holders := map[uint64][]string{} // by the inode of a core
	for _, path := range must.Get(filepath.Glob("/proc/[0-9]*/fd/*")) {
		pid := strings.Split(path, "/")[2]
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:core") && (pid == self || isConfined(pid)) {
			if info, err := os.Stat(path); err == nil {
				inode := info.Sys().(*syscall.Stat_t).Ino
				holders[inode] = append(holders[inode], pid)
			}
		}
	}
	confined := false
	for _, pids := range holders {
		others := slices.DeleteFunc(slices.Clone(pids), func(pid string) bool { return pid == self })
		if len(pids)-len(others) > 1 { // one is Reprise's own, through which it was written
			t.Error("Delve has the core open in this process, which has all of the user's rights")
		}
		confined = confined || len(others) > 0
	}
	if !confined {
		t.Error("no confined process has the core open")
	}

	target := must.Get(st.Target(func([]byte) {}))
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	must.Do(t, debug.Serve(ctx, target, "127.0.0.1:0", func(net.Addr) {
		if tracer := field(field(target.Pid, "TracerPid"), "Tgid"); !isConfined(tracer) {
			t.Errorf("the process is traced by %q, which is not confined; this is %s", tracer, self)
		}
		leave()
	}))
}

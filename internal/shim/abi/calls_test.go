package abi

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestCallsHaveTheirNames(t *testing.T) {
	for op, want := range map[Op]string{
		unix.SYS_READ: "read", unix.SYS_SHMGET: "shmget", unix.SYS_RSEQ: "rseq", 400: "",
		unix.SYS_PIDFD_SEND_SIGNAL: "pidfd_send_signal", unix.SYS_IO_URING_SETUP: "io_uring_setup", unix.SYS_MSEAL: "mseal", OpClock: "",
	} {
		if got := CallName(op); got != want {
			t.Errorf("call %d is named %q, and not %q", op, got, want)
		}
	}
}

package sandbox

import (
	"errors"
	"syscall"
)

var errProcessor = errors.New("a process can be replayed only on amd64; copy the window to such a machine, or pull it there")

func vfork(*call) int { return -int(syscall.ENOSYS) }

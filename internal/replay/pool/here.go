package pool

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Here returns a pool of one worker, for the caller to Join. It stays on the core that the kernel has found for the caller.
func Here() *Pool {
	p := New(1, 0)
	var core uint32
	if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0); errno == 0 {
		p.Workers[0].core = int(core)
	}
	return p
}

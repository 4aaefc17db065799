package hostdir

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Any local user can send a datagram to an abstract socket, and attach a socket that lingers. The kernel
// closes that in the thread that receives or discards the datagram, which waits for as long as the sender chose.

// RefuseFiles has the kernel refuse the datagrams to a Unix socket that carry descriptors. Before Linux 6.16 it does nothing.
func RefuseFiles(socket int) {
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PASSRIGHTS, 0) // WithoutLingering is left
}

// WithoutLingering runs calls that should not block, and signals their thread while they do. A signal
// ends the lingering, and the runtime ignores this one.
func WithoutLingering(calls func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, done := unix.Gettid(), make(chan struct{})
	defer close(done)
	go func() {
		for tick := time.Tick(time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-tick:
				_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) // the thread may have ended since
			}
		}
	}()
	calls()
}

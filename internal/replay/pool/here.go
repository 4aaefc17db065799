package pool

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// claims counts the open pools of Here on each core. Goroutines that are woken together often begin on one, and would stay there.
var claims = struct {
	sync.Mutex
	on map[int]int
}{on: map[int]int{}}

// Here returns a pool of one worker, for the caller to Join. It stays on the core that the kernel has found for the caller,
// unless another has fewer such pools.
func Here() *Pool {
	p := New(1, 0)
	w := p.Workers[0]
	var current uint32
	if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0); errno == 0 {
		w.core = int(current)
	}
	claims.Lock()
	defer claims.Unlock()
	for core, left := 0, p.allowed.Count(); left > 0; core++ {
		if !p.allowed.IsSet(core) {
			continue
		}
		if left--; claims.on[core] < claims.on[w.core] {
			w.core = core
		}
	}
	claims.on[w.core]++
	p.release = sync.OnceFunc(func() {
		claims.Lock()
		defer claims.Unlock()
		claims.on[w.core]--
	})
	return p
}

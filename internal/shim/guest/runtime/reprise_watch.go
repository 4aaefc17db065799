//go:build reprise || repriselibrary

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// The bits of a repriseFile's used.
const (
	repriseWasRead = 1 << iota
	repriseWasWritten
)

const repriseMaxFiles = 1 << 20

var (
	repriseFiles  *[repriseMaxFiles]repriseFile
	repriseNoFile repriseFile
)

//go:nosplit
func repriseFileOf(fd uintptr) *repriseFile {
	if fd >= repriseMaxFiles || repriseFiles == nil {
		repriseNoFile = repriseFile{}
		return &repriseNoFile
	}
	return &repriseFiles[fd]
}

func repriseWatch(fd uintptr, pd *pollDesc) (errno uintptr) {
	if fd >= repriseMaxFiles {
		return kernel.EPERM
	}
	// Another thread may hear of the first Wakeup before this one has its answer.
	f := repriseFileOf(fd)
	before := f.watcher
	f.watcher = taggedPointerPack(unsafe.Pointer(pd), pd.fdseq.Load())
	if result := repriseNote(shim.OpWatch, fd); result < 0 {
		f.watcher = before
		return uintptr(-result)
	}
	return 0
}

func repriseUnwatch(fd uintptr) (errno uintptr) {
	f := repriseFileOf(fd)
	f.watcher, f.dry = 0, 0
	return uintptr(-repriseNote(shim.OpUnwatch, fd))
}

func (f *repriseFile) wake(w shim.Wakeup, woken *gList) {
	var mode int32
	if w&shim.Readable != 0 {
		mode += 'r'
		f.noteInput()
	}
	if w&shim.Writable != 0 {
		mode += 'w'
	}
	watcher := f.watcher
	if pd := (*pollDesc)(watcher.pointer()); pd != nil && mode != 0 && pd.fdseq.Load() == watcher.tag() {
		pd.setEventErr(w&shim.Broken != 0, watcher.tag())
		netpollAdjustWaiters(netpollready(woken, pd, mode))
	}
}

// noteUse stores only what is new. On all cores, the descriptors that share a cache line are in use on different ones.
func (f *repriseFile) noteUse(how uint8) {
	if f.used&how == 0 {
		f.used |= how
	}
}

// noteInput says that a read may succeed. It too stores only what is new.
func (f *repriseFile) noteInput() {
	if f.dry != 0 {
		f.dry = 0
	}
}

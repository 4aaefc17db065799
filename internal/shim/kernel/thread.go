package kernel

// A Thread runs driver code beside the one that runs Go. The runtime never hears of it.
// It starts with a copy of the process's descriptors, so that all it holds is let go when it ends.
type Thread struct {
	id    uint64 // not 0 until it has ended; the kernel writes the low half
	g     uintptr
	fakeG [64]uintptr // as port.Control's
	stack [64 << 10]byte
}

// Start runs life, which must be a plain function, and reports whether it could.
func (t *Thread) Start(life func()) bool { return t.start(0, life) }

// StartSharingFiles is Start for a thread that uses the process's own descriptors, and no copy.
func (t *Thread) StartSharingFiles(life func()) bool {
	const cloneFiles = 0x400
	return t.start(cloneFiles, life)
}

func (t *Thread) start(flags uintptr, life func()) bool {
	t.g = Addr(&t.fakeG)
	return mayClone(cloneThread|flags) && startThread((Addr(&t.stack)+uintptr(len(t.stack)))&^15, Addr(&t.id), Addr(&t.g)+8, life, flags) > 0
}

// Release is called by t's own thread just before it leaves t's stack for good. From then on t counts as ended.
func (t *Thread) Release() {
	const setTIDAddress = 218
	Call3(setTIDAddress, 0, 0, 0)
	t.id = 0
}

// Running reports whether t has started and not yet ended.
func (t *Thread) Running() bool { return Load(&t.id) != 0 }

//go:noescape
func startThread(stack, id, tls uintptr, life func(), flags uintptr) int64

// Await sleeps while the low half of *p is old, or less.
func Await(p *uint64, old uint64) { Call(SysFutex, Addr(p), FutexWait, uintptr(old), 0, 0, 0) }

// Wake ends an Await.
func Wake(p *uint64) { Call3(SysFutex, Addr(p), FutexWake, 1) }

//go:build reprise

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A mirror is a copy of a read-only mapping of a file, so that a database such as bbolt can be recorded. It is read
// through the port, and the process's own writes are applied to it. The service never sees it: its view, at
// shim.ViewOffset above, is the real mapping, and in a replay a copy of the mirror. A shared mapping gets one only
// while the process holds the file's lock, which is the sign that nobody else writes. Before the lock is given up,
// or after any change that is not followed here, another process's included, the mirror is abandoned. The view is
// then a foreign mapping like any other, and the process is at the messages level until it unmaps that.

// repriseMaxMirror bounds the file behind a new mirror, since all of it is in every checkpoint.
const repriseMaxMirror = 256 << 20

// repriseClosed stands for the descriptor of a private mirror, once the service has closed that.
const repriseClosed = 1<<31 - 1

var (
	repriseMirrorStores uint64 // counts them, so that a load can tell whether one overtook it
	repriseLockEra      uint32 // rises when a lock may have been released through another descriptor
	repriseFlagsEra     uint32 // rises when a descriptor may have been given O_APPEND
)

// beMirror makes m a mirror if a call of mmap allows it, and reports whether it does.
func (m *repriseMapped) beMirror(r *repriseRequest) bool {
	const accessMode, pathOnly = 3, 0x200000
	fd, offset := r.Args[4], r.Args[5]
	if !r.MayPark || m.prot != kernel.ProtRead || m.shared && repriseFileOf(fd).locked != repriseLockEra+1 {
		return false
	}
	var stat kernel.Stat
	if repriseRawSyscall(kernel.SysFstat, fd, uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0) != 0 ||
		stat.Mode&kernel.ModeFormat != kernel.ModeRegular || stat.Size > repriseMaxMirror {
		return false
	}
	flags := repriseRawSyscall(kernel.SysFcntl, fd, kernel.FGetFlags, 0, 0, 0, 0)
	if flags&accessMode == kernel.OWriteOnly || flags&(pathOnly|kernel.ODirect) != 0 || repriseInexact != 0 {
		return false // in the last case, another mapping may be writing to the file
	}
	m.mirror, m.fd, m.offset, m.inode, m.fileSize = true, fd, offset, repriseInode{stat.Dev, stat.Inode}, uintptr(stat.Size)
	return true
}

// tell asks one of the questions about a mirror.
func (m *repriseMapped) tell(op shim.Op) int64 {
	flags := uintptr(kernel.MapPrivate)
	if m.shared {
		flags = kernel.MapShared
	}
	return repriseAsk(&port.Call{Op: op, Args: [6]uintptr{m.start, m.end - m.start, kernel.ProtRead, flags, m.fd, m.offset}})
}

// fill reads the file into a new mirror. Another process's store changes the file's time only if the page
// has been written back since its last one, so that comes first.
func (m *repriseMapped) fill() {
	const readahead = 187
	size := min(max(m.fileSize, m.offset)-m.offset, m.end-m.start)
	if m.shared && size > 0 {
		r := repriseRequest{Call: port.Call{Op: readahead, MayPark: true, Flushes: true, Args: [6]uintptr{m.fd, m.offset, size}}}
		r.await()
	}
	repriseLoad(m.fd, m.inode, m.offset, m.offset+size)
}

// limit is the address at which a mirror's file ends, or its own end.
func (m *repriseMapped) limit() uintptr {
	return m.start + min(max(m.fileSize, m.offset)-m.offset, m.end-m.start)
}

// abandon stops keeping a mirror true. repriseListViews must follow, before the table is unlocked.
func (m *repriseMapped) abandon() {
	repriseInexact = 1
	m.tell(port.OpLeaveMirror)
	m.mirror, m.abandoned = false, true
}

// repriseListViews frees each abandoned mirror, and lists its view in its place.
func repriseListViews() {
	for i := len(repriseMappings) - 1; i >= 0; i-- { // views lie above all mirrors
		if m := repriseMappings[i]; m.abandoned {
			repriseRemaps++
			kernel.Call3(kernel.SysMunmap, m.start, m.end-m.start, 0)
			repriseUnlist(m.start, m.end)
			repriseListForeign(m.start+shim.ViewOffset, m.end+shim.ViewOffset)
		}
	}
}

// repriseAbandonMirrors abandons those of one file, or all if the inode is zero. The table is locked.
func repriseAbandonMirrors(inode repriseInode) {
	for i := range repriseMappings {
		if m := &repriseMappings[i]; m.mirror && (m.inode == inode || inode == repriseInode{}) {
			m.abandon()
		}
	}
}

// repriseOnViews answers a call about views that leaves their mirrors true, and reports whether it has. For any
// other call that touches a view, it abandons that part of the mirror. The table is locked.
func repriseOnViews(r *repriseRequest, start, end uintptr) (result int64, answered bool) {
	first, last := max(start, shim.MappingsBase+shim.ViewOffset)-shim.ViewOffset, min(end, shim.DriverBase+shim.ViewOffset)-shim.ViewOffset
	if end <= shim.MappingsBase+shim.ViewOffset || first >= last || start%shim.PageSize != 0 || r.Op == kernel.SysMmap && r.Args[3]&kernel.MapFixed == 0 {
		return 0, false
	}
	parts := repriseParts(first, last)
	whole := last-first == end-start && repriseCovered(first, last)
	for i := range parts {
		whole = whole && parts[i].mirror
	}
	switch {
	case whole && r.Op == kernel.SysMunmap:
		repriseRemaps++
		kernel.Call3(kernel.SysMunmap, first, last-first, 0)
		repriseUnlist(first, last)
		return 0, true
	case whole && r.Op == kernel.SysMprotect && r.Args[2] == kernel.ProtRead:
		return 0, true
	case whole && r.Op == kernel.SysMadvise && kernel.Discards(r.Args[2]): // the kernel reads the pages again
		return r.pass(), true
	}
	for i := range parts {
		if parts[i].mirror {
			parts[i].abandon()
		}
	}
	repriseListViews()
	return 0, false
}

// repriseHeedWriters comes after each system call.
func repriseHeedWriters() {
	if repriseMirrors > 0 && port.TheControl().Overwritten {
		repriseStopMirroring(repriseInode{})
	}
}

func repriseStopMirroring(inode repriseInode) {
	lock(&repriseMappingsLock)
	repriseAbandonMirrors(inode)
	repriseUnlockMappings()
}

// repriseBeforeCall abandons the mirrors whose descriptor or lock a call is about to give up, and notes where a write begins.
func repriseBeforeCall(r *repriseRequest) {
	first, last := r.Args[0], r.Args[0]
	switch r.Op {
	case kernel.SysWrite, kernel.SysWritev:
		if inode, ok := repriseMirrored(first); ok && repriseAppends(first) {
			r.offset = repriseSizeOf(inode)
		} else if ok {
			r.offset = repriseOffsetOf(first)
		}
		return
	case kernel.SysClose:
	case kernel.SysDup2, kernel.SysDup3:
		if first, last = r.Args[1], r.Args[1]; first == r.Args[0] {
			return
		}
	case kernel.SysCloseRange:
		last = r.Args[1]
	case kernel.SysFlock:
		// Changing a lock's kind releases it first. One that another descriptor asks for does not.
		unlocks := r.Args[1]&kernel.LockRelease != 0 || repriseFileOf(first).locked != 0
		if inode, ok := repriseMirrored(first); ok && unlocks {
			repriseStopMirroring(inode)
		}
		return
	default:
		return
	}
	lock(&repriseMappingsLock)
	for i := range repriseMappings {
		switch m := &repriseMappings[i]; {
		case !m.mirror || m.fd < first || m.fd > last:
		case m.shared:
			m.abandon()
		default:
			m.fd = repriseClosed
		}
	}
	repriseUnlockMappings()
}

// repriseAfterCall applies a call that has succeeded to the mirrors of its file.
func repriseAfterCall(r *repriseRequest) {
	const keepSize, reflink, reflinkRange = 1, 0x40049409, 0x4020940d
	a := &r.Args
	fd, followed, changes := a[0], false, true
	switch r.Op {
	case kernel.SysPwrite, kernel.SysPwritev, kernel.SysWrite, kernel.SysWritev, kernel.SysFtruncate:
		followed = r.MayPark
	case kernel.SysPwritev2, kernel.SysSendfile:
	case kernel.SysSplice, kernel.SysCopyFileRange:
		fd = a[2]
	case kernel.SysFallocate:
		changes, followed = a[1] != keepSize, a[1] == 0 && r.MayPark
	case kernel.SysIoctl:
		changes = a[1] == reflink || a[1] == reflinkRange
	case kernel.SysOpen:
		fd, changes = uintptr(r.Result), a[1]&kernel.OTruncate != 0
	case kernel.SysOpenat:
		fd, changes = uintptr(r.Result), a[2]&kernel.OTruncate != 0
	case kernel.SysCreat, kernel.SysOpenat2:
		fd = uintptr(r.Result)
	case kernel.SysTruncate:
		var stat kernel.Stat
		r.follow()
		if repriseRawSyscall(kernel.SysStat, a[0], uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0) == 0 {
			repriseStopMirroring(repriseInode{stat.Dev, stat.Inode})
		}
		return
	default:
		return
	}
	if !changes {
		return
	}
	inode, ok := repriseMirrored(fd)
	switch written := uintptr(r.Result); {
	case !ok:
	case !followed, (r.Op == kernel.SysPwrite || r.Op == kernel.SysPwritev) && repriseAppends(fd):
		repriseStopMirroring(inode)
	case r.Op == kernel.SysPwrite:
		lock(&repriseMappingsLock)
		r.follow()
		repriseStore(inode, a[3], a[3]+written, unsafe.Pointer(a[1]))
		repriseUnlockMappings()
	case r.Op == kernel.SysFtruncate:
		lock(&repriseMappingsLock)
		repriseStore(inode, a[1], ^uintptr(0), nil)
		repriseUnlockMappings()
	case r.Op == kernel.SysFallocate:
		lock(&repriseMappingsLock)
		for i := range repriseMappings {
			if m := &repriseMappings[i]; m.mirror && m.inode == inode {
				m.fileSize = max(m.fileSize, a[2]+a[3])
			}
		}
		repriseUnlockMappings()
	case r.Op == kernel.SysPwritev:
		repriseLoad(repriseReaderOf(inode), inode, a[3], a[3]+written)
	default:
		// Other goroutines' writes may have moved the offset too.
		end := repriseOffsetOf(fd)
		repriseLoad(repriseReaderOf(inode), inode, min(r.offset, end-min(end, written)), end)
	}
}

func repriseOffsetOf(fd uintptr) uintptr {
	const current = 1
	return uintptr(repriseRawSyscall(kernel.SysLseek, fd, 0, current, 0, 0, 0))
}

// repriseAppends reports whether a descriptor has O_APPEND, with which Linux ignores the offset of a pwrite.
// The kernel is asked again only after an F_SETFL, which may have been made through a duplicate.
func repriseAppends(fd uintptr) bool {
	f := repriseFileOf(fd)
	if f.inPlace != repriseFlagsEra+1 {
		if repriseRawSyscall(kernel.SysFcntl, fd, kernel.FGetFlags, 0, 0, 0, 0)&kernel.OAppend != 0 {
			return true
		}
		f.inPlace = repriseFlagsEra + 1
	}
	return false
}

// repriseMirrored returns a descriptor's inode, and whether that has a mirror. Sockets and pipes never do.
func repriseMirrored(fd uintptr) (inode repriseInode, ok bool) {
	if repriseFileOf(fd).watcher != 0 {
		return inode, false
	}
	inode = repriseInodeOf(fd)
	return inode, repriseReaderOf(inode) != ^uintptr(0)
}

// repriseReaderOf is the descriptor of one of a file's mirrors, or -1.
func repriseReaderOf(inode repriseInode) (fd uintptr) {
	fd = ^uintptr(0)
	lock(&repriseMappingsLock)
	for i := range repriseMappings {
		if m := &repriseMappings[i]; m.mirror && m.inode == inode {
			fd = min(fd, m.fd) // one that is open, if there is any
		}
	}
	unlock(&repriseMappingsLock)
	return fd
}

// repriseSizeOf is the size of a file, as far as all its mirrors have followed it.
func repriseSizeOf(inode repriseInode) (size uintptr) {
	size = ^uintptr(0)
	lock(&repriseMappingsLock)
	for i := range repriseMappings {
		if m := &repriseMappings[i]; m.mirror && m.inode == inode {
			size = min(size, m.fileSize)
		}
	}
	unlock(&repriseMappingsLock)
	return size
}

func repriseInodeOf(fd uintptr) repriseInode {
	f := repriseFileOf(fd)
	if f.inode == (repriseInode{}) {
		var stat kernel.Stat
		repriseRawSyscall(kernel.SysFstat, fd, uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0)
		f.inode = repriseInode{stat.Dev, stat.Inode}
	}
	return f.inode
}

// repriseLoad reads part of a file into its mirrors. Other goroutines run meanwhile.
func repriseLoad(fd uintptr, inode repriseInode, from, to uintptr) {
	const tries = 8
	buffer := make([]byte, min(to-from, port.MaxPayload))
	for try := 0; from < to; {
		stores := repriseMirrorStores
		n := repriseSyscall(kernel.SysPread, fd, uintptr(unsafe.Pointer(&buffer[0])), min(to-from, uintptr(len(buffer))), from, 0, 0)
		lock(&repriseMappingsLock)
		switch try++; {
		case n < 0 || try > tries:
			repriseAbandonMirrors(inode)
			from = to
		case n == 0:
			from = to
		case stores == repriseMirrorStores:
			repriseStore(inode, from, from+uintptr(n), unsafe.Pointer(&buffer[0]))
			from, try = from+uintptr(n), 0
		}
		repriseUnlockMappings()
	}
}

// repriseStore gives the mirrors of a file its bytes between two offsets; or ends the file at the first,
// if there is no source. The table is locked.
func repriseStore(inode repriseInode, from, to uintptr, source unsafe.Pointer) {
	repriseMirrorStores++
	for i := range repriseMappings {
		m := &repriseMappings[i]
		if !m.mirror || m.inode != inode || from == to && source != nil {
			continue
		}
		limit := m.limit()
		if source == nil {
			m.fileSize = from
		} else {
			m.fileSize = max(m.fileSize, to)
			limit = m.limit()
		}
		first, last := max(from, m.offset), min(to, m.offset+limit-m.start)
		if first >= last {
			continue
		}
		changed := repriseMapped{start: m.start + first - m.offset, end: m.start + last - m.offset}
		if source == nil {
			memclrNoHeapPointers(unsafe.Pointer(changed.start), last-first)
		} else {
			memmove(unsafe.Pointer(changed.start), add(source, first-from), last-first)
		}
		if repriseAlone {
			changed.tell(port.OpUpdateView)
		}
	}
}

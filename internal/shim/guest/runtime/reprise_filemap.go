//go:build reprise

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// This file asks the questions about mapped files; see package filemap. The views change only while the table of
// mappings is locked.

var (
	repriseMappedFiles uintptr // the filemap.Table, once there is one

	// These count the calls that change mapped files.
	repriseChangesBegun, repriseChangesEnded atomic.Uint64

	repriseLastIdentified uintptr // the highest descriptor whose file has been identified
	repriseFlagsEra       uint32  // rises when a descriptor may have been given O_APPEND
)

// These give the assembly its numbers.
const repriseViewsBase, repriseViewsSize = shim.ViewsBase, shim.ViewsEnd - shim.ViewsBase

func repriseHasViews() bool { return repriseMappedFiles != 0 && filemap.TheTable().ViewCount > 0 }

// repriseMapFile answers an mmap of a file with a view, and reports whether it could.
func repriseMapFile(r *repriseRequest) (address int64, ok bool) {
	const ignored = kernel.MapNoReserve | kernel.MapPopulate
	a := r.Args
	if kind := a[3] &^ ignored; kind == 0 || kind&^(kernel.MapShared|kernel.MapPrivate) != 0 || a[2]&^(kernel.ProtRead|kernel.ProtWrite) != 0 {
		return 0, false
	}
	var stat kernel.Stat
	a[0], a[3] = uintptr(repriseStat(a[4], &stat)), a[3]&^kernel.MapPopulate
	c := port.Call{Op: shim.OpMapFile, Args: a}
	lock(&repriseMappingsLock)
	ok = a[0] != 0 && repriseMakeTable() && repriseAsk(&c) >= 0
	unlock(&repriseMappingsLock)
	if ok && c.More {
		const readahead = 187
		writeBack := repriseRequest{Call: port.Call{Op: readahead, MayPark: r.MayPark, Flushes: true, Args: [6]uintptr{a[4]}}}
		writeBack.await()
	}
	if ok && r.Args[3]&kernel.MapPopulate != 0 {
		const willNeed = 3
		advice := repriseRequest{Call: port.Call{Op: kernel.SysMadvise, MayPark: r.MayPark, Args: [6]uintptr{uintptr(c.Result), a[1], willNeed}}}
		advice.await()
	}
	return c.Result, ok
}

func repriseMakeTable() bool {
	if repriseMappedFiles == 0 {
		table := (*filemap.Table)(sysAllocOS(unsafe.Sizeof(filemap.Table{}), "mapped files"))
		if table == nil {
			return false
		}
		table.Remaps = uintptr(unsafe.Pointer(&repriseRemaps))
		repriseMappedFiles = uintptr(unsafe.Pointer(table))
		port.TheControl().MappedFiles = repriseMappedFiles
	}
	return true
}

func repriseRestoreViews() {
	if port.TheControl().MappedFiles = repriseMappedFiles; repriseMappedFiles != 0 {
		filemap.TheTable().Restore()
	}
}

// repriseIsOnView reports whether a call about a range of addresses begins among the views.
func repriseIsOnView(r *repriseRequest) bool {
	return repriseMappedFiles != 0 && filemap.InArea(r.Args[0]) && (r.Op != kernel.SysMmap || r.Args[3]&kernel.MapFixed != 0)
}

// repriseChangeView answers such a call. The table of mappings is locked.
func repriseChangeView(r *repriseRequest, start, end uintptr) int64 {
	c := port.Call{Op: shim.OpChangeView, Args: r.Args}
	c.Args[5] = uintptr(r.Op)
	followed := filemap.TheTable().Follows(&c.Args)
	c.Args[4] = uintptr(bool2int(followed)) * shim.Followed
	result := repriseAsk(&c)
	switch {
	case followed && r.Op == kernel.SysMunmap && result == 0:
		repriseUnlist(start, end)
	case followed:
	case r.Op == kernel.SysMmap:
		result = repriseMap(r)
	default:
		result = repriseChange(r, start, end)
	}
	return result
}

// repriseViewFault handles a SIGSEGV among the views, and reports whether the instruction should be tried again.
// It runs on the signal stack and the driver's fake goroutine, so Go's stacks and registers are left as they were.
func repriseViewFault(gp uintptr, info *siginfo, context uintptr) bool {
	t, control := filemap.TheTable(), port.TheControl()
	if t == nil || t.Exposed {
		return false
	}
	// One instruction that uses a page through two views can never have both open.
	const mostRepeats = 64
	r, last := repriseRegistersAt(context), &control.LastFault
	if registers := *(*[17]uint64)(unsafe.Pointer(r)); registers != last.Registers || control.Checks != 0 {
		last.Registers, last.Repeats = registers, 0
	}
	last.Repeats++
	if control.Driver == port.Live && (gp == repriseFakeGAt || control.Child != 0 || last.Repeats > mostRepeats) {
		t.Expose() // the driver falls back at the next question
		return true
	}
	var question port.Call
	step := t.Touch(uintptr(info.si_addr), &question)
	if step == filemap.Wanted {
		last.PC, last.SP, last.BP, last.G = uintptr(r.rip), uintptr(r.rsp), uintptr(r.rbp), gp
		gate.Ask(&question)
		last.PC = 0
	}
	return step != filemap.Forbidden
}

// repriseStat describes a descriptor's file, and returns its id, or 0 if it is not a regular file.
func repriseStat(fd uintptr, stat *kernel.Stat) shim.FileID {
	return repriseFileID(repriseRawSyscall(kernel.SysFstat, fd, uintptr(unsafe.Pointer(stat)), 0, 0, 0, 0), stat)
}

func repriseFileID(result int64, stat *kernel.Stat) shim.FileID {
	if result != 0 || stat.Mode&kernel.ModeFormat != kernel.ModeRegular {
		return 0
	}
	return shim.FileIDOf(stat.Dev, stat.Inode)
}

// repriseMappedFile returns the id of a descriptor's file, if that has a view, and otherwise 0.
func repriseMappedFile(fd uintptr) shim.FileID {
	f := repriseFileOf(fd)
	if f.watcher != 0 {
		return 0
	}
	if !f.identified {
		var stat kernel.Stat
		f.id = repriseStat(fd, &stat)
		f.identified, repriseLastIdentified = stat.Mode != 0, max(repriseLastIdentified, min(fd, repriseMaxFiles))
	}
	return repriseIfMapped(f.id)
}

func repriseIfMapped(id shim.FileID) shim.FileID {
	lock(&repriseMappingsLock)
	shown, _ := filemap.TheTable().Uses(id)
	unlock(&repriseMappingsLock)
	if !shown {
		return 0
	}
	return id
}

// A repriseFileChange is the part of a mapped file that a call may change.
type repriseFileChange struct {
	file         shim.FileID // 0 if there is none
	offset, size uintptr
	number       uint64 // among repriseChangesBegun, or 0 if another was under way
}

// changedDescriptor returns the descriptor whose file a call may change.
func (r *repriseRequest) changedDescriptor() (fd uintptr, changes bool) {
	const reflink, reflinkRange = 0x40049409, 0x4020940d
	switch r.Op {
	case kernel.SysWrite, kernel.SysWritev, kernel.SysPwrite, kernel.SysPwritev, kernel.SysPwritev2,
		kernel.SysFtruncate, kernel.SysFallocate, kernel.SysSendfile:
		return r.Args[0], true
	case kernel.SysSplice, kernel.SysCopyFileRange:
		return r.Args[2], true
	}
	return r.Args[0], r.Op == kernel.SysIoctl && (r.Args[1] == reflink || r.Args[1] == reflinkRange)
}

// beginChange is called before each system call of a process that has views.
func (r *repriseRequest) beginChange() (c repriseFileChange) {
	const keepSize, current = 1, 1
	fd, changes := r.changedDescriptor()
	if !changes {
		return c
	}
	if c.file = repriseMappedFile(fd); c.file == 0 {
		return c
	}
	c.size = shim.RestOfFile
	if c.number = repriseChangesBegun.Add(1); c.number != repriseChangesEnded.Load()+1 {
		c.number = 0
	}
	positioned := r.Op == kernel.SysPwrite || r.Op == kernel.SysPwritev
	switch a := &r.Args; {
	case r.Op == kernel.SysFtruncate:
		c.offset = a[1]
	case r.Op == kernel.SysFallocate && a[1]&^keepSize == 0:
		c.size = 0
	case r.Op == kernel.SysFallocate:
		c.offset = a[2]
	case !positioned && r.Op != kernel.SysWrite && r.Op != kernel.SysWritev:
	case repriseAppends(fd):
		var stat kernel.Stat
		repriseStat(fd, &stat)
		c.offset = uintptr(stat.Size)
	case r.Op == kernel.SysPwrite:
		c.offset, c.size = a[3], min(a[2], shim.RestOfFile)
	case positioned:
		c.offset = a[3]
	default: // other goroutines' writes may move the offset on first
		c.offset = uintptr(max(repriseRawSyscall(kernel.SysLseek, fd, 0, current, 0, 0, 0), 0))
	}
	c.offset = min(c.offset, shim.RestOfFile)
	repriseAsk(&port.Call{Op: shim.OpBeginChange, Asker: r.Asker, Args: [6]uintptr{uintptr(c.file), c.size, 5: c.offset}})
	return c
}

// endChange is called after each system call of a process that has views, or had when the call began.
func (r *repriseRequest) endChange(c repriseFileChange) {
	known := false
	switch fd, changes := r.changedDescriptor(); {
	case c.file != 0:
		known = r.Op == kernel.SysPwrite && r.Result == int64(c.size) && c.number == repriseChangesBegun.Load() && !filemap.InArea(r.Args[1])
		repriseChangesEnded.Add(1)
	case r.Result < 0:
	case changes: // the file may have been mapped during the call
		c.file, c.size = repriseMappedFile(fd), shim.RestOfFile
	case r.Op == kernel.SysTruncate:
		var stat kernel.Stat
		r.follow()
		c.file = repriseIfMapped(repriseFileID(repriseRawSyscall(kernel.SysStat, r.Args[0], uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0), &stat))
		c.offset, c.size = r.Args[1], shim.RestOfFile
	case port.TruncatesByName(&r.Call):
		c.file, c.size = repriseMappedFile(uintptr(r.Result)), shim.RestOfFile
	}
	if c.file == 0 {
		return
	}
	end := port.Call{Op: shim.OpEndChange, Args: [6]uintptr{uintptr(c.file), c.size, 5: c.offset}}
	if known {
		r.follow()
		end.Args[2] = r.Args[1]
	}
	repriseAsk(&end)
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

// copyLongWrite points a long write from a view at a copy of its bytes, and returns that. The kernel reads such a payload
// in place, while other goroutines run, and the view's pages might not stay accessible.
func (r *repriseRequest) copyLongWrite() []byte {
	const most = filemap.MaxPages * shim.PageSize
	from, size := r.Args[1], r.Args[2]
	if r.Op != kernel.SysWrite && r.Op != kernel.SysPwrite || !filemap.InArea(from) || size <= port.MaxPayload || size > most ||
		!r.MayPark || !repriseAlone || repriseFileOf(r.Args[0]).watcher != 0 {
		return nil
	}
	bytes := make([]byte, size+shim.PageSize)[from%shim.PageSize:][:size] // aligned alike, for O_DIRECT
	for at := uintptr(0); at < size; at += port.MaxPayload {
		n := min(size-at, port.MaxPayload)
		if repriseAsk(&port.Call{Op: shim.OpReadable, Args: [6]uintptr{from + at, n}}) != 0 {
			return nil
		}
		copy(bytes[at:], kernel.Bytes(from+at, n))
		Gosched()
	}
	r.Args[1] = kernel.Base(bytes)
	return bytes
}

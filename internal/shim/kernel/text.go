package kernel

// A Text builds a short string, such as a path, without allocating. What does not fit is dropped.
type Text struct {
	n     int
	bytes [256]byte
}

// Add appends s.
func (t *Text) Add(s string) { t.n += copy(t.bytes[t.n:len(t.bytes)-1], s) }

// AddBytes appends b.
func (t *Text) AddBytes(b []byte) { t.n += copy(t.bytes[t.n:len(t.bytes)-1], b) }

// AddDecimal appends v in base 10.
func (t *Text) AddDecimal(v uint64) {
	if v >= 10 {
		t.AddDecimal(v / 10)
	}
	t.Add("0123456789"[v%10:][:1])
}

// AddHex appends the lowest digits of v in base 16.
func (t *Text) AddHex(v uint64, digits int) {
	for digits--; digits >= 0; digits-- {
		t.Add("0123456789abcdef"[v>>(4*digits)&15:][:1])
	}
}

// Decimal is the number that b begins with, or 0.
func Decimal(b []byte) (v int64) {
	for i := 0; i < min(len(b), 18) && '0' <= b[i] && b[i] <= '9'; i++ {
		v = 10*v + int64(b[i]-'0')
	}
	return v
}

// Bytes is the text so far.
func (t *Text) Bytes() []byte { return t.bytes[:t.n] }

// C is the address of the text, which a zero ends.
func (t *Text) C() uintptr { return Addr(&t.bytes) }

// Open opens the file that t names, relative to a folder. Children do not inherit it.
//
// Other users can put anything in a host folder. So a relative name is never followed if it is a
// link, nor waited for if it is a pipe; and OCreate takes an existing file only if it is Own.
func (t *Text) Open(folder int64, flags uintptr) int64 {
	const mode = 0o660 // the folder's default ACL narrows this to the owner and the agent
	if flags |= OCloexec; t.bytes[0] != '/' {
		flags |= ONoFollow | ONonblock
	}
	if flags&OCreate == 0 {
		return Call3(SysOpenat, uintptr(folder), t.C(), flags)
	}
	fd := Call(SysOpenat, uintptr(folder), t.C(), flags|OExclusive, mode, 0, 0)
	if fd != -EEXIST {
		return fd
	}
	fd = Call(SysOpenat, uintptr(folder), t.C(), flags&^OTruncate, mode, 0, 0)
	if fd >= 0 && (!Own(fd) || flags&OTruncate != 0 && Call3(SysFtruncate, uintptr(fd), 0, 0) != 0) {
		Close(fd)
		return -EPERM
	}
	return fd
}

// CreateLocked makes a file whose name is the process's alone, and reports whether it could lock that. It never waits:
// an agent that looks whether a file is locked holds the lock for an instant, and may be frozen just then. That file is replaced.
func (t *Text) CreateLocked(folder int64, flags uintptr) (fd int64, locked bool) {
	const tries = 4
	for try := 1; ; try++ {
		if fd = t.Open(folder, flags|OCreate); fd < 0 {
			return fd, false
		}
		result := Call3(SysFlock, uintptr(fd), LockExclusive|LockNonblock, 0)
		if result != -EAGAIN || try == tries {
			return fd, result == 0
		}
		t.Remove(folder)
		Close(fd)
	}
}

// Own reports whether a descriptor is of an ordinary file of the process's user, with no second name.
func Own(fd int64) bool {
	var stat Stat
	return Call3(SysFstat, uintptr(fd), Addr(&stat), 0) == 0 && stat.Mode&ModeFormat == ModeRegular && stat.User == User() && stat.Links <= 1
}

// Exists reports whether the folder holds the file that t names.
func (t *Text) Exists(folder int64) bool { return Call3(SysFaccessat, uintptr(folder), t.C(), 0) == 0 }

// Rename gives the file that t names a new name in the same folder.
func (t *Text) Rename(folder int64, to *Text) bool {
	return Call(SysRenameat, uintptr(folder), t.C(), uintptr(folder), to.C(), 0, 0) == 0
}

// Remove removes the file that t names, and reports whether it did.
func (t *Text) Remove(folder int64) bool { return Call3(SysUnlinkat, uintptr(folder), t.C(), 0) == 0 }

// Open opens a path, relative to a folder. Children do not inherit it.
func Open(folder int64, path string, flags uintptr) int64 {
	var t Text
	t.Add(path)
	return t.Open(folder, flags)
}

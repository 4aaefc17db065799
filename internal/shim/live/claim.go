package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A process that is not being recorded must not pass for one that never ran, even if it cannot write to the host folder or its
// ring is deleted. So it shows its agent that it is alive by file locks, which the kernel releases when it ends. This file
// takes those claims, and declines to record.

// A claim shows the agent that the process is alive; see abi.ClaimKey. Its file stays open
// until the process ends or replaces its program.
type claim struct {
	fd int64

	// The offsets of the one-byte locks that someone's write lock prevented, in order; see hold.
	refused  [4]int64
	refusals int
}

func (c *claim) open() bool {
	c.fd = kernel.Call3(kernel.SysEventfd, 0, kernel.OCloexec, 0)
	return c.fd >= 0
}

// lock reports false if a write lock is in the way.
func (c *claim) lock(start, length int64) bool {
	lock := kernel.ReadLock{Start: start, Length: length}
	return kernel.Call3(kernel.SysFcntl, uintptr(c.fd), kernel.FOpenSetLock, kernel.Addr(&lock)) != -kernel.EAGAIN
}

func (c *claim) lockTag(key abi.ClaimKey, process uint64) {
	at := key.Start() + abi.ClaimTag(process)
	if !c.lock(at, 1) && c.refusals < len(c.refused) {
		c.refused[c.refusals] = at
		c.refusals++
	}
}

func (c *claim) take(keys [2]abi.ClaimKey, process uint64) {
	tag := abi.ClaimTag(process)
	pid := kernel.Call3(kernel.SysGetpid, 0, 0, 0)
	storeInLimit(kernel.LimitResident, abi.LabelOf(keys, process).Limit(uint64(pid))) // first, since a claim makes the agent look for it
	c.lock(abi.PidLock(tag), pid)
	for _, key := range keys {
		c.lockTag(key, process)
	}
}

// storeInLimit reports whether it could store a value; see abi.LimitBase.
func storeInLimit(resource uintptr, value uint64) bool {
	return kernel.Limit(resource) >= abi.LimitBase && kernel.SetLimit(resource, value)
}

// checks returns a number that changes after each of the agent's checks, or 0 if no agent is running.
func (c *claim) checks(keys [2]abi.ClaimKey) int64 {
	for _, key := range keys {
		if lock := c.search(key.Watch(), 1); lock != (kernel.ReadLock{}) {
			return lock.Length
		}
	}
	return 0
}

// search returns one of the locks that others hold on a range, or the zero value.
func (c *claim) search(start, length int64) kernel.ReadLock {
	const getLock, write, unlocked = 36, 1, 2
	lock := kernel.ReadLock{Type: write, Start: start, Length: length}
	if kernel.Call3(kernel.SysFcntl, uintptr(c.fd), getLock, kernel.Addr(&lock)) != 0 || lock.Type == unlocked {
		return kernel.ReadLock{}
	}
	return lock
}

// awaitCheck waits until a running agent has seen the claim, since the process may be about to end.
// The first check that ends may have begun before the claim was taken.
func awaitCheck(keys [2]abi.ClaimKey, timeout int) (seen bool) {
	const poll = 5_000 // µs
	var c claim
	c.open()
	last, ended := c.checks(keys), 0
	for waited := 0; last != 0 && ended < 2 && waited < timeout; waited += poll {
		kernel.Sleep(poll)
		if now := c.checks(keys); now != last {
			last, ended = now, ended+1
		}
	}
	kernel.Close(c.fd)
	return last != 0 && ended == 2
}

// A hostPath is the absolute path of the host folder, ended by a zero.
type hostPath [4096]byte

func (p *hostPath) set(given uintptr) {
	const getcwd = 79
	name, n := kernel.CString(given), 0
	if name[0] != '/' {
		if n = int(max(0, kernel.Call3(getcwd, kernel.Addr(p), uintptr(len(p)-1), 0))); n > 0 {
			p[n-1] = '/'
		}
	}
	copy(p[n:len(p)-1], name)
}

// Decline says why the process is not being recorded, and makes its whole life a hole. The service
// then runs as stock Go. It needs none of the driver's memory, and no special instruction.
func Decline(setup *port.Setup, why string) {
	warn("not recording to ", setup, why)
	if !mayDecline() {
		claimOnly(setup.Host)
		return
	}
	var l log
	l.chooseID()
	folder := kernel.Call3(kernel.SysOpen, setup.Host, kernel.OPath|kernel.OCloexec, 0) // this needs no rights on it
	marked := folder >= 0 && trusted(folder) && l.mark(folder, setup, why)
	claimUnrecorded(setup.Host, folder, l.process, marked)
	spareFolder(folder)
}

func warn(what string, setup *port.Setup, why string) {
	var t kernel.Text
	t.Add("reprise: ")
	t.Add(what)
	t.AddBytes(kernel.CString(setup.Host))
	t.Add(": ")
	t.Add(why)
	t.Add("\n")
	kernel.Warn(t.Bytes())
}

// spareFolder closes the folder if descriptors are scarce. Otherwise it stays open, so that no other gets the same inode.
func spareFolder(folder int64) {
	if kernel.Limit(kernel.LimitFiles) < minDescriptors {
		kernel.Close(folder)
	}
}

// DeclinePrivileged is Decline for a setuid or setcap binary. Whoever started it chose the path, so
// it makes no file there, and goes only where that user could. If the path changes after that check,
// it still changes only a file whose mode says that it is for notes.
func DeclinePrivileged(path uintptr) {
	const access, search = 21, 1 // access goes by the real user and group, with no capabilities
	var l log
	l.chooseID()
	folder := int64(-1)
	if kernel.Call3(access, path, search, 0) == 0 {
		folder = kernel.Call3(kernel.SysOpen, path, kernel.OPath|kernel.OCloexec, 0)
	}
	claimUnrecorded(path, folder, l.process, false)
	spareFolder(folder)
}

// claimUnrecorded takes the claim of a process that goes on as stock Go. Unless the process has left
// a ring, it also leaves a note, or else waits until a running agent has seen it.
func claimUnrecorded(given uintptr, folder int64, process uint64, marked bool) {
	var path hostPath
	path.set(given)
	keys := path.keys(folder)
	var c claim
	c.open()
	c.take(keys, process) // before the note, which an agent may take away at once
	c.hold()
	storeInLimit(kernel.LimitLocks, abi.Ancestry(keys[0], process+1)) // for a descendant that is not given the host folder
	noted := marked
	if !marked && folder >= 0 {
		noted = noteByReading(folder) // whoever may leave the other note may also erase it
		noted = noteUnrecorded(folder) || noted
	}
	if !noted {
		awaitCheck(keys, abi.CheckTimeout)
	}
}

// keys returns those that a process claims if it is not recorded. The folder may be an error.
func (p *hostPath) keys(folder int64) [2]abi.ClaimKey {
	byPath := abi.PathKey(kernel.CString(kernel.Addr(p)))
	keys := [2]abi.ClaimKey{byPath, byPath}
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(folder), kernel.Addr(&stat), 0) == 0 {
		keys[0] = abi.InodeKey(stat.Dev, stat.Inode)
	}
	return keys
}

// mark leaves the agent a ring with no events, which names the process and says why. Unlike a claim,
// it is still there for an agent that starts after the process has ended.
func (l *log) mark(folder int64, setup *port.Setup, why string) bool {
	hidden, shown := l.name("."), l.name("")
	fd, _ := hidden.CreateLocked(folder, kernel.OReadWrite)
	if fd < 0 {
		return false
	}
	r := abi.Ring{Magic: abi.UnrecordedMagic}
	l.label(&r, setup)
	copy(r.LostCause[:], why)
	if kernel.Limit(kernel.LimitFileSize) >= abi.RingHeader {
		kernel.WriteAll(fd, kernel.BytesOf(&r)) // if there is no room, an empty file is a hole too
	}
	marked := hidden.Rename(folder, &shown)
	// A mapping keeps the lock whatever the service closes. It is never touched.
	if at := kernel.Call(kernel.SysMmap, 0, abi.PageSize, 0, kernel.MapShared, uintptr(fd), 0); at > 0 {
		kernel.Call3(kernel.SysMadvise, uintptr(at), abi.PageSize, kernel.MadvDontFork)
		kernel.Close(fd)
	}
	return marked
}

// trusted reports whether a host folder was made by root, by the process's own user, or by a member
// of one of its groups. Anyone else's would be a way to read the process's memory.
func trusted(folder int64) bool {
	const getegid, getgroups = 108, 115
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(folder), kernel.Addr(&stat), 0) != 0 || stat.Mode&0o002 != 0 {
		return false
	}
	if stat.User == 0 || stat.User == kernel.User() || int64(stat.Group) == kernel.Call3(getegid, 0, 0, 0) {
		return true
	}
	var groups [1024]uint32
	for _, group := range groups[:max(0, kernel.Call3(getgroups, uintptr(len(groups)), kernel.Addr(&groups), 0))] {
		if group == stat.Group {
			return true
		}
	}
	return false
}

package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A claim shows the agent that the process is alive; see abi.ClaimKey. Its descriptor stays open
// until the process ends or replaces its program.
type claim struct{ fd int64 }

func (c *claim) open() bool {
	c.fd = kernel.Call3(kernel.SysEventfd, 0, kernel.OCloexec, 0)
	return c.fd >= 0
}

func (c *claim) lock(start, length int64) {
	lock := kernel.ReadLock{Start: start, Length: length}
	kernel.Call3(kernel.SysFcntl, uintptr(c.fd), kernel.FOpenSetLock, kernel.Addr(&lock)) // the agent sees whatever prevents it
}

func (c *claim) take(keys [2]abi.ClaimKey, process uint64) {
	tag := abi.ClaimTag(process)
	c.lock(abi.PidLock(tag), kernel.Call3(kernel.SysGetpid, 0, 0, 0))
	for _, key := range keys {
		c.lock(key.Start()+tag, 1)
	}
}

// checks returns a number that changes after each of the agent's checks, or 0 if no agent is running.
func (c *claim) checks(keys [2]abi.ClaimKey) int64 {
	const getLock, write, unlocked = 36, 1, 2
	for _, key := range keys {
		lock := kernel.ReadLock{Type: write, Start: key.Watch(), Length: 1}
		if kernel.Call3(kernel.SysFcntl, uintptr(c.fd), getLock, kernel.Addr(&lock)) == 0 && lock.Type != unlocked {
			return lock.Length
		}
	}
	return 0
}

// awaitCheck waits until a running agent has seen the claim, since the process may be about to end.
// The first check that ends may have begun before the claim was taken.
func (c *claim) awaitCheck(keys [2]abi.ClaimKey) {
	const patience, poll = 10_000_000, 5_000 // in µs
	last := c.checks(keys)
	for ended, waited := 0, 0; last != 0 && ended < 2 && waited < patience; waited += poll {
		kernel.Sleep(poll)
		if now := c.checks(keys); now != last {
			last, ended = now, ended+1
		}
	}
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
	var t kernel.Text
	t.Add("reprise: not recording to ")
	t.AddBytes(kernel.CString(setup.Host))
	t.Add(": ")
	t.Add(why)
	t.Add("\n")
	kernel.WriteAll(2, t.Bytes())

	var l log
	l.chooseID()
	// This needs no rights on the folder. It stays open, so that no other folder gets the same inode.
	folder := kernel.Call3(kernel.SysOpen, setup.Host, kernel.OPath|kernel.OCloexec, 0)
	marked := folder >= 0 && trusted(folder) && l.mark(folder, setup, why)
	if !marked && folder >= 0 {
		noteUnrecorded(folder)
	}
	claimUnrecorded(setup.Host, folder, l.process, !marked)
}

// noteUnrecorded takes no space. It changes only a file that anyone could, since the folder may be anyone's.
func noteUnrecorded(folder int64) {
	fd := kernel.Open(folder, abi.UnrecordedFile, kernel.OWriteOnly)
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) == 0 && stat.Mode == kernel.ModeRegular|0o622 && stat.Links == 1 {
		size := min(uint64(kernel.Call3(kernel.SysGetpid, 0, 0, 0)), kernel.Limit(kernel.LimitFileSize))
		kernel.Call3(kernel.SysFtruncate, uintptr(fd), uintptr(size), 0)
	}
	kernel.Close(fd)
}

// DeclinePrivileged is Decline for a setuid or setcap binary. Whoever started it chose the path, so
// it makes no file there, and goes only where that user could. If the path changes after that check,
// noteUnrecorded still changes only a file that anyone may write.
func DeclinePrivileged(path uintptr) {
	const access, search = 21, 1 // access goes by the real user and group, with no capabilities
	var l log
	l.chooseID()
	folder := int64(-1)
	if kernel.Call3(access, path, search, 0) == 0 {
		folder = kernel.Call3(kernel.SysOpen, path, kernel.OPath|kernel.OCloexec, 0)
	}
	if folder >= 0 {
		noteUnrecorded(folder)
	}
	claimUnrecorded(path, folder, l.process, true)
}

func claimUnrecorded(given uintptr, folder int64, process uint64, wait bool) {
	var path hostPath
	path.set(given)
	byPath := abi.PathKey(kernel.CString(kernel.Addr(&path)))
	keys := [2]abi.ClaimKey{byPath, byPath}
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(folder), kernel.Addr(&stat), 0) == 0 {
		keys[0] = abi.InodeKey(stat.Dev, stat.Inode)
	}
	const clockGettime, monotonic = 228, 1
	var now struct{ seconds, nanoseconds int64 }
	kernel.Call3(clockGettime, monotonic, kernel.Addr(&now), 0)
	var c claim
	c.open()
	c.lock(abi.StartLock(abi.ClaimTag(process)), now.seconds+1)
	c.take(keys, process)
	if wait {
		c.awaitCheck(keys)
	}
}

// mark leaves the agent a ring with no events, which names the process and says why. Unlike a claim,
// it is still there for an agent that starts after the process has ended.
func (l *log) mark(folder int64, setup *port.Setup, why string) bool {
	hidden, shown := l.name("."), l.name("")
	fd := hidden.Open(folder, kernel.OReadWrite|kernel.OCreate)
	if fd < 0 {
		return false
	}
	r := abi.Ring{Magic: abi.UnrecordedMagic}
	l.label(&r, setup)
	copy(r.LostCause[:], why)
	kernel.Call3(kernel.SysFlock, uintptr(fd), kernel.LockExclusive, 0)
	if kernel.Limit(kernel.LimitFileSize) >= abi.RingHeader {
		kernel.WriteAll(fd, kernel.BytesOf(&r)) // if there is no room, an empty file is a hole too
	}
	return hidden.Rename(folder, &shown)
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

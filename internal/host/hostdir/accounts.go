package hostdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// The pages that the agent allocates are not charged to its caller, so the kernel does not hold that caller
// to its memory limit. The agent therefore keeps a total for each cgroup that has a limit. Where it can see no such
// cgroup, it keeps one for the caller's user, and holds that to a fair share, and one for its tenant if the platform gives that a limit.

// An account is a cgroup or a tenant with a memory limit, or a user.
type account struct {
	name  string
	limit int64 // a cgroup's, or 0 for a user
	free  int64 // for a user, how much the agent could still allocate for anyone
}

// shareFactor sets a user's share: the agent holds for it at most so many times what is left for the others. So one
// user gets 80% at most, and whoever holds most is refused first.
const shareFactor = 4

// allows reports whether an account that holds some bytes may have more.
func (a account) allows(held, more, ringSize int64) bool {
	if a.limit == 0 {
		return (held+more)/shareFactor <= a.free-more
	}
	return held+more <= a.allowance(ringSize)
}

// allowance is the most that the agent holds allocated for a cgroup, in bytes: enough for an image and its
// successor, a backlog of small images, a binary, and one full ring.
func (a account) allowance(ringSize int64) int64 {
	const backlog, smallImage, largeBinary = 8, 64 << 20, 256 << 20
	return 2*a.limit + backlog*min(a.limit, smallImage) + largeBinary + ringSize
}

// errCallerGone says that a caller has ended, so that its cgroup cannot be known.
var errCallerGone = errors.New("the caller has ended")

// accountsOf returns the cgroups with limits that hold the process at the other end of a socket. There are
// none if the agent cannot see that process or its cgroups. Root is where /proc and /sys are.
func accountsOf(root string, socket int) ([]account, error) {
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil || peer.Pid == 0 {
		return nil, err
	}
	// Before Linux 6.5 there is only the pid, which another process may have taken since.
	pidfd, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERPIDFD)
	switch {
	case err == nil:
		defer unix.Close(pidfd)
	case errors.Is(err, unix.ESRCH), errors.Is(err, unix.EINVAL):
		return nil, errCallerGone
	default:
		pidfd = -1
	}
	process := filepath.Join(root, "proc", strconv.Itoa(int(peer.Pid)))
	cgroups, _ := os.ReadFile(filepath.Join(process, "cgroup")) // /proc may hide it
	if hasEnded(process, int(peer.Pid), pidfd) {
		return nil, errCallerGone
	}

	const unlimited = 1 << 59 // the first version's "no limit" is above this
	var accounts []account
	for line := range strings.Lines(string(cgroups)) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) != 3 || !path.IsAbs(fields[2]) || strings.HasPrefix(fields[2], "/..") { // outside the agent's cgroup namespace
			continue
		}
		mount, file := "sys/fs/cgroup", "memory.max"
		if slices.Contains(strings.Split(fields[1], ","), "memory") {
			mount, file = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if fields[0] != "0" {
			continue
		}
		// The top is left out: in a container it is the agent's own cgroup, which room checks.
		for cgroup := path.Clean(fields[2]); cgroup != "/"; cgroup = path.Dir(cgroup) {
			folder := filepath.Join(root, mount, cgroup)
			text, _ := os.ReadFile(filepath.Join(folder, file)) // then it has no limit that is known
			if limit, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64); err == nil && limit < unlimited {
				accounts = append(accounts, account{name: folder, limit: max(1, limit)})
			}
		}
	}
	return accounts, nil
}

// accountOfUser returns the account of the user at the other end of a socket.
func accountOfUser(socket int, free int64) ([]account, error) {
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return nil, err
	}
	return []account{userAccount(peer.Uid, free)}, nil
}

func userAccount(uid uint32, free int64) account {
	return account{name: fmt.Sprint("user ", uid), free: free}
}

// hasEnded reports whether a process is exiting or gone. The kernel shows such a one in no cgroup.
func hasEnded(process string, pid, pidfd int) bool {
	const flagsField, exiting = 6, 4 // counted from the end of the name; PF_EXITING
	stat, _ := os.ReadFile(filepath.Join(process, "stat"))
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > flagsField {
		if flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 64); flags&exiting != 0 {
			return true
		}
	}
	ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0) // it ignores -1
	_, err := unix.Getpgid(pid)
	return ended > 0 || errors.Is(err, unix.ESRCH)
}

// A ledger has the files for which the agent has allocated on behalf of some account.
type ledger struct {
	places   places
	ringSize int64

	mu     sync.Mutex
	events int // an inotify instance that is made at the first charge, or -1
	closed bool
	files  map[uint64]*charge // by inode
}

// minCharge is what the smallest file counts for. Each takes an inotify watch, from a limit
// that the agent shares with every process of its user.
const minCharge = 256 << 10

// A charge lasts until its file is gone, and not only until that is unlinked.
type charge struct {
	watch    int      // or -1, if inotify was not to be had
	bytes    int64    // no less than the agent has allocated and the file still holds
	unasked  int64    // how many of those were the agent's own choice; they count only against a user's share
	pending  int64    // the bytes that are being allocated
	accounts []string // their names
}

// charge counts a request against some accounts, unless that would take one over its allowance. If it
// does count it, done must be called once the file has been allocated.
func (l *ledger) charge(fd int, size int64, accounts []account) (done func(), ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var stat unix.Stat_t
	if l.closed || unix.Fstat(fd, &stat) != nil {
		return nil, false
	}
	l.dropDeleted()
	if !l.fits(size, accounts) {
		l.measure()
		if !l.fits(size, accounts) {
			return nil, false
		}
	}
	c := l.files[stat.Ino]
	if c == nil {
		c = &charge{watch: l.watch(fd)}
		l.files[stat.Ino] = c
	}
	for _, a := range accounts {
		if !slices.Contains(c.accounts, a.name) {
			c.accounts = append(c.accounts, a.name)
		}
	}
	c.pending += size
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.pending, c.bytes = c.pending-size, c.bytes+size
		if unix.Fstat(fd, &stat) == nil {
			c.bytes = min(c.bytes, 512*stat.Blocks)
		}
	}, true
}

// exempt notes that some bytes of a file were allocated unasked. The rings of many services under one limit
// would otherwise use up the allowance that their images need.
func (l *ledger) exempt(inode uint64, size int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.files[inode]; c != nil {
		c.unasked = min(c.unasked+size, c.bytes)
	}
}

func (c *charge) heldFor(a account) int64 {
	if a.limit == 0 {
		return c.bytes + c.pending
	}
	return c.bytes - min(c.unasked, c.bytes) + c.pending
}

func (l *ledger) fits(size int64, accounts []account) bool {
	return !slices.ContainsFunc(accounts, func(a account) bool {
		held := int64(0)
		for _, c := range l.files {
			if slices.Contains(c.accounts, a.name) {
				held += max(c.heldFor(a), minCharge)
			}
		}
		return !a.allows(held, size, l.ringSize)
	})
}

// watch asks to be told when a file is gone. The kernel then ends the watch, with IN_IGNORED.
func (l *ledger) watch(fd int) int {
	if l.events < 0 {
		l.events, _ = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK) // the next call then fails too
	}
	watch, err := unix.InotifyAddWatch(l.events, fmt.Sprint("/proc/self/fd/", fd), unix.IN_DELETE_SELF)
	if err != nil {
		l.measure() // so that charges with no watch do not pile up
		return -1
	}
	return watch
}

// dropDeleted ends the charges of the files that are gone.
func (l *ledger) dropDeleted() {
	gone, overflowed := map[int]bool{}, false
	var buffer [256 * unix.SizeofInotifyEvent]byte // no event has a name
	for {
		n, _ := unix.Read(l.events, buffer[:]) // it fails once there are no more
		if n <= 0 {
			break
		}
		for event := range slices.Chunk(buffer[:n], unix.SizeofInotifyEvent) {
			gone[int(int32(binary.NativeEndian.Uint32(event)))] = true
			overflowed = overflowed || binary.NativeEndian.Uint32(event[4:])&unix.IN_Q_OVERFLOW != 0
		}
	}
	for inode, c := range l.files {
		if overflowed {
			c.watch = -1
		} else if gone[c.watch] {
			delete(l.files, inode)
		}
	}
}

// measure lowers each charge to what its file now holds, since the agent frees a ring as it reads it.
// A charge with no watch ends when its file has no name.
func (l *ledger) measure() {
	held := map[uint64]int64{}
	folders, err := l.places.paths()
	if err != nil {
		return
	}
	for _, folder := range folders {
		entries, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return
		}
		for _, e := range entries {
			var stat unix.Stat_t
			if unix.Lstat(filepath.Join(folder, e.Name()), &stat) == nil {
				held[stat.Ino] = 512 * stat.Blocks
			}
		}
	}
	for inode, c := range l.files {
		if size, named := held[inode]; named {
			c.bytes = min(c.bytes, size)
		} else if c.watch < 0 {
			delete(l.files, inode)
		}
	}
}

func (l *ledger) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.events < 0 {
		return nil
	}
	return unix.Close(l.events)
}

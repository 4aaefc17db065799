package hostdir

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

const (
	allocatorWorkers = 8
	// requestTimeout is how long a connection may hold a worker without sending its request.
	requestTimeout = 2 * time.Second
	// agentReserve is the memory that an agent with a limit keeps for its own work, or a quarter of a small limit.
	agentReserve = 64 << 20
	// These are kept free in the host folder and in the machine's memory, or a share of them if they are small.
	folderReserve, ringReserve, machineReserve = 64 << 20, 256 << 20, 1 << 30
)

// An allocator grants each abi.Allocation for a file in the host folder, unless that would nearly use up
// the folder, the machine's memory or the agent's own limit, or exceed its caller's account.
type allocator struct {
	listener *net.UnixListener
	places   places
	root     string // where /proc and /sys are
	ledger   ledger

	tenantLimit atomic.Pointer[func(Tenant) int64] // see LimitTenants

	mu      sync.Mutex
	pending int64 // the bytes that are being allocated
}

func startAllocator(path string, c Config) (*allocator, error) {
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	file := filepath.Join(path, abi.AllocatorFile)
	if err := ignoreMissing(os.Remove(file)); err != nil {
		return nil, err
	}
	// The folder's own path may be too long for an address.
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), abi.AllocatorFile)})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(file, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	a := &allocator{listener: listener, places: places{host: path, private: c.Private}, root: cmp.Or(c.Root, "/")}
	a.ledger = ledger{places: a.places, ringSize: int64(c.RingSize), events: -1, files: map[uint64]*charge{}}
	for range allocatorWorkers {
		go a.serve()
	}
	return a, nil
}

// close does not wait for the workers, nor long for the listener. A caller can send a descriptor that
// takes for ever to close, such as a socket that lingers, and the last to let go of it waits.
func (a *allocator) close() error {
	closed := make(chan error, 1)
	go func() { closed <- errors.Join(a.ledger.close(), a.listener.Close()) }()
	select {
	case err := <-closed:
		return err
	case <-time.After(requestTimeout):
		return nil
	}
}

func (a *allocator) serve() {
	for {
		conn, err := a.listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // the agent is short of descriptors or memory
			continue
		}
		if conn.SetDeadline(time.Now().Add(requestTimeout)) == nil && a.answer(conn) {
			_, _ = conn.Write([]byte{1}) // the process need not have waited
		}
		_ = conn.Close() // likewise
	}
}

// answer reads one request, and reports whether it has been granted.
func (a *allocator) answer(conn *net.UnixConn) bool {
	var request abi.Allocation
	body, control := kernel.BytesOf(&request), make([]byte, unix.CmsgSpace(4))
	n, controlSize, _, _, err := conn.ReadMsgUnix(body, control)
	if err != nil {
		return false
	}
	var files []int
	messages, _ := unix.ParseSocketControlMessage(control[:controlSize]) // the kernel wrote them
	for _, m := range messages {
		sent, _ := unix.ParseUnixRights(&m) // a message of another kind has none
		files = append(files, sent...)
	}
	granted := n == len(body) && len(files) == 1 && a.grant(conn, files[0], &request)
	for _, fd := range files {
		_ = unix.Close(fd) // it is the service's file
	}
	return granted
}

func (a *allocator) grant(conn *net.UnixConn, fd int, request *abi.Allocation) bool {
	tenant, found := a.holderOf(fd)
	if request.Count > uint64(len(request.Spans)) || !found {
		return false
	}
	spans := request.Spans[:request.Count]
	var size int64
	for _, s := range spans {
		if s.End < s.Start || s.End-s.Start > maxRingSize {
			return false
		}
		size += int64(s.End - s.Start)
	}
	defer a.addPending(-size)
	pending := a.addPending(size)
	free, ok := a.room(fd, pending, request.Ring != 0)
	if !ok {
		return false
	}
	done, ok := a.charge(conn, tenant, fd, size, free-(pending-size))
	if !ok {
		return false
	}
	defer done()
	for _, s := range spans {
		if !allocate(fd, s) {
			return false
		}
	}
	if request.Ring == 0 {
		return true
	}
	_, err := unix.Pwrite(fd, binary.LittleEndian.AppendUint64(nil, request.Ring), int64(unsafe.Offsetof(abi.Ring{}.Allocated)))
	return err == nil
}

// charge counts a request against its caller's cgroups, or else its user and its tenant, as ledger.charge does.
func (a *allocator) charge(conn *net.UnixConn, tenant Tenant, fd int, size, free int64) (done func(), ok bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, false
	}
	var accounts []account
	find := func(socket uintptr) {
		if accounts, err = accountsOf(a.root, int(socket)); err == nil && len(accounts) == 0 {
			accounts, err = accountOfUser(int(socket), free)
			accounts = append(accounts, a.accountOfTenant(tenant)...)
		}
	}
	if raw.Control(find) != nil || err != nil {
		return nil, false
	}
	return a.ledger.charge(fd, size, accounts)
}

// accountOfTenant returns that of a tenant whose memory limit is known, or none.
func (a *allocator) accountOfTenant(t Tenant) []account {
	if limitOf := a.tenantLimit.Load(); limitOf != nil && t != "" {
		if limit := (*limitOf)(t); limit > 0 {
			return []account{{name: "tenant " + string(t), limit: limit}}
		}
	}
	return nil
}

// LimitTenants has the agent go by the memory limits that a platform knows, where it cannot see a service's cgroup.
// LimitOf returns 0 for none.
func (d *Dir) LimitTenants(limitOf func(Tenant) int64) {
	if d.allocator != nil {
		d.allocator.tenantLimit.Store(&limitOf)
	}
}

// holderOf returns the tenant in whose folders fd is, if it is a regular file of a process or a binary. The agent's rights would
// otherwise take any file on that device past its owner's quota, or one that the agent can never remove.
func (a *allocator) holderOf(fd int) (_ Tenant, found bool) {
	for range 2 { // a ring is renamed once
		// The file may have been opened under another mount, so only its own name tells.
		link, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", fd))
		if err != nil {
			return "", false
		}
		tenants, _ := a.places.tenants() // a file of one that is not listed is refused
		for _, t := range tenants {
			for _, folder := range tenantFolders {
				var named, sent unix.Stat_t
				if unix.Lstat(filepath.Join(a.places.path(t, folder), filepath.Base(link)), &named) == nil && unix.Fstat(fd, &sent) == nil &&
					named.Dev == sent.Dev && named.Ino == sent.Ino {
					return t, sent.Mode&unix.S_IFMT == unix.S_IFREG && sent.Mode&(unix.S_ISUID|unix.S_ISGID) == 0
				}
			}
		}
	}
	return "", false
}

// room returns the least of what is free on the file system of fd, in the machine's memory and under the agent's limit.
// It also reports whether so many bytes can be allocated, and leave each its reserve.
func (a *allocator) room(fd int, size int64, ring bool) (free int64, ok bool) {
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil {
		return 0, false
	}
	whole := int64(fs.Blocks) * fs.Bsize // 0 for a tmpfs with no limit
	reserve := min(whole/16, folderReserve)
	if ring { // it is allocated ahead of need, which must not use up a small folder
		reserve = min(whole/2, ringReserve)
	}
	budget := kernel.MemoryBudget(math.MaxInt64 / 2)
	free, ok = budget.Spare, fitsBudget(size, budget)
	if available := int64(fs.Bavail) * fs.Bsize; whole != 0 {
		free, ok = min(free, available), ok && available >= size+reserve
	}
	if total, available := machineMemory(a.root); total != 0 {
		free, ok = min(free, available), ok && available >= size+min(total/32, machineReserve)
	}
	return free, ok
}

func fitsBudget(size int64, b kernel.Budget) bool {
	return b.Spare >= size+min(agentReserve, b.Limit/4)
}

// machineMemory is in bytes, or zeros if it cannot be read.
func machineMemory(root string) (total, available int64) {
	text, _ := os.ReadFile(filepath.Join(root, "proc/meminfo")) // the scan then fails
	var free int64
	if _, err := fmt.Sscanf(string(text), "MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %d kB", &total, &free, &available); err != nil {
		return 0, 0
	}
	return total << 10, available << 10
}

func (a *allocator) addPending(size int64) int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pending += size
	return a.pending
}

// allocate takes a block at a time. Each call holds the file's lock, for which a process that is writing
// to its ring may be waiting, and a signal undoes all of a call.
func allocate(fd int, s abi.Span) bool {
	for s.Start < s.End {
		size := min(s.End-s.Start, abi.RingBlock)
		switch err := unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, int64(s.Start), int64(size)); {
		case err == nil:
			s.Start += size
		case !errors.Is(err, unix.EINTR):
			return errors.Is(err, unix.EOPNOTSUPP) // that is no tmpfs, so its pages can be reclaimed
		}
	}
	return true
}

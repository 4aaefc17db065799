package hostdir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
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
	// agentReserve is the memory that an agent with a limit keeps for its own work.
	agentReserve = 64 << 20
)

// An allocator grants each abi.Allocation, unless the agent would come near its own memory limit.
type allocator struct {
	listener *net.UnixListener
	device   uint64 // of the host folder
	workers  sync.WaitGroup

	mu      sync.Mutex
	pending int64 // the bytes that are being allocated
}

func startAllocator(path string) (*allocator, error) {
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	var stat unix.Stat_t
	file := filepath.Join(path, abi.AllocatorFile)
	if err := errors.Join(unix.Fstat(int(folder.Fd()), &stat), ignoreMissing(os.Remove(file))); err != nil {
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
	a := &allocator{listener: listener, device: stat.Dev}
	for range allocatorWorkers {
		a.workers.Go(a.serve)
	}
	return a, nil
}

func (a *allocator) close() error {
	defer a.workers.Wait()
	return a.listener.Close()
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
	granted := n == len(body) && len(files) == 1 && a.grant(files[0], &request)
	for _, fd := range files {
		_ = unix.Close(fd) // it is the service's file
	}
	return granted
}

func (a *allocator) grant(fd int, request *abi.Allocation) bool {
	var stat unix.Stat_t
	var fs unix.Statfs_t
	if request.Count > uint64(len(request.Spans)) || unix.Fstat(fd, &stat) != nil ||
		stat.Dev != a.device || stat.Mode&unix.S_IFMT != unix.S_IFREG || unix.Fstatfs(fd, &fs) != nil {
		return false
	}
	// A ring is allocated ahead of need, which must not use up a small folder.
	if request.Ring != 0 && fs.Bavail < fs.Blocks/2 {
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
	if needed := a.addPending(size) + agentReserve; kernel.MemoryBudget(needed).Spare < needed {
		return false
	}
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

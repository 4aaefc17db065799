package hostdir

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// openAllocating opens the folder "host" in a new working folder.
func openAllocating(t *testing.T) *Dir {
	t.Chdir(t.TempDir())
	d, err := Open("host", Config{Name: "a", Allocates: true})
	must.Do(t, err)
	return d
}

func createFile(t *testing.T, path ...string) int {
	file, err := os.Create(filepath.Join(path...))
	must.Do(t, err)
	t.Cleanup(func() { _ = file.Close() }) // nothing was written
	return int(file.Fd())
}

func dialAllocator(t *testing.T) *net.UnixConn {
	conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: filepath.Join("host", abi.AllocatorFile)})
	must.Do(t, err)
	t.Cleanup(func() { _ = conn.Close() }) // the answer has been read
	return conn
}

// allocatedAfter asks for an allocation, and returns the bytes that the file then takes.
func allocatedAfter(t *testing.T, fd int, a abi.Allocation) int64 {
	conn := dialAllocator(t)
	_, _, err := conn.WriteMsgUnix(kernel.BytesOf(&a), unix.UnixRights(fd), nil)
	must.Do(t, err)
	_, _ = conn.Read(make([]byte, 1)) // a refusal is a hang-up
	var stat unix.Stat_t
	must.Do(t, unix.Fstat(fd, &stat))
	return 512 * stat.Blocks
}

func TestTheAgentAllocatesNothingOutsideItsFolderOrBeyondItsRoom(t *testing.T) {
	defer openAllocating(t).Close()
	own := createFile(t, "host", processesFolder, "own")
	removed := createFile(t, "host", processesFolder, "removed")
	must.Do(t, os.Remove(filepath.Join("host", processesFolder, "removed")))
	small := abi.Allocation{Ring: 1, Count: 1, Spans: [256]abi.Span{{End: 1 << 20}}}
	for name, fd := range map[string]int{"beside the folder": createFile(t, "other"), "of the same name": createFile(t, "own"), "with no name": removed} {
		if taken := allocatedAfter(t, fd, small); taken >= 1<<20 {
			t.Errorf("%d bytes were allocated for a file %s", taken, name)
		}
	}
	if taken := allocatedAfter(t, own, small); taken < 1<<20 {
		t.Errorf("only %d bytes were allocated for a ring", taken)
	}

	// A request that was wrongly granted would fill the machine, so only the rule is tried.
	var fs unix.Statfs_t
	must.Do(t, unix.Fstatfs(own, &fs))
	memory, _ := machineMemory("/")
	hasRoom := func(size int64) bool { _, ok := (&allocator{root: "/"}).room(own, size, false); return ok }
	if memory == 0 || hasRoom(memory) || fs.Blocks != 0 && hasRoom(int64(fs.Blocks)*fs.Bsize) {
		t.Errorf("there is said to be room for the whole folder, or for all %d bytes of memory", memory)
	}
}

func TestACallerCannotKeepTheAgentFromStopping(t *testing.T) {
	d := openAllocating(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must.Do(t, err)
	defer listener.Close() // which resets the socket, and so ends the wait
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must.Do(t, err)
	must.Do(t, unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: int(listener.Addr().(*net.TCPAddr).AddrPort().Port())}))
	must.Do(t, unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: 3600}))
	for block := make([]byte, 1<<20); err == nil; {
		_, err = unix.SendmsgN(socket, block, nil, nil, unix.MSG_DONTWAIT)
	}

	// The socket travels inside another, which has the last hold on it.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must.Do(t, err)
	must.Do(t, unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(socket), nil, 0))
	must.Do(t, unix.Close(socket))
	must.Do(t, unix.Close(pair[0]))
	for range allocatorWorkers {
		dialAllocator(t) // each holds a worker, until the agent has the only copy of the pair's end
	}
	_, _, err = dialAllocator(t).WriteMsgUnix([]byte{0}, unix.UnixRights(pair[1]), nil)
	must.Do(t, err)
	go unix.Close(pair[1]) //nolint:errcheck // should this be the last copy after all, it is this call that waits

	if taken := allocatedAfter(t, createFile(t, "host", processesFolder, "own"), abi.Allocation{Count: 1, Spans: [256]abi.Span{{End: 1 << 20}}}); taken < 1<<20 {
		t.Errorf("only %d bytes were allocated for the next caller", taken)
	}
	closed := make(chan error, 1)
	go func() { closed <- d.Close() }()
	select {
	case err := <-closed:
		must.Do(t, err)
	case <-time.After(time.Minute):
		t.Error("the folder cannot be closed")
	}
}

// `reprise record` shares its container with the service, and takes about 60 MB itself.
func TestAnAgentWithASmallLimitStillAllocatesABinary(t *testing.T) {
	if !fitsBudget(11<<20, kernel.Budget{Limit: 128 << 20, Spare: 56 << 20}) {
		t.Error("11 MB were refused, with 56 of 128 to spare")
	}
	if fitsBudget(11<<20, kernel.Budget{Limit: 1 << 30, Spare: 70 << 20}) {
		t.Error("11 MB were granted, with 70 of 1,024 to spare")
	}
}

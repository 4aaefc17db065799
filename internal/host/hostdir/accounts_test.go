package hostdir

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// A pod is a made-up cgroup with a limit, which holds the test's process.
type pod struct {
	*Dir
	t    *testing.T
	root string
}

const podLimit = 1 << 20

// openPod opens the folder "host" in a new working folder.
func openPod(t *testing.T) pod {
	t.Chdir(t.TempDir())
	p := pod{t: t, root: t.TempDir()}
	p.write("sys/fs/cgroup/pod/memory.max", fmt.Sprintln(podLimit))
	p.write("sys/fs/cgroup/other/memory.max", fmt.Sprintln(podLimit))
	p.enter("/pod/a")
	p.Dir = must.Get(Open("host", Config{Name: "a", Allocates: true, RingSize: abi.MinRingSize, Root: p.root, Private: "pods"}))
	t.Cleanup(func() { must.Do(t, p.Close()) })
	return p
}

func (p pod) write(name, text string) {
	name = filepath.Join(p.root, name)
	must.Do(p.t, os.MkdirAll(filepath.Dir(name), 0o700))
	must.Do(p.t, os.WriteFile(name, []byte(text), 0o600))
}

func (p pod) enter(cgroup string) {
	p.write(fmt.Sprint("proc/", os.Getpid(), "/cgroup"), "0::"+cgroup+"\n")
}

// take reports whether the agent allocates over half of the pod's allowance for a file.
func (p pod) take(f *os.File) bool {
	size := account{limit: podLimit}.allowance(abi.MinRingSize)/2 + 1<<20
	var a abi.Allocation
	a.Add(0, uint64(size))
	return allocatedAfter(p.t, int(f.Fd()), a) >= size
}

func (p pod) create(name string) *os.File {
	f := must.Get(os.Create(filepath.Join("host", processesFolder, name)))
	p.t.Cleanup(func() { _ = f.Close() }) // the test may have closed it
	return f
}

func TestRingsThatAreAllocatedAheadLeaveACgroupItsAllowance(t *testing.T) {
	p := openPod(t)
	ring := p.create("ring")
	var first abi.Allocation
	first.Add(0, abi.RingBlock)
	allocatedAfter(t, int(ring.Fd()), first)
	var ahead []abi.Span
	for at := uint64(abi.RingBlock); at < uint64(account{limit: podLimit}.allowance(abi.MinRingSize)/2+1<<20); at += abi.RingBlock {
		ahead = append(ahead, abi.Span{Start: at, End: at + abi.RingBlock})
	}
	if !p.allocator.allocateUnasked(int(ring.Fd()), ahead) {
		t.Fatal("nothing was allocated ahead")
	}
	if !p.take(p.create("image")) {
		t.Error("an image was refused")
	}
	if p.take(p.create("second")) {
		t.Error("a second image was granted")
	}
}

func TestACgroupHasNoMoreAllocatedThanItsAllowance(t *testing.T) {
	p := openPod(t)
	first, second, third := p.create("first"), p.create("second"), p.create("third")
	if !p.take(first) {
		t.Fatal("the first file was refused")
	}
	if p.take(second) {
		t.Fatal("a second file was granted")
	}
	p.enter("/pod/b")
	must.Do(t, os.Remove(first.Name()))
	if p.take(second) {
		t.Fatal("a second file was granted, once the first was unlinked and the caller was in another part of the pod")
	}
	must.Do(t, first.Close())
	must.Eventually(t, "the first file to be gone", func() error { // a child of another test may hold it for a moment
		if !p.take(second) {
			return unix.EDQUOT
		}
		return nil
	})
	must.Do(t, second.Truncate(0)) // as the agent frees a ring
	if !p.take(third) {
		t.Error("what a file no longer holds is still counted")
	}
	p.enter("/other")
	if !p.take(second) {
		t.Error("another cgroup was refused")
	}
}

// Otherwise a service would have a child connect, and end.
func TestACallerThatHasEndedIsGrantedNothing(t *testing.T) {
	const variable = "HOSTDIR_TEST_CONNECT"
	if path := os.Getenv(variable); path != "" {
		must.Do(t, unix.Connect(3, &unix.SockaddrUnix{Name: path}))
		return
	}
	program := must.Get(os.Executable())
	t.Chdir(t.TempDir())
	listener := must.Get(net.ListenUnix("unixpacket", &net.UnixAddr{Name: "socket"}))
	defer listener.Close()
	socket := os.NewFile(uintptr(must.Get(unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0))), "socket")
	defer socket.Close()
	child := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
	child.Env, child.ExtraFiles = append(os.Environ(), variable+"=socket"), []*os.File{socket}
	must.Do(t, child.Run())
	conn := must.Get(listener.AcceptUnix())
	defer conn.Close()
	if _, ok := (&allocator{root: "/", ledger: ledger{events: -1, files: map[uint64]*charge{}}}).charge(conn, "", int(socket.Fd()), 1, 1<<30); ok {
		t.Error("its request would be granted")
	}
}

// The machine has 100 MiB available. The agent cannot see its caller's cgroup, and has no setting for that.
func TestAUserWhoseCgroupCannotBeSeenLeavesRoomForOthers(t *testing.T) {
	p, available := openPod(t), 100
	take := func(name string) bool {
		p.write("proc/meminfo", fmt.Sprintf("MemTotal: %d kB\nMemFree: 0 kB\nMemAvailable: %d kB\n", 128<<10, available<<10))
		var a abi.Allocation
		a.Add(0, 5<<20)
		granted := allocatedAfter(t, int(p.create(name).Fd()), a) > 0
		if granted {
			available -= 5
		}
		return granted
	}
	p.enter("/../unseen")
	for take(fmt.Sprint("greedy-", available)) {
	}
	if available != 20 {
		t.Errorf("it left %d MiB", available)
	}
	p.enter("/other")
	if !take("other") {
		t.Error("another caller was refused")
	}
}

func TestACgroupCannotUseUpTheAgentsWatchesWithSmallFiles(t *testing.T) {
	p := openPod(t)
	var page abi.Allocation
	page.Add(0, 4096)
	most := int(account{limit: podLimit}.allowance(abi.MinRingSize) >> 18)
	for i := range most + 2 {
		f := must.Get(os.Create(filepath.Join("host", processesFolder, fmt.Sprint(i))))
		granted := allocatedAfter(p.t, int(f.Fd()), page) > 0
		must.Do(t, f.Close())
		if granted != (i < most) && i != most {
			t.Fatalf("file %d of %d: granted is %v", i, most, granted)
		}
	}
}

func TestATenantWhoseCgroupIsUnseenHasNoMoreAllocatedThanItsAllowance(t *testing.T) {
	p := openPod(t)
	p.enter("/../pod")
	p.LimitTenants(func(Tenant) int64 { return podLimit })
	take := func(tenant, name string) bool {
		folder := filepath.Join("pods", tenant, processesFolder)
		must.Do(t, os.MkdirAll(folder, 0o700))
		f := must.Get(os.Create(filepath.Join(folder, name)))
		defer f.Close()
		return p.take(f)
	}
	if first, second, other := take("a", "first"), take("a", "second"), take("b", "third"); !first || second || !other {
		t.Errorf("its first file was granted: %v; its second: %v; another tenant's: %v", first, second, other)
	}
}

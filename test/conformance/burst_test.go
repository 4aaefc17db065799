package conformance

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// hostPage maps the page through which the agent instructs its services.
func (r *recording) hostPage() *abi.Host {
	file, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_RDWR, 0)
	must(r.t, err)
	defer file.Close()
	page, err := syscall.Mmap(int(file.Fd()), 0, abi.HostSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(r.t, err)
	r.t.Cleanup(func() { must(r.t, syscall.Munmap(page)) })
	return (*abi.Host)(unsafe.Pointer(&page[0]))
}

// The slowest possible agent is staged: one that renews its lease on bursts, and stores nothing until the read is over.
func TestALargeFileIsExact(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Second, epoch: endless})
	must(t, r.recorder.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(r.recorder.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(t, err)
	page := r.hostPage()
	if page.BurstUntil == 0 {
		t.Error("the agent allows no bursts; this test needs 2 GiB of available memory, and 1 GiB in the host folder")
	}
	page.BurstUntil = math.MaxInt64
	r.start("reader", plain.shimmed.path(t), "largefile")
	r.awaitText("reader", "done 83886080")
	must(t, r.recorder.Process.Signal(syscall.SIGCONT))
	r.wait(0)
	r.replaysOutput("reader")
}

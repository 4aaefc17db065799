package live

import (
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A write that is only estimated is left to a worker after a second, and is then recorded after it was made.
func TestOutputToAFullFIFOIsTriedWithoutBlocking(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	must.Do(t, syscall.Mkfifo(path, 0o600))
	fd := must.Get(syscall.Open(path, syscall.O_RDWR|syscall.O_CLOEXEC, 0))
	t.Cleanup(func() { must.Do(t, syscall.Close(fd)) })
	line := []byte("the last line\n")
	must.Get(syscall.Write(fd, make([]byte, int(pipeSize(uintptr(fd)))-len(line))))

	var p pipePrint
	p.poll.fd = int32(fd)
	for _, want := range []int64{int64(len(line)), -kernel.EAGAIN} {
		if got := p.writeAtOnce(line, true); got != want || p.estimated {
			t.Errorf("a try returned %d, not %d, and estimated is %v", got, want, p.estimated)
		}
	}
	if kernel.Call3(kernel.SysFcntl, uintptr(fd), kernel.FGetFlags, 0)&kernel.ONonblock != 0 {
		t.Error("the service's descriptor no longer blocks")
	}
}

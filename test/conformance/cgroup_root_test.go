//go:build root

package conformance

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAProcessNearItsMemoryLimitTakesCheckpoints(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	const peak = 56 << 20
	r, _ := startWithLimit(t, stalls.shimmed, "flood", peak*115/100, peak)
	if v := r.awaitCheckpoints(3); v.Image < 48<<20 {
		t.Errorf("want images of the whole heap; got %+v", v)
	}
	r.end("flood", syscall.SIGTERM)
	r.replays(r.finish(), "flood")
}

// A page is charged to whoever allocates it. While the agent is stopped, that can only be the process.
func TestAProcessAllocatesOnlyASmallShareOfItsMemoryLimit(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	const limit = 256 << 20
	r, _ := startWithLimit(t, stalls.shimmed, "flood", limit, 0)
	r.awaitCheckpoints(1)
	must(t, r.recorder.Process.Signal(unix.SIGSTOP))
	defer func() { must(t, r.recorder.Process.Signal(unix.SIGCONT)) }()
	must(t, unix.Waitid(unix.P_PID, r.recorder.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED, nil))
	before, copiers := r.allocated(), r.ring().Stalls[abi.ByCopier].Count

	// The second copier to start shows that the first has ended.
	r.awaitVitals(func(v abi.Vitals) bool {
		return v.Stalls[abi.ByCopier].Count >= copiers+2 || v.Delayed == abi.Backlogged
	})
	must(t, os.WriteFile(r.in("work/flood"), nil, 0o600))
	r.awaitText("flood", "flooded")
	if taken := r.allocated() - before; taken > limit/16 {
		t.Errorf("it allocated %d MB in the host folder, with a limit of %d MB", taken>>20, limit>>20)
	}
	r.end("flood", syscall.SIGTERM)
}

// allocated is the memory that the rings and images take.
func (r *recording) allocated() (bytes int64) {
	for _, name := range r.files("*") {
		var stat unix.Stat_t
		if unix.Stat(name, &stat) == nil { // a draft may be gone by now
			bytes += 512 * stat.Blocks
		}
	}
	return bytes
}
